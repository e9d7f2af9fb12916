#pragma once

#include <array>
#include <optional>

#include "sql/operators/window_partition.h"

namespace interlock::sql {

// A row of a partition, with its surroundings.
struct WindowRow {
  const Row& fields;
  std::int64_t index = 0;
  std::int64_t row_count = 0;  // Of the partition.
  RowRange peers;
};

// The start or the end of a window function's frame. Methods throw Error.
class FrameBound {
 public:
  // Evaluates the offset.
  FrameBound(Frame& frame, const logical::Window& window, const logical::WindowFunction& function,
             bool is_end);

  // Returns the first row of the frame or, for its end, the first row after it. `cursor` belongs to
  // this bound, and `row` must not precede that of an earlier call.
  std::int64_t find_index(const WindowRow& row, PartitionCursor& cursor) const;

 private:
  std::int64_t find_by_value(const WindowRow& row, PartitionCursor& cursor) const;

  Environment& environment_;
  std::uint32_t options_;
  bool is_end_;
  bool is_preceding_;
  Value offset_;  // NULL for UNBOUNDED and CURRENT ROW.
  // For RANGE with an offset: the bound, from the current row's fields.
  std::optional<Expression> bound_;
  SortKey order_;
};

// The rows of a frame in order: those before the excluded ones, the current row if only its peers
// are excluded, and those after them. Any of the three may be empty.
using FrameParts = std::array<RowRange, 3>;

FrameParts apply_exclusion(RowRange frame, std::uint32_t options, const WindowRow& row);

// Returns the type to which the order key of `window` is cast for RANGE with an offset.
Type get_range_key_type(const logical::Window& window);

}  // namespace interlock::sql
