#pragma once

#include <absl/time/civil_time.h>

#include <cstdint>
#include <limits>

#include "sql/types/environment.h"
#include "sql/types/value.h"

// Calendar arithmetic. A date or timestamp out of PostgreSQL's range throws Error. Unless stated,
// functions return an infinite input unchanged.
namespace interlock::sql {

inline constexpr std::int64_t microseconds_per_second = 1'000'000;
inline constexpr std::int64_t microseconds_per_minute = 60 * microseconds_per_second;
inline constexpr std::int64_t microseconds_per_hour = 60 * microseconds_per_minute;
inline constexpr std::int64_t microseconds_per_day = 24 * microseconds_per_hour;
inline constexpr std::int64_t days_per_month = 30;  // In intervals.
inline constexpr std::int64_t unix_epoch_offset_seconds = 946'684'800;
inline constexpr absl::CivilDay epoch_day(2000, 1, 1);

// The values of infinity and -infinity, for dates as well as timestamps.
inline constexpr std::int64_t infinite_future = std::numeric_limits<std::int64_t>::max();
inline constexpr std::int64_t infinite_past = std::numeric_limits<std::int64_t>::min();

constexpr bool is_infinite(std::int64_t time) {
  return time == infinite_future || time == infinite_past;
}

// `divisor` is positive.
template <typename T>
constexpr T divide_floor(T dividend, T divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

// These return their argument if it is finite and in range.
std::int64_t check_date(__int128 date);
std::int64_t check_timestamp(__int128 timestamp);

// A finite timestamp in calendar form. Year 0 is 1 BC.
struct CivilTime {
  absl::CivilDay day;
  std::int64_t time_of_day = 0;  // In microseconds.
};

CivilTime split_timestamp(std::int64_t timestamp);
std::int64_t join_timestamp(const CivilTime& time);
// Throws unless the day exists.
absl::CivilDay make_civil_day(std::int64_t year, std::int64_t month, std::int64_t day);

std::int64_t convert_date_to_timestamp(std::int64_t date);
std::int64_t convert_timestamp_to_date(std::int64_t timestamp);

// Discards the fraction of a second.
absl::Time to_absl_time(std::int64_t timestamptz);
// Returns the seconds by which `time_zone` is ahead of UTC at the finite `timestamptz`.
int get_utc_offset(std::int64_t timestamptz, const TimeZone& time_zone);
std::int64_t convert_to_local(std::int64_t timestamptz, const TimeZone& time_zone);
// A skipped local time has the offset before the transition, and a repeated one the offset after.
std::int64_t convert_to_utc(std::int64_t timestamp, const TimeZone& time_zone);

// Months and days count in the local time of `time_zone`. Use UTC for a timestamp without zone.
std::int64_t add_interval(std::int64_t timestamp, const Interval& interval,
                          const TimeZone& time_zone);
// Throws for an infinite input.
Interval subtract_timestamps(std::int64_t left, std::int64_t right);

// Throws if a field is out of range.
Interval make_interval(__int128 months, __int128 days, __int128 microseconds);
Interval add_intervals(const Interval& left, const Interval& right);
Interval negate_interval(const Interval& interval);
// Returns interval * multiplier / divisor. Fractional months and days move to the smaller fields.
Interval scale_interval(const Interval& interval, double multiplier, double divisor);

}  // namespace interlock::sql
