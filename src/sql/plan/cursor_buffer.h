#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sql/logical/logical_plan.h"
#include "sql/operators/operator.h"
#include "sql/plan/read_ahead.h"

// The operators between a cursor's reads and its lazy expressions (lazy_pipeline.h).
namespace interlock::sql {

// A subquery that runs below the buffer.
struct EarlyRead {
  ComputedColumn column;
  // Set if the row may not need it. Its error is then stored here (evaluate_guarded()).
  std::optional<ColumnId> error_column;
};

void evaluate_early_reads(Frame& frame, const std::vector<EarlyRead>& reads);
OperatorPointer add_early_reads(OperatorPointer input, std::vector<EarlyRead> reads);

struct CursorBufferPlan {
  // The columns to keep, and the bound on the rows. The probe, which may be empty, reads ahead for
  // the lazy expressions.
  ReadAheadPlan rows;
  std::vector<std::uint32_t> routine_subqueries;  // Their cached results end with a write.
};

// Takes the remaining rows of `input` when CursorState::must_finish_reads becomes true.
OperatorPointer add_cursor_buffer(OperatorPointer input, CursorBufferPlan plan);

}  // namespace interlock::sql
