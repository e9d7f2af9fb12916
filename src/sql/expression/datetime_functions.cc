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
  const TimeZone zone = call.arguments.size() > 2 ? get_zone_by_name_or_abbreviation(
                                                        call.get_string(2), call.get_integer(1))
                                                  : call.environment.time_zone;
  return truncate_to_unit(call.get_string(0), call.get_value(1), type, zone);
}

template <std::int64_t (*convert)(std::int64_t, const TimeZone&)>
Value convert_time_zone(const Call& call) {
  return Value(convert(call.get_integer(1),
                       get_zone_by_name_or_abbreviation(call.get_string(0), call.get_integer(1))));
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
      {"clock_timestamp", {}, timestamptz, get_statement_time, stable},
      {"to_timestamp", {double_precision}, timestamptz, convert_unix_time},
      {"make_date", {integer, integer, integer}, date, build_date},
      {"isfinite", {date}, boolean, is_finite_time},
      {"isfinite", {timestamp}, boolean, is_finite_time},
      {"isfinite", {timestamptz}, boolean, is_finite_time},
  };
}

}  // namespace interlock::sql
