#include "sql/types/text_format.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <array>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/types/array_format.h"
#include "sql/types/bit_string.h"
#include "sql/types/bytea_text.h"
#include "sql/types/cast.h"
#include "sql/types/datetime_text.h"
#include "sql/types/enum_type.h"
#include "sql/types/formatted_size.h"
#include "sql/types/interval_text.h"
#include "sql/types/json.h"
#include "sql/types/network_address.h"
#include "sql/types/object_reference.h"
#include "sql/types/range.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

constexpr std::size_t uuid_digit_count = 32;

template <typename T>
std::optional<Value> to_value(std::optional<T> parsed) {
  if (!parsed) return std::nullopt;
  return Value(std::move(*parsed));
}

[[noreturn]] void throw_literal_out_of_range(std::string_view text, TypeId type) {
  throw_error(error_code::numeric_value_out_of_range, "value \"{}\" is out of range for type {}",
              text, format_type(type));
}

template <typename T>
std::optional<T> parse_number(std::string_view text, TypeId type) {
  const bool has_plus_sign = text.starts_with('+') && !text.starts_with("+-");
  T value{};
  const auto [end, error] = std::from_chars(text.data() + has_plus_sign, text.end(), value);
  if (error == std::errc::result_out_of_range) throw_literal_out_of_range(text, type);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

std::optional<std::int64_t> parse_integer(std::string_view text, TypeId type) {
  const std::optional<std::int64_t> value = parse_number<std::int64_t>(text, type);
  const IntegerRange range = get_integer_range(type);
  if (value && (*value < range.min || *value > range.max)) throw_literal_out_of_range(text, type);
  return value;
}

// A hyphen may follow any group of four digits.
std::optional<std::string> parse_uuid(std::string_view text) {
  if (skip_prefix(text, "{") && !skip_suffix(text, "}")) return std::nullopt;
  std::string digits;
  while (!text.empty() && absl::ascii_isxdigit(text.front())) {
    digits += text.front();
    text.remove_prefix(1);
    if (digits.size() % 4 == 0 && digits.size() < uuid_digit_count) skip_prefix(text, "-");
  }
  if (!text.empty() || digits.size() != uuid_digit_count) return std::nullopt;
  return absl::HexStringToBytes(digits);
}

Value parse_vector(std::string_view text, Type type, const Environment& environment) {
  Row elements;
  for (const absl::string_view word : absl::StrSplit(to_absl(text), ' ', absl::SkipEmpty())) {
    elements.push_back(parse_text({word.data(), word.size()}, type.get_element(), environment));
  }
  return make_array(std::move(elements), 0);
}

std::optional<Value> parse_value(std::string_view text, Type full_type,
                                 const Environment& environment) {
  const TypeId type = full_type.id;
  const std::string_view trimmed = trim_whitespace(text);
  switch (type) {
    case TypeId::boolean:
      return to_value(parse_boolean(trimmed));
    case TypeId::smallint:
    case TypeId::integer:
    case TypeId::bigint:
      return to_value(parse_integer(trimmed, type));
    case TypeId::oid:
      return to_value<std::uint32_t>(parse_integer(trimmed, type));
    case TypeId::xid:  // As in PostgreSQL, the low 32 bits of a larger number.
      return to_value<std::uint32_t>(parse_integer(trimmed, TypeId::bigint));
    case TypeId::void_type:
      return Value(std::string());
    case TypeId::time:
      return to_value(parse_time_of_day(trimmed, environment));
    case TypeId::bytea:
      return Value(parse_bytea(text));
    case TypeId::json:
      validate_json(text);
      return Value(std::string(text));
    case TypeId::jsonb:
      return Value(parse_jsonb(text));
    case TypeId::real:
      return to_value<double>(parse_number<float>(trimmed, type));
    case TypeId::double_precision:
      return to_value(parse_number<double>(trimmed, type));
    case TypeId::numeric:
      return to_value(Numeric::parse(trimmed));
    case TypeId::date:
    case TypeId::timestamp:
    case TypeId::timestamptz:
      return to_value(parse_datetime(trimmed, type, environment));
    case TypeId::interval:
      return to_value(parse_interval(
          trimmed, find_interval_field(full_type.get_field_mask()).value_or(TimeUnit::second)));
    case TypeId::bit:
    case TypeId::varbit:
      return parse_bit_string(text);
    case TypeId::citext:
      return make_caseless_string(text);
    case TypeId::cidr:
    case TypeId::inet:
      return parse_text_address(text, type);
    case TypeId::uuid:
      return to_value(parse_uuid(text));
    case TypeId::character:
    case TypeId::text:
    case TypeId::opaque_text:
    case TypeId::name:
    case TypeId::single_byte_char:
    case TypeId::varchar:
    case TypeId::unknown:
      return Value(std::string(text));
    default:
      if (full_type.is_enum()) return get_enum_type(type)->parse_label(text);
      if (full_type.is_range()) return parse_text_range(text, type, environment);
      if (full_type.is_vector()) return parse_vector(text, full_type, environment);
      if (full_type.is_object_reference()) {
        throw_error(error_code::feature_not_supported,
                    "a value of type {0} without a cast to {0} is not supported",
                    format_type(type));
      }
      return parse_text_array(text, full_type, environment);
  }
}

// The shortest digits that read back as `value`.
template <typename Float>
void append_float(std::string& output, Float value) {
  if (!std::isfinite(value)) {
    output += std::isnan(value) ? "NaN" : (value > 0 ? "Infinity" : "-Infinity");
    return;
  }
  const bool is_fixed =
      value == 0 || (std::abs(value) >= Float{1e-4} &&
                     std::abs(value) < std::pow(10.0, std::numeric_limits<Float>::digits10));
  std::array<char, 32> buffer{};
  const auto format = is_fixed ? std::chars_format::fixed : std::chars_format::scientific;
  output.append(buffer.begin(), std::to_chars(buffer.begin(), buffer.end(), value, format).ptr);
}

void append_uuid(std::string& output, std::string_view bytes) {
  std::string digits = absl::BytesToHexString(to_absl(bytes));
  for (const int position : {20, 16, 12, 8}) digits.insert(position, 1, '-');
  output += digits;
}

void append_padding(std::string& output, std::size_t space_count) {
  if (space_count == 0) return;
  check_formatted_size(output.size() + space_count);
  output.append(space_count, ' ');
  kv::QueryMeter::count_value(space_count);
}

}  // namespace

