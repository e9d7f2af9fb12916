#include "sql/types/cast.h"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <limits>
#include <utility>

#include "base/error.h"
#include "sql/types/bit_string.h"
#include "sql/types/bytea_text.h"
#include "sql/types/datetime.h"
#include "sql/types/json.h"
#include "sql/types/network_address.h"
#include "sql/types/object_reference.h"
#include "sql/types/text_format.h"
#include "sql/types/time_unit.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_name_bytes = 63;

TypeCategory get_category(TypeId id) { return get_type_info(id).category; }

bool is_string(TypeId id) {
  return id == TypeId::unknown || get_category(id) == TypeCategory::string;
}

// Among numbers, and among dates and timestamps, the cast to a higher rank is implicit.
int get_rank(TypeId id) {
  switch (id) {
    case TypeId::integer:
    case TypeId::timestamp:
      return 1;
    case TypeId::bigint:
    case TypeId::timestamptz:
      return 2;
    case TypeId::numeric:
      return 3;
    case TypeId::real:
      return 4;
    case TypeId::double_precision:
      return 5;
    default:
      return 0;
  }
}

struct CastRule {
  TypeId from;
  TypeId to;
  CastContext context;
};

// The casts that follow neither from ranks nor from the text format.
constexpr auto cast_rules = std::to_array<CastRule>({
    {TypeId::boolean, TypeId::integer, CastContext::explicit_cast},
    {TypeId::integer, TypeId::boolean, CastContext::explicit_cast},
    {TypeId::smallint, TypeId::oid, CastContext::implicit},
    {TypeId::integer, TypeId::oid, CastContext::implicit},
    {TypeId::bigint, TypeId::oid, CastContext::implicit},
    {TypeId::oid, TypeId::integer, CastContext::assignment},
    {TypeId::oid, TypeId::bigint, CastContext::assignment},
    {TypeId::bigint, TypeId::xid, CastContext::explicit_cast},  // PostgreSQL's cast of an xid8.
    {TypeId::time, TypeId::interval, CastContext::implicit},
    {TypeId::interval, TypeId::time, CastContext::assignment},
    {TypeId::timestamp, TypeId::time, CastContext::assignment},
    {TypeId::timestamptz, TypeId::time, CastContext::assignment},
    {TypeId::cidr, TypeId::inet, CastContext::implicit},
    {TypeId::bit, TypeId::varbit, CastContext::implicit},
    {TypeId::varbit, TypeId::bit, CastContext::implicit},
    {TypeId::bit, TypeId::integer, CastContext::explicit_cast},
    {TypeId::bit, TypeId::bigint, CastContext::explicit_cast},
    {TypeId::integer, TypeId::bit, CastContext::explicit_cast},
    {TypeId::bigint, TypeId::bit, CastContext::explicit_cast},
    {TypeId::inet, TypeId::cidr, CastContext::assignment},
    {TypeId::json, TypeId::jsonb, CastContext::assignment},
    {TypeId::jsonb, TypeId::json, CastContext::assignment},
    {TypeId::jsonb, TypeId::boolean, CastContext::explicit_cast},
});

bool has_rank(TypeId id) {
  const TypeCategory category = get_category(id);
  return (category == TypeCategory::number && id != TypeId::oid) ||
         (category == TypeCategory::datetime && id != TypeId::time);
}

std::optional<CastContext> find_required_context(TypeId from, TypeId to) {
  if (from == to || from == TypeId::unknown) return CastContext::implicit;
  if (to == TypeId::unknown) return std::nullopt;
  if (Type(from).is_object_reference() && !is_string(to))
    return find_required_context(TypeId::oid, to);
  if (Type(to).is_vector() && !is_string(from)) return std::nullopt;
  if (Type(from).is_array() && Type(to).is_array()) {
    return find_required_context(get_element_type(from), get_element_type(to));
  }
  if (has_rank(from) && has_rank(to) && get_category(from) == get_category(to)) {
    return get_rank(from) <= get_rank(to) ? CastContext::implicit : CastContext::assignment;
  }
  // As any other string, it can be assigned a value of every type.
  if (to == TypeId::citext) return CastContext::assignment;
  if (from == TypeId::citext && (to == TypeId::text || to == TypeId::varchar))
    return CastContext::implicit;
  if (from == TypeId::citext && !is_string(to)) return CastContext::explicit_cast;
  if (is_string(to))
    return is_string(from) && to != TypeId::single_byte_char ? CastContext::implicit
                                                             : CastContext::assignment;
  if (is_string(from) ||
      (from == TypeId::jsonb && has_rank(to) && get_category(to) == TypeCategory::number)) {
    return CastContext::explicit_cast;
  }
  for (const CastRule& rule : cast_rules) {
    if (rule.from == from && rule.to == to) return rule.context;
  }
  return std::nullopt;
}

