#include "sql/types/key_encoding.h"

#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <limits>

#include "base/big_endian.h"
#include "sql/types/datetime.h"
#include "sql/types/json.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

// A negative integer of n bytes has the tag zero_tag - n, and a positive one max_inline_tag + n.
constexpr unsigned char zero_tag = 0x18;
constexpr unsigned char max_inline_tag = 0x8f;
constexpr unsigned char key_double_tag = 0xa0;
constexpr unsigned char numeric_zero_tag = 0xb1;  // Plus the sign, which an infinity counts twice.
constexpr unsigned char numeric_nan_tag = 0xb4;
constexpr unsigned char string_tag = 0xc0;
constexpr unsigned char key_caseless_tag = 0xc1;  // Its lower case follows, as a string.
constexpr unsigned char key_interval_tag = 0xd0;
constexpr unsigned char key_array_tag = 0xe0;
constexpr unsigned char key_jsonb_tag = 0xe1;  // Its sort value follows.

constexpr std::uint64_t sign_bit = std::uint64_t{1} << 63;
// Precedes the bytes 0 and 1 of a string, which are incremented. A plain 0 ends the string.
constexpr char escape_byte = 1;

void invert_bytes(std::span<char> bytes) {
  for (char& byte : bytes) byte = static_cast<char>(~byte);
}

void append_key_integer(std::string& key, std::int64_t value) {
  if (value >= 0 && value <= max_inline_tag - zero_tag) {
    key.push_back(static_cast<char>(zero_tag + value));
    return;
  }
  const auto magnitude = static_cast<std::uint64_t>(value < 0 ? ~value : value);
  const std::size_t size = (std::bit_width(magnitude | 1) + 7) / 8;
  key.push_back(static_cast<char>(value < 0 ? zero_tag - size : max_inline_tag + size));
  append_big_endian(key, value, size);
}

void append_double(std::string& key, double value) {
  if (std::isnan(value)) value = std::numeric_limits<double>::quiet_NaN();
  const auto bits = std::bit_cast<std::uint64_t>(value == 0 ? 0.0 : value);
  key.push_back(static_cast<char>(key_double_tag));
  append_big_endian(key, (bits & sign_bit) != 0 ? ~bits : bits | sign_bit, 8);
}

// The exponent, then the significant digits as a string. A negative number has both inverted.
void append_key_numeric(std::string& key, const Numeric& value) {
  const int sign = value.get_sign();
  if (value.is_nan()) return key.push_back(static_cast<char>(numeric_nan_tag));
  if (!value.is_finite()) return key.push_back(static_cast<char>(numeric_zero_tag + 2 * sign));
  key.push_back(static_cast<char>(numeric_zero_tag + sign));
  if (sign == 0) return;
  std::string digits = value.get_digits();
  append_key_integer(key, sign * (std::ssize(digits) - value.get_scale()));
  digits.resize(digits.find_last_not_of('0') + 1);
  digits.push_back('\0');
  for (const char digit : digits) key.push_back(static_cast<char>(sign < 0 ? ~digit : digit));
}

void append_key_string(std::string& key, std::string_view value) {
  key.push_back(static_cast<char>(string_tag));
  for (char byte : value) {
    if (byte == 0 || byte == escape_byte) {
      key.push_back(escape_byte);
      ++byte;
    }
    key.push_back(byte);
  }
  key.push_back('\0');
}

void append_key_interval(std::string& key, const Interval& value) {
  const __int128 span = get_interval_span(value);
  const auto days = static_cast<std::int64_t>(divide_floor<__int128>(span, microseconds_per_day));
  key.push_back(static_cast<char>(key_interval_tag));
  append_key_integer(key, days);
  append_key_integer(key, static_cast<std::int64_t>(span - __int128{days} * microseconds_per_day));
}

// A 0, which precedes every tag, ends the elements.
void append_key_array(std::string& key, const Array& array) {
  key.push_back(static_cast<char>(key_array_tag));
  for (const Value& element : array.elements) append_key_value(key, element);
  key.push_back('\0');
  append_key_integer(key, std::ssize(array.dimensions));
  for (const ArrayDimension& dimension : array.dimensions) {
    append_key_integer(key, dimension.size);
    append_key_integer(key, dimension.lower_bound);
  }
}

std::int64_t consume_key_integer(std::string_view& key, unsigned char tag) {
  if (tag < zero_tag - 8 || tag > max_inline_tag + 8) throw_malformed_encoding();
  if (tag >= zero_tag && tag <= max_inline_tag) return tag - zero_tag;
  const bool is_negative = tag < zero_tag;
  const std::size_t size = is_negative ? zero_tag - tag : tag - max_inline_tag;
  return static_cast<std::int64_t>(
      load_big_endian(consume_prefix(key, size), is_negative ? ~0ULL : 0));
}

std::int64_t consume_key_integer(std::string_view& key) {
  return consume_key_integer(key, consume_byte(key));
}

