#include "sql/operators/window_frame.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "sql/expression/expression_builder.h"
#include "sql/logical/window_frame.h"

namespace interlock::sql {
namespace {

bool is_valid_offset(const Value& offset) {
  switch (offset.get_kind()) {
    case ValueKind::integer:
      return offset.get_integer() >= 0;
    case ValueKind::floating:
      return offset.get_double() >= 0;
    case ValueKind::numeric:
      return !offset.get_numeric().is_nan() && offset.get_numeric().get_sign() >= 0;
    default:
      return get_interval_span(offset.get_interval()) >= 0;
  }
}

bool is_nan(const Value& value) {
  return (value.get_kind() == ValueKind::floating && std::isnan(value.get_double())) ||
         (value.get_kind() == ValueKind::numeric && value.get_numeric().is_nan());
}

}  // namespace

FrameBound::FrameBound(Frame& frame, const logical::Window& window,
                       const logical::WindowFunction& function, bool is_end)
    : environment_(frame.get_context().environment),
      options_(function.frame_options),
      is_end_(is_end),
      is_preceding_((options_ &
                     (is_end ? frame_option::end_preceding : frame_option::start_preceding)) != 0) {
  const std::optional<Expression>& offset = is_end ? function.end_offset : function.start_offset;
  if (!offset) return;
  offset_ = frame.evaluate(*offset);
  const std::string_view side = is_end ? "ending" : "starting";
  if (offset_.is_null()) {
    throw_error(error_code::null_value_not_allowed, "frame {} offset must not be null", side);
  }
  if (window.order_type.id == TypeId::time && (options_ & frame_option::range) != 0) {
    offset_ = Value(Interval{.microseconds = offset_.get_interval().microseconds});
  }
  if (!is_valid_offset(offset_)) {
    throw_error(error_code::invalid_preceding_or_following_size,
                "frame {} offset must not be negative or NaN", side);
  }
  if ((options_ & frame_option::range) == 0) return;
  order_ = window.order.front();
  bound_ = make_call(is_preceding_ != order_.is_descending ? "-" : "+",
                     make_column(order_key_field, get_range_key_type(window)),
                     make_constant(offset_, offset->type));
}

std::int64_t FrameBound::find_index(const WindowRow& row, PartitionCursor& cursor) const {
  if ((options_ & (is_end_ ? frame_option::end_unbounded : frame_option::start_unbounded)) != 0) {
    return is_end_ ? row.row_count : 0;
  }
  if (bound_ && !row.fields[order_key_field].is_null()) return find_by_value(row, cursor);
  const std::int64_t distance =
      bound_ || offset_.is_null() ? 0 : std::min(offset_.get_integer(), row.row_count);
  const std::int64_t shift = (is_preceding_ ? -distance : distance) + (is_end_ ? 1 : 0);
  if ((options_ & frame_option::rows) != 0) {
    return std::clamp<std::int64_t>(row.index + shift, 0, row.row_count);
  }
  if (distance == 0) return is_end_ ? row.peers.end : row.peers.begin;
  const std::int64_t group = row.fields[peer_group_field].get_integer() + shift;
  return cursor.find_first(
      [&](const Row& fields) { return fields[peer_group_field].get_integer() >= group; });
}

std::int64_t FrameBound::find_by_value(const WindowRow& row, PartitionCursor& cursor) const {
  std::optional<Value> bound;  // Absent if it lies beyond every value.
  bool precedes_all = is_preceding_;
  try {
    bound = evaluate_expression(*bound_, {.columns = row.fields, .environment = environment_});
    // Every number is within an infinite distance of the opposite infinity.
    if (is_nan(*bound) && !is_nan(row.fields[order_key_field])) {
      bound.reset();
      precedes_all = !is_end_;
    }
  } catch (const Error& error) {
    if (error.code != error_code::numeric_value_out_of_range) throw;
  }
  return cursor.find_first([&](const Row& fields) {
    const Value& key = fields[order_key_field];
    if (key.is_null()) return !order_.is_nulls_first;
    if (!bound) return is_nan(key) ? !order_.is_descending : precedes_all;
    const int order =
        order_.is_descending ? compare_values(*bound, key) : compare_values(key, *bound);
    return is_end_ ? order > 0 : order >= 0;
  });
}

FrameParts apply_exclusion(RowRange frame, std::uint32_t options, const WindowRow& row) {
  const RowRange current{row.index, row.index + 1};
  const auto intersect = [&](RowRange range) {
    range = {std::max(range.begin, frame.begin), std::min(range.end, frame.end)};
    return range.begin < range.end ? range : RowRange();
  };
  const bool excludes_peers =
      (options & (frame_option::exclude_group | frame_option::exclude_ties)) != 0;
  if (!excludes_peers && (options & frame_option::exclude_current_row) == 0) {
    return {intersect(frame)};
  }
  const RowRange excluded = excludes_peers ? row.peers : current;
  return {intersect({0, excluded.begin}),
          (options & frame_option::exclude_ties) != 0 ? intersect(current) : RowRange(),
          intersect({excluded.end, row.row_count})};
}

Type get_range_key_type(const logical::Window& window) {
  const Type type = window.order_type;
  if (type.is_integer()) return TypeId::bigint;
  if (type.id == TypeId::time) return TypeId::interval;  // A bound does not wrap at midnight.
  if (type.id == TypeId::real) return TypeId::double_precision;
  return type.id == TypeId::date ? TypeId::timestamp : type.id;
}

}  // namespace interlock::sql
