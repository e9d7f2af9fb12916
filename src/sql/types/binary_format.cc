#include "sql/types/binary_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <iterator>
#include <limits>

#include "base/big_endian.h"
#include "base/error.h"
#include "sql/types/array_format.h"
#include "sql/types/bit_string.h"
#include "sql/types/bytea_text.h"
#include "sql/types/cast.h"
#include "sql/types/datetime.h"
#include "sql/types/network_address.h"
#include "sql/types/object_reference.h"
#include "sql/types/range.h"
#include "sql/types/text_format.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

// A numeric is 16-bit fields: digit count, weight, sign and scale, then digits in base 10,000.
constexpr std::size_t numeric_header_size = 8;
constexpr std::uint64_t numeric_negative_sign = 0x4000;
constexpr std::uint64_t numeric_nan_sign = 0xc000;
constexpr std::uint64_t numeric_infinity_sign = 0xd000;
constexpr std::uint64_t numeric_negative_infinity_sign = 0xf000;
constexpr std::uint64_t numeric_infinity_scale = 32;  // PostgreSQL sends it, and ignores it.

constexpr char jsonb_format_version = 1;

constexpr std::int64_t binary_infinite_future_date = std::numeric_limits<std::int32_t>::max();
constexpr std::int64_t binary_infinite_past_date = std::numeric_limits<std::int32_t>::min();

Numeric parse_numeric(std::string_view bytes) {
  const auto get_field = [&](std::size_t index) {
    return load_big_endian(bytes.substr(2 * index, 2));
  };
  if (bytes.size() < numeric_header_size ||
      bytes.size() != numeric_header_size + 2 * get_field(0)) {
    throw_invalid_binary(TypeId::numeric);
  }
  if (get_field(2) == numeric_nan_sign) return Numeric::make_nan();
  if (get_field(2) == numeric_infinity_sign) return Numeric::make_infinity(1);
  if (get_field(2) == numeric_negative_infinity_sign) return Numeric::make_infinity(-1);
  if ((get_field(2) & ~numeric_negative_sign) != 0) throw_invalid_binary(TypeId::numeric);
  const auto digit_count = static_cast<std::int64_t>(get_field(0));
  const std::int64_t weight = load_signed_big_endian(bytes.substr(2, 2));
  std::string text = get_field(2) == numeric_negative_sign ? "-0" : "0";
  for (std::int64_t index = 0; index < digit_count; ++index) {
    const std::uint64_t digit = get_field(4 + index);
    if (digit > 9999) throw_invalid_binary(TypeId::numeric);
    fmt::format_to(std::back_inserter(text), "{:04}", digit);
  }
  fmt::format_to(std::back_inserter(text), "e{}", 4 * (weight + 1 - digit_count));
  return Numeric::parse(text)->rescale(static_cast<int>(get_field(3)), Rounding::toward_zero);
}

void append_binary_numeric(std::string& output, const Numeric& number) {
  if (!number.is_finite()) {
    const std::uint64_t infinity_sign =
        number.get_sign() > 0 ? numeric_infinity_sign : numeric_negative_infinity_sign;
    append_big_endian(output, 0, 4);
    append_big_endian(output, number.is_nan() ? numeric_nan_sign : infinity_sign, 2);
    return append_big_endian(output, number.is_nan() ? 0 : numeric_infinity_scale, 2);
  }
  std::string digits;
  int weight = 0;
  if (number.get_sign() != 0) {
    const int exponent = number.get_exponent();
    weight = (exponent - 1) >> 2;
    digits = std::string(4 * (weight + 1) - exponent, '0') + number.get_digits();
    digits.resize((digits.find_last_not_of('0') / 4 + 1) * 4, '0');
  }
  append_big_endian(output, digits.size() / 4, 2);
  append_big_endian(output, weight, 2);
  append_big_endian(output, number.get_sign() < 0 ? numeric_negative_sign : 0, 2);
  append_big_endian(output, number.get_scale(), 2);
  for (std::size_t position = 0; position < digits.size(); position += 4) {
    append_big_endian(output, std::stoi(digits.substr(position, 4)), 2);
  }
}

std::int64_t parse_date(std::string_view bytes) {
  const std::int64_t date = load_signed_big_endian(bytes);
  if (date == binary_infinite_future_date) return infinite_future;
  return date == binary_infinite_past_date ? infinite_past : check_date(date);
}

