#pragma once

#include <optional>

#include "sql/expression/expression.h"

namespace interlock::sql {

// True if `expression` casts an enum to or from its label, which RENAME VALUE changes. With an
// `enum_type`, only that enum counts.
bool converts_enum_label(const Expression& expression, std::optional<Type> enum_type = {});

}  // namespace interlock::sql
