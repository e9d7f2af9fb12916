#pragma once

#include <span>
#include <string>
#include <vector>

#include "kv/key_range.h"
#include "sql/catalog/descriptors.h"

// The keys that enforce an exclusion constraint. Beside its ordinary index entry, a row has
// *exclusion entries*, whose value is its primary key too. Another row has one in the row's
// *conflict ranges* if and only if the two conflict. So the locks on those ranges make conflicting
// writes wait for each other, and no others. docs/row_format.md has the layout.
//
// A range is a pair of cuts, whose encodings are compared as strings of hexadecimal digits. Two
// ranges overlap if one has a cut inside the other, or contains it. For the first case each cut
// has an entry. For the second, a range has the *depth* of the first digit in which its cuts
// differ, and an entry in each of the at most 16 *cells* of that depth that it touches. A range
// that contains another is no deeper, and so is found in one cell for each of those depths.
namespace interlock::sql {

// Both are empty unless `index` is an exclusion constraint and `row` can conflict. They throw
// Error.
std::vector<std::string> list_exclusion_keys(const Index& index, std::span<const Value> row);
// The first range of two rows has a common key if and only if they conflict.
std::vector<kv::KeyRange> list_conflict_ranges(const Index& index, std::span<const Value> row);

// Returns the keys that have exactly one entry of each row whose range overlaps `probe`, or
// contains it if `is_element`, and whose other columns of `index` equal `keys`. They have no other
// entry.
std::vector<kv::KeyRange> list_overlap_ranges(const Index& index, std::span<const Value> keys,
                                              const Value& probe, bool is_element);

}  // namespace interlock::sql
