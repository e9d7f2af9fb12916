#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "sql/bind/bind_context.h"

// The definitions and bodies of routines. Every function throws Error.
namespace interlock::sql {

// Returns a logical::Call. `arguments` have the types of the parameters. A function has at least
// one output.
BoundQuery bind_routine_body(BindContext& context, const std::shared_ptr<const Routine>& routine,
                             std::vector<Expression> arguments);

// Returns the logical::Call for DO.
BoundQuery bind_anonymous_block(BindContext& context, const PgQuery__DoStmt& node);

// Validates CREATE FUNCTION or CREATE PROCEDURE, body included. `text` is the statement's SQL.
Routine bind_routine_definition(BindContext& context, const PgQuery__CreateFunctionStmt& node,
                                std::string_view text);

}  // namespace interlock::sql
