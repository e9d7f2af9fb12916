#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/time.h"
#include "sql/catalog/search_path.h"
#include "sql/types/environment.h"

namespace interlock::sql {

inline constexpr std::string_view postgres_version = "15.0";

enum class NoticeLevel { notice, warning };

// The modes of BEGIN that AND CHAIN keeps. Every transaction is serializable.
enum class DmlMode : std::uint8_t { transactional, partitioned, staged };

struct TransactionModes {
  bool is_read_only = false;
  bool is_deferrable = false;

  bool operator==(const TransactionModes&) const = default;
};

[[noreturn]] void throw_setting_not_permitted(std::string_view name);

// A session's run-time parameters. Changes are transactional, as in PostgreSQL. A value that
// Interlock does not implement is refused unless it cannot change any result.
class Settings {
 public:
  using Values = absl::btree_map<std::string, std::string>;
  using Visitor = absl::FunctionRef<void(std::string_view name, std::string_view value)>;

  struct Snapshot {
    Values current;
    Values after_commit;  // Without the effects of SET LOCAL.
  };

  Settings(std::string_view user_name, bool is_administrator);

  // Returns the spelling of `name` that PostgreSQL reports. Names are case-insensitive.
  static std::string get_canonical_name(std::string_view name);
  // True for the settings that choose the session's roles. Authorization checks their values.
  static bool is_identity(std::string_view name);
  // Changes whenever one of those does.
  std::uint64_t get_identity_version() const { return identity_version_; }
  // True if only an administrator may set `name`. The callers of set_value() check that.
  static bool needs_superuser(std::string_view name);
  // True if `name` has the prefix "interlock.", but is no setting.
  static bool is_misspelled(std::string_view name);

  // These throw Error. A `value` of nullopt restores the start-up value.
  void set_startup_value(std::string_view name, std::string_view value);
  // As set_startup_value(), for a value from the catalog or the configuration, not the client.
  // It accepts a misspelled name, which release 0.4.0 may have stored.
  void set_default_value(std::string_view name, std::string_view value);
  void set_max_connection_count(std::size_t count);  // The read-only max_connections.
  void set_value(std::string_view name, std::optional<std::string_view> value, bool is_local);
  // Follows set_value() of an identity, with the same `is_local`.
  void set_superuser_flag(bool is_superuser, bool is_local);
  void reset_values();
  // Returns nullopt if `name` is unknown.
  std::optional<std::string> find_value(std::string_view name) const;
  std::string get_value(std::string_view name) const;
  void visit_values(Visitor visitor) const;

  void end_transaction(bool is_committed);
  TransactionModes get_transaction_modes() const { return modes_; }
  // Lasts until the transaction ends.
  void set_transaction_modes(TransactionModes modes);
  // After this call SET cannot make a read-only transaction writable.
  void forbid_read_write_mode() { is_read_write_forbidden_ = true; }
  // Returns the same pointer until a value changes.
  std::shared_ptr<const Snapshot> take_snapshot();
  void restore_snapshot(const std::shared_ptr<const Snapshot>& snapshot);

  // Visits the values for ParameterStatus that have changed since the last call.
  void report_changes(Visitor visitor);

  Duration get_lock_timeout() const { return lock_timeout_; }  // 0 selects the learned table.
  Duration get_statement_timeout() const { return statement_timeout_; }
  Duration get_transaction_timeout() const { return transaction_timeout_; }  // 0 is the default.
  // 0 means none.
  Duration get_idle_timeout(bool is_in_transaction) const {
    return is_in_transaction ? idle_in_transaction_timeout_ : idle_session_timeout_;
  }
  Duration get_slow_statement_duration() const { return slow_statement_duration_; }
  Duration get_max_staleness() const { return max_staleness_; }
  std::uint32_t get_job_step_row_count() const {
    return std::stoul(get_value("interlock.job_step_rows"));
  }
  DmlMode get_dml_mode() const { return dml_mode_; }
  bool is_speculation_enabled() const { return is_speculation_enabled_; }
  const std::string& get_search_path() const {
    return routine_search_path_ != nullptr ? *routine_search_path_ : search_path_;
  }
  // Until the next call, search_path reads as `value` unless that is nullptr.
  void override_search_path(const std::string* value) { routine_search_path_ = value; }
  // That of SET ROLE or SET SESSION AUTHORIZATION, or the user's.
  const std::string& get_role_name() const {
    return identity_.second.empty() || identity_.second == "none" ? identity_.first
                                                                  : identity_.second;
  }
  bool has_iso_intervals() const { return output_style_.has_iso_intervals; }
  const OutputStyle& get_output_style() const { return output_style_; }
  const TimeZone& get_time_zone() const { return time_zone_; }
  // Follows an update of the zone's rules, as the sites do. Call it before each statement.
  void reload_time_zone();
  bool is_read_only() const { return modes_.is_read_only; }
  bool should_send_notice(NoticeLevel level) const;

 private:
  struct TransactionValues {
    Values after_rollback;
    Values after_commit;
  };

  TransactionValues& get_transaction_values();
  void store_transaction_modes(TransactionModes modes);
  void store_transaction_value(const std::string& key, const std::optional<std::string>& value,
                               bool is_local);
  void update_derived_values();

  // Each map holds the values that differ from the built-in defaults.
  Values startup_;
  Values current_;
  Values reported_;
  // The application's own parameters that have been set. As in PostgreSQL, they then stay defined.
  absl::btree_set<std::string> custom_names_;
  std::unique_ptr<TransactionValues> transaction_;  // Null until the transaction changes a value.
  std::shared_ptr<const Snapshot> snapshot_;        // Null unless it is current.
  bool has_unreported_change_ = true;

  Duration lock_timeout_ = 0s;
  Duration statement_timeout_ = 0s;
  Duration transaction_timeout_ = 0s;
  Duration idle_in_transaction_timeout_ = 0s;
  Duration idle_session_timeout_ = 0s;
  Duration slow_statement_duration_ = Duration::max();
  std::pair<std::string, std::string> identity_;
  std::uint64_t identity_version_ = 0;
  Duration max_staleness_ = 0s;
  bool is_speculation_enabled_ = true;
  DmlMode dml_mode_ = DmlMode::transactional;
  TimeZone time_zone_;
  OutputStyle output_style_;
  std::string search_path_{default_search_path};
  const std::string* routine_search_path_ = nullptr;
  TransactionModes modes_;
  bool is_read_write_forbidden_ = false;  // In this transaction.
};

}  // namespace interlock::sql
