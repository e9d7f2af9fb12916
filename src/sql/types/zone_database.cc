#include "sql/types/zone_database.h"

#include <absl/container/flat_hash_map.h>
#include <absl/time/internal/cctz/include/cctz/zone_info_source.h>

#include <utility>

#include "base/hash.h"

namespace interlock::sql {
namespace {

// Abseil keeps each zone, and each failure, by its name until the process ends. So it is given only
// names that have a file, followed by this character and the file's version.
constexpr char file_version_separator = '@';

ZoneVersionReader zone_version_reader = [](const std::string&) {
  return std::optional<std::string>("");
};

std::uint32_t compute_zone_checksum(const absl::TimeZone& zone) {
  const absl::Time end_time = absl::FromCivil(absl::CivilYear(2101), absl::UTCTimeZone());
  absl::Time time = absl::FromCivil(absl::CivilYear(1800), absl::UTCTimeZone());
  std::uint64_t hash = combine_hashes(0, zone.At(time).offset);
  for (absl::TimeZone::CivilTransition transition; zone.NextTransition(time, &transition);) {
    const int earlier_offset = zone.At(time).offset;
    time = absl::FromCivil(transition.from, absl::UTCTimeZone()) - absl::Seconds(earlier_offset);
    if (time >= end_time) break;
    if (const int offset = zone.At(time).offset; offset != earlier_offset)
      hash = combine_hashes(combine_hashes(hash, absl::ToUnixSeconds(time)), offset);
  }
  return static_cast<std::uint32_t>(hash >> 32);
}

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

std::optional<std::uint32_t> get_zone_checksum(const absl::TimeZone& zone) {
  if (zone == absl::TimeZone()) return std::nullopt;
  std::string name = zone.name();
  if (name.find(file_version_separator) == std::string::npos) return std::nullopt;
  // It grows no faster than Abseil's own map of zones.
  thread_local absl::flat_hash_map<std::string, std::uint32_t> checksums;
  const auto [entry, is_new] = checksums.try_emplace(std::move(name));
  if (is_new) entry->second = compute_zone_checksum(zone);
  return entry->second;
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
