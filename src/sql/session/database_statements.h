#pragma once

#include <memory>
#include <string_view>

#include "base/task.h"
#include "sql/parse/nodes.h"
#include "sql/plan/statement.h"

// CREATE DATABASE and DROP DATABASE. These functions throw Error.
namespace interlock::sql {

class AccessEditor;
class Session;

// Returns null for any other statement.
std::shared_ptr<const Statement> prepare_database_statement(const ParsedStatement& parsed,
                                                            Session& session);

// Returns once no node that answers has a session of the database, or throws 55006 after 5 s. With
// FORCE it terminates those sessions. One that is missed ends when it uses the catalog.
Task<> wait_until_database_unused(Session& session, const PgQuery__DropdbStmt& statement);

// `action` completes the message "permission denied to".
void check_can_create_databases(const AccessEditor& editor, std::string_view action);

}  // namespace interlock::sql
