#include "sql/session/setting_definitions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <utility>
#include <vector>

#include "base/ascii.h"
#include "sql/jobs/job.h"
#include "sql/parse/relation_name.h"
#include "sql/session/settings.h"
#include "sql/types/environment.h"
#include "sql/types/text_format.h"
#include "sql/types/utf8.h"
#include "sql/types/zone_database.h"

namespace interlock::sql {
namespace {

using Normalized = std::optional<std::string>;

constexpr std::array<std::pair<std::string_view, Duration>, 6> duration_units = {
    {{"d", 24h}, {"h", 1h}, {"min", 1min}, {"s", 1s}, {"ms", 1ms}, {"us", 1us}}};

std::vector<std::string> split_list(std::string_view text) {
  return absl::StrSplit(to_lower_case(text), absl::ByAnyChar(", \""), absl::SkipEmpty());
}

Normalized select_choice(std::string_view value, std::initializer_list<std::string_view> choices) {
  std::string lower_case = to_lower_case(value);
  return std::ranges::count(choices, lower_case) != 0 ? Normalized(lower_case) : std::nullopt;
}

Normalized normalize_text(std::string_view value) { return std::string(value); }

Normalized normalize_name(std::string_view value) {
  constexpr std::size_t max_name_length = 63;
  return std::string(value.substr(0, get_prefix_size(value, max_name_length)));
}

Normalized normalize_boolean(std::string_view value) {
  const std::optional<bool> parsed = parse_boolean(value);
  return parsed ? Normalized(*parsed ? "on" : "off") : std::nullopt;
}

Normalized require_on(std::string_view value) {
  return parse_boolean(value) == true ? Normalized("on") : std::nullopt;
}

Normalized normalize_duration(std::string_view value) {
  const std::optional<Duration> duration = parse_duration(value);
  if (!duration) return std::nullopt;
  if (*duration == 0s) return "0";
  const auto& [unit, length] = *std::ranges::find_if(
      duration_units, [&](const auto& entry) { return *duration % entry.second == 0s; });
  return fmt::format("{}{}", *duration / length, unit);
}

Normalized normalize_optional_duration(std::string_view value) {
  return value == "-1" ? Normalized(value) : normalize_duration(value);
}

// SQL_ASCII means no conversion, which is what UTF8 clients get too.
Normalized normalize_encoding(std::string_view value) {
  std::string name = to_lower_case(value);
  std::erase_if(name, [](char character) { return !absl::ascii_isalnum(character); });
  if (name == "utf8" || name == "unicode") return "UTF8";
  return name == "sqlascii" ? Normalized("SQL_ASCII") : std::nullopt;
}

Normalized normalize_date_style(std::string_view value) {
  const bool is_default = std::ranges::all_of(split_list(value), [](const std::string& word) {
    return select_choice(word, {"iso", "mdy", "us", "default"}).has_value();
  });
  return is_default ? Normalized("ISO, MDY") : std::nullopt;
}

Normalized normalize_float_digits(std::string_view value) {
  return select_choice(value, {"1", "2", "3"});  // Each selects the shortest exact form.
}

Normalized normalize_step_row_count(std::string_view value) {
  std::uint32_t count = 0;
  if (!absl::SimpleAtoi(std::string(value), &count) || count == 0 || count > max_step_row_count)
    return std::nullopt;
  return std::to_string(count);
}

Normalized normalize_isolation(std::string_view value) {
  const bool is_level = select_choice(value, {"serializable", "repeatable read", "read committed",
                                              "read uncommitted"})
                            .has_value();
  return is_level ? Normalized("serializable") : std::nullopt;
}

Normalized normalize_message_level(std::string_view value) {
  return select_choice(value, {"debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log",
                               "info", "notice", "warning", "error"});
}

Normalized normalize_search_path(std::string_view value) {
  return parse_identifier_list(value) ? Normalized(value) : std::nullopt;
}

Normalized normalize_synchronous_commit(std::string_view value) {
  const bool is_level =
      parse_boolean(value) || select_choice(value, {"local", "remote_write", "remote_apply"});
  return is_level ? Normalized("on") : std::nullopt;
}

Normalized normalize_time_zone(std::string_view value) {
  const std::optional<TimeZone> zone = find_time_zone(value);
  if (!zone) return std::nullopt;
  if (double hours = 0; absl::SimpleAtod(to_absl(value), &hours)) {
    // PostgreSQL reports hours east as a POSIX offset, which counts westward.
    const std::string offset = absl::FormatTime("%:::z", absl::UnixEpoch(), *zone);
    return fmt::format("<{}>{}{}", offset, offset.front() == '-' ? '+' : '-', offset.substr(1));
  }
  // Clients look the reported name up in their own database, so it needs its exact spelling.
  const std::string name = get_zone_name(*zone);
  return to_lower_case(name) == to_lower_case(value) ? name : std::string(value);
}

Normalized normalize_dml_mode(std::string_view value) {
  return select_choice(value, {"transactional", "partitioned", "staged"});
}

Normalized normalize_interval_style(std::string_view value) {
  return select_choice(value, {"postgres", "iso_8601"});
}

template <const std::string_view& word>
Normalized require_word(std::string_view value) {
  return select_choice(value, {word});
}

constexpr std::string_view content = "content";
constexpr std::string_view empty;
constexpr std::string_view heap = "heap";
constexpr std::string_view hex = "hex";
constexpr std::string_view booleans = "on or off";
constexpr std::string_view durations = "a duration such as 500ms or 2s";
constexpr std::string_view isolation_levels = "an isolation level";

// clang-format off
constexpr auto definitions = std::to_array<SettingDefinition>({
    {"application_name", "", normalize_name, "", true},
    {"bytea_output", "hex", require_word<hex>, hex},
    {"check_function_bodies", "on", normalize_boolean, booleans},
    {"client_encoding", "UTF8", normalize_encoding, "UTF8 or SQL_ASCII", true},
    {"client_min_messages", "notice", normalize_message_level, "a message level"},
    {"DateStyle", "ISO, MDY", normalize_date_style, "ISO, MDY", true},
    {"default_table_access_method", "heap", require_word<heap>, heap},
    {"default_tablespace", "", require_word<empty>, "an empty string"},
    {"default_transaction_deferrable", "off", normalize_boolean, booleans},
    {"default_transaction_isolation", "serializable", normalize_isolation, isolation_levels},
    {"default_transaction_read_only", "off", normalize_boolean, booleans, true},
    {"extra_float_digits", "1", normalize_float_digits, "1, 2 or 3"},
    {"idle_in_transaction_session_timeout", "0", normalize_duration, durations},
    {"idle_session_timeout", "0", normalize_duration, durations},
    {"in_hot_standby", "off", nullptr, "", true},
    {"integer_datetimes", "on", nullptr, "", true},
    {"interlock.dml_mode", "transactional", normalize_dml_mode, "transactional, partitioned or staged"},
    {"interlock.job_step_rows", "5000", normalize_step_row_count, "an integer from 1 to 5000"},
    {"interlock.max_staleness", "0", normalize_duration, durations},
    {"interlock.speculation", "on", normalize_boolean, booleans},
    {"IntervalStyle", "postgres", normalize_interval_style, "postgres or iso_8601", true},
    {"is_superuser", "off", nullptr, "", true},
    {"jit", "off", normalize_boolean, booleans},
    {"lc_collate", "C"},
    {"lc_ctype", "C.UTF-8"},
    {"lock_timeout", "0", normalize_duration, durations},
    {"log_min_duration_statement", "-1", normalize_optional_duration, "-1 or a duration"},
    {"maintenance_work_mem", "64MB", normalize_text},
    {"max_connections", "0"},
    {"max_identifier_length", "63"},
    {"max_index_keys", "32"},
    {"max_prepared_transactions", "0"},
    {"password_encryption", "scram-sha-256"},
    {"role", "none", normalize_name},
    {"row_security", "on", normalize_boolean, booleans},
    {"search_path", default_search_path, normalize_search_path, "a list of schemas"},
    {"server_encoding", "UTF8", nullptr, "", true},
    {"server_version", postgres_version, nullptr, "", true},
    {"server_version_num", "150000"},
    {"session_authorization", "", normalize_name, "", true},
    {"standard_conforming_strings", "on", require_on, "on", true},
    {"statement_timeout", "0", normalize_duration, durations},
    {"synchronize_seqscans", "on", normalize_boolean, booleans},
    {"synchronous_commit", "on", normalize_synchronous_commit, "a synchronization level"},
    {"TimeZone", "UTC", normalize_time_zone, "a time zone name or an offset", true},
    {"transaction_deferrable", "off", normalize_boolean, booleans},
    {"transaction_isolation", "serializable", normalize_isolation, isolation_levels},
    {"transaction_read_only", "off", normalize_boolean, booleans},
    {"transaction_timeout", "0", normalize_duration, durations},
    {"work_mem", "4MB", normalize_text},
    {"xmloption", "content", require_word<content>, content},
});
// clang-format on

}  // namespace

SettingType get_setting_type(const SettingDefinition& definition) {
  if (definition.normalize == normalize_duration ||
      definition.normalize == normalize_optional_duration) {
    return SettingType::duration;
  }
  if (definition.default_value == "on" || definition.default_value == "off")
    return SettingType::boolean;
  int number = 0;
  return absl::SimpleAtoi(to_absl(definition.default_value), &number) ? SettingType::integer
                                                                      : SettingType::text;
}

std::span<const SettingDefinition> get_setting_definitions() { return definitions; }

const SettingDefinition* find_setting_definition(std::string_view name) {
  for (const SettingDefinition& definition : definitions) {
    if (equals_ignoring_case(name, definition.name)) return &definition;
  }
  return nullptr;
}

std::optional<Duration> parse_duration(std::string_view text) {
  constexpr Duration max_duration = 24 * 24h;
  double number = 0;
  const auto [end, status] = std::from_chars(text.data(), text.data() + text.size(), number);
  std::string_view unit = text.substr(end - text.data());
  unit.remove_prefix(std::min(unit.find_first_not_of(' '), unit.size()));
  const auto* entry = std::ranges::find(duration_units, unit.empty() ? "ms" : unit,
                                        &std::pair<std::string_view, Duration>::first);
  if (status != std::errc() || entry == duration_units.end()) return std::nullopt;
  const double microseconds = number * static_cast<double>(entry->second.count());
  if (!(microseconds >= 0 && microseconds <= max_duration.count())) return std::nullopt;
  return Duration(std::llround(microseconds));
}

}  // namespace interlock::sql
