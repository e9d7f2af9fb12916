#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sql/operators/operator.h"

// The operators that filter, extend, order and combine rows. Those with nothing to do return
// `input`. The logical nodes of the same names define their results.
namespace interlock::sql {

OperatorPointer make_filter(OperatorPointer input, std::vector<Expression> conditions);
OperatorPointer make_projection(OperatorPointer input, std::vector<ComputedColumn> columns);
OperatorPointer make_unique_filter(OperatorPointer input, ColumnIds columns);

// Before it starts `input` it stores the sum of its count and offset, or NULL, in `bound_column`.
OperatorPointer make_limit(OperatorPointer input, logical::Limit limit, ColumnId bound_column);
// Returns the `input` of make_limit(), or null if that did not make `root`.
const Operator* find_limit_input(const Operator& root);
// Returns the number of rows that a Limit needs, or no_row_limit.
std::uint64_t get_row_bound(const Frame& frame, std::optional<ColumnId> bound_column);

struct SortCutoff;

struct SortPlan {
  std::vector<SortKey> keys;
  ColumnIds columns;                         // Those that it returns.
  std::optional<ColumnId> bound_column;      // Of a Limit above it.
  bool ends_pages = false;                   // The gateway sorts its rows again.
  std::shared_ptr<const SortCutoff> cutoff;  // Null unless its input has a cutoff filter.
};

OperatorPointer make_sort(OperatorPointer input, SortPlan plan);

// If `has_side_effects`, an input starts only after the one before it has ended.
OperatorPointer make_append(std::vector<OperatorPointer> inputs, logical::Append append,
                            bool has_side_effects);

// Copies the values of `sources` to `targets`.
void copy_columns(Frame& frame, const ColumnIds& sources, const ColumnIds& targets);

}  // namespace interlock::sql