std::int64_t cast_to_integer(const Value& value, TypeId to) {
  std::optional<std::int64_t> result;
  if (value.get_kind() == ValueKind::integer) {
    result = value.get_integer();
  } else if (value.get_kind() == ValueKind::numeric) {
    if (!value.get_numeric().is_finite()) {
      throw_error(error_code::feature_not_supported, "cannot convert {} to {}",
                  value.get_numeric().is_nan() ? "NaN" : "infinity", format_type(to));
    }
    result = value.get_numeric().rescale(0).get_coefficient();
  } else if (const double rounded = std::rint(value.get_double());
             rounded >= -0x1p63 && rounded < 0x1p63) {
    result = static_cast<std::int64_t>(rounded);
  }
  const IntegerRange range = get_integer_range(to);
  if (!result || *result < range.min || *result > range.max) throw_out_of_range(to);
  return *result;
}

Numeric cast_to_numeric(const Value& value, TypeId from) {
  if (value.get_kind() == ValueKind::integer) return Numeric(value.get_integer());
  if (std::isnan(value.get_double())) return Numeric::make_nan();
  return *Numeric::parse(fmt::format("{:.{}g}", value.get_double(), from == TypeId::real ? 6 : 15));
}

std::int64_t cast_datetime(std::int64_t value, TypeId from, TypeId to, const TimeZone& time_zone) {
  if (from == TypeId::date) value = convert_date_to_timestamp(value);
  if (from == TypeId::timestamptz) value = convert_to_local(value, time_zone);
  if (to == TypeId::date) return convert_timestamp_to_date(value);
  return to == TypeId::timestamptz ? convert_to_utc(value, time_zone) : value;
}

template <typename Function>
Value map_elements(const Value& value, Function map_element) {
  Array array = value.get_array();
  for (Value& element : array.elements) element = map_element(std::move(element));
  return Value(std::move(array));
}

Value cast_to_time(const Value& value, TypeId from, const TimeZone& time_zone) {
  if (from == TypeId::interval)
    return Value(
        split_timestamp(value.get_interval().microseconds % microseconds_per_day).time_of_day);
  if (is_infinite(value.get_integer())) return {};
  return Value(
      split_timestamp(cast_datetime(value.get_integer(), from, TypeId::timestamp, time_zone))
          .time_of_day);
}

Value cast_jsonb_scalar(const Value& value, TypeId to, const Environment& environment) {
  const JsonView json(value.get_jsonb());
  if (json.get_kind() != (to == TypeId::boolean ? JsonKind::boolean : JsonKind::number)) {
    throw_error(error_code::invalid_parameter_value, "cannot cast jsonb {} to type {}",
                get_json_kind_name(json.get_kind()), format_type(to));
  }
  if (to == TypeId::boolean) return Value(json.get_text() == "true");
  return cast_value(Value(*Numeric::parse(json.get_text())), TypeId::numeric, to,
                    CastContext::explicit_cast, environment);
}

// The value of a "char" is the text form of one byte, which is an octal escape above ASCII.
std::string parse_byte(std::string_view text) {
  const bool is_escape =
      text.size() == 4 && text[0] == '\\' && text.find_first_not_of("01234567", 1) == text.npos;
  return is_escape ? parse_escaped_bytes(text) : std::string(text.substr(0, 1));
}

std::string format_byte(const std::string& byte) {
  return byte[0] == 0 ? "" : (byte[0] == '\\' ? byte : format_escaped_bytes(byte));
}

