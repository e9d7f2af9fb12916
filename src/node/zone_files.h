#pragma once

#include <optional>
#include <string>

namespace interlock::node {

// A sql::ZoneVersionReader. Each thread looks at a file at most once a millisecond.
std::optional<std::string> read_zone_version(const std::string& name);

}  // namespace interlock::node
