#include "sql/types/array_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <optional>
#include <utility>
#include <vector>

#include "base/ascii.h"
#include "base/big_endian.h"
#include "base/error.h"
#include "kv/query_meter.h"
#include "sql/types/binary_format.h"
#include "sql/types/formatted_size.h"
#include "sql/types/row_encoding.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

class TextArrayReader {
 public:
  TextArrayReader(std::string_view text, Type element_type, const Environment& environment)
      : text_(text), input_(text), element_type_(element_type), environment_(environment) {}

  Array read_array() {
    const std::vector<ArrayDimension> declared_dimensions = read_bounds();
    if (!skip_symbol('{')) throw_malformed();
    if (!skip_symbol('}')) read_level(0);
    if (!trim_whitespace(input_).empty()) throw_malformed();
    if (declared_dimensions.empty()) return std::move(array_);
    if (!std::ranges::equal(declared_dimensions, array_.dimensions, {}, &ArrayDimension::size,
                            &ArrayDimension::size))
      throw_malformed();
    return {declared_dimensions, std::move(array_.elements)};
  }

 private:
  // Reads an optional prefix such as "[0:2][3]=".
  std::vector<ArrayDimension> read_bounds() {
    std::vector<ArrayDimension> dimensions;
    while (skip_symbol('[')) {
      const std::int64_t first = read_integer();
      const bool has_lower_bound = skip_symbol(':');
      const std::int64_t lower_bound = has_lower_bound ? first : 1;
      const std::int64_t size = (has_lower_bound ? read_integer() : first) - lower_bound + 1;
      if (!skip_symbol(']')) throw_malformed();
      if (size < 1)
        throw Error(error_code::array_subscript_error,
                    "upper bound cannot be less than lower bound");
      check_array_size(size, dimensions.size() + 1);
      dimensions.push_back(
          {static_cast<std::int32_t>(size), static_cast<std::int32_t>(lower_bound)});
    }
    if (!dimensions.empty() && !skip_symbol('=')) throw_malformed();
    return dimensions;
  }

  std::int32_t read_integer() {
    const std::string_view digits = input_.substr(0, input_.find_first_not_of("+-0123456789"));
    input_.remove_prefix(digits.size());
    std::int32_t value = 0;
    if (!absl::SimpleAtoi(to_absl(digits), &value)) throw_malformed();
    return value;
  }

  // Reads the items after a "{". The first list at each `depth` fixes that dimension's size.
  void read_level(std::size_t depth) {
    if (array_.elements.empty()) array_.dimensions.emplace_back();
    check_array_size(0, array_.dimensions.size());
    std::int32_t size = 0;
    do {
      ++size;
      const bool is_list = skip_symbol('{');
      if (!array_.elements.empty() && is_list != (depth + 1 < array_.dimensions.size()))
        throw_malformed();
      if (is_list) {
        read_level(depth + 1);
        continue;
      }
      const std::optional<std::string> item = skip_symbol('\"') ? read_quoted() : read_unquoted();
      array_.elements.push_back(item ? parse_text(*item, element_type_, environment_) : Value());
      check_array_size(array_.elements.size());
    } while (skip_symbol(','));
    const std::int32_t expected_size = std::exchange(array_.dimensions[depth].size, size);
    if (!skip_symbol('}') || (expected_size != 0 && expected_size != size)) throw_malformed();
  }

  [[noreturn]] void throw_malformed() const {
    throw_error(error_code::invalid_text_representation, "malformed array literal: \"{}\"", text_);
  }

  // Also skips the white space before `symbol`, whether or not it follows.
  bool skip_symbol(char symbol) {
    while (!input_.empty() && absl::ascii_isspace(input_.front())) input_.remove_prefix(1);
    const bool is_present = input_.starts_with(symbol);
    if (is_present) input_.remove_prefix(1);
    return is_present;
  }

  char read_character() {
    if (input_.empty()) throw_malformed();
    return consume_prefix(input_, 1).front();
  }

  std::string read_quoted() {
    std::string item;
    for (char character = read_character(); character != '"'; character = read_character()) {
      item += character == '\\' ? read_character() : character;
    }
    return item;
  }

  // Returns nullopt for NULL. Trailing white space counts only if it is escaped.
  std::optional<std::string> read_unquoted() {
    std::string item;
    std::size_t size = 0;
    bool has_escape = false;
    while (!input_.starts_with(',') && !input_.starts_with('}')) {
      const char character = read_character();
      if (character == '"' || character == '{') throw_malformed();
      has_escape |= character == '\\';
      item += character == '\\' ? read_character() : character;
      if (!absl::ascii_isspace(character)) size = item.size();
    }
    if (size == 0) throw_malformed();
    item.resize(size);
    if (!has_escape && equals_ignoring_case(item, "null")) return std::nullopt;
    return item;
  }

  std::string_view text_;
  std::string_view input_;
  Type element_type_;
  const Environment& environment_;
  Array array_;
};

