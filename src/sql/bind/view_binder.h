#pragma once

#include <string_view>

#include "sql/bind/bind_context.h"
#include "sql/bind/text_references.h"

// Every function throws Error.
namespace interlock::sql {

// Returns the query of `view`, under the view's column names. Adds what the view's bindings lack
// to `completed_bindings`, unless that is nullptr.
BoundQuery bind_view(BindContext& context, const View& view,
                     NameBindings* completed_bindings = nullptr);

// `node` is the definition of `view`.
TextReferences collect_view_references(const BindContext& context, const View& view,
                                       const PgQuery__ViewStmt& node);

// Validates CREATE VIEW. `text` is the statement's SQL.
View bind_view_definition(BindContext& context, const PgQuery__ViewStmt& node,
                          std::string_view text);

// Binds `text`, the query of the system view `name`.
BoundQuery bind_system_query(BindContext& context, std::string_view name, std::string_view text);

}  // namespace interlock::sql
