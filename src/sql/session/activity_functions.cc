#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "sql/session/activity_views.h"
#include "sql/session/cluster_sessions.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

constexpr Duration termination_poll_interval = 50ms;

Task<Value> list_blocking_processes(Session& session, Row arguments) {
  if (arguments[0].is_null()) co_return Value();
  const std::shared_ptr<const ClusterActivity> activity = co_await get_cluster_activity(session);
  const auto waiter = activity->sessions.find(arguments[0].get_integer());
  const auto blockers = activity->blockers.find(
      TransactionId{waiter != activity->sessions.end() ? waiter->second.transaction_id() : 0});
  absl::btree_set<std::uint32_t> process_ids;
  if (blockers != activity->blockers.end()) {
    for (const TransactionId id : blockers->second)
      process_ids.insert(activity->find_process_id(id));
  }
  co_return make_array(Row(process_ids.begin(), process_ids.end()));
}

Task<std::optional<proto::SessionRow>> read_session_row(Session& session, std::int64_t process_id) {
  if (process_id <= 0) co_return std::nullopt;
  proto::SessionRequest request;
  request.set_process_id(process_id);
  const proto::SessionReport report = co_await survey_sessions(session, request);
  if (report.sessions().empty()) co_return std::nullopt;
  co_return report.sessions(0);
}

Value report_failure(Session& session, std::string message) {
  session.send_notice(NoticeLevel::warning, Error(error_code::warning, std::move(message)));
  return Value(false);
}

Task<Value> wait_for_termination(Session& session, std::int64_t process_id, Duration timeout) {
  const EngineEnvironment& environment = session.get_engine().environment;
  for (const TimePoint deadline = environment.get_time() + timeout;
       environment.get_time() < deadline;) {
    const std::optional<proto::SessionRow> row = co_await read_session_row(session, process_id);
    if (!row) co_return Value(true);
    co_await session.get_scheduler().sleep_for(termination_poll_interval);
  }
  co_return report_failure(
      session, fmt::format("backend with PID {} did not terminate within {} milliseconds",
                           process_id, timeout / 1ms));
}

// `arguments` are a process id, and optionally the milliseconds to wait for the session's end.
template <proto::SessionRequest::Kind kind>
Task<Value> signal_session(Session& session, Row arguments) {
  if (std::ranges::any_of(arguments, &Value::is_null)) co_return Value();
  const std::int64_t process_id = arguments[0].get_integer();
  const Duration timeout = arguments.size() == 2 ? arguments[1].get_integer() * 1ms : 0ms;
  if (timeout < 0s)
    throw Error(error_code::numeric_value_out_of_range, "\"timeout\" must not be negative");
  co_await session.get_authorization().refresh_privileges();

  // A query of pg_stat_activity that signals hundreds of sessions cannot spend a round trip on
  // each.
  std::optional<proto::SessionRow> target;
  const std::shared_ptr<const ClusterActivity> activity = session.get_statement_memo().activity;
  const bool is_listed = activity && activity->sessions.contains(process_id);
  if (is_listed) {
    target = activity->sessions.at(process_id);
  } else {
    target = co_await read_session_row(session, process_id);
  }
  if (!target)
    co_return report_failure(session,
                             fmt::format("PID {} is not a PostgreSQL backend process", process_id));
  check_can_signal(session, *target, kind == proto::SessionRequest::TERMINATE_SESSION);

  const proto::SessionRequest request = make_signal_request(kind, *target);
  session.get_changes().mark_irreversible();
  if (is_listed) {
    session.get_engine().environment.survey_sessions(request, [](const kv::SessionSurvey&) {});
  } else {
    const proto::SessionReport report = co_await survey_sessions(session, request);
    if (report.sessions().empty()) co_return Value(false);
  }
  if (timeout == 0s) co_return Value(true);
  co_return co_await wait_for_termination(session, process_id, timeout);
}

Task<Value> reset_statements(Session& session, Row) {
  co_await session.get_authorization().refresh_privileges();
  session.get_authorization().check_superuser("function pg_stat_statements_reset");
  proto::SessionRequest request;
  request.set_kind(proto::SessionRequest::RESET_STATEMENTS);
  co_await survey_sessions(session, request);
  co_return Value(std::string());
}

Task<Value> clear_snapshot(Session& session, Row) {
  session.get_statement_memo().activity.reset();
  co_return Value(std::string());
}

}  // namespace

std::span<const SessionFunctionDefinition> get_activity_functions() {
  using enum TypeId;
  constexpr auto terminate_session = signal_session<proto::SessionRequest::TERMINATE_SESSION>;
  static const std::vector<SessionFunctionDefinition> functions = {
      {{"pg_blocking_pids", {integer}, integer_array}, list_blocking_processes},
      {{"pg_cancel_backend", {integer}, boolean},
       signal_session<proto::SessionRequest::CANCEL_STATEMENT>},
      {{"pg_stat_clear_snapshot", {}, void_type}, clear_snapshot},
      {{"pg_stat_statements_reset", {}, void_type}, reset_statements},
      {{"pg_terminate_backend", {integer}, boolean}, terminate_session},
      {{"pg_terminate_backend", {integer, bigint}, boolean}, terminate_session},
  };
  return functions;
}

}  // namespace interlock::sql
