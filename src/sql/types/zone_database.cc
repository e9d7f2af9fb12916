#include "sql/types/zone_database.h"

#include <absl/time/internal/cctz/include/cctz/zone_info_source.h>

namespace interlock::sql {
namespace {

// Abseil keeps each zone, and each failure, by its name until the process ends. So it is given only
// names that have a file, followed by this character and the file's version.
constexpr char file_version_separator = '@';

ZoneVersionReader zone_version_reader = [](const std::string&) {
  return std::optional<std::string>("");
};

}  // namespace

void set_zone_version_reader(ZoneVersionReader reader) { zone_version_reader = reader; }

std::optional<absl::TimeZone> load_named_zone(const std::string& name) {
  absl::TimeZone zone;
  if (name == "UTC") return zone;
  const std::optional<std::string> version = zone_version_reader(name);
  if (!version || !absl::LoadTimeZone(name + file_version_separator + *version, &zone))
    return std::nullopt;
  return zone;
}

std::string get_zone_name(const absl::TimeZone& zone) {
  const std::string name = zone.name();
  return name.substr(0, name.find(file_version_separator));
}

absl::TimeZone reload_zone(const absl::TimeZone& zone) {
  if (zone == absl::TimeZone() || zone.name().find(file_version_separator) == std::string::npos)
    return zone;
  return load_named_zone(get_zone_name(zone)).value_or(zone);
}

}  // namespace interlock::sql

// Abseil's hook for reading a zone.
absl::time_internal::cctz_extension::ZoneInfoSourceFactory
    absl::time_internal::cctz_extension::zone_info_source_factory =
        [](const std::string& name, const auto& open_file) {
          return open_file(name.substr(0, name.find(interlock::sql::file_version_separator)));
        };
