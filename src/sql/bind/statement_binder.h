#pragma once

#include <span>

#include "sql/bind/bind_context.h"
#include "sql/bind/bound_statement.h"

namespace interlock::sql {

// Binds SELECT, VALUES, INSERT, UPDATE, DELETE or CALL. For `expected_types`, see QueryOptions.
// Throws Error.
BoundStatement bind_statement(BindContext& context, const Node& node,
                              std::span<const Type> expected_types = {});

}  // namespace interlock::sql
