#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "sql/operators/operator.h"

namespace interlock::sql {

struct ReadAheadPlan {
  ColumnIds columns;  // Of the input, those that are used.
  // Does what the consumer will do with a row. It reads tables, and has no side effects.
  std::function<void(Frame&)> probe;
  std::optional<ColumnId> row_bound;
  bool may_stop_early = false;
  bool uses_chunk_sizer = false;
  bool is_bounded_by_fetch = false;  // A chunk has at most Frame::get_awaited_row_count() rows.
  std::vector<Expression>
      conditions;  // It returns, and counts for `row_bound`, the rows that pass.
};

// Returns the rows of `input`, after it has made the reads that its consumer will need
// for them, so that a correlated subquery takes a round for a chunk of rows and not for each.
//
// It runs the probe for every row of the chunk. A read that lacks its result queues its operations
// and interrupts the probe. After one round, the interrupted probes run again, and get further. A
// probe makes only the reads that the consumer would make, so an untaken branch reads nothing.
OperatorPointer make_read_ahead(OperatorPointer input, ReadAheadPlan plan);

}  // namespace interlock::sql
