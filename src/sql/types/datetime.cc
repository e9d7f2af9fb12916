#include "sql/types/datetime.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace interlock::sql {
namespace {

constexpr std::int64_t min_date = absl::CivilDay(-4713, 11, 24) - epoch_day;
constexpr std::int64_t end_date = absl::CivilDay(5874898, 1, 1) - epoch_day;
constexpr std::int64_t end_timestamp_date = absl::CivilDay(294277, 1, 1) - epoch_day;

[[noreturn]] void throw_overflow(std::string_view type_name) {
  throw_error(error_code::datetime_field_overflow, "{} out of range", type_name);
}

template <typename T>
T narrow_interval_field(__int128 value) {
  if (static_cast<T>(value) != value) throw_overflow("interval");
  return static_cast<T>(value);
}

// Rounds toward zero.
__int128 truncate_interval_field(double value) {
  if (!(std::abs(value) < 0x1p64)) throw_overflow("interval");
  return static_cast<__int128>(value);
}

double round_to_millionths(double value) { return std::rint(value * 1e6) / 1e6; }

// The day of the month is clamped to the length of the new month.
absl::CivilDay add_months(absl::CivilDay day, std::int64_t month_count) {
  const absl::CivilMonth month = absl::CivilMonth(day) + month_count;
  return std::min(absl::CivilDay(month) + (day.day() - 1), absl::CivilDay(month + 1) - 1);
}

}  // namespace

std::int64_t check_date(__int128 date) {
  if (date < min_date || date >= end_date) throw_overflow("date");
  return static_cast<std::int64_t>(date);
}

std::int64_t check_timestamp(__int128 timestamp) {
  if (timestamp < min_date * microseconds_per_day ||
      timestamp >= end_timestamp_date * microseconds_per_day) {
    throw_overflow("timestamp");
  }
  return static_cast<std::int64_t>(timestamp);
}

CivilTime split_timestamp(std::int64_t timestamp) {
  const std::int64_t date = divide_floor(timestamp, microseconds_per_day);
  return {epoch_day + date, timestamp - date * microseconds_per_day};
}

std::int64_t join_timestamp(const CivilTime& time) {
  return check_timestamp(__int128{time.day - epoch_day} * microseconds_per_day + time.time_of_day);
}

absl::CivilDay make_civil_day(std::int64_t year, std::int64_t month, std::int64_t day) {
  const absl::CivilDay result(year, month, day);
  if (result.month() != month || result.day() != day) {
    throw_error(error_code::datetime_field_overflow,
                "date/time field value out of range: \"{:04}-{:02}-{:02}\"", year, month, day);
  }
  return result;
}

std::int64_t convert_date_to_timestamp(std::int64_t date) {
  return is_infinite(date) ? date : check_timestamp(__int128{date} * microseconds_per_day);
}

std::int64_t convert_timestamp_to_date(std::int64_t timestamp) {
  return is_infinite(timestamp) ? timestamp : divide_floor(timestamp, microseconds_per_day);
}

absl::Time to_absl_time(std::int64_t timestamptz) {
  return absl::FromUnixSeconds(divide_floor(timestamptz, microseconds_per_second) +
                               unix_epoch_offset_seconds);
}

int get_utc_offset(std::int64_t timestamptz, const TimeZone& time_zone) {
  if (time_zone == TimeZone()) return 0;
  return time_zone.At(to_absl_time(timestamptz)).offset;
}

std::int64_t convert_to_local(std::int64_t timestamptz, const TimeZone& time_zone) {
  if (is_infinite(timestamptz)) return timestamptz;
  return check_timestamp(timestamptz +
                         get_utc_offset(timestamptz, time_zone) * microseconds_per_second);
}

std::int64_t convert_to_utc(std::int64_t timestamp, const TimeZone& time_zone) {
  if (is_infinite(timestamp) || time_zone == TimeZone()) return timestamp;
  const std::int64_t local_seconds = divide_floor(timestamp, microseconds_per_second);
  const TimeZone::TimeInfo info = time_zone.At(absl::CivilSecond(epoch_day) + local_seconds);
  const std::int64_t utc_seconds =
      absl::ToUnixSeconds(std::max(info.pre, info.post)) - unix_epoch_offset_seconds;
  return check_timestamp(timestamp + (utc_seconds - local_seconds) * microseconds_per_second);
}

std::int64_t add_interval(std::int64_t timestamp, const Interval& interval,
                          const TimeZone& time_zone) {
  if (is_infinite(timestamp)) return timestamp;
  const auto move_day = [&](auto get_new_day) {
    CivilTime time = split_timestamp(convert_to_local(timestamp, time_zone));
    time.day = get_new_day(time.day);
    timestamp = convert_to_utc(join_timestamp(time), time_zone);
  };
  if (interval.months != 0) move_day([&](auto day) { return add_months(day, interval.months); });
  if (interval.days != 0) move_day([&](auto day) { return day + interval.days; });
  return check_timestamp(__int128{timestamp} + interval.microseconds);
}

Interval subtract_timestamps(std::int64_t left, std::int64_t right) {
  if (is_infinite(left) || is_infinite(right)) {
    throw Error(error_code::datetime_field_overflow, "cannot subtract infinite timestamps");
  }
  const __int128 difference = __int128{left} - right;
  return make_interval(0, difference / microseconds_per_day, difference % microseconds_per_day);
}

Interval make_interval(__int128 months, __int128 days, __int128 microseconds) {
  return {narrow_interval_field<std::int32_t>(months), narrow_interval_field<std::int32_t>(days),
          narrow_interval_field<std::int64_t>(microseconds)};
}

Interval add_intervals(const Interval& left, const Interval& right) {
  return make_interval(__int128{left.months} + right.months, __int128{left.days} + right.days,
                       __int128{left.microseconds} + right.microseconds);
}

Interval negate_interval(const Interval& interval) {
  return make_interval(-__int128{interval.months}, -__int128{interval.days},
                       -__int128{interval.microseconds});
}

Interval scale_interval(const Interval& interval, double multiplier, double divisor) {
  if (divisor == 0) throw Error(error_code::division_by_zero, "division by zero");
  constexpr double seconds_per_day = 86400;
  const double months = interval.months * multiplier / divisor;
  const double days = interval.days * multiplier / divisor;
  const double carried_days = round_to_millionths(std::fmod(months, 1) * days_per_month);
  const double carried_seconds =
      round_to_millionths((std::fmod(days, 1) + std::fmod(carried_days, 1)) * seconds_per_day);
  const double microseconds = static_cast<double>(interval.microseconds) * multiplier / divisor +
                              std::fmod(carried_seconds, seconds_per_day) * 1e6;
  return make_interval(truncate_interval_field(months),
                       truncate_interval_field(days) + truncate_interval_field(carried_days) +
                           truncate_interval_field(carried_seconds / seconds_per_day),
                       truncate_interval_field(std::rint(microseconds)));
}

}  // namespace interlock::sql
