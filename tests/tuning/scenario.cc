#include "tuning/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <regex>
#include <sstream>
#include <stdexcept>

namespace interlock::tuning {
namespace {

using Setter = std::function<void(const std::string&)>;
using Setters = std::map<std::string, Setter>;

template <typename Number>
Setter bind_number(Number& target) {
  return [&target](const std::string& text) { target = static_cast<Number>(std::stod(text)); };
}

// `names` are in the order of the enumerators.
template <typename Enum>
Setter bind_enum(Enum& target, std::vector<std::string> names) {
  return [&target, names = std::move(names)](const std::string& text) {
    const auto position = std::ranges::find(names, text);
    if (position == names.end()) {
      throw std::invalid_argument(fmt::format("{} is not one of {}", text, fmt::join(names, ", ")));
    }
    target = static_cast<Enum>(position - names.begin());
  };
}

Setters bind_site_settings(SiteScenario& site) {
  return {
      {"clients", bind_number(site.client_count)},
      {"style", bind_enum(site.style, {"batch", "two_round", "interactive", "upgrade"})},
      {"rate", bind_number(site.offered_rate)},
      {"think_ms", bind_number(site.think_ms)},
      {"retries", bind_number(site.retries)},
      {"reachable", bind_number(site.is_reachable)},
      {"paused", bind_number(site.is_paused)},
      {"restarts", bind_number(site.restart_count)},
      {"mode", bind_enum(site.tuner.mode, {"cooperative", "selfish", "off"})},
      {"initial_timeout_ms",
       [&site](const std::string& text) { site.tuner.initial_timeout_ms = std::stod(text); }},
      {"joint_trials", bind_number(site.tuner.joint_trials)},
      {"retry_backoff", bind_number(site.tuner.retry_backoff_enabled)},
      {"timeout_ms", bind_number(site.policy.timeout_ms)},
      {"growth", bind_number(site.policy.growth)},
      {"first_timeout_ms", bind_number(site.policy.first_timeout_ms)},
      {"entry_factors",
       [&site](const std::string& text) {
         site.policy.entry_factors.clear();
         std::istringstream stream(text);
         for (std::string factor; std::getline(stream, factor, ',');) {
           site.policy.entry_factors.push_back(std::stod(factor));
         }
       }},
      {"ageing", bind_number(site.policy.ageing)},
      {"backoff_ms", bind_number(site.policy.backoff_ms)},
      {"admission_limit", bind_number(site.admission_limit)},
  };
}

void apply_settings(Scenario& scenario, std::string_view settings) {
  std::istringstream stream{std::string(settings)};
  for (std::string setting; stream >> setting;) apply_setting(scenario, setting);
}

void apply_workload(Scenario& scenario, const std::string& name) {
  static const std::map<std::string, std::string> workloads = {
      // The reference workloads.
      {"booking", "customers=0 slots=0 wagons=3000 style=batch"},
      {"contended", "customers=300 slots=850 wagons=850 style=batch"},
      {"interactive", "customers=300 slots=850 wagons=850 style=interactive"},
      {"two_round", "customers=6000 slots=17000 wagons=17000 style=two_round"},
      {"uncontended", "customers=0 slots=0 wagons=3000000 style=batch"},
      // A few wagons that many bookings take one by one, in any order.
      {"opposite_orders", "customers=0 slots=0 wagons=150 style=interactive"},
      // Reads every row, then writes it.
      {"upgrades", "customers=1500 slots=4000 wagons=4000 style=upgrade"},
      {"think_time", "customers=1500 slots=4000 wagons=4000 style=interactive think_ms=100"},
      // Large tables with a few hot exclusive rows.
      {"hot_rows", "customers=0 slots=0 wagons=100000 skew=2.5 style=batch"},
  };
  if (!workloads.contains(name)) throw std::invalid_argument("unknown workload " + name);
  apply_settings(scenario, workloads.at(name));
}

Setters bind_settings(Scenario& scenario) {
  return {
      {"workload", [&scenario](const std::string& text) { apply_workload(scenario, text); }},
      {"sites",
       [&scenario](const std::string& text) {
         scenario.sites.resize(std::stoul(text), SiteScenario(scenario.sites.front()));
       }},
      {"seconds", bind_number(scenario.duration_s)},
      {"warmup", bind_number(scenario.warmup_s)},
      {"seed", bind_number(scenario.seed)},
      {"customers", bind_number(scenario.customer_pool)},
      {"slots", bind_number(scenario.slot_pool)},
      {"wagons", bind_number(scenario.wagon_pool)},
      {"common_pool", bind_number(scenario.common_pool)},
      {"skew", bind_number(scenario.skew)},
      {"hub_share", bind_number(scenario.hub_share)},
      {"rtt_scale", bind_number(scenario.rtt_scale)},
      {"delay_jitter_ms", bind_number(scenario.delay_jitter_ms)},
      {"entry_search_ms", bind_number(scenario.entry_search_ms)},
      {"message_loss", bind_number(scenario.message_loss)},
      {"resolution", bind_enum(scenario.resolution, {"timeout", "detection", "wound_wait"})},
      {"grant_order",
       bind_enum(scenario.grant_order, {"fifo", "oldest", "most_locks", "most_retries", "home"})},
      {"home_delay", bind_number(scenario.home_delay)},
      {"remote_delay", bind_number(scenario.remote_delay)},
      {"home_first", bind_number(scenario.home_first)},
      {"free_rows_first", bind_number(scenario.free_rows_first)},
      {"direct_notice", bind_number(scenario.direct_notice)},
  };
}

}  // namespace

void apply_setting(Scenario& scenario, std::string_view setting) {
  static const std::regex syntax(R"((?:@([\d.]+):)?((?:site\.(\d+)(?:-(\d+))?\.)?(\w+)=(.+)))");
  std::match_results<std::string_view::const_iterator> match;
  if (!std::regex_match(setting.begin(), setting.end(), match, syntax)) {
    throw std::invalid_argument(fmt::format("malformed setting {}", setting));
  }
  if (match[1].matched) {
    scenario.changes.emplace(std::stod(match[1]), match[2]);
    return;
  }
  if (const Setters setters = bind_settings(scenario); setters.contains(match[5])) {
    return setters.at(match[5])(match[6]);
  }
  const std::size_t first = match[3].matched ? std::stoul(match[3]) : 1;
  const std::size_t last = match[4].matched   ? std::stoul(match[4])
                           : match[3].matched ? first
                                              : scenario.sites.size();
  for (std::size_t site = first; site <= last; ++site) {
    const Setters setters = bind_site_settings(scenario.sites.at(site - 1));
    if (!setters.contains(match[5])) {
      throw std::invalid_argument(fmt::format("unknown setting {}", setting));
    }
    setters.at(match[5])(match[6]);
  }
}

Scenario parse_scenario(std::string_view settings) {
  Scenario scenario;
  apply_settings(scenario, settings);
  return scenario;
}

}  // namespace interlock::tuning
