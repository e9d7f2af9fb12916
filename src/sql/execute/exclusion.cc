#include "sql/execute/exclusion.h"

#include <algorithm>
#include <optional>
#include <string_view>

#include "base/big_endian.h"
#include "base/check.h"
#include "sql/catalog/keys.h"
#include "sql/execute/row_codec.h"
#include "sql/execute/table_writer.h"
#include "sql/types/key_encoding.h"
#include "sql/types/range.h"

namespace interlock::sql {
namespace {

// No value's encoding starts with it, so no scan of the ordinary entries passes it.
constexpr char exclusion_tag = '\xff';
constexpr char lower_cut_tag = 0;
constexpr char upper_cut_tag = 1;
constexpr char cell_entry_tag = 2;
// These precede the cut in the entry of a cell: the range covers the cell up to that cut, or from
// it on. The ranges that contain a position are thus adjacent.
constexpr char cell_head_tag = 0;
constexpr char cell_tail_tag = 1;
constexpr std::string_view end_of_cell = "\xff";

std::string encode_cut(const Cut& cut) {
  std::string bytes;
  if (cut.value == nullptr) return {cut.is_after ? null_key_tag : first_null_key_tag};
  append_key_value(bytes, *cut.value);
  bytes.push_back(cut.is_after ? 1 : 0);
  return bytes;
}

int get_cut_digit(std::string_view cut, std::size_t depth) {
  return static_cast<unsigned char>(cut.at(depth / 2)) >> (depth % 2 == 0 ? 4 : 0) & 0xf;
}

// What a row occupies under an exclusion constraint.
struct Extent {
  std::size_t find_depth() const {
    std::size_t depth = 0;
    while (get_cut_digit(lower, depth) == get_cut_digit(upper, depth)) ++depth;
    return depth;
  }

  void set_cuts(Cut lower_cut, Cut upper_cut) {
    lower = encode_cut(lower_cut);
    upper = encode_cut(upper_cut);
    CHECK(lower < upper);
  }

  // Returns the entries of the ranges that begin inside this one, or together with it.
  kv::KeyRange get_lower_cut_range() const {
    return {prefix + lower_cut_tag + lower, prefix + lower_cut_tag + upper};
  }

  // Returns the entries of the ranges of `depth` that begin before this one, and overlap it.
  kv::KeyRange get_cell_range(std::size_t depth) const {
    const std::string cell = make_cell_prefix(depth, get_cut_digit(lower, depth));
    return {cell + cell_head_tag + lower + '\0', cell + cell_tail_tag + lower};
  }

  // The cell has the first `depth` digits of `lower`, and then `digit`.
  std::string make_cell_prefix(std::size_t depth, int digit) const {
    std::string key = prefix + cell_entry_tag;
    append_big_endian(key, depth, 2);
    key.append(lower, 0, depth / 2);
    const int high_digit = depth % 2 == 0 ? digit : get_cut_digit(lower, depth - 1);
    key.push_back(static_cast<char>(high_digit << 4 | (depth % 2 == 0 ? 0 : digit)));
    return key;
  }

  std::string prefix;  // It ends with the columns that must be equal.
  // No cut is a prefix of another. Without a range, all rows have these two.
  std::string lower = "\x10";
  std::string upper = "\x20";
};

std::optional<Extent> find_extent(const Index& index, std::span<const Value> row) {
  if (!index.is_exclusion || !has_index_entry(index, row)) return std::nullopt;
  const Row values = compute_index_values(index, row);
  if (std::ranges::any_of(values, &Value::is_null)) return std::nullopt;
  Extent extent{make_key_prefix(index.key_space) + exclusion_tag};
  for (std::uint32_t position = 0; position < values.size(); ++position) {
    if (position != index.overlap_position) {
      append_key_value(extent.prefix, values[position]);
      continue;
    }
    if (is_empty_range(values[position])) return std::nullopt;
    const RangeCuts cuts(values[position]);
    extent.set_cuts(cuts.lower, cuts.upper);
  }
  check_key_size(index, extent.prefix + extent.lower + extent.upper);
  return extent;
}

}  // namespace

std::vector<std::string> list_exclusion_keys(const Index& index, std::span<const Value> row) {
  const std::optional<Extent> extent = find_extent(index, row);
  if (!extent) return {};
  const auto& [prefix, lower, upper] = *extent;
  const std::size_t depth = extent->find_depth();
  const int first_digit = get_cut_digit(lower, depth);
  const int last_digit = get_cut_digit(upper, depth);
  std::vector<std::string> keys = {
      prefix + lower_cut_tag + lower, prefix + upper_cut_tag + upper,
      extent->make_cell_prefix(depth, first_digit) + cell_tail_tag + lower};
  for (int digit = first_digit + 1; digit <= last_digit; ++digit) {
    keys.push_back((extent->make_cell_prefix(depth, digit) + cell_head_tag)
                       .append(digit == last_digit ? upper : end_of_cell));
  }
  return keys;
}

std::vector<kv::KeyRange> list_conflict_ranges(const Index& index, std::span<const Value> row) {
  const std::optional<Extent> extent = find_extent(index, row);
  if (!extent) return {};
  const auto& [prefix, lower, upper] = *extent;
  std::vector<kv::KeyRange> ranges = {
      extent->get_lower_cut_range(),
      {prefix + upper_cut_tag + lower + '\0', prefix + upper_cut_tag + upper + '\0'}};
  for (std::size_t depth = 0, last_depth = extent->find_depth(); depth <= last_depth; ++depth)
    ranges.push_back(extent->get_cell_range(depth));
  return ranges;
}

// The entries of upper cuts would shorten the list of depths, but repeat rows.
std::vector<kv::KeyRange> list_overlap_ranges(const Index& index, std::span<const Value> keys,
                                              const Value& probe, bool is_element) {
  if (probe.is_null() || (!is_element && is_empty_range(probe)) ||
      std::ranges::any_of(keys, &Value::is_null)) {
    return {};
  }
  Extent extent{make_key_prefix(index.key_space) + exclusion_tag};
  for (const Value& key : keys) append_key_value(extent.prefix, key);
  is_element ? extent.set_cuts({&probe, false}, {&probe, true})
             : extent.set_cuts(RangeCuts(probe).lower, RangeCuts(probe).upper);
  std::vector<kv::KeyRange> ranges = {extent.get_lower_cut_range()};
  for (std::size_t depth = 0; depth < 2 * extent.lower.size(); ++depth)
    ranges.push_back(extent.get_cell_range(depth));
  return ranges;
}

}  // namespace interlock::sql