std::optional<bool> parse_boolean(std::string_view text) {
  const auto abbreviates = [&](std::string_view word, std::size_t min_size = 1) {
    return text.size() >= min_size && skip_prefix(word, text);
  };
  if (abbreviates("true") || abbreviates("yes") || abbreviates("on", 2) || text == "1") return true;
  if (abbreviates("false") || abbreviates("no") || abbreviates("off", 2) || text == "0") {
    return false;
  }
  return std::nullopt;
}

Value parse_text(std::string_view text, Type type, const Environment& environment) {
  validate_utf8(text);
  std::optional<Value> value = parse_value(text, type, environment);
  if (!value) {
    const TypeCategory category = get_type_info(type.id).category;
    const bool is_time = category == TypeCategory::datetime || category == TypeCategory::timespan;
    throw_error(
        is_time ? error_code::invalid_datetime_format : error_code::invalid_text_representation,
        "invalid input syntax for type {}: \"{}\"",
        type.id == TypeId::timestamp || type.id == TypeId::time
            ? std::string(get_type_info(type.id).catalog_name)
            : format_type(type.id),
        text);
  }
  return apply_modifier(std::move(*value), type, CastContext::assignment);
}

void append_text(std::string& output, const Value& value, Type type, const TimeZone& time_zone) {
  switch (type.id) {
    case TypeId::boolean:
      return output.push_back(value.is_true() ? 't' : 'f');
    case TypeId::smallint:
    case TypeId::integer:
    case TypeId::oid:
    case TypeId::xid:
    case TypeId::bigint: {
      const fmt::format_int digits(value.get_integer());
      output.append(digits.data(), digits.size());
      return;
    }
    case TypeId::real:
      return append_float(output, static_cast<float>(value.get_double()));
    case TypeId::double_precision:
      return append_float(output, value.get_double());
    case TypeId::numeric:
      output += value.get_numeric().to_string();
      return;
    case TypeId::date:
    case TypeId::timestamp:
    case TypeId::timestamptz:
      return append_datetime(output, value.get_integer(), type.id, time_zone);
    case TypeId::interval:
      return append_interval(output, value.get_interval());
    case TypeId::int2vector:
    case TypeId::oidvector:
      for (const Value& element : value.get_array().elements) {
        if (&element != value.get_array().elements.data()) output += ' ';
        output += format_text(element, type.get_element(), time_zone);
      }
      return;
    case TypeId::cidr:
    case TypeId::inet:
      output += NetworkAddress::decode_value(value).format_address(type.id == TypeId::cidr);
      return;
    case TypeId::citext:
      output += value.get_original_string();
      return;
    case TypeId::uuid:
      return append_uuid(output, value.get_string());
    case TypeId::time:
      return append_clock_time(output, value.get_integer());
    case TypeId::bytea:
      output.append("\\x").append(format_hex(value.get_string()));
      return;
    case TypeId::jsonb:
      output += value.get_jsonb();
      return;
    default:
      if (type.is_enum() || type.is_object_reference()) {
        output +=
            type.is_enum() ? get_enum_type(type.id)->get_label(value) : get_referenced_name(value);
        return;
      }
      if (value.get_kind() == ValueKind::array) {
        return type.is_range() ? append_text_range(output, value, type.id, time_zone)
                               : append_text_array(output, value.get_array(), type, time_zone);
      }
      output += value.get_string();
      append_padding(output, value.get_padding());
      if (type.id == TypeId::character && type.has_modifier()) {
        const std::size_t length = count_characters(value.get_string()) + value.get_padding();
        append_padding(output, std::max<std::size_t>(type.get_max_length(), length) - length);
      }
  }
}

void append_text(std::string& output, const Value& value, Type type, const TimeZone& time_zone,
                 bool has_iso_intervals) {
  if (!has_iso_intervals || (type.id != TypeId::interval && type.id != TypeId::interval_array))
    return append_text(output, value, type, time_zone);
  append_text(output, convert_to_iso_8601(value),
              type.is_array() ? TypeId::text_array : TypeId::text, time_zone);
}

std::string format_session_text(const Value& value, Type type, const Environment& environment) {
  if (value.is_null()) return format_text(value, type);
  std::string text;
  append_text(text, value, type, environment.time_zone, environment.output_style.has_iso_intervals);
  return text;
}

std::string format_text(const Value& value, Type type, const TimeZone& time_zone) {
  if (value.is_null()) return "null";
  std::string text;
  append_text(text, value, type, time_zone);
  return text;
}

}  // namespace interlock::sql
