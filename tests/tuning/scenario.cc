#include "tuning/scenario.h"

#include <fmt/format.h>

#include <functional>
#include <regex>
#include <sstream>
#include <stdexcept>

#include "tuning/generated_workload.h"
#include "tuning/reference_workloads.h"

namespace interlock::tuning {
namespace {

using Setter = std::function<void(const std::string&)>;
using Setters = std::map<std::string, Setter>;

template <typename Number>
Setter bind_number(Number& target) {
  return [&target](const std::string& text) { target = static_cast<Number>(std::stod(text)); };
}

Setter bind_text(std::string& target) {
  return [&target](const std::string& text) { target = text; };
}

Setters bind_site_settings(SiteScenario& site) {
  using enum tuner::TunerMode;
  static const std::map<std::string, tuner::TunerMode> modes = {
      {"cooperative", cooperative}, {"selfish", selfish}, {"off", off}};
  return {
      {"workload", bind_text(site.workload.name)},
      {"pool_scale", bind_number(site.workload.pool_scale)},
      {"hub_share", bind_number(site.workload.hub_share)},
      {"remote_share", bind_number(site.workload.remote_share)},
      {"clients", bind_number(site.client_count)},
      {"rate", bind_number(site.offered_rate)},
      {"retries", bind_number(site.retries)},
      {"mode", [&site](const std::string& text) { site.tuner.mode = modes.at(text); }},
      {"initial_timeout_ms",
       [&site](const std::string& text) { site.tuner.initial_timeout_ms = std::stod(text); }},
      {"joint_trials", bind_number(site.tuner.joint_trials)},
      {"retry_backoff", bind_number(site.tuner.retry_backoff_enabled)},
      {"timeouts", bind_text(site.pinned_timeouts)},
      {"isolation_s", bind_number(site.isolation_s)},
      {"pause_s", bind_number(site.leader_pause_s)},
      {"restart", bind_number(site.restarts_leader)},
  };
}

Setters bind_settings(Scenario& scenario) {
  return {
      {"sites",
       [&scenario](const std::string& text) {
         scenario.sites.resize(std::stoul(text), SiteScenario(scenario.sites.front()));
       }},
      {"nodes", [&](const std::string& text) { scenario.nodes_per_site = std::stoi(text); }},
      {"scale", bind_number(scenario.scale)},
      {"cpu_scale", bind_number(scenario.cpu_scale)},
      {"mirrored", bind_number(scenario.is_mirrored)},
      {"standby", bind_number(scenario.has_standby)},
      {"round_trip_ms", bind_number(scenario.min_round_trip_ms)},
      {"seconds", bind_number(scenario.duration_s)},
      {"warmup", bind_number(scenario.warmup_s)},
      {"seed", bind_number(scenario.seed)},
      {"priority", bind_number(scenario.contention.is_priority_enabled)},
      {"priority_age_ms",
       [&](const std::string& text) {
         scenario.contention.priority_age = from_milliseconds(std::stod(text));
       }},
      {"remembered_locks", bind_number(scenario.contention.remembers_locks)},
      {"learned_upgrades", bind_number(scenario.contention.learns_upgrades)},
      {"row_cache", bind_number(scenario.contention.caches_rows)},
      {"home_delay", bind_number(scenario.contention.delays_home_part)},
      {"wound_wait",
       [&](const std::string& text) {
         scenario.contention.uses_wound_wait = std::stoi(text) != 0;
         // Holders are aborted when the timeout passes.
         if (scenario.contention.uses_wound_wait) apply_setting(scenario, "timeouts=0.1");
       }},
      {"timeout_notices", bind_number(scenario.contention.sends_timeout_notices)},
  };
}

}  // namespace

void apply_setting(Scenario& scenario, std::string_view setting) {
  static const std::regex syntax(R"((?:@(\d+):)?((?:site\.(\d+)(?:-(\d+))?\.)?(\w+)=(.+)))");
  std::match_results<std::string_view::const_iterator> match;
  if (!std::regex_match(setting.begin(), setting.end(), match, syntax)) {
    throw std::invalid_argument(fmt::format("malformed setting {}", setting));
  }
  if (match[1].matched) {
    scenario.changes.emplace(std::stoi(match[1]), match[2]);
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
  std::istringstream stream{std::string(settings)};
  for (std::string setting; stream >> setting;) apply_setting(scenario, setting);
  return scenario;
}

Workload make_workload(const Scenario& scenario, std::size_t site_index) {
  constexpr std::string_view shape_prefix = "shape:";
  WorkloadOptions options = scenario.sites[site_index].workload;
  options.site_count = scenario.sites.size();
  options.scale = scenario.scale;
  if (!options.name.starts_with(shape_prefix)) return make_reference_workload(options);
  return generate_workload(std::stoull(options.name.substr(shape_prefix.size())), options);
}

}  // namespace interlock::tuning
