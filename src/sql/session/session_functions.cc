#include "sql/session/session_functions.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "kv/site_calls.h"
#include "sql/parse/nodes.h"
#include "sql/session/notifications.h"
#include "sql/session/session.h"
#include "sql/session/site_views.h"

namespace interlock::sql {
namespace {

Value make_void_value() { return Value(std::string()); }

bool has_null(const Row& arguments) { return std::ranges::any_of(arguments, &Value::is_null); }

Task<Value> get_version(Session&, Row) {
  co_return Value(fmt::format("PostgreSQL {} (Interlock)", postgres_version));
}

Task<Value> get_current_user(Session& session, Row) {
  co_return Value(session.get_authorization().get_current_role_name());
}

Task<Value> get_session_user(Session& session, Row) {
  co_return Value(session.get_authorization().get_session_role_name());
}

Task<Value> get_database_name(Session& session, Row) {
  co_return Value(session.get_database().name);
}

Task<Value> get_process_id(Session& session, Row) { co_return Value(session.get_process_id()); }

Task<Value> get_recovery_state(Session&, Row) { co_return Value(false); }

// Monitoring queries name these functions beside views that have no rows.
Task<Value> refuse_log_position(Session&, Row) {
  throw Error(error_code::feature_not_supported,
              "write-ahead log positions are not supported, because each site has its own log");
  co_return Value();
}

Task<Value> get_home_site_value(Session& session, Row) {
  co_return Value(session.get_engine().transactions.get_home_site());
}

Task<Value> count_active_sites(Session& session, Row) {
  co_return Value(session.get_transaction_catalog().read_sites(SiteRole::inserts).size());
}

Task<Value> get_setting(Session& session, Row arguments) {
  if (has_null(arguments)) co_return Value();
  const std::string& name = arguments[0].get_string();
  const bool is_missing_allowed = arguments.size() == 2 && arguments[1].is_true();
  if (is_missing_allowed && !session.get_settings().find_value(name)) co_return Value();
  co_return Value(session.get_settings().get_value(name));
}

Task<Value> set_setting(Session& session, Row arguments) {
  if (arguments[0].is_null()) {
    throw Error(error_code::null_value_not_allowed, "SET requires parameter name");
  }
  const std::string& name = arguments[0].get_string();
  std::optional<std::string_view> value;
  if (!arguments[1].is_null()) value = arguments[1].get_string();
  if (Settings::is_identity(name) && session.get_routine_scope().role) {
    throw_error(error_code::insufficient_privilege,
                "cannot set parameter \"{}\" within security-definer function", name);
  }
  co_await session.get_authorization().check_setting(name);
  session.get_changes().save_settings(session.get_settings());
  session.get_settings().set_value(name, value, arguments[2].is_true());
  if (Settings::is_identity(name))
    co_await session.get_authorization().apply_identity(arguments[2].is_true());
  co_return Value(session.get_settings().get_value(name));
}

Task<Value> sleep_seconds(Session& session, Row arguments) {
  if (has_null(arguments)) co_return Value();
  const double milliseconds = arguments[0].get_double() * 1000;
  const Duration remaining =
      session.get_scheduler().get_deadline() - session.get_engine().environment.get_time();
  const Duration limit = std::clamp<Duration>(remaining, kv::transaction_timeout, 24h);
  if (!(milliseconds <= to_milliseconds(limit))) {
    throw_error(error_code::invalid_parameter_value,
                "pg_sleep() cannot exceed the transaction deadline of {} s", limit / 1s);
  }
  co_await session.get_scheduler().sleep_for(from_milliseconds(std::max(milliseconds, 0.0)));
  co_return make_void_value();
}

Task<Value> send_notification(Session& session, Row arguments) {
  const auto get_text = [](const Value& value) {
    return value.is_null() ? std::string_view() : value.get_string();
  };
  Notifications* notifications = co_await Notifications::open_notifications(session);
  notifications->add_notification(get_text(arguments[0]), get_text(arguments[1]));
  co_return make_void_value();
}

Task<Value> get_transaction_id(Session& session, Row) {
  const TransactionId id = co_await session.get_scheduler().reveal_transaction_id();
  co_return Value(to_integer(id));
}

Value get_first_value(const proto::TextTable& table) {
  if (table.rows().empty() || table.rows(0).values().empty() || table.rows(0).values(0).empty()) {
    return {};
  }
  return Value(table.rows(0).values(0));
}

SiteId get_site_argument(Session& session, const Value& argument) {
  const std::int64_t site = argument.get_integer();
  const SiteSet sites = session.get_engine().transactions.get_connected_sites();
  if (site < 1 || site > sites.get_max()) {
    throw_error(error_code::invalid_parameter_value, "site {} is not between 1 and {}", site,
                sites.get_max());
  }
  if (!sites.contains(static_cast<SiteId>(site)))
    throw_error(error_code::invalid_parameter_value, "site {} is retired", site);
  return static_cast<SiteId>(site);
}

Task<Value> get_transaction_status(Session& session, Row arguments) {
  if (has_null(arguments)) co_return Value();
  const std::int64_t id = arguments[0].get_integer();
  proto::SiteCall call;
  call.set_site(interlock::get_home_site(static_cast<TransactionId>(id)));
  if (id < 0 || call.site() == 0 ||
      call.site() > session.get_engine().transactions.get_connected_sites().get_max()) {
    throw_error(error_code::invalid_parameter_value,
                "transaction ID {} was not assigned by any site", id);
  }
  call.set_name(std::string(kv::site_call::get_transaction_status));
  call.add_arguments(std::to_string(id));
  const proto::TextTable table = co_await call_site(session, std::move(call));
  co_return get_first_value(table);
}

// `arguments` are a site, the name of a site call, and its arguments. Those that are NULL are left
// out.
Task<Value> run_site_call(Session& session, Row arguments) {
  if (arguments[0].is_null() || arguments[1].is_null()) co_return Value();
  Authorization& authorization = session.get_authorization();
  co_await authorization.refresh_privileges();
  if (!kv::is_replication_call(arguments[1].get_string())) {
    authorization.check_superuser("function interlock_call_site");
  } else if (const User role = authorization.get_privileges().get_role();
             !role.can_replicate && !role.is_administrator) {
    throw_error(
        error_code::insufficient_privilege,
        "permission denied for backups and the log: role \"{}\" lacks the REPLICATION attribute",
        authorization.get_current_role_name());
  }
  proto::SiteCall call;
  call.set_site(get_site_argument(session, arguments[0]));
  call.set_name(arguments[1].get_string());
  for (const Value& argument : std::span(arguments).subspan(2)) {
    if (!argument.is_null()) call.add_arguments(argument.get_string());
  }
  session.get_changes().mark_irreversible();
  const proto::TextTable table = co_await call_site(session, std::move(call));
  co_return get_first_value(table);
}

// Returns the number of sites that knew the reader.
Task<Value> drop_log_reader(Session& session, Row arguments) {
  co_await session.get_authorization().refresh_privileges();
  session.get_authorization().check_superuser("function interlock_drop_log_reader");
  if (has_null(arguments)) co_return Value();
  std::int64_t site_count = 0;
  if (!std::in_range<std::uint32_t>(arguments[0].get_integer())) co_return Value(site_count);
  proto::SiteCall call;
  call.set_name(std::string(kv::site_call::drop_log_reader));
  call.add_arguments(std::to_string(arguments[0].get_integer()));
  session.get_changes().mark_irreversible();
  const std::vector<proto::TextTable> tables = co_await call_all_sites(session, std::move(call));
  for (const proto::TextTable& table : tables) site_count += table.rows(0).values(0) == "1" ? 1 : 0;
  co_return Value(site_count);
}

// `arguments` are an optional site, and after it an optional list of milliseconds. Returns the
// number of sites changed.
Task<Value> run_tuner_command(Session& session, std::string_view name, Row arguments) {
  co_await session.get_authorization().refresh_privileges();
  session.get_authorization().check_superuser(fmt::format("function interlock_{}", name));
  if (has_null(arguments)) co_return Value();
  proto::SiteCall call;
  call.set_name(std::string(name));
  if (arguments.empty()) {
    const std::vector<proto::TextTable> tables = co_await call_all_sites(session, std::move(call));
    co_return Value(tables.size());
  }
  call.set_site(get_site_argument(session, arguments[0]));
  if (arguments.size() == 2) {
    const std::vector<std::string> timeouts =
        absl::StrSplit(arguments[1].get_string(), absl::ByAnyChar("{}, "), absl::SkipEmpty());
    for (const std::string& timeout : timeouts) call.add_arguments(timeout);
  }
  co_await call_site(session, std::move(call));
  co_return Value(1);
}

template <const std::string_view& name>
Task<Value> call_tuner(Session& session, Row arguments) {
  return run_tuner_command(session, name, std::move(arguments));
}

}  // namespace

std::span<const SessionFunctionDefinition> get_session_functions() {
  using enum TypeId;
  using namespace kv::site_call;
  constexpr bool stable = true;
  constexpr bool immediate = true;
  static const std::vector<SessionFunctionDefinition> functions = {
      {{"current_database", {}, TypeId::name, stable}, get_database_name, immediate},

      {{"current_setting", {text}, text, stable}, get_setting, immediate},
      {{"current_setting", {text, boolean}, text, stable}, get_setting, immediate},
      {{"current_user", {}, TypeId::name, stable}, get_current_user, immediate},
      {{"interlock_call_site", {integer, text, text, text}, text}, run_site_call},
      {{"interlock_drop_log_reader", {bigint}, integer}, sql::drop_log_reader},
      {{"interlock_home_site", {}, integer, stable}, get_home_site_value, immediate},
      {{"interlock_pin_timeouts", {}, integer}, call_tuner<pin_timeouts>},
      {{"interlock_pin_timeouts", {integer}, integer}, call_tuner<pin_timeouts>},
      {{"interlock_pin_timeouts", {integer, text}, integer}, call_tuner<pin_timeouts>},
      {{"interlock_reset_timeouts", {}, integer}, call_tuner<reset_timeouts>},
      {{"interlock_reset_timeouts", {integer}, integer}, call_tuner<reset_timeouts>},
      {{"interlock_resume_tuning", {}, integer}, call_tuner<resume_tuning>},
      {{"interlock_resume_tuning", {integer}, integer}, call_tuner<resume_tuning>},
      {{"interlock_site_count", {}, integer, stable}, count_active_sites, immediate},

      {{"pg_backend_pid", {}, integer, stable}, get_process_id, immediate},
      {{"pg_current_wal_lsn", {}, text}, refuse_log_position},
      {{"pg_current_xact_id", {}, bigint, stable}, get_transaction_id},
      {{"pg_is_in_recovery", {}, boolean, stable}, get_recovery_state, immediate},
      {{"pg_lsn", {text}, text}, refuse_log_position},
      // An earlier statement's error rolls the notification back, so the call need not wait for it.
      {{"pg_notify", {text, text}, void_type},
       send_notification,
       !immediate,
       PendingStatement::TaskOrder::before_next_round},
      {{"pg_sleep", {double_precision}, void_type}, sleep_seconds},
      {{"pg_wal_lsn_diff", {text, text}, numeric}, refuse_log_position},
      {{"pg_xact_status", {bigint}, text}, sql::get_transaction_status},
      {{"session_user", {}, TypeId::name, stable}, get_session_user, immediate},
      {{"set_config", {text, text, boolean}, text}, set_setting},
      {{"txid_current", {}, bigint, stable}, get_transaction_id},
      {{"txid_status", {bigint}, text}, sql::get_transaction_status},
      {{"version", {}, text, stable}, get_version, immediate},
  };
  return functions;
}

}  // namespace interlock::sql
