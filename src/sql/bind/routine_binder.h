#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/bind/routine_signature.h"
#include "sql/bind/text_references.h"

// The definitions and bodies of routines. Every function throws Error.
namespace interlock::sql {

// Returns a logical::Call. `arguments` have the types of the parameters, and an absent one takes
// its default. A function has at least one output.
BoundQuery bind_routine_body(BindContext& context, const std::shared_ptr<const Routine>& routine,
                             std::vector<std::optional<Expression>> arguments,
                             const Signature* trigger = nullptr);

// Makes `statement`, which was bound last, the next input of the logical::Call `call`. Returns the
// columns of its outputs.
ColumnIds add_routine_statement(BindContext& context, BoundQuery statement, LogicalNode& call);

// Calls `bind`, which binds statements of the routine with `signature` in `context`.
void bind_in_routine(BindContext& context, const Signature& signature,
                     absl::FunctionRef<void()> bind);

// Returns the logical::Call for DO.
BoundQuery bind_anonymous_block(BindContext& context, const PgQuery__DoStmt& node);

// True if a built-in function has `name`, and may take `argument_count` arguments.
bool is_builtin_name(const BindContext& context, std::string_view name, std::size_t argument_count);

// Validates CREATE FUNCTION or CREATE PROCEDURE. `text` is the statement's SQL. Without
// `checks_body`, a SQL body in the form AS '...' is not examined.
Routine bind_routine_definition(BindContext& context, const PgQuery__CreateFunctionStmt& node,
                                std::string_view text, bool checks_body = true);

// `node` is the definition of `routine`, and has a RETURN or BEGIN ATOMIC body.
TextReferences collect_body_references(const BindContext& context, const Routine& routine,
                                       const PgQuery__CreateFunctionStmt& node);

// Returns the bindings of the RETURN or BEGIN ATOMIC body of `routine`, with those that an earlier
// release did not store. `node` is its definition.
NameBindings complete_body_bindings(BindContext& context, const Routine& routine,
                                    const PgQuery__CreateFunctionStmt& node,
                                    const Signature& signature);

}  // namespace interlock::sql
