#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/types/array_format.h"
#include "sql/types/key_encoding.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

using enum TypeId;

[[noreturn]] void throw_subscript_error(std::string_view message) {
  throw Error(error_code::array_subscript_error, std::string(message));
}

// NULL counts as empty.
const Array& get_array_or_empty(const Call& call, std::size_t index) {
  static const Array empty_array;
  return call.is_null(index) ? empty_array : call.get_array(index);
}

void check_one_dimension(const Array& array, std::string_view code) {
  if (array.dimensions.size() > 1)
    throw Error(code, "the array must be empty or have one dimension");
}

std::int32_t get_lower_bound(const Array& array) {
  return array.dimensions.empty() ? 1 : array.dimensions.front().lower_bound;
}

Value construct_array(const Call& call) {
  Row items;
  items.reserve(call.arguments.size());
  for (const Value* item : call.arguments) items.push_back(*item);
  return call.get_type(0).is_array() ? stack_arrays(items) : make_array(std::move(items));
}

Value get_element(const Call& call) {
  const Array& array = call.get_array(0);
  if (array.dimensions.size() + 1 != call.arguments.size()) return {};
  std::int64_t offset = 0;
  for (std::size_t index = 0; index < array.dimensions.size(); ++index) {
    const auto [size, lower_bound] = array.dimensions[index];
    const std::int64_t position = call.get_integer(index + 1) - lower_bound;
    if (position < 0 || position >= size) return {};
    offset = offset * size + position;
  }
  return array.elements[offset];
}

// The arguments after the array are a lower and an upper bound for each leading dimension.
Value get_slice(const Call& call) {
  Array slice = call.get_array(0);
  if (call.arguments.size() / 2 > slice.dimensions.size()) return make_array({});
  std::int64_t stride = std::ssize(slice.elements);
  for (std::size_t index = 0; index < slice.dimensions.size(); ++index) {
    const auto [size, lower_bound] = slice.dimensions[index];
    stride /= size;
    slice.dimensions[index].lower_bound = 1;
    if (2 * index + 2 >= call.arguments.size()) continue;
    const std::int64_t first =
        std::max<std::int64_t>(call.get_integer(2 * index + 1) - lower_bound, 0);
    const std::int64_t last =
        std::min<std::int64_t>(call.get_integer(2 * index + 2) - lower_bound, size - 1);
    if (first > last) return make_array({});
    Row kept_elements;
    for (std::int64_t offset = 0; offset < std::ssize(slice.elements); ++offset) {
      const std::int64_t position = offset / stride % size;
      if (position >= first && position <= last)
        kept_elements.push_back(std::move(slice.elements[offset]));
    }
    slice.elements = std::move(kept_elements);
    slice.dimensions[index].size = static_cast<std::int32_t>(last - first + 1);
  }
  return Value(std::move(slice));
}

// The arguments are the array, the new element and its subscripts. One dimension grows as needed.
Value assign_element(const Call& call) {
  if (std::ranges::any_of(call.arguments.subspan(2), &Value::is_null)) {
    throw Error(error_code::null_value_not_allowed,
                "array subscript in assignment must not be null");
  }
  Array array = get_array_or_empty(call, 0);
  const std::size_t subscript_count = call.arguments.size() - 2;
  check_array_size(0, subscript_count);
  if (array.elements.empty()) {
    array.elements.resize(1);
    for (const Value* subscript : call.arguments.subspan(2))
      array.dimensions.push_back({1, static_cast<std::int32_t>(subscript->get_integer())});
  }
  if (subscript_count != array.dimensions.size())
    throw_subscript_error("wrong number of array subscripts");
  if (subscript_count == 1) {
    auto& [size, lower_bound] = array.dimensions.front();
    const std::int64_t first = std::min<std::int64_t>(call.get_integer(2), lower_bound);
    const std::int64_t end = std::max(call.get_integer(2) + 1, std::int64_t{lower_bound} + size);
    check_array_size(end - first);
    call.charge_bytes(sizeof(Value) * (end - first));
    array.elements.insert(array.elements.begin(), lower_bound - first, Value());
    array.elements.resize(end - first);
    array.dimensions = {{static_cast<std::int32_t>(end - first), static_cast<std::int32_t>(first)}};
  }
  std::int64_t offset = 0;
  for (std::size_t index = 0; index < subscript_count; ++index) {
    const std::int64_t position = call.get_integer(index + 2) - array.dimensions[index].lower_bound;
    if (position < 0 || position >= array.dimensions[index].size)
      throw_subscript_error("array subscript out of range");
    offset = offset * array.dimensions[index].size + position;
  }
  array.elements[offset] = call.get_value(1);
  return Value(std::move(array));
}

template <std::size_t array_index>
Value add_element(const Call& call) {
  const Array& array = get_array_or_empty(call, array_index);
  check_one_dimension(array, error_code::data_exception);
  Row elements = array.elements;
  elements.insert(array_index == 0 ? elements.end() : elements.begin(),
                  call.get_value(1 - array_index));
  return make_array(std::move(elements), get_lower_bound(array));
}

