#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include "sql/operators/operator.h"

namespace interlock::sql {

// Connects a join with the scan that searches for the keys of its left rows.
struct KeyLookup {
  // Calls its argument with each of the current left rows in the frame.
  using RowReplay = absl::FunctionRef<bool(RowConsumer)>;

  // For the scan's start().
  RowReplay get_left_rows(Frame& frame) const { return *frame.get_state<const RowReplay*>(this); }

  // Equalities that the scan may use to choose its keys. The join tests them again.
  std::vector<Expression> conditions;
};

struct JoinPlan {
  logical::JoinKind kind = logical::JoinKind::inner;
  OperatorPointer left;
  OperatorPointer right;
  // The columns of each input that the join or its consumer uses.
  ColumnIds left_columns;
  ColumnIds right_columns;
  // Pairs that must be equal.
  std::vector<Expression> left_keys;
  std::vector<Expression> right_keys;
  std::vector<Expression> conditions;  // The others.

  // The right input has side effects, so it must not start before there is a left row.
  bool defers_right = false;
  bool keeps_left_order = false;  // The join must not spill.

  // If set, an alternative to `right` that reads only the rows for one chunk of left rows.
  OperatorPointer right_by_key;
  std::shared_ptr<const KeyLookup> lookup;
  std::size_t first_chunk_size = 1;
  std::optional<ColumnId> first_chunk_bound;  // A row bound that also limits the first chunk.
  std::size_t max_chunk_size = 1;
  // A ChunkSizer chooses the sizes after the first, for this Demand::row_bound.
  bool uses_chunk_sizer = false;
  bool is_bounded_by_fetch = false;  // A chunk has at most Frame::get_awaited_row_count() rows.
  std::optional<ColumnId> row_bound;
  // After this many left rows, it tries whether all of `right` is cheaper to read.
  std::size_t first_scan_attempt = 0;
};

OperatorPointer make_hash_join(JoinPlan plan);
// Runs `plan.right` for each left row. It uses no keys.
OperatorPointer make_lateral_join(JoinPlan plan);

}  // namespace interlock::sql