Value convert_value(const Value& value, TypeId from, TypeId to, const Environment& environment) {
  if (from == to) return value;
  if (to == TypeId::citext)
    return make_caseless_string(convert_value(value, from, TypeId::text, environment).get_string());
  if (from == TypeId::citext)
    return convert_value(Value(std::string(value.get_original_string())), TypeId::text, to,
                         environment);
  if (Type(from).is_bit_string() && !is_string(to))
    return Type(to).is_bit_string() ? value
                                    : Value(convert_bits_to_integer(value.get_string(), to));
  if (Type(from).is_object_reference() && !is_string(to)) {
    return convert_value(Value(get_referenced_oid(value)), TypeId::oid, to, environment);
  }
  if (is_string(from) && is_string(to)) return Value(value.get_string());  // Without padding.
  // The integer of a "char" is the signed value of its byte.
  if (from == TypeId::single_byte_char && to == TypeId::integer)
    return Value(std::int64_t{static_cast<std::int8_t>(parse_byte(value.get_string())[0])});
  if (from == TypeId::integer && to == TypeId::single_byte_char) {
    if (!std::in_range<std::int8_t>(value.get_integer())) throw_out_of_range(to);
    return Value(format_byte(std::string(1, static_cast<char>(value.get_integer()))));
  }
  if (is_string(from)) return parse_text(value.get_string(), to, environment);
  if (from == TypeId::jsonb && to != TypeId::json && !is_string(to))
    return cast_jsonb_scalar(value, to, environment);
  if (from == TypeId::oid && to == TypeId::integer)
    return Value(static_cast<std::int32_t>(value.get_integer()));
  switch (to) {
    case TypeId::oid:
      if (from == TypeId::bigint && value.get_integer() < 0) throw_out_of_range(to);
      return Value(static_cast<std::uint32_t>(cast_to_integer(value, to)));
    case TypeId::xid:
      return Value(static_cast<std::uint32_t>(value.get_integer()));
    case TypeId::time:
      return cast_to_time(value, from, environment.time_zone);
    case TypeId::interval:
      return Value(Interval{.microseconds = value.get_integer()});
    case TypeId::jsonb:
      return Value(parse_jsonb(value.get_string()));
    case TypeId::inet:
      return value;
    case TypeId::cidr:
      return NetworkAddress::decode_value(value).get_network().encode_value();
    case TypeId::boolean:
      return Value(value.is_true());
    case TypeId::smallint:
    case TypeId::integer:
    case TypeId::bigint:
      return Value(cast_to_integer(value, to));
    case TypeId::numeric:
      return Value(cast_to_numeric(value, from));
    case TypeId::real:
    case TypeId::double_precision:
      if (from == TypeId::numeric)
        return parse_text(value.get_numeric().to_string(), to, environment);
      if (value.get_kind() == ValueKind::floating) {
        return to == TypeId::real ? Value(round_to_real(value.get_double())) : value;
      }
      return Value(to == TypeId::real ? static_cast<float>(value.get_integer())
                                      : static_cast<double>(value.get_integer()));
    case TypeId::date:
    case TypeId::timestamp:
    case TypeId::timestamptz:
      return Value(cast_datetime(value.get_integer(), from, to, environment.time_zone));
    default:
      // PostgreSQL has no function for the cast of a boolean to name, so it uses the output format.
      if (from == TypeId::boolean && to != TypeId::name)
        return Value(std::string(value.is_true() ? "true" : "false"));
      if (from == TypeId::inet && to != TypeId::name)
        return Value(NetworkAddress::decode_value(value).format_address(true));
      return Value(format_text(value, from, environment.time_zone));
  }
}

bool needs_fitting(Type type) {
  return type.has_modifier() || type.id == TypeId::character || type.id == TypeId::name ||
         type.id == TypeId::single_byte_char;
}

Value fit_string(const Value& value, Type type, CastContext context) {
  std::string_view text = value.get_string();
  if (type.id == TypeId::single_byte_char) return Value(format_byte(parse_byte(text)));
  if (type.id == TypeId::name) {
    // The limit is in bytes, and no character is cut.
    std::size_t size = max_name_bytes;
    while (size < text.size() && (text[size] & 0xc0) == 0x80) --size;
    text = text.substr(0, size);
  } else if (type.has_modifier()) {
    const std::size_t size = get_prefix_size(text, type.get_max_length());
    if (context != CastContext::explicit_cast && text.find_first_not_of(' ', size) != text.npos) {
      throw_error(error_code::string_data_right_truncation, "value too long for type {}",
                  format_type(type));
    }
    text = text.substr(0, size);
  }
  if (type.id != TypeId::character) return Value(std::string(text));
  const std::string_view trimmed = text.substr(0, text.find_last_not_of(' ') + 1);
  return Value(std::string(trimmed),
               type.has_modifier() ? 0 : value.get_padding() + text.size() - trimmed.size());
}

Numeric fit_numeric(const Numeric& number, Type type) {
  if (number.is_nan()) return number;
  Numeric result = number.rescale(type.get_scale());
  const int max_exponent = type.get_precision() - type.get_scale();
  if (!result.is_finite() || (!result.is_zero() && result.get_exponent() > max_exponent)) {
    Error error(error_code::numeric_value_out_of_range, "numeric field overflow");
    error.detail = fmt::format(
        "A field with precision {}, scale {} must round to an absolute value less than {}.",
        type.get_precision(), type.get_scale(),
        max_exponent == 0 ? "1" : fmt::format("10^{}", max_exponent));
    throw std::move(error);
  }
  return result;
}

std::int64_t round_timestamp(std::int64_t timestamp, int precision) {
  if (is_infinite(timestamp)) return timestamp;
  std::int64_t unit = microseconds_per_second;
  for (; precision > 0; --precision) unit /= 10;
  return (timestamp + (timestamp < 0 ? -unit : unit) / 2) / unit * unit;
}

}  // namespace

bool can_cast(TypeId from, TypeId to, CastContext context) {
  const std::optional<CastContext> required = find_required_context(from, to);
  return required && *required <= context;
}