// An operand with one dimension less is one more item of the other.
Value concatenate_arrays(const Call& call) {
  const Array& left = get_array_or_empty(call, 0);
  const Array& right = get_array_or_empty(call, 1);
  if (left.elements.empty() || right.elements.empty())
    return call.get_value(left.elements.empty() && !call.is_null(1) ? 1 : 0);
  const bool is_left_outer = left.dimensions.size() >= right.dimensions.size();
  Array result{(is_left_outer ? left : right).dimensions, left.elements};
  const std::span<const ArrayDimension> other = (is_left_outer ? right : left).dimensions;
  const bool has_equal_rank = other.size() == result.dimensions.size();
  if (!std::ranges::equal(std::span(result.dimensions).subspan(1),
                          other.subspan(has_equal_rank ? 1 : 0))) {
    throw_subscript_error("cannot concatenate incompatible arrays");
  }
  check_array_size(left.elements.size() + right.elements.size());
  result.dimensions.front().size += has_equal_rank ? other.front().size : 1;
  result.elements.insert(result.elements.end(), right.elements.begin(), right.elements.end());
  return Value(std::move(result));
}

// Returns the number of elements of the argument `probe_index` that the other argument contains.
std::size_t count_contained(const Call& call, std::size_t probe_index) {
  const auto make_key = [](const Value& element) {
    std::string key;
    append_key_value(key, element);
    return key;
  };
  absl::flat_hash_set<std::string> keys;
  for (const Value& element : call.get_array(1 - probe_index).elements) {
    if (!element.is_null()) keys.insert(make_key(element));
  }
  return std::ranges::count_if(call.get_array(probe_index).elements, [&](const Value& element) {
    return keys.contains(make_key(element));
  });
}

template <std::size_t subset_index>
Value contains_all(const Call& call) {
  return Value(count_contained(call, subset_index) == call.get_array(subset_index).elements.size());
}

// Returns size_weight * size + bound_weight * lower_bound + offset of the requested dimension.
template <int size_weight, int bound_weight, int offset>
Value measure_dimension(const Call& call) {
  const std::vector<ArrayDimension>& dimensions = call.get_array(0).dimensions;
  const std::int64_t index = call.get_integer(1) - 1;
  if (index < 0 || index >= std::ssize(dimensions)) return {};
  return Value(std::int64_t{size_weight} * dimensions[index].size +
               std::int64_t{bound_weight} * dimensions[index].lower_bound + offset);
}

Value count_dimensions(const Call& call) {
  const std::size_t count = call.get_array(0).dimensions.size();
  return count == 0 ? Value() : Value(count);
}

Value describe_dimensions(const Call& call) {
  return call.get_array(0).elements.empty() ? Value() : Value(format_dimensions(call.get_array(0)));
}

Row find_positions(const Call& call) {
  const Array& array = get_array_or_empty(call, 0);
  check_one_dimension(array, error_code::feature_not_supported);
  Row positions;
  for (std::int64_t position = get_lower_bound(array); const Value& element : array.elements) {
    if (compare_values(element, call.get_value(1)) == 0) positions.emplace_back(position);
    ++position;
  }
  return positions;
}

Value find_first_position(const Call& call) {
  if (call.arguments.size() > 2 && call.is_null(2))
    throw Error(error_code::null_value_not_allowed, "initial position must not be null");
  for (Value& position : find_positions(call)) {
    if (call.arguments.size() == 2 || position.get_integer() >= call.get_integer(2))
      return std::move(position);
  }
  return {};
}

Value remove_elements(const Call& call) {
  if (call.is_null(0)) return {};
  Array array = call.get_array(0);
  check_one_dimension(array, error_code::feature_not_supported);
  std::erase_if(array.elements, [&](const Value& element) {
    return compare_values(element, call.get_value(1)) == 0;
  });
  return make_array(std::move(array.elements), get_lower_bound(array));
}

Value replace_elements(const Call& call) {
  if (call.is_null(0)) return {};
  Array array = call.get_array(0);
  std::size_t byte_count = 0;
  for (Value& element : array.elements) {
    if (compare_values(element, call.get_value(1)) != 0) continue;
    check_string_size(byte_count += call.get_value(2).get_heap_bytes());
    element = call.get_value(2);
  }
  return Value(std::move(array));
}

// NULL elements are left out, unless a third argument gives their text.
Value join_elements(const Call& call) {
  if (call.is_null(0) || call.is_null(1)) return {};
  const bool has_null_text = call.arguments.size() > 2 && !call.is_null(2);
  std::string result;
  for (std::string_view separator; const Value& element : call.get_array(0).elements) {
    if (element.is_null() && !has_null_text) continue;
    call.charge_bytes(separator.size());
    result += std::exchange(separator, call.get_string(1));
    if (element.is_null()) {
      result += call.get_string(2);
    } else {
      append_text(result, element, call.get_type(0).get_element(), call.environment.time_zone,
                  call.environment.output_style.has_iso_intervals);
    }
    check_string_size(result.size());
  }
  return Value(std::move(result));
}

