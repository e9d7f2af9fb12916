#pragma once

#include <span>
#include <vector>

#include "sql/session/session_functions.h"

namespace interlock::sql {

// A job can name objects and values. So this hides the description and the error in those `rows` of
// interlock_jobs whose user's statements the session may not read.
Task<> hide_other_users_jobs(Session& session, const VirtualTable& view, std::vector<Row>& rows);

// interlock_cancel_job().
std::span<const SessionFunctionDefinition> get_job_functions();

}  // namespace interlock::sql
