#include "sql/types/value.h"

#include <cmath>

#include "sql/types/datetime.h"

namespace interlock::sql {

static_assert(sizeof(Value) == sizeof(std::string) + 8);

namespace {

template <typename T>
int compare_scalars(T left, T right) {
  return (left > right) - (left < right);
}

// NaN equals NaN and follows every number.
int compare_doubles(double left, double right) {
  if (std::isnan(left) || std::isnan(right)) {
    return compare_scalars(std::isnan(left), std::isnan(right));
  }
  return compare_scalars(left, right);
}

}  // namespace

std::size_t estimate_row_bytes(std::span<const Value> row) {
  std::size_t byte_count = sizeof(Row) + row.size_bytes();
  for (const Value& value : row) {
    if (value.get_kind() == ValueKind::string) byte_count += value.get_string().size();
  }
  return byte_count;
}

int compare_values(const Value& left, const Value& right) {
  if (right.is_null()) return left.is_null() ? 0 : -1;
  switch (left.get_kind()) {
    case ValueKind::integer:
      return compare_scalars(left.get_integer(), right.get_integer());
    case ValueKind::floating:
      return compare_doubles(left.get_double(), right.get_double());
    case ValueKind::numeric:
      return left.get_numeric().compare(right.get_numeric());
    case ValueKind::string:
      return left.get_string().compare(right.get_string());
    case ValueKind::interval:
      return compare_scalars(get_interval_span(left.get_interval()),
                             get_interval_span(right.get_interval()));
    case ValueKind::null:
      break;
  }
  return 1;
}

__int128 get_interval_span(const Interval& interval) {
  return (__int128{interval.months} * days_per_month + interval.days) * microseconds_per_day +
         interval.microseconds;
}

int compare_rows(std::span<const Value> left, std::span<const Value> right,
                 std::span<const SortKey> sort_keys) {
  for (const SortKey& key : sort_keys) {
    const Value& left_value = left[key.column];
    const Value& right_value = right[key.column];
    const int order = compare_values(left_value, right_value);
    if (order == 0) continue;
    const bool has_null = left_value.is_null() || right_value.is_null();
    const bool is_reversed = has_null ? key.is_nulls_first : key.is_descending;
    return (order < 0) != is_reversed ? -1 : 1;
  }
  return 0;
}

}  // namespace interlock::sql
