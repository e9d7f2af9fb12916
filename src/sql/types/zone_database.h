#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// The named zones of the system's tzdata package. A node follows an update of those files while it
// runs, so nodes with equal files compute equal results. The functions are thread-safe.
namespace interlock::sql {

// Returns text that changes with the file of the zone `name`, or nullopt if it has none.
using ZoneVersionReader = std::optional<std::string> (*)(const std::string& name);
// Call it before other threads start. Without a reader, each zone is read once.
void set_zone_version_reader(ZoneVersionReader reader);

// Returns the present rules of the zone with exactly this name.
std::optional<absl::TimeZone> load_named_zone(const std::string& name);

// Returns the name of `zone`, for find_time_zone(). TimeZone::name() also identifies its file.
std::string get_zone_name(const absl::TimeZone& zone);

// Returns a hash of the offsets of `zone` through 2100, which does not depend on its file's format.
// Returns nullopt for a fixed offset.
std::optional<std::uint32_t> get_zone_checksum(const absl::TimeZone& zone);

// Returns `zone` with its present rules, or unchanged if it is a fixed offset or has been removed.
absl::TimeZone reload_zone(const absl::TimeZone& zone);

}  // namespace interlock::sql
