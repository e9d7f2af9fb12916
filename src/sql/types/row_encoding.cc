#include "sql/types/row_encoding.h"

#include <endian.h>

#include <array>
#include <bit>
#include <cstring>

#include "base/big_endian.h"
#include "base/error.h"

namespace interlock::sql {
namespace {

// The first byte of a value. Tags 1 to 8 are the size of the integer that follows.
constexpr unsigned char null_tag = 0;
constexpr unsigned char max_integer_tag = 8;
constexpr unsigned char double_tag = 9;
constexpr unsigned char numeric_tag = 10;       // The scale and the coefficient follow.
constexpr unsigned char wide_numeric_tag = 11;  // The text follows.
constexpr unsigned char interval_tag = 12;
constexpr unsigned char long_string_tag = 13;
constexpr unsigned char padded_string_tag = 14;  // The count of trailing spaces precedes the rest.
constexpr unsigned char jsonb_tag = 15;
constexpr unsigned char array_tag = 16;
constexpr unsigned char caseless_tag = 17;         // Both of its forms follow.
constexpr unsigned char short_string_tag = 0x40;   // Plus the size.
constexpr unsigned char small_integer_tag = 0x80;  // Plus the value.

void append_tag(std::string& output, std::size_t tag) { output.push_back(static_cast<char>(tag)); }

void append_integer(std::string& output, std::int64_t value) {
  if (value >= 0 && value <= 0xff - small_integer_tag) {
    return append_tag(output, small_integer_tag + value);
  }
  const auto magnitude = static_cast<std::uint64_t>(value < 0 ? ~value : value);
  const std::size_t size = std::bit_width(magnitude) / 8 + 1;
  const std::uint64_t bytes = htobe64(static_cast<std::uint64_t>(value) << (64 - 8 * size));
  std::array<char, 1 + sizeof(bytes)> encoding{static_cast<char>(size)};
  std::memcpy(&encoding[1], &bytes, sizeof(bytes));
  output.append(encoding.data(), 1 + size);
}

void append_numeric(std::string& output, const Numeric& value) {
  if (const std::optional<std::int64_t> coefficient = value.get_coefficient()) {
    append_tag(output, numeric_tag);
    append_varint(output, value.get_scale());
    append_integer(output, *coefficient);
  } else {
    append_tag(output, wide_numeric_tag);
    append_bytes(output, value.to_string());
  }
}

void append_string(std::string& output, std::string_view value) {
  if (value.size() < small_integer_tag - short_string_tag) {
    append_tag(output, short_string_tag + value.size());
    output.append(value);
  } else {
    append_tag(output, long_string_tag);
    append_bytes(output, value);
  }
}

// The size precedes the content, so that a reader can skip it.
void append_array(std::string& output, const Array& array) {
  std::string content;
  append_varint(content, array.dimensions.size());
  for (const ArrayDimension& dimension : array.dimensions) {
    append_varint(content, dimension.size);
    append_integer(content, dimension.lower_bound);
  }
  for (const Value& element : array.elements) append_value(content, element);
  append_tag(output, array_tag);
  append_bytes(output, content);
}

bool is_integer_tag(unsigned char tag) {
  return tag >= small_integer_tag || (tag != null_tag && tag <= max_integer_tag);
}

inline std::int64_t consume_integer(std::string_view& input, unsigned char tag) {
  if (tag >= small_integer_tag) return tag - small_integer_tag;
  std::uint64_t bytes = 0;
  if (input.size() < sizeof(bytes)) return load_signed_big_endian(consume_prefix(input, tag));
  std::memcpy(&bytes, input.data(), sizeof(bytes));
  input.remove_prefix(tag);
  return static_cast<std::int64_t>(be64toh(bytes)) >> (64 - 8 * tag);
}

std::int64_t consume_integer(std::string_view& input) {
  const unsigned char tag = consume_byte(input);
  if (!is_integer_tag(tag)) throw_malformed_encoding();
  return consume_integer(input, tag);
}

Value consume_non_integer(std::string_view& input, unsigned char tag, int depth = 0);

Value parse_array(std::string_view content, int depth) {
  // Arrays nest only as the rows that an aggregate collects.
  constexpr int max_depth = 4;
  const std::uint64_t dimension_count = consume_varint(content);
  if (depth > max_depth || dimension_count > max_array_dimension_count) throw_malformed_encoding();
  Array array{std::vector<ArrayDimension>(dimension_count)};
  std::uint64_t element_count = dimension_count > 0 ? 1 : 0;
  for (ArrayDimension& dimension : array.dimensions) {
    const std::uint64_t size = consume_varint(content);
    if (size == 0 || size > content.size() / element_count) throw_malformed_encoding();
    element_count *= size;
    dimension = {static_cast<std::int32_t>(size),
                 static_cast<std::int32_t>(consume_integer(content))};
  }
  array.elements.resize(element_count);
  for (Value& element : array.elements) {
    const unsigned char tag = consume_byte(content);
    element = is_integer_tag(tag) ? Value(consume_integer(content, tag))
                                  : consume_non_integer(content, tag, depth);
  }
  return Value(std::move(array));
}

Value consume_non_integer(std::string_view& input, unsigned char tag, int depth) {
  if (tag >= short_string_tag) {
    return Value(std::string(consume_prefix(input, tag - short_string_tag)));
  }
  switch (tag) {
    case null_tag:
      return {};
    case double_tag:
      return Value(std::bit_cast<double>(load_big_endian(consume_prefix(input, 8))));
    case numeric_tag: {
      const std::uint64_t scale = consume_varint(input);
      if (scale > Numeric::max_digit_count) break;
      return Value(Numeric(consume_integer(input), static_cast<int>(scale)));
    }
    case wide_numeric_tag:
      if (auto number = Numeric::parse(consume_bytes(input))) return Value(std::move(*number));
      break;
    case interval_tag:
      return Value(Interval{static_cast<std::int32_t>(consume_integer(input)),
                            static_cast<std::int32_t>(consume_integer(input)),
                            consume_integer(input)});
    case long_string_tag:
      return Value(std::string(consume_bytes(input)));
    case caseless_tag:
      return Value(CaselessString{std::string(consume_bytes(input))});
    case jsonb_tag:
      return Value(Jsonb{std::string(consume_bytes(input))});
    case array_tag:
      return parse_array(consume_bytes(input), depth + 1);
    case padded_string_tag: {
      const auto padding = static_cast<std::uint32_t>(consume_varint(input));
      return Value(std::string(consume_bytes(input)), padding);
    }
    default:
      break;
  }
  throw_malformed_encoding();
}

// These two are not inline, so that integers and short strings need no large stack frame.
[[gnu::noinline]] void assign_non_integer(std::string_view& input, unsigned char tag,
                                          Value& value) {
  if (tag == long_string_tag) return value.set_string(consume_bytes(input));
  value = consume_non_integer(input, tag);
}

[[gnu::noinline]] void append_any_value(std::string& output, const Value& value) {
  switch (value.get_kind()) {
    case ValueKind::null:
      return append_tag(output, null_tag);
    case ValueKind::integer:
      return append_integer(output, value.get_integer());
    case ValueKind::floating:
      append_tag(output, double_tag);
      return append_big_endian(output, std::bit_cast<std::uint64_t>(value.get_double()), 8);
    case ValueKind::numeric:
      return append_numeric(output, value.get_numeric());
    case ValueKind::string:
      if (value.get_padding() == 0) return append_string(output, value.get_string());
      append_tag(output, padded_string_tag);
      append_varint(output, value.get_padding());
      return append_bytes(output, value.get_string());
    case ValueKind::caseless_string:
      append_tag(output, caseless_tag);
      return append_bytes(output, value.get_caseless_forms());
    case ValueKind::jsonb:
      append_tag(output, jsonb_tag);
      return append_bytes(output, value.get_jsonb());
    case ValueKind::array:
      return append_array(output, value.get_array());
    case ValueKind::interval:
      append_tag(output, interval_tag);
      append_integer(output, value.get_interval().months);
      append_integer(output, value.get_interval().days);
      return append_integer(output, value.get_interval().microseconds);
  }
}

}  // namespace

void throw_malformed_encoding() {
  throw Error(error_code::data_corrupted, "malformed key, row or operation encoding");
}

void append_varint(std::string& output, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

std::uint64_t consume_varint(std::string_view& input) {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const std::uint64_t byte = consume_byte(input);
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  throw_malformed_encoding();
}

void append_bytes(std::string& output, std::string_view bytes) {
  kv::QueryMeter::count_value(bytes.size());
  append_varint(output, bytes.size());
  output.append(bytes);
}

std::string_view consume_bytes(std::string_view& input) {
  const std::uint64_t size = consume_varint(input);
  return consume_prefix(input, size);
}

void append_value(std::string& output, const Value& value) {
  if (value.get_kind() == ValueKind::integer) return append_integer(output, value.get_integer());
  if (value.get_kind() == ValueKind::string && value.get_padding() == 0)
    return append_string(output, value.get_string());
  append_any_value(output, value);
}

void consume_value(std::string_view& input, Value& value) {
  const unsigned char tag = consume_byte(input);
  if (is_integer_tag(tag)) {
    value.set_integer(consume_integer(input, tag));
  } else if (tag >= short_string_tag) {
    value.set_string(consume_prefix(input, tag - short_string_tag));
  } else {
    assign_non_integer(input, tag, value);
  }
}

Value consume_value(std::string_view& input) {
  Value value;
  consume_value(input, value);
  return value;
}

void skip_value(std::string_view& input) {
  const unsigned char tag = consume_byte(input);
  if (tag >= small_integer_tag) return;
  if (tag <= max_integer_tag) {
    consume_prefix(input, tag);
  } else if (tag >= short_string_tag) {
    consume_prefix(input, tag - short_string_tag);
  } else if (tag == long_string_tag || tag == jsonb_tag || tag == array_tag) {
    consume_bytes(input);
  } else {
    consume_non_integer(input, tag);
  }
}

void append_row(std::string& output, std::span<const Value> row) {
  append_varint(output, row.size());
  for (const Value& value : row) append_value(output, value);
}

void consume_row(std::string_view& input, Row& row) {
  const std::uint64_t value_count = consume_varint(input);
  if (value_count > input.size()) throw_malformed_encoding();
  row.resize(value_count);
  for (Value& value : row) consume_value(input, value);
}

}  // namespace interlock::sql
