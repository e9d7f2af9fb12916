#pragma once

#include "sql/operators/operator.h"

namespace interlock::sql {

// Computes window functions over sorted `input`, one partition at a time. A partition may spill to
// disk. `columns` are those of `input` that the consumer needs.
OperatorPointer make_window(OperatorPointer input, logical::Window window, ColumnIds columns);

}  // namespace interlock::sql
