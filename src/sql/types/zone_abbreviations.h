#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "sql/types/environment.h"

namespace interlock::sql {

// Returns the fixed offset that an abbreviation such as "CEST" stands for, as in PostgreSQL's
// default set. Some, such as "MSK", have changed, and mean what they last meant at `timestamp`,
// which is a local time if `is_local`.
std::optional<TimeZone> find_abbreviated_zone(std::string_view abbreviation, std::int64_t timestamp,
                                              bool is_local);

}  // namespace interlock::sql