bool is_interval_output(Type from, Type to) {
  if (from.id == TypeId::interval_array && to.is_array()) to = to.get_element();
  return (from.id == TypeId::interval || from.id == TypeId::interval_array) &&
         (is_string(to.id) || to.id == TypeId::citext);
}

Value cast_value(const Value& value, Type from, Type to, CastContext context,
                 const Environment& environment) {
  if (value.is_null()) return {};
  if (value.get_kind() == ValueKind::array && to.is_array()) {
    return map_elements(value, [&](const Value& element) {
      return cast_value(element, from.get_element(), to.get_element(), context, environment);
    });
  }
  // These print the padding of a char(n).
  if (from.is_array() && from.has_modifier())
    return apply_modifier(Value(format_text(value, from, environment.time_zone)), to, context);
  // The field of an interval literal is also the unit of its number.
  if (from.id == TypeId::unknown && to.id == TypeId::interval) {
    return parse_text(value.get_string(), to, environment);
  }
  if (from.id == TypeId::character && from.has_modifier() && to == Type(TypeId::character)) {
    const std::size_t length = count_characters(value.get_string());
    return Value(value.get_string(), std::max<std::size_t>(from.get_max_length(), length) - length);
  }
  if (from.is_integer() && to.id == TypeId::bit)
    return convert_integer_to_bits(value.get_integer(), std::max(to.modifier, 1));
  if (!needs_fitting(to)) return convert_value(value, from.id, to.id, environment);
  return apply_modifier(convert_value(value, from.id, to.id, environment), to, context);
}

Value apply_modifier(Value value, Type type, CastContext context) {
  if (!needs_fitting(type) || value.is_null()) return value;
  switch (value.get_kind()) {
    case ValueKind::array:
      return map_elements(value, [&](Value element) {
        return apply_modifier(std::move(element), type.get_element(), context);
      });
    case ValueKind::string:
      return type.is_bit_string() ? fit_bit_string(value.get_string(), type, context)
                                  : fit_string(value, type, context);
    case ValueKind::numeric:
      return Value(fit_numeric(value.get_numeric(), type));
    case ValueKind::interval: {
      const TimeUnit unit = *find_interval_field(type.get_field_mask());
      return unit == TimeUnit::second ? value
                                      : Value(truncate_interval(unit, value.get_interval()));
    }
    default:
      return Value(round_timestamp(value.get_integer(), type.modifier));
  }
}

Type find_common_type(std::span<const Type> types, std::string_view construct) {
  const auto get_kind = [](TypeId id) {
    return id == TypeId::citext ? TypeCategory::string : get_category(id);
  };
  Type common;
  bool is_uniform = true;
  const bool has_oid = std::ranges::count(types, TypeId::oid, &Type::id) != 0;
  for (Type type : types) {
    is_uniform = is_uniform && type == types.front();
    if (has_oid && type.is_object_reference()) type = TypeId::oid;
    if (type.id == TypeId::unknown) continue;
    if (common.id != TypeId::unknown && get_kind(type.id) != get_kind(common.id)) {
      throw_error(error_code::datatype_mismatch, "{} types {} and {} cannot be matched", construct,
                  format_type(common.id), format_type(type.id));
    }
    const bool is_wider = can_cast(common.id, type.id, CastContext::implicit) &&
                          !can_cast(type.id, common.id, CastContext::implicit);
    // PostgreSQL's only implicit cast from name is to text.
    const bool is_wider_name =
        type.id == TypeId::name && (common.id == TypeId::varchar || common.id == TypeId::character);
    if (is_wider || is_wider_name) common = type;
  }
  if (common.id == TypeId::unknown) return TypeId::text;
  return is_uniform ? common : common.id;
}

IntegerRange get_integer_range(TypeId id) {
  // A negative number stands for the OID with the same bits.
  if (id == TypeId::oid)
    return {std::numeric_limits<std::int32_t>::min(), std::numeric_limits<std::uint32_t>::max()};
  const int bit_count = id == TypeId::smallint ? 16 : (id == TypeId::integer ? 32 : 64);
  const std::int64_t max = std::numeric_limits<std::int64_t>::max() >> (64 - bit_count);
  return {-max - 1, max};
}

void throw_out_of_range(TypeId id) {
  throw_error(error_code::numeric_value_out_of_range, "{} out of range", format_type(id));
}

double round_to_real(double value) {
  const auto rounded = static_cast<float>(value);
  if (std::isinf(rounded) && std::isfinite(value)) {
    throw Error(error_code::numeric_value_out_of_range, "value out of range: overflow");
  }
  if (rounded == 0 && value != 0) {
    throw Error(error_code::numeric_value_out_of_range, "value out of range: underflow");
  }
  return rounded;
}

}  // namespace interlock::sql
