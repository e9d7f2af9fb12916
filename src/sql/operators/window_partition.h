#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sql/operators/spool.h"

// Access to the rows of one partition of a window. Both ends of a frame only move forward, so
// cursors over a Spool suffice, and a partition need not fit in memory.
namespace interlock::sql {

// The layout of a record. The arguments of all functions follow.
enum WindowField : std::size_t { peer_group_field, order_key_field, first_argument_field };

// The rows from `begin` to before `end`.
struct RowRange {
  bool operator==(const RowRange&) const = default;

  std::int64_t begin = 0;
  std::int64_t end = 0;
};

class PartitionCursor {
 public:
  PartitionCursor(Frame& frame, const Spool& records)
      : frame_(frame),
        reader_(records),
        row_count_(static_cast<std::int64_t>(records.get_record_count())) {}

  // The result is valid until the next call.
  const Row& read_row(std::int64_t index);
  // Returns the index of the first row that satisfies `predicate`, or the number of rows. Every
  // later row must satisfy it too. The search starts at the previous result.
  std::int64_t find_first(absl::FunctionRef<bool(const Row&)> predicate);

 private:
  Frame& frame_;
  Spool::Reader reader_;
  std::int64_t row_count_;
  std::int64_t index_ = -1;  // Of `row_`.
  std::int64_t found_index_ = 0;
  Row row_;
};

// An aggregate over a range whose ends only move forward, in amortized constant time for each row.
// No aggregate has to be able to remove an input.
class SlidingAggregate {
 public:
  SlidingAggregate(Frame& frame, const Spool& records, const Aggregate& aggregate,
                   std::size_t field)
      : aggregate_(aggregate), field_(field), cursor_(frame, records), grant_(frame) {}

  // Adds the inputs of the rows of `range` to `state`.
  void add_range(RowRange range, AggregateState& state);

 private:
  void merge_state(const AggregateState& source, AggregateState& target) const;

  const Aggregate& aggregate_;
  std::size_t field_;
  PartitionCursor cursor_;
  MemoryGrant grant_;
  // `tail_` covers `tail_range_`, and suffixes_[i] covers the last i + 1 rows before it.
  std::vector<AggregateState> suffixes_;
  AggregateState tail_;
  RowRange tail_range_;
};

}  // namespace interlock::sql
