#include "sql/types/time_unit.h"

#include <algorithm>
#include <array>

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

}  // namespace interlock::sql
