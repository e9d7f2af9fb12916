#include "sql/session/job_views.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "sql/jobs/job_store.h"
#include "sql/session/session.h"
#include "sql/session/session_job_context.h"

namespace interlock::sql {
namespace {

// A job that the cluster has started has no user, and counts as the administrator's.
std::string get_job_role(Session& session, std::string_view user_name) {
  return user_name.empty() ? std::string(bootstrap_role)
                           : session.get_authorization().to_role(user_name);
}

void check_can_cancel_job(Session& session, std::string_view user_name) {
  const RolePrivileges privileges = session.get_authorization().get_privileges();
  const std::string role = get_job_role(session, user_name);
  if (privileges.can_signal(role)) return;
  Error error(error_code::insufficient_privilege, "permission denied to cancel job");
  error.detail = RolePrivileges(*session.get_unrecorded_catalog(), role).is_superuser()
                     ? "The job of an administrator needs the SUPERUSER attribute."
                     : "It needs the privileges of the job's user, or of pg_signal_backend.";
  throw error;
}

Task<Value> cancel_job_for_user(Session& session, Row arguments) {
  if (arguments[0].is_null()) co_return Value();
  const std::int64_t id = arguments[0].get_integer();
  co_await session.get_authorization().refresh_privileges();
  SessionJobContext context(session);
  if (context.get_cluster_version() < ClusterVersion::v5)
    throw Error(error_code::feature_not_supported,
                "interlock_cancel_job() is not supported before every node is upgraded");
  const auto job_id = static_cast<JobId>(id);
  const std::optional<UnfinishedJob> job = co_await find_unfinished_job(context, job_id);
  if (job) {
    check_can_cancel_job(session, job->record.user_name());
    if (!job->record.is_cancelable())
      throw_error(error_code::object_not_in_prerequisite_state, "job {} cannot be canceled", id);
    session.get_changes().mark_irreversible();
    const bool is_canceled = co_await cancel_job(context, job->site, job_id);
    if (is_canceled) co_return Value(true);
  }
  context.report_progress(fmt::format("job {} is not running", id));
  co_return Value(false);
}

}  // namespace

Task<> hide_other_users_jobs(Session& session, const VirtualTable& view, std::vector<Row>& rows) {
  if (rows.empty()) co_return;
  co_await session.get_authorization().refresh_privileges();
  const RolePrivileges privileges = session.get_authorization().get_privileges();
  if (privileges.has_privileges_of(predefined_role::read_all_stats)) co_return;
  for (Row& row : rows) {
    const auto get_field = [&](std::string_view name) -> Value& {
      return row[std::ranges::find(view.columns, name, &ResultColumn::name) - view.columns.begin()];
    };
    const Value& user_name = get_field("user_name");
    if (privileges.has_privileges_of(
            get_job_role(session, user_name.is_null() ? "" : user_name.get_string()))) {
      continue;
    }
    get_field("description") = Value(std::string("<insufficient privilege>"));
    get_field("error") = Value();
  }
}

std::span<const SessionFunctionDefinition> get_job_functions() {
  static const std::vector<SessionFunctionDefinition> functions = {
      {{"interlock_cancel_job", {TypeId::bigint}, TypeId::boolean}, cancel_job_for_user}};
  return functions;
}

}  // namespace interlock::sql
