#pragma once

#include <optional>
#include <string_view>

#include "sql/types/value.h"

namespace interlock::sql {

// In order of size.
enum class TimeUnit {
  microsecond,
  millisecond,
  second,
  minute,
  hour,
  day,
  week,
  month,
  quarter,
  year,
  decade,
  century,
  millennium,
};

// Accepts PostgreSQL's spellings in lower case, such as "h", "hr", "hour" and "hours".
std::optional<TimeUnit> find_time_unit(std::string_view name);

// Returns the length of `unit`. Exactly one field is not 0.
Interval get_unit_length(TimeUnit unit);

// Returns the unit of PostgreSQL's mask for one interval field, as in INTERVAL '2' DAY.
std::optional<TimeUnit> find_interval_field(int field_mask);
std::string_view get_unit_name(TimeUnit unit);

// Discards the parts of `interval` that are smaller than `unit`, which is not the week.
Interval truncate_interval(TimeUnit unit, Interval interval);

}  // namespace interlock::sql
