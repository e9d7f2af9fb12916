#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/datetime_fields.h"
#include "sql/types/cast.h"
#include "sql/types/datetime.h"
#include "sql/types/datetime_text.h"

namespace interlock::sql {
namespace {

using enum TypeId;

constexpr Volatility stable = Volatility::stable;

// `date_index` is the position of the date among the two arguments.
template <std::size_t date_index, int sign>
Value add_days(const Call& call) {
  const std::int64_t day = call.get_integer(date_index);
  return Value(is_infinite(day) ? day : check_date(day + sign * call.get_integer(1 - date_index)));
}

Value subtract_dates(const Call& call) {
  if (is_infinite(call.get_integer(0)) || is_infinite(call.get_integer(1))) {
    throw Error(error_code::datetime_field_overflow, "cannot subtract infinite dates");
  }
  return Value(call.get_integer(0) - call.get_integer(1));
}

// `time_index` is the position of the argument of `type`; the other is the interval.
template <TypeId type, std::size_t time_index, int sign>
Value shift_time(const Call& call) {
  const std::int64_t time = call.get_integer(time_index);
  const Interval& offset = call.get_interval(1 - time_index);
  return Value(add_interval(type == date ? convert_date_to_timestamp(time) : time,
                            sign < 0 ? negate_interval(offset) : offset,
                            type == timestamptz ? call.environment.time_zone : TimeZone()));
}

Value subtract_times(const Call& call) {
  return Value(subtract_timestamps(call.get_integer(0), call.get_integer(1)));
}

template <int sign>
Value combine_intervals(const Call& call) {
  const Interval& right = call.get_interval(1);
  return Value(add_intervals(call.get_interval(0), sign < 0 ? negate_interval(right) : right));
}

template <std::size_t interval_index>
Value multiply_interval(const Call& call) {
  return Value(
      scale_interval(call.get_interval(interval_index), call.get_double(1 - interval_index), 1));
}

Value divide_interval(const Call& call) {
  return Value(scale_interval(call.get_interval(0), 1, call.get_double(1)));
}

template <TypeId type>
Value extract_numeric(const Call& call) {
  return extract_field(call.get_string(0), call.get_value(1), type, call.environment.time_zone);
}

template <TypeId type>
Value extract_double(const Call& call) {
  const Value value =
      type == date ? Value(convert_date_to_timestamp(call.get_integer(1))) : call.get_value(1);
  const Value field = extract_field(call.get_string(0), value, type == date ? timestamp : type,
                                    call.environment.time_zone);
  return cast_value(field, numeric, double_precision, CastContext::implicit, call.environment);
}

template <TypeId type>
Value truncate_time(const Call& call) {
  const TimeZone zone =
      call.arguments.size() > 2
          ? get_zone_by_name_or_abbreviation(call.get_string(2), call.get_integer(1), false)
          : call.environment.time_zone;
  return truncate_to_unit(call.get_string(0), call.get_value(1), type, zone);
}

template <std::int64_t (*convert)(std::int64_t, const TimeZone&)>
Value convert_time_zone(const Call& call) {
  return Value(convert(call.get_integer(1),
                       get_zone_by_name_or_abbreviation(call.get_string(0), call.get_integer(1),
                                                        call.get_type(1).id == timestamp)));
}

Value get_transaction_time(const Call& call) {
  return cast_value(Value(call.environment.transaction_timestamp), timestamptz, call.result_type,
                    CastContext::assignment, call.environment);
}

Value get_statement_time(const Call& call) { return Value(call.environment.statement_timestamp); }

Value convert_unix_time(const Call& call) {
  const double seconds = call.get_double(0);
  if (std::isinf(seconds)) return Value(seconds > 0 ? infinite_future : infinite_past);
  const double microseconds = std::rint((seconds - unix_epoch_offset_seconds) * 1e6);
  return Value(check_timestamp(
      std::abs(microseconds) < 0x1p63 ? static_cast<std::int64_t>(microseconds) : infinite_future));
}

Value build_date(const Call& call) {
  const std::int64_t year = call.get_integer(0);
  if (year == 0) throw Error(error_code::datetime_field_overflow, "date field value out of range");
  return Value(check_date(
      make_civil_day(year < 0 ? year + 1 : year, call.get_integer(1), call.get_integer(2)) -
      epoch_day));
}

// Reads hours, minutes and seconds from the arguments at `index`.
std::int64_t build_time_of_day(const Call& call, std::size_t index) {
  const std::int64_t hours = call.get_integer(index);
  const std::int64_t minutes = call.get_integer(index + 1);
  const double seconds = call.get_double(index + 2);
  if (hours >= 0 && hours <= 24 && minutes >= 0 && minutes < 60 && seconds >= 0 && seconds <= 60) {
    const std::int64_t time_of_day = hours * microseconds_per_hour +
                                     minutes * microseconds_per_minute + std::llrint(seconds * 1e6);
    if (time_of_day <= microseconds_per_day) return time_of_day;
  }
  throw_error(error_code::datetime_field_overflow, "time field value out of range: {}:{:02}:{:02g}",
              hours, minutes, seconds);
}

Value build_timestamp(const Call& call) {
  const std::int64_t local_time =
      check_timestamp(__int128{convert_date_to_timestamp(build_date(call).get_integer())} +
                      build_time_of_day(call, 3));
  if (call.result_type == timestamp) return Value(local_time);
  if (call.arguments.size() == 6)
    return Value(convert_to_utc(local_time, call.environment.time_zone));
  // As in a literal, and unlike in AT TIME ZONE, an offset counts eastward.
  const std::optional<int> offset = parse_utc_offset(call.get_string(6));
  return Value(convert_to_utc(
      local_time, offset ? absl::FixedTimeZone(*offset)
                         : get_zone_by_name_or_abbreviation(call.get_string(6), local_time, true)));
}

// The arguments are years, months, weeks, days, hours, minutes and seconds.
Value build_interval(const Call& call) {
  const auto get_count = [&](std::size_t index) -> __int128 { return call.get_integer(index); };
  const Interval seconds =
      scale_interval({.microseconds = microseconds_per_second}, call.get_double(6), 1);
  return Value(make_interval(12 * get_count(0) + get_count(1), 7 * get_count(2) + get_count(3),
                             get_count(4) * microseconds_per_hour +
                                 get_count(5) * microseconds_per_minute + seconds.microseconds));
}

template <std::size_t date_index>
Value combine_date_and_time(const Call& call) {
  return Value(add_interval(convert_date_to_timestamp(call.get_integer(date_index)),
                            {.microseconds = call.get_integer(1 - date_index)}, TimeZone()));
}

// The result wraps around at midnight.
template <std::size_t time_index, int sign>
Value shift_time_of_day(const Call& call) {
  const std::int64_t offset = call.get_interval(1 - time_index).microseconds % microseconds_per_day;
  return Value(split_timestamp(call.get_integer(time_index) + sign * offset).time_of_day);
}

Value subtract_times_of_day(const Call& call) {
  return Value(Interval{.microseconds = call.get_integer(0) - call.get_integer(1)});
}

// Subtracts field by field. A negative field borrows from the next, with the earlier value's month.
template <TypeId type>
Value compute_age(const Call& call) {
  const TimeZone zone = type == timestamptz ? call.environment.time_zone : TimeZone();
  const std::size_t last_index = call.arguments.size() - 1;
  if (is_infinite(call.get_integer(0)) || is_infinite(call.get_integer(last_index)))
    throw Error(error_code::datetime_field_overflow, "timestamp out of range");
  const std::int64_t today =
      join_timestamp({split_timestamp(convert_to_local(call.environment.transaction_timestamp,
                                                       call.environment.time_zone))
                          .day});
  const std::int64_t end = last_index == 0 ? today : convert_to_local(call.get_integer(0), zone);
  const std::int64_t start = convert_to_local(call.get_integer(last_index), zone);
  const CivilTime earlier = split_timestamp(std::min(start, end));
  const CivilTime later = split_timestamp(std::max(start, end));
  const absl::CivilMonth earlier_month(earlier.day);
  std::int64_t microseconds = later.time_of_day - earlier.time_of_day;
  std::int64_t days = later.day.day() - earlier.day.day();
  std::int64_t months = absl::CivilMonth(later.day) - earlier_month;
  for (; microseconds < 0; microseconds += microseconds_per_day) --days;
  for (; days < 0; days += absl::CivilDay(earlier_month + 1) - absl::CivilDay(earlier_month))
    --months;
  const Interval age = make_interval(months, days, microseconds);
  return Value(end < start ? negate_interval(age) : age);
}

Value find_bin_start(const Call& call) {
  const Interval& stride = call.get_interval(0);
  if (is_infinite(call.get_integer(1))) return call.get_value(1);
  if (is_infinite(call.get_integer(2)))
    throw Error(error_code::datetime_field_overflow, "origin out of range");
  if (stride.months != 0)
    throw Error(error_code::feature_not_supported,
                "timestamps cannot be binned into intervals containing months or years");
  const __int128 span = get_interval_span(stride);
  if (span <= 0)
    throw Error(error_code::datetime_field_overflow, "stride must be greater than zero");
  const __int128 origin = call.get_integer(2);
  return Value(check_timestamp(origin + divide_floor(call.get_integer(1) - origin, span) * span));
}

// Moves whole days to months and whole 24 hours to days, so that those fields have one sign.
template <bool carries_days, bool carries_hours>
Value justify_interval(const Call& call) {
  Interval interval = call.get_interval(0);
  const Interval kept{carries_days ? 0 : interval.months, 0,
                      carries_hours ? 0 : interval.microseconds};
  interval = {interval.months - kept.months, interval.days,
              interval.microseconds - kept.microseconds};
  const __int128 span = get_interval_span(interval);
  const __int128 days = span / microseconds_per_day;
  const __int128 months = carries_days ? days / days_per_month : 0;
  return Value(add_intervals(
      kept, make_interval(months, days - months * days_per_month, span % microseconds_per_day)));
}

Value is_finite_time(const Call& call) { return Value(!is_infinite(call.get_integer(0))); }

}  // namespace

std::vector<BuiltinFunction> get_datetime_functions() {
  return {
      {"+", {date, integer}, date, add_days<0, 1>},
      {"+", {integer, date}, date, add_days<1, 1>},
      {"-", {date, integer}, date, add_days<0, -1>},
      {"-", {date, date}, integer, subtract_dates},
      {"+", {date, interval}, timestamp, shift_time<date, 0, 1>},
      {"+", {interval, date}, timestamp, shift_time<date, 1, 1>},
      {"-", {date, interval}, timestamp, shift_time<date, 0, -1>},
      {"+", {timestamp, interval}, timestamp, shift_time<timestamp, 0, 1>},
      {"+", {interval, timestamp}, timestamp, shift_time<timestamp, 1, 1>},
      {"-", {timestamp, interval}, timestamp, shift_time<timestamp, 0, -1>},
      {"-", {timestamp, timestamp}, interval, subtract_times},
      {"+", {timestamptz, interval}, timestamptz, shift_time<timestamptz, 0, 1>, stable},
      {"+", {interval, timestamptz}, timestamptz, shift_time<timestamptz, 1, 1>, stable},
      {"-", {timestamptz, interval}, timestamptz, shift_time<timestamptz, 0, -1>, stable},
      {"-", {timestamptz, timestamptz}, interval, subtract_times},
      {"+", {interval, interval}, interval, combine_intervals<1>},
      {"-", {interval, interval}, interval, combine_intervals<-1>},
      {"-",
       {interval},
       interval,
       [](const Call& call) { return Value(negate_interval(call.get_interval(0))); }},
      {"*", {interval, double_precision}, interval, multiply_interval<0>},
      {"*", {double_precision, interval}, interval, multiply_interval<1>},
      {"/", {interval, double_precision}, interval, divide_interval},
      {"extract", {text, date}, numeric, extract_numeric<date>},
      {"extract", {text, timestamp}, numeric, extract_numeric<timestamp>},
      {"extract", {text, timestamptz}, numeric, extract_numeric<timestamptz>, stable},
      {"extract", {text, interval}, numeric, extract_numeric<interval>},
      {"date_part", {text, date}, double_precision, extract_double<date>},
      {"date_part", {text, timestamp}, double_precision, extract_double<timestamp>},
      {"date_part", {text, timestamptz}, double_precision, extract_double<timestamptz>, stable},
      {"date_part", {text, interval}, double_precision, extract_double<interval>},
      {"date_trunc", {text, timestamp}, timestamp, truncate_time<timestamp>},
      {"date_trunc", {text, timestamptz}, timestamptz, truncate_time<timestamptz>, stable},
      {"date_trunc", {text, timestamptz, text}, timestamptz, truncate_time<timestamptz>},
      {"date_trunc", {text, interval}, interval, truncate_time<interval>},
      {"timezone", {text, timestamptz}, timestamp, convert_time_zone<convert_to_local>},
      {"timezone", {text, timestamp}, timestamptz, convert_time_zone<convert_to_utc>},
      {"now", {}, timestamptz, get_transaction_time, stable},
      {"transaction_timestamp", {}, timestamptz, get_transaction_time, stable},
      {"localtimestamp", {}, timestamp, get_transaction_time, stable},
      {"current_date", {}, date, get_transaction_time, stable},
      {"statement_timestamp", {}, timestamptz, get_statement_time, stable},
      {"clock_timestamp",
       {},
       timestamptz,
       [](const Call& call) { return Value(call.environment.read_clock()); },
       Volatility::clock},
      {"to_timestamp", {double_precision}, timestamptz, convert_unix_time},
      {"make_date", {integer, integer, integer}, date, build_date},
      {"localtime", {}, TypeId::time, get_transaction_time, stable},
      {"+", {date, TypeId::time}, timestamp, combine_date_and_time<0>},
      {"+", {TypeId::time, date}, timestamp, combine_date_and_time<1>},
      {"+", {TypeId::time, interval}, TypeId::time, shift_time_of_day<0, 1>},
      {"+", {interval, TypeId::time}, TypeId::time, shift_time_of_day<1, 1>},
      {"-", {TypeId::time, interval}, TypeId::time, shift_time_of_day<0, -1>},
      {"-", {TypeId::time, TypeId::time}, interval, subtract_times_of_day},
      {"extract", {text, TypeId::time}, numeric, extract_numeric<TypeId::time>},
      {"date_part", {text, TypeId::time}, double_precision, extract_double<TypeId::time>},
      {"make_time",
       {integer, integer, double_precision},
       TypeId::time,
       [](const Call& call) { return Value(build_time_of_day(call, 0)); }},
      {"make_timestamp",
       {integer, integer, integer, integer, integer, double_precision},
       timestamp,
       build_timestamp},
      {"make_timestamptz",
       {integer, integer, integer, integer, integer, double_precision},
       timestamptz,
       build_timestamp,
       stable},
      {"make_timestamptz",
       {integer, integer, integer, integer, integer, double_precision, text},
       timestamptz,
       build_timestamp},
      {"make_interval",
       {integer, integer, integer, integer, integer, integer, double_precision},
       interval,
       build_interval},
      {"age", {timestamp, timestamp}, interval, compute_age<timestamp>},
      {"age", {timestamptz, timestamptz}, interval, compute_age<timestamptz>, stable},
      {"age", {timestamp}, interval, compute_age<timestamp>, stable},
      {"age", {timestamptz}, interval, compute_age<timestamptz>, stable},
      {"date_bin", {interval, timestamp, timestamp}, timestamp, find_bin_start},
      {"date_bin", {interval, timestamptz, timestamptz}, timestamptz, find_bin_start},
      {"justify_days", {interval}, interval, justify_interval<true, false>},
      {"justify_hours", {interval}, interval, justify_interval<false, true>},
      {"justify_interval", {interval}, interval, justify_interval<true, true>},
      {"isfinite", {interval}, boolean, [](const Call&) { return Value(true); }},
      {"isfinite", {date}, boolean, is_finite_time},
      {"isfinite", {timestamp}, boolean, is_finite_time},
      {"isfinite", {timestamptz}, boolean, is_finite_time},
  };
}

}  // namespace interlock::sql
