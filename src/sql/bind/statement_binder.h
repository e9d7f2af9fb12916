#pragma once

#include "sql/bind/bind_context.h"

// Every function throws Error.
namespace interlock::sql {

// Binds SELECT, VALUES, INSERT, UPDATE, DELETE, CALL or DO.
BoundQuery bind_statement(BindContext& context, const Node& node);
// Binds INSERT, UPDATE or DELETE. For `is_top_level`, see bind_query().
BoundQuery bind_write(BindContext& context, const Node& node, bool is_top_level);

// Returns an INSERT of the rows that the client sends. Its outputs only describe those rows.
BoundQuery bind_copy_from(BindContext& context, const PgQuery__CopyStmt& copy);
BoundQuery bind_copy_to(BindContext& context, const PgQuery__CopyStmt& copy);

}  // namespace interlock::sql
