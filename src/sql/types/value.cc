#include "sql/types/value.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <stdexcept>
#include <tuple>

#include "base/error.h"
#include "sql/types/datetime.h"
#include "sql/types/json.h"
#include "sql/types/jsonb_document.h"
#include "sql/types/utf8.h"

namespace interlock::sql {

static_assert(sizeof(Value) == sizeof(std::string) + 8);

namespace {

template <typename T>
int compare_scalars(const T& left, const T& right) {
  return (left > right) - (left < right);
}

// NaN equals NaN and follows every number.
int compare_doubles(double left, double right) {
  if (std::isnan(left) || std::isnan(right)) {
    return compare_scalars(std::isnan(left), std::isnan(right));
  }
  return compare_scalars(left, right);
}

// Elements decide before the shape does.
int compare_arrays(const Array& left, const Array& right) {
  for (std::size_t index = 0; index < std::min(left.elements.size(), right.elements.size());
       ++index) {
    if (const int order = compare_values(left.elements[index], right.elements[index])) return order;
  }
  return compare_scalars(
      std::tuple(left.elements.size(), left.dimensions.size(), left.dimensions),
      std::tuple(right.elements.size(), right.dimensions.size(), right.dimensions));
}

}  // namespace

std::size_t estimate_row_bytes(std::span<const Value> row) {
  std::size_t byte_count = sizeof(Row) + row.size_bytes();
  for (const Value& value : row) byte_count += value.get_heap_bytes();
  return byte_count;
}

// These delegate, so that the destructor runs if the meter throws.
Value::Value(Numeric value) : Value() {
  std::construct_at(&numeric_, std::move(value));
  kind_ = ValueKind::numeric;
  kv::QueryMeter::count_value();
}

Value::Value(std::string value, std::uint32_t padding) : Value() {
  std::construct_at(&string_, std::move(value));
  kind_ = ValueKind::string;
  padding_ = padding;
  kv::QueryMeter::count_value(string_.size());
}

Value::Value(Jsonb value) : Value() {
  std::construct_at(&document_, std::make_shared<const JsonbDocument>(std::move(value.text)));
  kind_ = ValueKind::jsonb;
  kv::QueryMeter::count_value(get_jsonb().size());
}

Value::Value(Array value) : Value() {
  value.heap_bytes = sizeof(Array) + estimate_row_bytes(value.elements);
  std::construct_at(&array_, std::make_shared<Array>(std::move(value)));
  kind_ = ValueKind::array;
  kv::QueryMeter::count_value(array_->elements.size() * sizeof(Value));
}

Value::Value(CaselessString value) : Value(std::move(value.forms)) {
  kind_ = ValueKind::caseless_string;
}

Value make_caseless_string(std::string_view text) {
  return Value(CaselessString{(convert_to_lower_case(text) + '\0').append(text)});
}

std::string_view Value::get_lower_case_string() const { return get_caseless_forms().c_str(); }

std::string_view Value::get_original_string() const {
  return std::string_view(get_caseless_forms()).substr(get_caseless_forms().find('\0') + 1);
}

void Value::clear() noexcept {
  padding_ = 0;
  switch (std::exchange(kind_, ValueKind::null)) {
    case ValueKind::numeric:
      return std::destroy_at(&numeric_);
    case ValueKind::string:
    case ValueKind::caseless_string:
      return std::destroy_at(&string_);
    case ValueKind::jsonb:
      return std::destroy_at(&document_);
    case ValueKind::array:
      return std::destroy_at(&array_);
    default:
      return;
  }
}

void Value::copy_content(const Value& other) {
  const std::uint32_t padding = other.padding_;
  if (other.kind_ == ValueKind::string) {
    set_string(other.string_);
    padding_ = padding;
    return;
  }
  Value copy;
  switch (other.kind_) {
    case ValueKind::numeric:
      std::construct_at(&copy.numeric_, other.numeric_);
      break;
    case ValueKind::caseless_string:
      std::construct_at(&copy.string_, other.string_);
      break;
    case ValueKind::interval:
      std::construct_at(&copy.interval_, other.interval_);
      break;
    case ValueKind::jsonb:
      std::construct_at(&copy.document_, other.document_);
      break;
    case ValueKind::array:
      std::construct_at(&copy.array_, other.array_);
      break;
    default:
      copy.copy_word(other);
  }
  copy.kind_ = other.kind_;
  take_content(copy);
}

void Value::take_content(Value& other) noexcept {
  if (this == &other) return;
  // `other` may be an element of this array.
  const std::shared_ptr<Array> old_array = kind_ == ValueKind::array ? std::move(array_) : nullptr;
  clear();
  switch (other.kind_) {
    case ValueKind::numeric:
      std::construct_at(&numeric_, std::move(other.numeric_));
      break;
    case ValueKind::string:
    case ValueKind::caseless_string:
      std::construct_at(&string_, std::move(other.string_));
      break;
    case ValueKind::interval:
      std::construct_at(&interval_, other.interval_);
      break;
    case ValueKind::jsonb:
      std::construct_at(&document_, std::move(other.document_));
      break;
    case ValueKind::array:
      std::construct_at(&array_, std::move(other.array_));
      break;
    default:
      copy_word(other);
  }
  kind_ = other.kind_;
  padding_ = other.padding_;
}

void Value::set_string(std::string_view value) {
  if (kind_ != ValueKind::string) {
    *this = Value(std::string(value));
    return;
  }
  string_.assign(value);
  padding_ = 0;
  kv::QueryMeter::count_value(value.size());
}

void Value::throw_wrong_kind() { throw std::logic_error("a value has an unexpected kind"); }

const std::string& Value::get_jsonb() const { return get_document().get_text(); }

void Value::set_element(std::size_t offset, Value element) {
  expect_kind(ValueKind::array);
  std::shared_ptr<Array>& array = array_;
  if (array.use_count() > 1) array = std::make_shared<Array>(*array);
  if (offset == array->elements.size()) {
    check_array_size(offset + 1);
    array->elements.emplace_back();
    ++array->dimensions.front().size;
    array->heap_bytes += sizeof(Value);
  }
  array->heap_bytes += element.get_heap_bytes() - array->elements[offset].get_heap_bytes();
  array->elements[offset] = std::move(element);
}

std::size_t Value::measure_content() const {
  switch (get_kind()) {
    case ValueKind::string:
    case ValueKind::caseless_string:
      return string_.size();
    case ValueKind::jsonb:
      return get_jsonb().size();
    case ValueKind::numeric:
      return get_numeric().get_coefficient() ? 0 : Numeric::max_digit_count / 2;
    case ValueKind::array:
      return get_array().heap_bytes;
    default:
      return 0;
  }
}

Value make_array(Row elements, std::int32_t lower_bound) {
  if (elements.empty()) return Value(Array());
  check_array_size(elements.size());
  const auto size = static_cast<std::int32_t>(elements.size());
  if (lower_bound > std::numeric_limits<std::int32_t>::max() - size) {
    throw_error(error_code::program_limit_exceeded, "array lower bound is too large: {}",
                lower_bound);
  }
  return Value(Array{{{size, lower_bound}}, std::move(elements)});
}

Value stack_arrays(std::span<const Value> arrays) {
  const auto get_dimensions = [](const Value& item) {
    return item.is_null() ? std::vector<ArrayDimension>() : item.get_array().dimensions;
  };
  Array result{get_dimensions(arrays.front())};
  for (const Value& item : arrays) {
    if (get_dimensions(item) != result.dimensions) {
      throw Error(error_code::array_subscript_error,
                  "multidimensional arrays must have array expressions with matching dimensions");
    }
    if (item.is_null()) continue;
    const Row& elements = item.get_array().elements;
    check_array_size(result.elements.size() + elements.size(), result.dimensions.size() + 1);
    result.elements.insert(result.elements.end(), elements.begin(), elements.end());
  }
  if (!result.elements.empty())
    result.dimensions.insert(result.dimensions.begin(), {static_cast<std::int32_t>(arrays.size())});
  return Value(std::move(result));
}

void check_array_size(std::size_t element_count, std::size_t dimension_count) {
  if (dimension_count > max_array_dimension_count) {
    throw_error(error_code::program_limit_exceeded,
                "number of array dimensions ({}) exceeds the maximum allowed ({})", dimension_count,
                max_array_dimension_count);
  }
  if (element_count > max_array_element_count) {
    throw_error(error_code::program_limit_exceeded, "array size exceeds the maximum allowed ({})",
                max_array_element_count);
  }
}

int compare_values(const Value& left, const Value& right) {
  kv::QueryMeter::count_value(left.get_kind() == ValueKind::string ? left.get_string().size() : 0);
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
    case ValueKind::caseless_string:
      kv::QueryMeter::count_value(left.get_heap_bytes());
      return left.get_lower_case_string().compare(right.get_lower_case_string());
    case ValueKind::interval:
      return compare_scalars(get_interval_span(left.get_interval()),
                             get_interval_span(right.get_interval()));
    case ValueKind::jsonb:
      return compare_jsonb(left.get_jsonb(), right.get_jsonb());
    case ValueKind::array:
      return compare_arrays(left.get_array(), right.get_array());
    case ValueKind::null:
      break;
  }
  return 1;
}

bool are_identical(const Value& left, const Value& right) {
  if (left.get_kind() != right.get_kind()) return false;
  switch (left.get_kind()) {
    case ValueKind::floating:
      return std::bit_cast<std::uint64_t>(left.get_double()) ==
             std::bit_cast<std::uint64_t>(right.get_double());
    case ValueKind::numeric:
      return left.get_numeric().get_scale() == right.get_numeric().get_scale() &&
             compare_values(left, right) == 0;
    case ValueKind::interval:
      return left.get_interval().months == right.get_interval().months &&
             left.get_interval().days == right.get_interval().days &&
             compare_values(left, right) == 0;
    case ValueKind::caseless_string:
      return left.get_caseless_forms() == right.get_caseless_forms();
    case ValueKind::jsonb:
      return &left.get_document() == &right.get_document() || left.get_jsonb() == right.get_jsonb();
    case ValueKind::array:
      return &left.get_array() == &right.get_array() ||
             (left.get_array().dimensions == right.get_array().dimensions &&
              std::ranges::equal(left.get_array().elements, right.get_array().elements,
                                 are_identical));
    default:
      return left.get_padding() == right.get_padding() && compare_values(left, right) == 0;
  }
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
