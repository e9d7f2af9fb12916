#include "sql/session/cluster_sessions.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <utility>

#include "base/future.h"
#include "kv/site_calls.h"
#include "sql/session/session.h"
#include "sql/session/site_views.h"

namespace interlock::sql {
namespace {

std::uint64_t parse_number(absl::string_view text) {
  std::uint64_t number = 0;
  return absl::SimpleAtoi(text, &number) ? number : 0;
}

Task<std::vector<LockRow>> call_for_locks(Session& session, std::string_view call_name) {
  constexpr int column_count = 7;
  proto::SiteCall call;
  call.set_name(std::string(call_name));
  const std::vector<proto::TextTable> tables = co_await call_all_sites(session, std::move(call));
  std::vector<LockRow> locks;
  for (const proto::TextTable& table : tables) {
    for (const proto::TextRow& row : table.rows()) {
      if (row.values_size() < column_count) continue;
      LockRow lock{static_cast<std::uint32_t>(parse_number(row.values(0))),
                   TransactionId{parse_number(row.values(1))},
                   row.values(2),
                   row.values(3),
                   row.values(4),
                   row.table_id()};
      if (!row.values(5).empty()) lock.wait_duration = Duration(parse_number(row.values(5)));
      for (const auto id : absl::StrSplit(row.values(6), ',', absl::SkipEmpty()))
        lock.blockers.push_back(TransactionId{parse_number(id)});
      locks.push_back(std::move(lock));
    }
  }
  co_return locks;
}

proto::SessionReport take_report(Session& session, kv::SessionSurvey survey) {
  std::vector<std::string> names;
  names.reserve(survey.silent_nodes.size());
  for (const NodeAddress node : survey.silent_nodes)
    names.push_back(fmt::format("site {} node {}", node.site, node.node));
  if (!names.empty()) {
    session.send_notice(
        NoticeLevel::warning,
        Error(error_code::warning,
              fmt::format("the sessions of {} were skipped: no answer", fmt::join(names, ", "))));
  }
  return std::move(survey.report);
}

// Reads the sessions and the locks of `call_name` at the same time, so that few locks lack a
// session.
Task<std::vector<LockRow>> read_cluster_activity(Session& session, std::string_view call_name) {
  const Future<kv::SessionSurvey> answer;
  session.get_engine().environment.survey_sessions({}, answer.get_resolver());
  std::vector<LockRow> locks = co_await call_for_locks(session, call_name);
  kv::SessionSurvey survey = co_await session.get_scheduler().wait_for_event(answer);
  proto::SessionReport report = take_report(session, std::move(survey));

  auto activity = std::make_shared<ClusterActivity>();
  for (proto::SessionRow& row : *report.mutable_sessions()) {
    const std::uint32_t process_id = row.process_id();
    if (row.transaction_id() != 0)
      activity->process_ids[TransactionId{row.transaction_id()}] = process_id;
    activity->sessions[process_id] = std::move(row);
  }
  for (const LockRow& lock : locks) {
    if (!lock.wait_duration) continue;
    std::vector<TransactionId>& blockers = activity->blockers[lock.transaction_id];
    blockers.insert(blockers.end(), lock.blockers.begin(), lock.blockers.end());
  }
  session.get_statement_memo().activity = std::move(activity);
  co_return locks;
}

Task<> reload_and_notify(Engine& engine, std::function<void()> on_done) {
  try {
    co_await reload_catalog(engine);
  } catch (const Error& error) {
    engine.environment.log_event("could not load a changed catalog: " + error.message);
  }
  on_done();
}

}  // namespace

std::uint32_t ClusterActivity::find_process_id(TransactionId id) const {
  const auto found = process_ids.find(id);
  return found != process_ids.end() ? found->second : 0;
}

Task<proto::SessionReport> survey_sessions(Session& session, proto::SessionRequest request) {
  const Future<kv::SessionSurvey> answer;
  session.get_engine().environment.survey_sessions(request, answer.get_resolver());
  kv::SessionSurvey survey = co_await session.get_scheduler().wait_for_event(answer);
  co_return take_report(session, std::move(survey));
}

Task<std::shared_ptr<const ClusterActivity>> get_cluster_activity(Session& session) {
  if (!session.get_statement_memo().activity)
    co_await read_cluster_activity(session, kv::site_call::list_waiting_locks);
  co_return session.get_statement_memo().activity;
}

Task<std::vector<LockRow>> list_cluster_locks(Session& session) {
  return (session.get_statement_memo().activity ? call_for_locks : read_cluster_activity)(
      session, kv::site_call::list_locks);
}

void check_can_signal(Session& session, const proto::SessionRow& target, bool is_termination) {
  const RolePrivileges privileges = session.get_authorization().get_privileges();
  const std::string role = session.get_authorization().to_role(target.user_name());
  if (privileges.can_signal(role)) return;
  Error error(error_code::insufficient_privilege, is_termination
                                                      ? "permission denied to terminate process"
                                                      : "permission denied to cancel query");
  error.detail = RolePrivileges(*session.get_unrecorded_catalog(), role).is_superuser()
                     ? "The session of an administrator needs the SUPERUSER attribute."
                     : "It needs the privileges of the session's user, or of pg_signal_backend.";
  throw error;
}

proto::SessionRequest make_signal_request(proto::SessionRequest::Kind kind,
                                          const proto::SessionRow& target) {
  proto::SessionRequest request;
  request.set_kind(kind);
  request.set_process_id(target.process_id());
  request.set_start_time_us(target.start_time_us());
  return request;
}

Task<> publish_catalog(Engine& engine, bool has_changed_access) {
  // It is short because a commit may be answered after 28.5 s.
  constexpr Duration reload_timeout = 1s;
  // No lease from before the commit outlasts it, unless two clocks' rates differ by more.
  constexpr Duration lease_timeout = catalog_lease_duration * 3 / 2;
  const Future<bool> has_reloaded;
  const Future<bool> has_expired;
  const auto reload_timer =
      engine.start_timer(reload_timeout, std::bind_front(has_reloaded.get_resolver(), false));
  const auto lease_timer =
      engine.start_timer(lease_timeout, std::bind_front(has_expired.get_resolver(), true));
  engine.catalog_cache.expire_lease();
  const bool needs_survey =
      has_changed_access || engine.transactions.get_cluster_version() >= ClusterVersion::v5;
  if (needs_survey) {
    proto::SessionRequest request;
    request.set_kind(has_changed_access ? proto::SessionRequest::RELOAD_CATALOG
                                        : proto::SessionRequest::EXPIRE_CATALOG_LEASE);
    engine.environment.survey_sessions(
        request, [on_reloaded = has_reloaded.get_resolver(),
                  on_expired = has_expired.get_resolver()](const kv::SessionSurvey& survey) {
          if (survey.silent_nodes.empty()) on_expired(true);
          on_reloaded(true);
        });
  }
  try {
    co_await load_catalog(engine, reload_timeout);
  } catch (const Error& error) {
    engine.environment.log_event("could not load a changed catalog: " + error.message);
  }
  if (has_changed_access) co_await has_reloaded;
  if (needs_survey) co_await has_expired;
}

void serve_catalog_request(Engine& engine, proto::SessionRequest::Kind kind,
                           std::function<void()> on_done) {
  engine.catalog_cache.expire_lease();
  if (kind == proto::SessionRequest::EXPIRE_CATALOG_LEASE) return on_done();
  engine.background_tasks.remove_if([](const Task<>& task) { return task.is_done(); });
  engine.background_tasks.emplace_back(reload_and_notify(engine, std::move(on_done))).start();
}

}  // namespace interlock::sql
