#include "sql/operators/window_partition.h"

namespace interlock::sql {

const Row& PartitionCursor::read_row(std::int64_t index) {
  if (index == index_) return row_;
  if (index != index_ + 1) reader_.seek_record(index);
  index_ = index;
  std::string_view record;
  reader_.read_record(record);
  frame_.charge_row(record.size());
  for (std::size_t field = 0; !record.empty(); ++field) {
    consume_value(record, field < row_.size() ? row_[field] : row_.emplace_back());
  }
  return row_;
}

std::int64_t PartitionCursor::find_first(absl::FunctionRef<bool(const Row&)> predicate) {
  while (found_index_ < row_count_ && !predicate(read_row(found_index_))) ++found_index_;
  return found_index_;
}

void SlidingAggregate::add_range(RowRange range, AggregateState& state) {
  if (range.begin >= range.end) return;
  if (range.begin > tail_range_.begin) {
    // The tail has a row that has left the range, so all rows of the range become suffixes.
    suffixes_.clear();
    std::size_t byte_count = (range.end - range.begin) * sizeof(AggregateState);
    grant_.grow(byte_count);
    suffixes_.resize(range.end - range.begin);
    for (std::int64_t index = range.begin; index < range.end; ++index) {
      suffixes_[range.end - 1 - index].add_input(aggregate_, cursor_.read_row(index)[field_]);
    }
    for (std::size_t index = 1; index < suffixes_.size(); ++index) {
      merge_state(suffixes_[index - 1], suffixes_[index]);
      grant_.grow(byte_count += suffixes_[index].get_value_bytes());
    }
    tail_ = {};
    tail_range_ = {range.end, range.end};
  }
  for (; tail_range_.end < range.end; ++tail_range_.end) {
    tail_.add_input(aggregate_, cursor_.read_row(tail_range_.end)[field_]);
  }
  if (range.begin < tail_range_.begin) {
    merge_state(suffixes_[tail_range_.begin - 1 - range.begin], state);
  }
  merge_state(tail_, state);
}

void SlidingAggregate::merge_state(const AggregateState& source, AggregateState& target) const {
  target.merge_partial(aggregate_, source.get_count(), source.get_partial_value());
}

}  // namespace interlock::sql
