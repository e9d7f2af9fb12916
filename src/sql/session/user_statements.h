#pragma once

#include <memory>

#include "sql/plan/statement.h"

// CREATE, ALTER and DROP of a USER or ROLE.
namespace interlock::sql {

class Session;

bool is_user_statement(const PgQuery__Node& node);

// Plans against the session's catalog, and checks the session's privileges. Throws Error.
std::shared_ptr<const Statement> prepare_user_statement(const PgQuery__Node& node,
                                                        Session& session);

}  // namespace interlock::sql
