#pragma once

#include "sql/bind/bind_context.h"

namespace interlock::sql {

// Returns the default of `column`: NULL if it is generated or has an identity. Throws Error.
Expression bind_default(const BindContext& context, const Column& column);

// Returns the result of add_object_casts() for the new default of `column`. Throws Error.
std::string add_default_casts(const BindContext& context, const std::string& role,
                              const Column& column, const NameBindings& bindings);

}  // namespace interlock::sql
