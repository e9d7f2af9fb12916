#include "sql/session/activity_views.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "sql/session/catalog_tables.h"
#include "sql/session/cluster_sessions.h"
#include "sql/session/role_tables.h"
#include "sql/session/row_builder.h"
#include "sql/session/session.h"
#include "sql/session/site_views.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

using Rows = std::vector<Row>;

constexpr std::string_view hidden_query = "<insufficient privilege>";

// Decides whose statements a session may read. It is valid until the session's next suspension.
class Visibility {
 public:
  explicit Visibility(Session& session)
      : session_(session), privileges_(session.get_authorization().get_privileges()) {}

  bool is_visible(std::string_view user_name) const {
    return privileges_.has_privileges_of(predefined_role::read_all_stats) ||
           privileges_.has_privileges_of(session_.get_authorization().to_role(user_name));
  }

  std::int64_t get_user_oid(std::string_view user_name) const {
    return get_role_oid(*session_.get_unrecorded_catalog(),
                        session_.get_authorization().to_role(user_name));
  }

 private:
  Session& session_;
  RolePrivileges privileges_;
};

Task<Rows> read_activity(Session& session, const VirtualTable&) {
  co_await session.get_authorization().refresh_privileges();
  const std::shared_ptr<const ClusterActivity> activity = co_await get_cluster_activity(session);
  const Visibility visibility(session);
  Rows rows;
  for (const auto& [process_id, row] : activity->sessions) {
    const bool is_visible = visibility.is_visible(row.user_name());
    const bool is_active = row.state() == proto::SessionRow::ACTIVE;
    const bool has_wait =
        is_visible &&
        (!is_active || activity->blockers.contains(TransactionId{row.transaction_id()}));
    const auto make_time = [&](std::int64_t unix_microseconds) {
      return make_field_if(is_visible && unix_microseconds != 0,
                           to_timestamp(WallTime(Duration(unix_microseconds))));
    };
    const NodeAddress node = kv::get_process_node(process_id);
    const DatabaseId database_id{row.database_id()};
    const std::optional<Database> database = find_database(
        *session.get_unrecorded_catalog(), session.get_engine().database_name, database_id);
    rows.push_back(make_row(
        get_database_oid(database_id), database ? Value(database->name) : Value(), process_id,
        Value(), visibility.get_user_oid(row.user_name()), row.user_name(), row.application_name(),
        make_field_if(is_visible, row.client_host()), Value(),
        make_field_if(is_visible, row.client_port()), make_time(row.start_time_us()),
        make_time(row.transaction_time_us()), make_time(row.query_time_us()),
        make_time(row.state_time_us()), make_field_if(has_wait, is_active ? "Lock" : "Client"),
        make_field_if(has_wait, is_active ? "tuple" : "ClientRead"),
        make_field_if(is_visible, kv::get_state_name(row.state())),
        make_field_if(row.transaction_id() != 0, row.transaction_id()), Value(),
        make_field_if(is_visible && row.query_id() != 0, row.query_id()),
        is_visible ? std::string_view(row.query()) : hidden_query, "client backend", node.site,
        node.node, make_field_if(is_visible, row.retry_count()),
        make_time(row.first_attempt_time_us())));
  }
  co_return rows;
}

std::string_view get_postgres_mode_name(const LockRow& lock, bool is_on_schema) {
  if (is_on_schema) return lock.mode == "shared" ? "AccessShareLock" : "AccessExclusiveLock";
  if (lock.mode == "reservation") return "RowExclusiveLock";  // It too is compatible with itself.
  return lock.mode == "shared" ? "ShareLock" : "ExclusiveLock";
}

Task<Rows> read_locks(Session& session, const VirtualTable& view) {
  co_await session.get_transaction_catalog().refresh(/*checks_privileges=*/false);
  const std::vector<LockRow> locks = co_await list_cluster_locks(session);
  const std::shared_ptr<const ClusterActivity> activity = co_await get_cluster_activity(session);
  const WallTime now = session.get_engine().environment.get_wall_time();
  const auto tables = index_tables_by_id(*session.get_unrecorded_catalog());
  Rows rows;
  std::vector<std::uint64_t> table_ids;
  for (const LockRow& lock : locks) {
    const bool is_on_schema = lock.key == "(schema)";
    const auto table = tables.find(table_ids.emplace_back(lock.table_id));
    const std::uint32_t process_id = activity->find_process_id(lock.transaction_id);
    rows.push_back(make_row(
        is_on_schema ? "relation" : "tuple",
        get_database_oid(
            get_cluster_name_database(*session.get_unrecorded_catalog(), lock.table_name)),
        table != tables.end() ? Value(get_catalog_snapshot(session).get_oid(*table->second))
                              : Value(),
        Value(), Value(), Value(), Value(), Value(), Value(), Value(),
        std::to_string(to_integer(lock.transaction_id)), make_field_if(process_id != 0, process_id),
        get_postgres_mode_name(lock, is_on_schema), !lock.wait_duration, false,
        lock.wait_duration ? Value(to_timestamp(now - *lock.wait_duration)) : Value(), lock.site,
        lock.table_name, lock.key, to_integer(lock.transaction_id)));
  }
  co_await hide_keys(session, view, table_ids, rows);
  localize_table_names(session, view, rows);
  co_return rows;
}