void append_quoted_element(std::string& output, std::string_view text) {
  if (!text.empty() && !equals_ignoring_case(text, "null") &&
      text.find_first_of("\"\\{}, \t\n\r\v\f") == text.npos) {
    output += text;
    return;
  }
  output += '"';
  for (const char byte : text) {
    if (byte == '"' || byte == '\\') output += '\\';
    output += byte;
  }
  output += '"';
}

}  // namespace

Value parse_text_array(std::string_view text, Type type, const Environment& environment) {
  return Value(TextArrayReader(text, type.get_element(), environment).read_array());
}

// The 32-bit fields are the dimension count, flags and the element type's OID, then each
// dimension's size and lower bound, then each element's size (-1 for NULL) before its bytes.
Value parse_binary_array(std::string_view bytes, Type type) {
  const auto read_bytes = [&](std::int64_t size) {
    if (size < 0 || size > std::ssize(bytes)) throw_invalid_binary(type.id);
    return consume_prefix(bytes, size);
  };
  const auto read_field = [&] {
    return static_cast<std::int32_t>(load_signed_big_endian(read_bytes(4)));
  };

  const Type element_type = type.get_element();
  const std::int32_t dimension_count = read_field();
  if (dimension_count < 0) throw_invalid_binary(type.id);
  read_field();
  if (const std::uint32_t element_oid = read_field(); element_oid != element_type.get_oid()) {
    throw_error(error_code::datatype_mismatch, "binary data of type {} has the element type OID {}",
                format_type(type), element_oid);
  }
  Array array;
  std::size_t element_count = dimension_count > 0 ? 1 : 0;
  while (std::ssize(array.dimensions) < dimension_count) {
    const ArrayDimension dimension{read_field(), read_field()};
    if (dimension.size < 0 ||
        dimension.lower_bound > std::numeric_limits<std::int32_t>::max() - dimension.size)
      throw_invalid_binary(type.id);
    array.dimensions.push_back(dimension);
    check_array_size(element_count *= dimension.size, dimension_count);
  }
  while (array.elements.size() < element_count) {
    const std::int64_t size = read_field();
    array.elements.push_back(size == -1 ? Value() : parse_binary(read_bytes(size), element_type));
  }
  if (!bytes.empty()) throw_invalid_binary(type.id);
  return Value(element_count == 0 ? Array() : std::move(array));
}

void append_text_array(std::string& output, const Array& array, Type type,
                       const TimeZone& time_zone) {
  if (std::ranges::any_of(array.dimensions,
                          [](ArrayDimension each) { return each.lower_bound != 1; })) {
    output += format_dimensions(array) + "=";
  }
  const std::size_t max_byte_count = get_max_array_bytes(type);
  append_nested_elements(output, array, "{}", [&](const Value& element) {
    if (element.is_null()) {
      output += "NULL";
    } else {
      append_quoted_element(output, format_text(element, type.get_element(), time_zone));
      check_formatted_size(output.size(), max_byte_count);
      kv::QueryMeter::count_value();
    }
  });
}

void append_binary_array(std::string& output, const Array& array, Type type) {
  append_big_endian(output, array.dimensions.size(), 4);
  append_big_endian(output, std::ranges::any_of(array.elements, &Value::is_null) ? 1 : 0, 4);
  append_big_endian(output, type.get_element().get_oid(), 4);
  for (const ArrayDimension& dimension : array.dimensions) {
    append_big_endian(output, dimension.size, 4);
    append_big_endian(output, dimension.lower_bound, 4);
  }
  const std::size_t max_byte_count = get_max_array_bytes(type);
  for (const Value& element : array.elements) {
    std::string bytes;
    if (!element.is_null()) append_binary(bytes, element, type.get_element());
    append_big_endian(output, element.is_null() ? -1 : std::ssize(bytes), 4);
    output += bytes;
    check_formatted_size(output.size(), max_byte_count);
  }
}

std::string format_dimensions(const Array& array) {
  std::string text;
  for (const auto& [size, lower_bound] : array.dimensions) {
    text += fmt::format("[{}:{}]", lower_bound, std::int64_t{lower_bound} + size - 1);
  }
  return text;
}

void append_nested_elements(std::string& output, const Array& array, std::string_view brackets,
                            absl::FunctionRef<void(const Value&)> append_element) {
  if (array.elements.empty()) output += brackets;
  // Returns the number of dimensions in which a list begins at the element `index`.
  const auto count_boundaries = [&](std::size_t index) {
    std::size_t count = 0;
    for (auto dimension = array.dimensions.rbegin();
         dimension != array.dimensions.rend() && index % dimension->size == 0; ++dimension) {
      index /= dimension->size;
      ++count;
    }
    return count;
  };
  for (std::size_t index = 0; index < array.elements.size(); ++index) {
    if (index > 0) output += ',';
    output.append(count_boundaries(index), brackets.front());
    append_element(array.elements[index]);
    output.append(count_boundaries(index + 1), brackets.back());
  }
}

void visit_elements(const Value& array, absl::FunctionRef<void(Value)> visitor) {
  for (const Value& element : array.get_array().elements) visitor(element);
}

}  // namespace interlock::sql
