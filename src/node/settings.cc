#include "node/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "base/error.h"

namespace interlock::node {
namespace {

// The text of one setting, with conversions that throw an Error naming its key.
class Value {
 public:
  Value(std::string_view key, std::string_view text) : key_(key), text_(text) {}

  bool parse_boolean() const {
    bool result = false;
    if (text_ == "on" || text_ == "off") return text_ == "on";
    if (!absl::SimpleAtob(std::string(text_), &result)) throw_invalid_value("true or false");
    return result;
  }

  std::size_t parse_integer(std::size_t minimum, std::size_t maximum) const {
    std::size_t result = 0;
    if (!absl::SimpleAtoi(std::string(text_), &result) || result < minimum || result > maximum) {
      throw_invalid_value(fmt::format("an integer from {} to {}", minimum, maximum));
    }
    return result;
  }

  double parse_number(double minimum, double maximum) const {
    double result = 0;
    if (!absl::SimpleAtod(std::string(text_), &result) ||
        !(result >= minimum && result <= maximum)) {
      throw_invalid_value(fmt::format("a number from {} to {}", minimum, maximum));
    }
    return result;
  }

  // Returns the index of the text in `choices`.
  std::size_t parse_choice(std::initializer_list<std::string_view> choices) const {
    const auto* choice = std::ranges::find(choices, text_);
    if (choice == choices.end())
      throw_invalid_value(fmt::format("one of {}", fmt::join(choices, ", ")));
    return choice - choices.begin();
  }

  std::string get_text() const { return std::string(text_); }

 private:
  [[noreturn]] void throw_invalid_value(std::string_view expected) const {
    throw_error(error_code::invalid_parameter_value, "setting {} is \"{}\", expected {}", key_,
                text_, expected);
  }

