#include "sql/types/time_unit.h"

#include <algorithm>
#include <array>
#include <utility>

#include "sql/types/datetime.h"

namespace interlock::sql {
namespace {

struct UnitInfo {
  Interval length;
  std::array<std::string_view, 7> names;
};

// In the order of TimeUnit.
constexpr auto unit_infos = std::to_array<UnitInfo>({
    {{0, 0, 1}, {"microsecond", "microseconds", "us", "usec", "usecs", "usecond", "useconds"}},
    {{0, 0, 1000}, {"millisecond", "milliseconds", "ms", "msec", "msecs", "msecond", "mseconds"}},
    {{0, 0, microseconds_per_second}, {"second", "seconds", "s", "sec", "secs"}},
    {{0, 0, microseconds_per_minute}, {"minute", "minutes", "m", "min", "mins"}},
    {{0, 0, microseconds_per_hour}, {"hour", "hours", "h", "hr", "hrs"}},
    {{0, 1, 0}, {"day", "days", "d"}},
    {{0, 7, 0}, {"week", "weeks", "w"}},
    {{1, 0, 0}, {"month", "months", "mon", "mons"}},
    {{3, 0, 0}, {"quarter", "qtr"}},
    {{12, 0, 0}, {"year", "years", "y", "yr", "yrs"}},
    {{120, 0, 0}, {"decade", "decades", "dec", "decs"}},
    {{1200, 0, 0}, {"century", "centuries", "c", "cent"}},
    {{12000, 0, 0}, {"millennium", "millennia", "mil", "mils"}},
});

}  // namespace

std::optional<TimeUnit> find_time_unit(std::string_view name) {
  if (name.empty()) return std::nullopt;
  for (std::size_t index = 0; index < unit_infos.size(); ++index) {
    if (std::ranges::count(unit_infos[index].names, name) > 0) return static_cast<TimeUnit>(index);
  }
  return std::nullopt;
}

Interval get_unit_length(TimeUnit unit) {
  return unit_infos[static_cast<std::size_t>(unit)].length;
}

std::optional<TimeUnit> find_interval_field(int field_mask) {
  for (const auto& [bit, unit] : {std::pair{1, TimeUnit::month},
                                  {2, TimeUnit::year},
                                  {3, TimeUnit::day},
                                  {10, TimeUnit::hour},
                                  {11, TimeUnit::minute},
                                  {12, TimeUnit::second}}) {
    if (field_mask == 1 << bit) return unit;
  }
  return std::nullopt;
}

std::string_view get_unit_name(TimeUnit unit) {
  return unit_infos[static_cast<std::size_t>(unit)].names.front();
}

Interval truncate_interval(TimeUnit unit, Interval interval) {
  const Interval length = get_unit_length(unit);
  if (length.months != 0) return {interval.months / length.months * length.months, 0, 0};
  interval.microseconds -=
      length.days != 0 ? interval.microseconds : interval.microseconds % length.microseconds;
  return interval;
}

}  // namespace interlock::sql
