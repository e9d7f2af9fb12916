#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "sql/types/value.h"

namespace interlock::sql {

// In SQL it takes `site_count` and then the values of the key.
inline constexpr std::string_view key_site_function_name = "interlock_key_site";

// Returns the site that has the entry of `key` in a global key (sql/catalog/global_keys.h). It is
// part of the disk format.
std::int64_t compute_key_site(std::span<const Value> key, std::int64_t site_count);

}  // namespace interlock::sql
