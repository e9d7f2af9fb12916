#pragma once

#include <cstddef>

// When a join by key hashes its right input instead. The join order's costs follow the same rule.
namespace interlock::sql::logical {

// At a site, the first attempt follows this many left rows.
inline constexpr std::size_t min_hashing_left_row_count = 4096;
// It succeeds with at most this many right rows for each left row, because searching for one key
// costs about as much as scanning them.
inline constexpr std::size_t scanned_rows_per_lookup = 16;

}  // namespace interlock::sql::logical
