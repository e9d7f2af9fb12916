#pragma once

#include "sql/operators/operator.h"

// The operators that produce rows without reading a table.
namespace interlock::sql {

OperatorPointer make_values(logical::Values values);
OperatorPointer make_series(logical::Series series);
OperatorPointer make_unnest(logical::Unnest unnest);

// Returns the first value, the last and the step, or nothing if one is NULL. Throws Error.
Row evaluate_series_bounds(const logical::Series& series, const EvaluationContext& context);

}  // namespace interlock::sql
