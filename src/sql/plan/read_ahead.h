#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "sql/operators/operator.h"
#include "sql/plan/execution.h"

namespace interlock::sql {

struct ReadAheadPlan {
  ColumnIds columns;  // Of the input, those that are used.
  // Does what the consumer will do with a row. It reads tables, and has no side effects.
  std::function<void(Frame&)> probe;
  std::optional<ColumnId> row_bound;
  bool may_stop_early = false;
  bool uses_chunk_sizer = false;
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

// The steps of such an operator.
std::uint64_t get_first_chunk_size(const Frame& frame, const ReadAheadPlan& plan);
std::uint64_t grow_chunk_size(std::uint64_t chunk_size);
// Fills `memo`, the last of Execution::read_memos. `replay` loads the chunk's `row_count` rows.
void probe_chunk(Execution& execution, const ReadAheadPlan& plan, ReadMemo& memo,
                 std::size_t row_count, absl::FunctionRef<void(RowConsumer)> replay);

}  // namespace interlock::sql