Value fill_array(const Call& call) {
  if (call.is_null(1))
    throw Error(error_code::null_value_not_allowed,
                "dimension array or low bound array cannot be null");
  Array array;
  std::size_t element_count = 1;
  for (const Value& size : call.get_array(1).elements) {
    if (size.is_null())
      throw Error(error_code::null_value_not_allowed, "dimension values cannot be null");
    check_array_size(size.get_integer());
    array.dimensions.push_back({static_cast<std::int32_t>(size.get_integer())});
    check_array_size(element_count *= size.get_integer(), array.dimensions.size());
  }
  if (element_count == 0 || array.dimensions.empty()) return make_array({});
  check_string_size(element_count * call.get_value(0).get_heap_bytes());
  call.charge_bytes(element_count * sizeof(Value));
  array.elements.assign(element_count, call.get_value(0));
  return Value(std::move(array));
}

// Row i holds element i of each argument, or NULL for a shorter one.
Value zip_arrays(const Call& call) {
  Row cells;
  for (std::size_t column = 0; column < call.arguments.size(); ++column) {
    const Row& elements = get_array_or_empty(call, column).elements;
    cells.resize(std::max(cells.size(), elements.size() * call.arguments.size()));
    for (std::size_t row = 0; row < elements.size(); ++row)
      cells[row * call.arguments.size() + column] = elements[row];
  }
  return make_array(std::move(cells));
}

Value list_subscripts(const Call& call) {
  const Value size = measure_dimension<1, 0, 0>(call);
  Row subscripts;
  while (!size.is_null() && std::ssize(subscripts) < size.get_integer()) {
    subscripts.emplace_back(measure_dimension<0, 1, 0>(call).get_integer() +
                            std::ssize(subscripts));
  }
  return make_array(std::move(subscripts));
}

BuiltinFunction accept_subscripts(BuiltinFunction function) {
  function.is_variadic = true;
  return function;
}

}  // namespace

std::vector<BuiltinFunction> get_array_functions() {
  constexpr Volatility stable = Volatility::stable;
  return {
      accept_any_count({array_constructor_name, {any_element}, any_array, construct_array}),
      skip_size_charge(accept_subscripts(
          {array_subscript_name, {any_array, integer}, any_element, get_element})),
      accept_subscripts({array_slice_name, {any_array, integer, integer}, any_array, get_slice}),
      accept_any_count(
          {array_assignment_name, {any_array, any_element, integer}, any_array, assign_element}),
      accept_nulls({"array_append", {any_array, any_element}, any_array, add_element<0>}),
      accept_nulls({"array_prepend", {any_element, any_array}, any_array, add_element<1>}),
      accept_nulls({"array_cat", {any_array, any_array}, any_array, concatenate_arrays}),
      {"@>", {any_array, any_array}, boolean, contains_all<1>},
      {"<@", {any_array, any_array}, boolean, contains_all<0>},
      {"&&",
       {any_array, any_array},
       boolean,
       [](const Call& call) { return Value(count_contained(call, 0) > 0); }},
      skip_size_charge({"array_length", {any_array, integer}, integer, measure_dimension<1, 0, 0>}),
      skip_size_charge({"array_lower", {any_array, integer}, integer, measure_dimension<0, 1, 0>}),
      skip_size_charge({"array_upper", {any_array, integer}, integer, measure_dimension<1, 1, -1>}),
      {"array_ndims", {any_array}, integer, count_dimensions},
      {"array_dims", {any_array}, text, describe_dimensions},
      skip_size_charge({"cardinality",
                        {any_array},
                        integer,
                        [](const Call& call) { return Value(call.get_array(0).elements.size()); }}),
      accept_nulls({"array_position", {any_array, any_element}, integer, find_first_position}),
      accept_nulls(
          {"array_position", {any_array, any_element, integer}, integer, find_first_position}),
      accept_nulls({"array_positions",
                    {any_array, any_element},
                    integer_array,
                    [](const Call& call) {
                      return call.is_null(0) ? Value() : make_array(find_positions(call));
                    }}),
      accept_nulls({"array_remove", {any_array, any_element}, any_array, remove_elements}),
      accept_nulls(
          {"array_replace", {any_array, any_element, any_element}, any_array, replace_elements}),
      accept_nulls({"array_to_string", {any_array, text}, text, join_elements, stable}),
      accept_nulls({"array_to_string", {any_array, text, text}, text, join_elements, stable}),
      accept_nulls({"array_fill", {any_element, integer_array}, any_array, fill_array}),
      return_set(accept_any_count({"unnest", {any}, text_array, zip_arrays}),
                 {{"unnest", any_element}}),
      return_set({"generate_subscripts", {any_array, integer}, integer_array, list_subscripts},
                 {{"generate_subscripts", integer}}),
  };
}

}  // namespace interlock::sql
