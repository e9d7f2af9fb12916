#include "sql/types/zone_abbreviations.h"

#include <array>
#include <utility>

#include "base/ascii.h"
#include "sql/types/datetime.h"

namespace interlock::sql {
namespace {

// Hours east of UTC.
constexpr auto fixed_abbreviations = std::to_array<std::pair<std::string_view, double>>(
    {{"z", 0},     {"zulu", 0},  {"ut", 0},    {"utc", 0},    {"uct", 0},     {"gmt", 0},
     {"wet", 0},   {"bst", 1},   {"cet", 1},   {"cest", 2},   {"met", 1},     {"mest", 2},
     {"mez", 1},   {"mesz", 2},  {"eet", 2},   {"eest", 3},   {"ist", 2},     {"idt", 3},
     {"msd", 4},   {"wat", 1},   {"sast", 2},  {"eat", 3},    {"pkt", 5},     {"hkt", 8},
     {"awst", 8},  {"jst", 9},   {"kst", 9},   {"acst", 9.5}, {"acdt", 10.5}, {"aest", 10},
     {"aedt", 11}, {"nzst", 12}, {"nzdt", 13}, {"ndt", -2.5}, {"nst", -3.5},  {"adt", -3},
     {"ast", -4},  {"brt", -3},  {"est", -5},  {"edt", -4},   {"cst", -6},    {"cdt", -5},
     {"mst", -7},  {"mdt", -6},  {"pst", -8},  {"pdt", -7},   {"akst", -9},   {"akdt", -8},
     {"hst", -10}});

// Returns the offset of the last period of `zone` that was called `abbreviation` at `time`, or else
// of the first one.
int find_historical_offset(const TimeZone& zone, std::string_view abbreviation, absl::Time time) {
  const auto is_match = [&] { return equals_ignoring_case(zone.At(time).zone_abbr, abbreviation); };
  TimeZone::CivilTransition transition;
  while (!is_match() && zone.PrevTransition(time + absl::Seconds(1), &transition)) {
    time = zone.At(transition.to).trans - absl::Seconds(1);
  }
  while (!is_match() && zone.NextTransition(time, &transition)) time = zone.At(transition.to).trans;
  return zone.At(time).offset;
}

}  // namespace

std::optional<TimeZone> find_abbreviated_zone(std::string_view abbreviation, std::int64_t timestamp,
                                              bool is_local) {
  for (const auto& [name, hours] : fixed_abbreviations) {
    if (equals_ignoring_case(abbreviation, name))
      return absl::FixedTimeZone(static_cast<int>(hours * 3600));
  }
  const std::optional<TimeZone> zone =
      equals_ignoring_case(abbreviation, "msk") ? find_time_zone("Europe/Moscow") : std::nullopt;
  if (!zone) return std::nullopt;
  return absl::FixedTimeZone(find_historical_offset(
      *zone, abbreviation, to_absl_time(is_local ? convert_to_utc(timestamp, *zone) : timestamp)));
}

}  // namespace interlock::sql
