#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <optional>
#include <vector>

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// A BEFORE trigger as expressions over its arguments.
struct InlinedTrigger {
  std::vector<Expression> row;  // One for each visible column.
  // The arguments and assigned values that may fail, and that `row` may not evaluate.
  std::vector<Expression> dropped_values;
};

// Returns nullopt unless the routine of `call` only assigns, and then returns a row. Without
// `uses_row`, that row is dropped too. A domain's check would evaluate a volatile argument again.
// Such a check is omitted if `can_omit_check` holds for it and the returned row. Any other needs an
// ExpressionKind::checked_let, so the trigger is then inlined only with `allows_let`. Throws
// Error (0A000) if one such expression cannot have all that a check needs.
std::optional<InlinedTrigger> inline_trigger(
    const logical::Call& call, bool uses_row, bool allows_let,
    absl::FunctionRef<bool(const Expression&, const std::vector<Expression>&)> can_omit_check);

// True if output `index` of `call` can only be a copy of an argument whose expression is `value`.
bool returns_argument(const logical::Call& call, std::size_t index, const Expression& value);

// Returns an expression that evaluates `discarded_values`, and then has the value of `result`.
Expression make_evaluation_sequence(std::vector<Expression> discarded_values, Expression result);

}  // namespace interlock::sql
