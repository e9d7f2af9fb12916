#include "sql/session/settings.h"

#include <fmt/format.h>

#include <utility>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/parse/nodes.h"
#include "sql/session/setting_definitions.h"
#include "sql/types/utf8.h"
#include "sql/types/zone_database.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_value_count = 200;
constexpr std::size_t max_custom_name_count = 1000;
constexpr std::size_t max_value_bytes = 8192;

[[noreturn]] void throw_unrecognized(std::string_view name) {
  throw_error(error_code::undefined_object, "unrecognized configuration parameter \"{}\"", name);
}

// Returns nullptr for an application's own parameter, whose name has a dot.
const SettingDefinition* get_writable_definition(std::string_view name) {
  const SettingDefinition* definition = find_setting_definition(name);
  if (definition == nullptr && name.find('.') == std::string_view::npos) throw_unrecognized(name);
  if (to_lower_case(name).starts_with("plpgsql.")) {
    throw_error(error_code::feature_not_supported, "the parameter \"{}\" is not supported", name);
  }
  if (definition != nullptr && definition->normalize == nullptr) {
    throw_error(error_code::cant_change_runtime_param, "parameter \"{}\" cannot be changed",
                definition->name);
  }
  return definition;
}

std::string normalize_value(std::string_view name, std::string_view value) {
  if (name.size() + value.size() > max_value_bytes) {
    throw_error(error_code::program_limit_exceeded, "a parameter's name and value exceed {} bytes",
                max_value_bytes);
  }
  validate_utf8(name);
  validate_utf8(value);
  const SettingDefinition* definition = get_writable_definition(name);
  if (definition == nullptr) return std::string(value);
  if (std::optional<std::string> normalized = definition->normalize(value)) return *normalized;
  Error error(error_code::invalid_parameter_value,
              fmt::format("invalid value for parameter \"{}\": \"{}\"", definition->name, value));
  error.hint = fmt::format("Interlock accepts {}.", definition->accepted_values);
  throw error;
}

void store_value(Settings::Values& values, const std::string& name,
                 const std::optional<std::string>& value) {
  if (!value) {
    values.erase(name);
  } else if (values.size() < max_value_count || values.contains(name)) {
    values[name] = *value;
  } else {
    throw_error(error_code::program_limit_exceeded, "a session can set at most {} parameters",
                max_value_count);
  }
}

// A mode lasts for one transaction, and has a default_ setting for the next ones.
bool is_transaction_mode(std::string_view key) {
  return key.starts_with("transaction_") && key != "transaction_timeout";
}

}  // namespace

void throw_setting_not_permitted(std::string_view name) {
  throw_error(error_code::insufficient_privilege, "permission denied to set parameter \"{}\"",
              name);
}

Settings::Settings(std::string_view user_name, bool is_administrator)
    : startup_({{"session_authorization", std::string(user_name)},
                {"is_superuser", is_administrator ? "on" : "off"}}),
      current_(startup_),
      identity_(user_name, "") {}

std::string Settings::get_canonical_name(std::string_view name) {
  const SettingDefinition* definition = find_setting_definition(name);
  return definition != nullptr ? std::string(definition->name) : to_lower_case(name);
}

bool Settings::is_identity(std::string_view name) {
  return equals_ignoring_case(name, "role") || equals_ignoring_case(name, "session_authorization");
}

bool Settings::needs_superuser(std::string_view name) {
  return equals_ignoring_case(name, "log_min_duration_statement");
}

bool Settings::is_misspelled(std::string_view name) {
  return to_lower_case(name).starts_with("interlock.") && find_setting_definition(name) == nullptr;
}

void Settings::set_startup_value(std::string_view name, std::string_view value) {
  if (is_misspelled(name)) throw_unrecognized(name);
  if (needs_superuser(name) && startup_.at("is_superuser") != "on")
    throw_setting_not_permitted(name);
  set_default_value(name, value);
}

