#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/bind/routine_signature.h"

// The definitions and bodies of routines. Every function throws Error.
namespace interlock::sql {

// Returns a logical::Call. `arguments` have the types of the parameters, and an absent one takes
// its default. A function has at least one output.
BoundQuery bind_routine_body(BindContext& context, const std::shared_ptr<const Routine>& routine,
                             std::vector<std::optional<Expression>> arguments,
                             const Signature* trigger = nullptr);

// The arguments of a call, in the order of the parameters.
struct MatchedArguments {
  std::vector<const Node*> inputs;   // nullptr stands for the default.
  std::vector<const Node*> outputs;  // Of a procedure.
};

// Returns nullopt if the number or the names of the arguments do not fit `routine`.
std::optional<MatchedArguments> match_arguments(const Routine& routine,
                                                const PgQuery__FuncCall& call);

// Returns the columns of the table or view `name`, or none if there is no such relation.
std::vector<ResultColumn> find_row_type(const BindContext& context,
                                        const std::vector<std::string_view>& names);

// Makes `statement`, which was bound last, the next input of the logical::Call `call`. Returns the
// columns of its outputs.
ColumnIds add_routine_statement(BindContext& context, BoundQuery statement, LogicalNode& call);

// Returns the logical::Call for DO.
BoundQuery bind_anonymous_block(BindContext& context, const PgQuery__DoStmt& node);

// Validates CREATE FUNCTION or CREATE PROCEDURE, body included. `text` is the statement's SQL.
Routine bind_routine_definition(BindContext& context, const PgQuery__CreateFunctionStmt& node,
                                std::string_view text);

}  // namespace interlock::sql
