#include "sql/expression/datetime_fields.h"

#include <fmt/format.h>

#include <optional>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/types/cast.h"
#include "sql/types/datetime.h"
#include "sql/types/time_unit.h"

namespace interlock::sql {
namespace {

constexpr std::int64_t julian_day_of_epoch = 2'451'545;

bool is_calendar_field(std::string_view name) {
  return name == "dow" || name == "isodow" || name == "doy" || name == "isoyear";
}

bool is_julian_field(std::string_view name) {
  return name == "julian" || name == "j" || name == "jd";
}

bool is_zone_field(std::string_view name) {
  return name == "timezone" || name == "timezone_hour" || name == "timezone_minute";
}

[[noreturn]] void throw_invalid_field(std::string_view name, TypeId type) {
  const bool is_known = find_time_unit(name) || is_calendar_field(name) || is_julian_field(name) ||
                        is_zone_field(name);
  throw_error(is_known ? error_code::feature_not_supported : error_code::invalid_parameter_value,
              "unit \"{}\" not {} for type {}", name, is_known ? "supported" : "recognized",
              format_type(type));
}

// Monday is 1.
int get_iso_weekday(absl::CivilDay day) { return static_cast<int>(absl::GetWeekday(day)) + 1; }

// An ISO week belongs to the year of its Thursday.
absl::CivilDay get_thursday(absl::CivilDay day) { return day + (4 - get_iso_weekday(day)); }

// Numbers periods of `length` years from 1 AD upward and from 1 BC downward, with no period 0.
std::int64_t get_period_number(std::int64_t year, std::int64_t length) {
  const std::int64_t index = divide_floor(year - 1, length);
  return index >= 0 ? index + 1 : index;
}

Numeric extract_clock_field(TimeUnit unit, std::int64_t microseconds) {
  switch (unit) {
    case TimeUnit::hour:
      return Numeric(microseconds / microseconds_per_hour);
    case TimeUnit::minute:
      return Numeric(microseconds / microseconds_per_minute % 60);
    case TimeUnit::second:
      return Numeric(microseconds % microseconds_per_minute, 6);
    default:
      return Numeric(microseconds % microseconds_per_minute, unit == TimeUnit::millisecond ? 3 : 0);
  }
}

std::int64_t extract_day_field(TimeUnit unit, absl::CivilDay day) {
  switch (unit) {
    case TimeUnit::day:
      return day.day();
    case TimeUnit::week:
      return (absl::GetYearDay(get_thursday(day)) + 6) / 7;
    case TimeUnit::month:
      return day.month();
    case TimeUnit::quarter:
      return (day.month() + 2) / 3;
    case TimeUnit::decade:
      return divide_floor<std::int64_t>(day.year(), 10);
    default:
      return get_period_number(day.year(), get_unit_length(unit).months / 12);
  }
}

std::int64_t extract_calendar_field(std::string_view name, absl::CivilDay day) {
  if (name == "doy") return absl::GetYearDay(day);
  if (name == "isoyear") return get_period_number(get_thursday(day).year(), 1);
  return name == "dow" ? get_iso_weekday(day) % 7 : get_iso_weekday(day);
}

Numeric extract_interval_field(std::string_view name, const Interval& interval) {
  if (name == "epoch") {
    // A year has 365.25 days here.
    const std::int64_t hours = std::int64_t{interval.months} / 12 * 8766 +
                               (interval.months % 12 * days_per_month + interval.days) * 24;
    return Numeric(hours * 3600) + Numeric(interval.microseconds, 6);
  }
  const std::optional<TimeUnit> unit = find_time_unit(name);
  if (!unit || unit == TimeUnit::week) throw_invalid_field(name, TypeId::interval);
  if (unit < TimeUnit::day) return extract_clock_field(*unit, interval.microseconds);
  if (unit == TimeUnit::day) return Numeric(interval.days);
  if (unit == TimeUnit::month) return Numeric(interval.months % 12);
  if (unit == TimeUnit::quarter) return Numeric(interval.months % 12 / 3 + 1);
  return Numeric(interval.months / get_unit_length(*unit).months);
}

Numeric extract_datetime_field(std::string_view name, std::int64_t value, TypeId type,
                               const TimeZone& time_zone) {
  const bool is_date = type == TypeId::date;
  if (name == "epoch") {
    return (is_date ? Numeric(value * 86400) : Numeric(value, 6)) +
           Numeric(unix_epoch_offset_seconds);
  }
  const int offset = type == TypeId::timestamptz ? get_utc_offset(value, time_zone) : 0;
  if (type == TypeId::timestamptz && is_zone_field(name)) {
    if (name == "timezone") return Numeric(offset);
    return Numeric(name == "timezone_hour" ? offset / 3600 : offset / 60 % 60);
  }
  const CivilTime time = is_date ? CivilTime{epoch_day + value}
                                 : split_timestamp(value + offset * microseconds_per_second);
  if (is_julian_field(name)) {
    const Numeric day(time.day - epoch_day + julian_day_of_epoch);
    return is_date ? day : day + Numeric(time.time_of_day) / Numeric(microseconds_per_day);
  }
  if (is_calendar_field(name)) return Numeric(extract_calendar_field(name, time.day));
  const std::optional<TimeUnit> unit = find_time_unit(name);
  if (!unit || (is_date && unit < TimeUnit::day)) throw_invalid_field(name, type);
  return unit < TimeUnit::day ? extract_clock_field(*unit, time.time_of_day)
                              : Numeric(extract_day_field(*unit, time.day));
}

absl::CivilDay truncate_day(TimeUnit unit, absl::CivilDay day) {
  if (unit == TimeUnit::day) return day;
  if (unit == TimeUnit::week) return day - (get_iso_weekday(day) - 1);
  const std::int64_t length = get_unit_length(unit).months;
  const absl::CivilMonth origin(unit >= TimeUnit::century ? 1 : 0, 1);
  return origin + divide_floor(absl::CivilMonth(day) - origin, length) * length;
}

}  // namespace

Value extract_field(std::string_view field_name, const Value& value, TypeId type,
                    const TimeZone& time_zone) {
  const std::string name = to_lower_case(field_name);
  if (type == TypeId::interval) return Value(extract_interval_field(name, value.get_interval()));
  if (type == TypeId::time) {
    const std::optional<TimeUnit> unit = find_time_unit(name);
    if (name != "epoch" && (!unit || unit >= TimeUnit::day)) throw_invalid_field(name, type);
    return Value(extract_interval_field(name, {.microseconds = value.get_integer()}));
  }
  if (is_infinite(value.get_integer())) {
    // Only a field that rises with time has a value. Any other is NULL, if `type` has it.
    if (name == "epoch" || name == "isoyear" || is_julian_field(name) ||
        find_time_unit(name) >= TimeUnit::year) {
      return Value(Numeric::make_infinity(value.get_integer() > 0 ? 1 : -1));
    }
    extract_datetime_field(name, 0, type == TypeId::date ? type : TypeId::timestamptz, time_zone);
    return {};
  }
  return Value(extract_datetime_field(name, value.get_integer(), type, time_zone));
}

Value truncate_to_unit(std::string_view unit_name, const Value& value, TypeId type,
                       const TimeZone& time_zone) {
  if (type != TypeId::interval && is_infinite(value.get_integer())) return value;
  const std::string name = to_lower_case(unit_name);
  const std::optional<TimeUnit> unit = find_time_unit(name);
  if (!unit || (type == TypeId::interval && unit == TimeUnit::week))
    throw_invalid_field(name, type);
  if (type == TypeId::interval) return Value(truncate_interval(*unit, value.get_interval()));

  const std::int64_t timestamp = value.get_integer();
  const TimeZone zone = type == TypeId::timestamptz ? time_zone : TimeZone();
  const CivilTime time = split_timestamp(convert_to_local(timestamp, zone));
  if (unit < TimeUnit::day) {
    return Value(timestamp - time.time_of_day % get_unit_length(*unit).microseconds);
  }
  return Value(convert_to_utc(join_timestamp({truncate_day(*unit, time.day)}), zone));
}

}  // namespace interlock::sql
