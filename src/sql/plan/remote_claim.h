#pragma once

#include <optional>

#include "sql/logical/logical_plan.h"
#include "sql/operators/operator.h"

namespace interlock::sql {

// As make_row_claim(), at a gateway: for SKIP LOCKED under a join or a condition that the site of
// `scan` cannot evaluate. `input` reads that table with LockWait::peek, and produces `columns`,
// which include all of the table's. Each round claims as many rows as `row_bound` still lacks.
// Unless `is_limited`, its consumer takes every row.
OperatorPointer make_remote_claim(OperatorPointer input, const logical::Scan& scan,
                                  ColumnIds columns, std::optional<ColumnId> row_bound,
                                  bool is_limited);

}  // namespace interlock::sql
