#pragma once

#include <memory>

#include "sql/plan/statement.h"

namespace interlock::sql {

class Session;

// Returns null unless `parsed` is a statement on roles, owners or privileges. Plans against the
// session's catalog, and checks the session's privileges. Throws Error.
std::shared_ptr<const Statement> prepare_access_statement(const ParsedStatement& parsed,
                                                          Session& session);

// Returns the environment of any other schema change of `session`.
PrepareEnvironment make_schema_environment(Session& session);

}  // namespace interlock::sql
