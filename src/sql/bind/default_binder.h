#pragma once

#include "sql/bind/bind_context.h"

namespace interlock::sql {

// Returns the default of `column`: NULL if it is generated or has an identity. Throws Error.
Expression bind_default(const BindContext& context, const Column& column);

}  // namespace interlock::sql
