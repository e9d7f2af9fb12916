#pragma once

#include <memory>

#include "sql/plan/statement_context.h"

namespace interlock::sql {

class Session;
class StagedLoad;

// Returns the context in which `session` runs a plan with PrepareEnvironment::is_staged. Each of
// its rounds reads a snapshot of its own: the load's watches show that all had the same rows. The
// arguments outlive the result. With a null `load` it only serves to bind a statement.
//
// Without StagedInsert::uses_session, the plan's waits are not the session's: they may overlap with
// those, and no cancel interrupts them.
std::unique_ptr<StatementContext> create_staging_context(Session& session, StagedLoad* load);

}  // namespace interlock::sql