void Settings::set_default_value(std::string_view name, std::string_view value) {
  store_value(startup_, get_canonical_name(name), normalize_value(name, value));
  current_ = startup_;
  update_derived_values();
}

void Settings::set_max_connection_count(std::size_t count) {
  startup_["max_connections"] = current_["max_connections"] = std::to_string(count);
}

void Settings::set_value(std::string_view name, std::optional<std::string_view> value,
                         bool is_local) {
  const std::string key = get_canonical_name(name);
  if (is_misspelled(name)) throw_unrecognized(name);
  std::optional<std::string> stored;
  if (value) {
    stored = normalize_value(name, *value);
  } else if (const auto entry = startup_.find(key); get_writable_definition(name) == nullptr) {
    stored = entry != startup_.end() ? entry->second : "";
  } else if (entry != startup_.end()) {
    stored = entry->second;
  }
  // The common BEGIN ISOLATION LEVEL ... copies no map.
  if (key == "transaction_isolation") return;

  if (key == "transaction_read_only" && is_read_only() && is_read_write_forbidden_ &&
      stored != "on") {
    throw Error(error_code::active_sql_transaction,
                "transaction read-write mode must be set before any query or savepoint");
  }

  get_transaction_values();
  // The running transaction keeps its modes.
  if (key.starts_with("default_transaction_")) store_transaction_modes(modes_);
  store_transaction_value(key, stored, is_local || is_transaction_mode(key));
  if (find_setting_definition(key) == nullptr && custom_names_.size() < max_custom_name_count)
    custom_names_.insert(key);
  if (is_identity(key))
    store_transaction_value("is_superuser", startup_.at("is_superuser"), is_local);
  update_derived_values();
  if (key == "session_authorization")
    set_value("role", value ? std::optional("none") : std::nullopt, is_local);
}

void Settings::set_superuser_flag(bool is_superuser, bool is_local) {
  store_transaction_value("is_superuser", is_superuser ? "on" : "off", is_local);
  update_derived_values();
}

void Settings::store_transaction_value(const std::string& key,
                                       const std::optional<std::string>& value, bool is_local) {
  TransactionValues& transaction = get_transaction_values();
  store_value(current_, key, value);
  if (!is_local) store_value(transaction.after_commit, key, value);
}

void Settings::reset_values() {
  // As in PostgreSQL, RESET ALL keeps the roles.
  for (Values* values : {&get_transaction_values().after_commit, &current_}) {
    absl::erase_if(*values, [](const auto& entry) {
      return !is_identity(entry.first) && entry.first != "is_superuser";
    });
    values->insert(startup_.begin(), startup_.end());
  }
  store_transaction_modes(modes_);
  update_derived_values();
}

std::optional<std::string> Settings::find_value(std::string_view name) const {
  if (routine_search_path_ != nullptr && equals_ignoring_case(name, "search_path"))
    return *routine_search_path_;
  const std::string key = get_canonical_name(name);
  if (const auto entry = current_.find(key); entry != current_.end()) return entry->second;
  const SettingDefinition* definition = find_setting_definition(name);
  if (custom_names_.contains(key)) return "";
  if (definition == nullptr) return std::nullopt;
  if (is_transaction_mode(key)) return find_value("default_" + key);
  return std::string(definition->default_value);
}

std::string Settings::get_value(std::string_view name) const {
  std::optional<std::string> value = find_value(name);
  if (!value) throw_unrecognized(name);
  return std::move(*value);
}

void Settings::visit_values(Visitor visitor) const {
  for (const SettingDefinition& definition : get_setting_definitions()) {
    visitor(definition.name, get_value(definition.name));
  }
}

Settings::TransactionValues& Settings::get_transaction_values() {
  if (!transaction_) transaction_ = std::make_unique<TransactionValues>(current_, current_);
  return *transaction_;
}