Numeric consume_numeric(std::string_view& key, int sign) {
  if (sign == 0) return Numeric();
  const std::int64_t exponent = sign * consume_key_integer(key);
  std::string digits;
  while (const char digit = static_cast<char>(consume_byte(key) ^ (sign < 0 ? 0xff : 0))) {
    digits.push_back(digit);
  }
  const auto number =
      Numeric::parse(fmt::format("{}.{}e{}", sign < 0 ? '-' : '+', digits, exponent));
  if (!number) throw_malformed_encoding();
  return *number;
}

std::string consume_string(std::string_view& key) {
  std::string value;
  while (const unsigned char byte = consume_byte(key)) {
    value.push_back(static_cast<char>(byte == escape_byte ? consume_byte(key) - 1 : byte));
  }
  return value;
}

Interval consume_interval(std::string_view& key) {
  const std::int64_t days = consume_key_integer(key);
  return {static_cast<std::int32_t>(days / days_per_month),
          static_cast<std::int32_t>(days % days_per_month), consume_key_integer(key)};
}

Array consume_array(std::string_view& key) {
  Array array;
  while (!key.starts_with('\0')) array.elements.push_back(consume_key_value(key));
  key.remove_prefix(1);
  for (std::int64_t count = consume_key_integer(key); count > 0; --count) {
    array.dimensions.push_back({static_cast<std::int32_t>(consume_key_integer(key)),
                                static_cast<std::int32_t>(consume_key_integer(key))});
  }
  return array;
}

}  // namespace

void append_key_value(std::string& key, const Value& value) {
  switch (value.get_kind()) {
    case ValueKind::null:
      return key.push_back(null_key_tag);
    case ValueKind::integer:
      return append_key_integer(key, value.get_integer());
    case ValueKind::floating:
      return append_double(key, value.get_double());
    case ValueKind::numeric:
      return append_key_numeric(key, value.get_numeric());
    case ValueKind::string:
      kv::QueryMeter::count_value(value.get_string().size());
      return append_key_string(key, value.get_string());
    case ValueKind::caseless_string:
      kv::QueryMeter::count_value(value.get_heap_bytes());
      key.push_back(static_cast<char>(key_caseless_tag));
      return append_key_string(key, value.get_lower_case_string());
    case ValueKind::interval:
      return append_key_interval(key, value.get_interval());
    case ValueKind::jsonb:
      key.push_back(static_cast<char>(key_jsonb_tag));
      return append_key_value(key, make_json_sort_value(value.get_jsonb()));
    case ValueKind::array:
      return append_key_array(key, value.get_array());
  }
}

void append_ordered_key_value(std::string& key, const Value& value, bool is_descending,
                              bool is_nulls_first) {
  if (value.is_null()) return key.push_back(is_nulls_first ? first_null_key_tag : null_key_tag);
  const std::size_t begin = key.size();
  append_key_value(key, value);
  if (is_descending) invert_bytes(std::span(key).subspan(begin));
}

Value consume_ordered_key_value(std::string_view& key, bool is_descending) {
  if (key.starts_with(first_null_key_tag) || key.starts_with(null_key_tag)) {
    key.remove_prefix(1);
    return {};
  }
  if (!is_descending) return consume_key_value(key);
  std::string inverted(key);
  invert_bytes(inverted);
  std::string_view remainder = inverted;
  Value value = consume_key_value(remainder);
  key.remove_prefix(key.size() - remainder.size());
  return value;
}

Value consume_key_value(std::string_view& key) {
  const unsigned char tag = consume_byte(key);
  switch (tag) {
    case static_cast<unsigned char>(null_key_tag):
      return {};
    case key_double_tag: {
      const std::uint64_t bits = load_big_endian(consume_prefix(key, 8));
      return Value(std::bit_cast<double>((bits & sign_bit) != 0 ? bits & ~sign_bit : ~bits));
    }
    case numeric_zero_tag - 1:
    case numeric_zero_tag:
    case numeric_zero_tag + 1:
      return Value(consume_numeric(key, tag - numeric_zero_tag));
    case numeric_zero_tag - 2:
    case numeric_zero_tag + 2:
      return Value(Numeric::make_infinity((tag - numeric_zero_tag) / 2));
    case numeric_nan_tag:
      return Value(Numeric::make_nan());
    case string_tag:
      return Value(consume_string(key));
    case key_caseless_tag:
      if (consume_byte(key) != string_tag) throw_malformed_encoding();
      return make_caseless_string(consume_string(key));
    case key_jsonb_tag:
      return Value(Jsonb{format_json_sort_value(consume_key_value(key))});
    case key_array_tag:
      return Value(consume_array(key));
    case key_interval_tag:
      return Value(consume_interval(key));
    default:
      return Value(consume_key_integer(key, tag));
  }
}

}  // namespace interlock::sql