  std::string_view key_;
  std::string_view text_;
};

struct Definition {
  std::string_view name;
  void (*apply)(Settings& settings, Value value);
};

void set_max_tick_interval(Settings& settings, Value value) {
  settings.max_tick_interval = Duration(value.parse_integer(0, 20'000));
}

constexpr auto definitions = std::to_array<Definition>({
    {"tuner.mode",
     [](Settings& settings, Value value) {
       using enum tuner::TunerMode;
       constexpr std::array modes = {cooperative, selfish, off};
       settings.tuner.mode = modes[value.parse_choice({"cooperative", "selfish", "off"})];
     }},
    {"tuner.initial_timeout_ms",
     [](Settings& settings, Value value) {
       settings.tuner.initial_timeout_ms = value.parse_number(0.1, 25'000);
     }},
    {"tuner.joint_trials",
     [](Settings& settings, Value value) { settings.tuner.joint_trials = value.parse_boolean(); }},
    {"priority.enabled",
     [](Settings& settings, Value value) {
       settings.contention.is_priority_enabled = value.parse_boolean();
     }},
    {"priority.age_ms",
     [](Settings& settings, Value value) {
       settings.contention.priority_age = from_milliseconds(value.parse_number(0, 25'000));
     }},
    {"retry_backoff.enabled",
     [](Settings& settings, Value value) {
       settings.tuner.retry_backoff_enabled = value.parse_boolean();
     }},
    {"raft.election_timeout_ms",
     [](Settings& settings, Value value) {
       raft::Options& raft = settings.raft;
       raft.election_timeout = from_milliseconds(value.parse_number(200, 10'000));
       raft.quorum_timeout = std::max(raft::Options().quorum_timeout, 2 * raft.election_timeout);
     }},
    {"raft.batch_interval_us",
     [](Settings& settings, Value value) {
       settings.raft.flush_interval = Duration(value.parse_integer(0, 20'000));
     }},
    {"raft.loaded_batch_interval_us", set_max_tick_interval},
    {"raft.checkpoint_entries",
     [](Settings& settings, Value value) {
       settings.raft.checkpoint_entry_count = value.parse_integer(100, 100'000'000);
     }},
    {"raft.reader_log_mib",
     [](Settings& settings, Value value) {
       settings.raft.max_reader_log_bytes = value.parse_integer(0, 1 << 24) << 20;
     }},
    {"raft.retained_log_mib",
     [](Settings& settings, Value value) {
       raft::Options& raft = settings.raft;
       raft.retained_log_bytes = value.parse_integer(0, 1 << 20) << 20;
       raft.max_retained_log_bytes =
           std::max(raft::Options().max_retained_log_bytes, raft.retained_log_bytes);
     }},
    {"storage.memory_mib",
     [](Settings& settings, Value value) {
       settings.row_store.memory_bytes = value.parse_integer(32, 1 << 20) << 20;
     }},
    {"mirror.memory_mib",
     [](Settings& settings, Value value) {
       settings.mirror_memory_bytes = value.parse_integer(32, 1 << 20) << 20;
     }},
    {"node.wan_thread",
     [](Settings& settings, Value value) {
       settings.has_wan_thread = value.parse_boolean();
     }},
    {"mirror.on_followers",
     [](Settings& settings, Value value) {
       settings.has_mirrors_on_followers = value.parse_boolean();
     }},
    {"node.require_acceptance",
     [](Settings& settings, Value value) { settings.requires_acceptance = value.parse_boolean(); }},
    {"node.gateway_threads",
     [](Settings& settings, Value value) {
       settings.sql_thread_count = value.parse_integer(0, 64);
     }},
    {"node.query_memory_mib",
     [](Settings& settings, Value value) {
       settings.query_memory_bytes = value.parse_integer(16, 1 << 20) << 20;
     }},
    {"node.worker_threads",
     [](Settings& settings, Value value) {
       settings.worker_thread_count = value.parse_integer(1, 64);
     }},
    {"node.batch_interval_us", set_max_tick_interval},
    {"sql.max_connections",
     [](Settings& settings, Value value) {
       settings.max_connection_count = value.parse_integer(1, 1'000'000);
     }},
    {"sql.slow_statement_ms",
     [](Settings& settings, Value value) {
       const Duration duration = value.parse_integer(0, 86'400'000) * 1ms;
       settings.slow_statement_duration = duration > 0s ? std::optional(duration) : std::nullopt;
     }},
    {"sql.rebalance_clients",
     [](Settings& settings, Value value) { settings.rebalances_clients = value.parse_boolean(); }},
    {"tls.required_on_loopback",
     [](Settings& settings,
        Value value) { settings.is_tls_required_on_loopback = value.parse_boolean(); }},
    {"wan.congestion_control",
     [](Settings& settings, Value value) { settings.wan_congestion_control = value.get_text(); }},
});

struct SettingKey {
  SiteId site = 0;  // 0 for every site.
  std::string_view name;
};

SettingKey parse_key(std::string_view key) {
  constexpr std::string_view prefix = "site.";
  if (!key.starts_with(prefix)) return {0, key};
  const std::size_t dot = key.find('.', prefix.size());
  SiteId site = 0;
  if (dot == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(key.substr(prefix.size(), dot - prefix.size())), &site) ||
      site == 0) {
    throw_error(error_code::invalid_parameter_value,
                "setting {} must have the form site.NUMBER.NAME, from site 1", key);
  }
  return {site, key.substr(dot + 1)};
}

void apply_setting(Settings& settings, std::string_view key, std::string_view text) {
  const auto* definition = std::ranges::find(definitions, parse_key(key).name, &Definition::name);
  if (definition == definitions.end()) {
    throw_error(error_code::invalid_parameter_value, "unknown setting {}; the settings are {}", key,
                fmt::join(definitions | std::views::transform(&Definition::name), ", "));
  }
  definition->apply(settings, Value(key, text));
}

}  // namespace

void assign_setting(SettingValues& values, std::string_view assignment) {
  const std::size_t separator = assignment.find('=');
  if (separator == std::string_view::npos) {
    throw_error(error_code::invalid_parameter_value, "setting \"{}\" must have the form KEY=VALUE",
                assignment);
  }
  std::string key(assignment.substr(0, separator));
  std::string text(assignment.substr(separator + 1));
  absl::StripAsciiWhitespace(&key);
  absl::StripAsciiWhitespace(&text);
  validate_settings({{key, text}}, max_site_count);
  values[key] = text;
}

void validate_settings(const SettingValues& values, SiteId site_count) {
  for (const auto& [key, text] : values) {
    if (parse_key(key).site > site_count) {
      throw_error(error_code::invalid_parameter_value, "setting {} names a site above the last, {}",
                  key, site_count);
    }
    Settings settings;
    apply_setting(settings, key, text);
  }
}

Settings resolve_settings(const SettingValues& values, SiteId site) {
  Settings settings;
  for (const SiteId scope : {SiteId{0}, site}) {
    for (const auto& [key, text] : values) {
      if (parse_key(key).site == scope) apply_setting(settings, key, text);
    }
  }
  return settings;
}

}  // namespace interlock::node
