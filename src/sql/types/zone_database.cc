#include "sql/types/zone_database.h"

#include <absl/container/flat_hash_map.h>
#include <absl/time/clock.h>
#include <absl/time/internal/cctz/include/cctz/zone_info_source.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cstdint>
#include <cstdlib>

namespace interlock::sql {
namespace {

// Abseil keeps each zone, and each failure, by its name until the process ends. So it is given only
// names that have a file, followed by this character and the file's version.
constexpr char file_version_separator = '@';

// A scan may look a zone up for each row.
constexpr std::int64_t zone_check_interval_ns = 1'000'000;

std::optional<absl::TimeZone> read_zone_file(const std::string& name) {
  const char* variable = std::getenv("TZDIR");
  const char* directory = variable && *variable ? variable : "/usr/share/zoneinfo";
  struct stat file = {};
  if (::stat(fmt::format("{}/{}", directory, name).c_str(), &file) != 0) return std::nullopt;
  absl::TimeZone zone;
  const std::string versioned_name =
      fmt::format("{}{}{}:{}:{}.{}", name, file_version_separator, file.st_ino, file.st_size,
                  file.st_ctim.tv_sec, file.st_ctim.tv_nsec);
  return absl::LoadTimeZone(versioned_name, &zone) ? std::optional(zone) : std::nullopt;
}

}  // namespace

std::optional<absl::TimeZone> load_named_zone(const std::string& name) {
  if (name == "UTC") return absl::UTCTimeZone();
  thread_local absl::flat_hash_map<std::string, std::optional<absl::TimeZone>> zones;
  thread_local std::int64_t interval_number = 0;
  if (const std::int64_t number = absl::GetCurrentTimeNanos() / zone_check_interval_ns;
      number != interval_number) {
    zones.clear();
    interval_number = number;
  }
  const auto [entry, is_new] = zones.try_emplace(name);
  if (is_new) entry->second = read_zone_file(name);
  return entry->second;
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
