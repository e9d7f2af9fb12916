#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "sql/operators/operator.h"

// Under ORDER BY and LIMIT, only the left rows that can be among the first need to be joined, if
// the sort keys depend on no right input.
namespace interlock::sql {

class ExternalSorter;

// Connects a Sort that has a limit with the filter below its joins.
struct SortCutoff {
  // The filter passes every row if the limit is higher.
  static constexpr std::uint64_t max_row_bound = 128;

  // The Sort sets it before it runs its input.
  const ExternalSorter*& get_sorter(Frame& frame) const {
    return frame.get_state<const ExternalSorter*>(this);
  }

  std::vector<SortKey> keys;
  // Those that `keys` need, and that only a projection above the filter computes, in that order.
  std::vector<ComputedColumn> key_columns;
  ColumnId bound_column = 0;
};

// Returns the `columns` of `input` in chunks that are sorted by `cutoff->keys`, without the rows
// that the Sort would discard by then. Rows with equal keys keep their order, so the Sort's result
// is the same.
OperatorPointer make_cutoff_filter(OperatorPointer input, ColumnIds columns,
                                   std::shared_ptr<const SortCutoff> cutoff);

}  // namespace interlock::sql
