#pragma once

#include <cstddef>
#include <string_view>

#include "sql/bind/bind_context.h"
#include "sql/bind/bound_statement.h"

// Calls of session functions, and the definitions and calls of SQL routines. Every function throws
// Error.
namespace interlock::sql {

// Refuses the syntax that only aggregates and window functions have.
void check_plain_call(const PgQuery__FuncCall& call);

// True for a session function or a SQL routine: those run once, before the statement that calls
// them.
bool is_statement_level_function(const BindContext& context, std::string_view name,
                                 std::size_t argument_count);

// The result has at least one column.
BoundStatement bind_function_call(BindContext& context, const PgQuery__FuncCall& call);
BoundStatement bind_procedure_call(BindContext& context, const PgQuery__FuncCall& call);

// Validates CREATE FUNCTION or CREATE PROCEDURE, body included. `text` is the statement's SQL.
Routine bind_routine_definition(BindContext& context, const PgQuery__CreateFunctionStmt& node,
                                std::string_view text);

}  // namespace interlock::sql
