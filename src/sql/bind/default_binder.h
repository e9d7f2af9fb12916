#pragma once

#include "sql/bind/bind_context.h"

namespace interlock::sql {

// Returns the default of `column`: NULL if it is generated or has an identity. Throws Error.
Expression bind_default(const BindContext& context, const Table& table, const Column& column);

// Returns the bindings of the text default of `column`. For one that was stored without them, the
// search path is the table's schema and public.
NameBindings get_default_bindings(const Catalog& catalog, const Table& table, const Column& column);

}  // namespace interlock::sql
