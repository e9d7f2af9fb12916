#pragma once

#include <span>

#include "sql/expression/expression.h"
#include "sql/types/environment.h"

namespace interlock::sql {

struct EvaluationContext {
  std::span<const Value> columns;
  std::span<const Value> parameters;
  Environment& environment;
};

// Throws Error.
Value evaluate_expression(const Expression& expression, const EvaluationContext& context);
// Returns false for NULL.
bool evaluate_condition(const Expression& condition, const EvaluationContext& context);

// Replaces the subtrees that need no column and are not volatile with their values, for use on many
// rows. A subtree that fails is kept, so that only a row that reaches it reports the error.
// An IN list of constants is sorted for binary search.
void fold_constants(Expression& expression, const EvaluationContext& context);

}  // namespace interlock::sql
