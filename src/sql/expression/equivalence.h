#pragma once

#include "sql/expression/expression.h"

namespace interlock::sql {

// Structural equality, except that it does not matter whether a conversion was written or implied.
// The printed form of an index has every cast, and a query without them must still match it.
bool are_equal_expressions(const Expression& left, const Expression& right);

}  // namespace interlock::sql
