#include "sql/types/cast.h"

#include <fmt/format.h>

#include <cmath>
#include <limits>

#include "base/error.h"
#include "sql/types/array_format.h"
#include "sql/types/datetime.h"
#include "sql/types/row_encoding.h"
#include "sql/types/text_format.h"
#include "sql/types/time_unit.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

TypeCategory get_category(TypeId id) { return get_type_info(id).category; }

bool is_string(TypeId id) {
  return id == TypeId::text || id == TypeId::varchar || id == TypeId::character ||
         id == TypeId::unknown;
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

std::optional<CastContext> find_required_context(TypeId from, TypeId to) {
  if (from == to || from == TypeId::unknown) return CastContext::implicit;
  if (to == TypeId::unknown) return std::nullopt;
  if (Type(from).is_array()) {
    if (!Type(to).is_array()) return std::nullopt;
    return find_required_context(get_element_type(from), get_element_type(to));
  }
  if (get_category(from) == get_category(to)) {
    return get_rank(from) <= get_rank(to) ? CastContext::implicit : CastContext::assignment;
  }
  if (is_string(to)) return CastContext::assignment;
  if (is_string(from) || (from == TypeId::boolean && to == TypeId::integer) ||
      (from == TypeId::integer && to == TypeId::boolean)) {
    return CastContext::explicit_cast;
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

Value cast_array(const Value& array, TypeId from, TypeId to, const Environment& environment) {
  std::string elements;
  visit_elements(array, [&](const Value& element) {
    append_value(elements, cast_value(element, get_element_type(from), get_element_type(to),
                                      CastContext::explicit_cast, environment));
  });
  return Value(std::move(elements));
}

Value convert_value(const Value& value, TypeId from, TypeId to, const Environment& environment) {
  if (from == to) return value;
  if (is_string(from) && is_string(to)) return Value(value.get_string());  // Without padding.
  if (is_string(from)) return parse_text(value.get_string(), to, environment);
  switch (to) {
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
      if (Type(to).is_array()) return cast_array(value, from, to, environment);
      if (from == TypeId::boolean) return Value(std::string(value.is_true() ? "true" : "false"));
      return Value(format_text(value, from, environment.time_zone));
  }
}

bool needs_fitting(Type type) { return type.has_modifier() || type.id == TypeId::character; }

Value fit_string(const Value& value, Type type, CastContext context) {
  std::string_view text = value.get_string();
  if (type.has_modifier()) {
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

Value cast_value(const Value& value, Type from, Type to, CastContext context,
                 const Environment& environment) {
  if (value.is_null()) return {};
  // The field of an interval literal is also the unit of its number.
  if (from.id == TypeId::unknown && to.id == TypeId::interval) {
    return parse_text(value.get_string(), to, environment);
  }
  if (from.id == TypeId::character && from.has_modifier() && to == Type(TypeId::character)) {
    const std::size_t length = count_characters(value.get_string());
    return Value(value.get_string(), std::max<std::size_t>(from.get_max_length(), length) - length);
  }
  if (!needs_fitting(to)) return convert_value(value, from.id, to.id, environment);
  return apply_modifier(convert_value(value, from.id, to.id, environment), to, context);
}

Value apply_modifier(Value value, Type type, CastContext context) {
  if (!needs_fitting(type) || value.is_null()) return value;
  switch (value.get_kind()) {
    case ValueKind::string:
      return fit_string(value, type, context);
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
  Type common;
  bool is_uniform = true;
  for (const Type& type : types) {
    is_uniform = is_uniform && type == types.front();
    if (type.id == TypeId::unknown) continue;
    if (common.id != TypeId::unknown && get_category(type.id) != get_category(common.id)) {
      throw_error(error_code::datatype_mismatch, "{} types {} and {} cannot be matched", construct,
                  format_type(common.id), format_type(type.id));
    }
    if (common.id == TypeId::unknown || get_rank(type.id) > get_rank(common.id)) common = type;
  }
  if (common.id == TypeId::unknown) return TypeId::text;
  return is_uniform ? common : common.id;
}

IntegerRange get_integer_range(TypeId id) {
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