Value parse_value(std::string_view bytes, TypeId type) {
  switch (type) {
    case TypeId::boolean:
      return Value(bytes.front() != 0);
    case TypeId::smallint:
    case TypeId::integer:
    case TypeId::bigint:
      return Value(load_signed_big_endian(bytes));
    case TypeId::real:
      return Value(
          double{std::bit_cast<float>(static_cast<std::uint32_t>(load_big_endian(bytes)))});
    case TypeId::double_precision:
      return Value(std::bit_cast<double>(load_big_endian(bytes)));
    case TypeId::numeric:
      return Value(parse_numeric(bytes));
    case TypeId::date:
      return Value(parse_date(bytes));
    case TypeId::timestamp:
    case TypeId::timestamptz: {
      const std::int64_t timestamp = load_signed_big_endian(bytes);
      return Value(is_infinite(timestamp) ? timestamp : check_timestamp(timestamp));
    }
    case TypeId::interval:
      return Value(make_interval(load_signed_big_endian(bytes.substr(12, 4)),
                                 load_signed_big_endian(bytes.substr(8, 4)),
                                 load_signed_big_endian(bytes.substr(0, 8))));
    case TypeId::oid:
    case TypeId::xid:
      return Value(load_big_endian(bytes));
    case TypeId::time:
      if (load_big_endian(bytes) > microseconds_per_day)
        throw Error(error_code::datetime_field_overflow, "time out of range");
      return Value(load_big_endian(bytes));
    case TypeId::bit:
    case TypeId::varbit:
      return parse_binary_bit_string(bytes);
    case TypeId::citext:
      validate_utf8(bytes);
      return make_caseless_string(bytes);
    case TypeId::cidr:
    case TypeId::inet:
      return parse_binary_address(bytes, type);
    case TypeId::uuid:
    case TypeId::bytea:
      return Value(std::string(bytes));
    case TypeId::jsonb:
      if (!bytes.starts_with(jsonb_format_version)) throw_invalid_binary(type);
      return parse_text(bytes.substr(1), type, {});
    case TypeId::json:
      return parse_text(bytes, type, {});
    case TypeId::single_byte_char:
      return parse_text(format_escaped_bytes(bytes), type, {});
    case TypeId::name:
    case TypeId::text:
    case TypeId::opaque_text:
    case TypeId::varchar:
    case TypeId::character:
    case TypeId::unknown:
      validate_utf8(bytes);
      return Value(std::string(bytes));
    default:
      return Type(type).is_range() ? parse_binary_range(bytes, type)
                                   : parse_binary_array(bytes, type);
  }
}

}  // namespace

void throw_invalid_binary(TypeId type) {
  throw_error(error_code::invalid_binary_representation, "incorrect binary data format for type {}",
              format_type(type));
}

Value parse_binary(std::string_view bytes, Type type) {
  if (type.is_enum() || type.is_object_reference() || type.id == TypeId::void_type)
    return parse_text(bytes, type, {});
  const std::int16_t size = get_type_info(type.id).size;
  if (size > 0 && type.id != TypeId::name && std::ssize(bytes) != size)
    throw_invalid_binary(type.id);
  return apply_modifier(parse_value(bytes, type.id), type, CastContext::assignment);
}

void append_binary(std::string& output, const Value& value, Type type) {
  switch (value.get_kind()) {
    case ValueKind::integer: {
      if (type.is_user_defined()) return append_text(output, value, type, TimeZone());
      std::int64_t integer = value.get_integer();
      if (type.id == TypeId::date) {
        integer = std::clamp(integer, binary_infinite_past_date, binary_infinite_future_date);
      }
      return append_big_endian(output, integer, get_type_info(type.id).size);
    }
    case ValueKind::floating:
      if (type.id == TypeId::real) {
        return append_big_endian(
            output, std::bit_cast<std::uint32_t>(static_cast<float>(value.get_double())), 4);
      }
      return append_big_endian(output, std::bit_cast<std::uint64_t>(value.get_double()), 8);
    case ValueKind::numeric:
      return append_binary_numeric(output, value.get_numeric());
    case ValueKind::interval:
      append_big_endian(output, value.get_interval().microseconds, 8);
      append_big_endian(output, value.get_interval().days, 4);
      return append_big_endian(output, value.get_interval().months, 4);
    case ValueKind::caseless_string:
      output += value.get_original_string();
      return;
    case ValueKind::jsonb:
      (output += jsonb_format_version) += value.get_jsonb();
      return;
    case ValueKind::array:
      return type.is_range() ? append_binary_range(output, value, type.id)
                             : append_binary_array(output, value.get_array(), type);
    default:
      if (type.is_object_reference())
        return append_big_endian(output, get_referenced_oid(value), oid_size);
      if (type.is_bit_string()) return append_binary_bit_string(output, value.get_string());
      if (type.id == TypeId::cidr || type.id == TypeId::inet)
        return append_binary_address(output, value, type.id);
      if (type.id == TypeId::single_byte_char) {
        const std::string& text = value.get_string();
        return output.push_back(text.size() > 1 ? parse_escaped_bytes(text)[0] : text[0]);
      }
      append_text(output, value, type.id == TypeId::character ? type : TypeId::text, TimeZone());
  }
}

}  // namespace interlock::sql