void Settings::end_transaction(bool is_committed) {
  is_read_write_forbidden_ = false;
  if (!transaction_) return;
  current_ = std::move(is_committed ? transaction_->after_commit : transaction_->after_rollback);
  transaction_.reset();
  update_derived_values();
}

void Settings::store_transaction_modes(TransactionModes modes) {
  current_["transaction_read_only"] = modes.is_read_only ? "on" : "off";
  current_["transaction_deferrable"] = modes.is_deferrable ? "on" : "off";
}

void Settings::set_transaction_modes(TransactionModes modes) {
  if (modes == modes_) return;
  get_transaction_values();
  store_transaction_modes(modes);
  update_derived_values();
}

std::shared_ptr<const Settings::Snapshot> Settings::take_snapshot() {
  if (!snapshot_) {
    snapshot_ =
        std::make_shared<Snapshot>(current_, transaction_ ? transaction_->after_commit : current_);
  }
  return snapshot_;
}

void Settings::restore_snapshot(const std::shared_ptr<const Snapshot>& snapshot) {
  if (snapshot == snapshot_) return;
  get_transaction_values().after_commit = snapshot->after_commit;
  current_ = snapshot->current;
  update_derived_values();
  snapshot_ = snapshot;
}

void Settings::report_changes(Visitor visitor) {
  if (!std::exchange(has_unreported_change_, false)) return;
  for (const SettingDefinition& definition : get_setting_definitions()) {
    if (!definition.is_reported) continue;
    const std::string value = get_value(definition.name);
    const auto [entry, is_new] = reported_.try_emplace(std::string(definition.name));
    if (!is_new && entry->second == value) continue;
    entry->second = value;
    visitor(definition.name, value);
  }
}

bool Settings::should_send_notice(NoticeLevel level) const {
  const std::string minimum = get_value("client_min_messages");
  return minimum != "error" && (minimum != "warning" || level == NoticeLevel::warning);
}

void Settings::update_derived_values() {
  lock_timeout_ = *parse_duration(get_value("lock_timeout"));
  statement_timeout_ = *parse_duration(get_value("statement_timeout"));
  transaction_timeout_ = *parse_duration(get_value("transaction_timeout"));
  const auto get_stored_value = [&](const char* name) {
    const auto entry = current_.find(name);
    return entry != current_.end() ? std::string_view(entry->second) : "";
  };
  idle_in_transaction_timeout_ =
      parse_duration(get_stored_value("idle_in_transaction_session_timeout")).value_or(0s);
  idle_session_timeout_ = parse_duration(get_stored_value("idle_session_timeout")).value_or(0s);
  slow_statement_duration_ =
      parse_duration(get_stored_value("log_min_duration_statement")).value_or(Duration::max());
  if (const decltype(identity_) identity(get_stored_value("session_authorization"),
                                         get_stored_value("role"));
      identity != identity_) {
    identity_ = identity;
    ++identity_version_;
  }
  max_staleness_ = *parse_duration(get_value("interlock.max_staleness"));
  const std::string dml_mode = get_value("interlock.dml_mode");
  dml_mode_ = dml_mode == "partitioned" ? DmlMode::partitioned
              : dml_mode == "staged"    ? DmlMode::staged
                                        : DmlMode::transactional;
  is_speculation_enabled_ = get_value("interlock.speculation") == "on";
  time_zone_ = find_time_zone(get_value("TimeZone")).value_or(time_zone_);
  search_path_ =
      current_.contains("search_path") ? get_stored_value("search_path") : default_search_path;
  output_style_ = {get_value("IntervalStyle") == "iso_8601",
                   find_offset_abbreviation(get_value("TimeZone"))};
  modes_ = {get_value("transaction_read_only") == "on",
            get_value("transaction_deferrable") == "on"};
  snapshot_.reset();
  has_unreported_change_ = true;
}

void Settings::reload_time_zone() { time_zone_ = reload_zone(time_zone_); }

}  // namespace interlock::sql