Task<Rows> read_statements(Session& session, const VirtualTable&) {
  namespace counter = statement_counter;
  co_await session.get_transaction_catalog().refresh(/*checks_privileges=*/false);
  proto::SessionRequest request;
  request.set_kind(proto::SessionRequest::LIST_STATEMENTS);
  const proto::SessionReport report = co_await survey_sessions(session, request);
  const Visibility visibility(session);
  Rows rows;
  for (const proto::StatementRow& row : report.statements()) {
    const bool is_visible = visibility.is_visible(row.user_name());
    const auto to_ms = [](auto microseconds) { return static_cast<double>(microseconds) / 1000; };
    const auto call_count = static_cast<double>(row.counters(counter::calls));
    const double mean_us = static_cast<double>(row.counters(counter::time_us)) / call_count;
    const double variance = std::max(row.squared_time_sum() / call_count - mean_us * mean_us, 0.0);
    const std::span round_trips =
        std::span(row.counters().data(), row.counters_size())
            .subspan(counter::first_round_trip_cause, kv::round_trip_cause_names.size());
    rows.push_back(make_row(
        visibility.get_user_oid(row.user_name()), get_database_oid(DatabaseId{row.database_id()}),
        true, make_field_if(is_visible, row.query_id()),
        is_visible ? std::string_view(row.query()) : hidden_query, row.counters(counter::calls),
        to_ms(row.counters(counter::time_us)), to_ms(row.min_time_us()), to_ms(row.max_time_us()),
        to_ms(mean_us), to_ms(std::sqrt(variance)), row.counters(counter::rows), row.user_name(),
        row.counters(counter::aborts), row.counters(counter::lock_timeouts),
        row.counters(counter::other_errors), row.counters(counter::lock_waits),
        to_ms(row.counters(counter::lock_wait_us)),
        std::reduce(round_trips.begin(), round_trips.end()),
        parse_text(kv::format_round_trip_causes(round_trips), TypeId::jsonb,
                   session.get_environment())));
  }
  co_return rows;
}

}  // namespace

std::vector<VirtualTableDefinition> define_activity_views() {
  using enum TypeId;
  // clang-format off
  return {
      {{"pg_stat_activity",
        {{"datid", oid}, {"datname", name}, {"pid", integer}, {"leader_pid", integer},
         {"usesysid", oid}, {"usename", name}, {"application_name", text}, {"client_addr", opaque_text},
         {"client_hostname", text}, {"client_port", integer}, {"backend_start", timestamptz},
         {"xact_start", timestamptz}, {"query_start", timestamptz}, {"state_change", timestamptz},
         {"wait_event_type", text}, {"wait_event", text}, {"state", text}, {"backend_xid", bigint},
         {"backend_xmin", bigint}, {"query_id", bigint}, {"query", text}, {"backend_type", text},
         {"site", integer}, {"node", integer}, {"retries", integer},
         {"first_attempt_start", timestamptz}}},
       "pg_catalog", read_activity},
      {{"pg_locks",
        {{"locktype", text}, {"database", oid}, {"relation", oid}, {"page", integer},
         {"tuple", smallint}, {"virtualxid", text}, {"transactionid", bigint}, {"classid", oid},
         {"objid", oid}, {"objsubid", smallint}, {"virtualtransaction", text}, {"pid", integer},
         {"mode", text}, {"granted", boolean}, {"fastpath", boolean}, {"waitstart", timestamptz},
         {"site", integer}, {"table_name", text}, {"key", text}, {"transaction_id", bigint}}},
       "pg_catalog", read_locks},
      {{"pg_stat_statements",
        {{"userid", oid}, {"dbid", oid}, {"toplevel", boolean}, {"queryid", bigint},
         {"query", text}, {"calls", bigint}, {"total_exec_time", double_precision},
         {"min_exec_time", double_precision}, {"max_exec_time", double_precision},
         {"mean_exec_time", double_precision}, {"stddev_exec_time", double_precision},
         {"rows", bigint}, {"usename", name}, {"aborts", bigint}, {"lock_timeouts", bigint},
         {"other_errors", bigint}, {"lock_waits", bigint}, {"lock_wait_time", double_precision},
         {"round_trips", bigint}, {"round_trip_causes", jsonb}}},
       "pg_catalog", read_statements},
  };
  // clang-format on
}

}  // namespace interlock::sql
