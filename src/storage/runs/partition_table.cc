#include "storage/runs/partition_table.h"

#include <algorithm>
#include <utility>

namespace interlock::storage {
namespace {

constexpr std::string_view end_of_all_keys = "\xff";
constexpr std::size_t min_part_block_count = 128;  // Of a parallel scan.

}  // namespace

KeyBounds PartitionTable::get_bounds(std::size_t index) const {
  return {partitions_[index].begin,
          index + 1 < partitions_.size() ? partitions_[index + 1].begin : end_of_all_keys};
}

std::size_t PartitionTable::find_partition(std::string_view key) const {
  return std::ranges::upper_bound(partitions_, key, std::less(), &Partition::begin) -
         partitions_.begin() - 1;
}

std::vector<kv::KeyRange> PartitionTable::split_range(const kv::KeyRange& range,
                                                      std::size_t part_count) const {
  std::vector<std::span<const std::string_view>> key_lists;  // Of each partition's largest run.
  std::size_t block_count = 0;
  for (std::size_t index = find_partition(range.begin);
       index < partitions_.size() && partitions_[index].begin < range.end; ++index) {
    const KeyBounds bounds{std::max<std::string_view>(get_bounds(index).begin, range.begin),
                           std::min<std::string_view>(get_bounds(index).end, range.end)};
    std::span<const std::string_view> longest;
    for (const auto& run : partitions_[index].runs) {
      const std::span<const std::string_view> keys = run->list_block_keys(bounds);
      // The last block may end beyond the bounds.
      if (keys.size() > longest.size() + 1) longest = keys.first(keys.size() - 1);
    }
    key_lists.push_back(longest);
    block_count += longest.size();
  }
  const std::size_t part_block_count =
      std::max(block_count / std::max<std::size_t>(part_count, 1) + 1, min_part_block_count);
  std::vector<kv::KeyRange> parts = {range};
  std::size_t key_index = part_block_count;
  for (const std::span<const std::string_view> keys : key_lists) {
    for (; key_index < keys.size(); key_index += part_block_count) {
      parts.back().end = keys[key_index];
      parts.push_back({std::string(keys[key_index]), range.end});
    }
    key_index -= keys.size();
  }
  return parts;
}

std::size_t PartitionTable::split_partition(std::string_view key) {
  if (key >= end_of_all_keys) return partitions_.size();
  const std::size_t index = find_partition(key);
  if (partitions_[index].begin == key) return index;
  partitions_.insert(partitions_.begin() + index + 1, {std::string(key), partitions_[index].runs});
  return index + 1;
}

void PartitionTable::erase_range(KeyBounds bounds) {
  if (bounds.is_empty()) return;
  const std::size_t first_index = split_partition(bounds.begin);
  for (std::size_t index = split_partition(bounds.end); index-- > first_index;)
    partitions_[index].runs.clear();
}

void PartitionTable::add_newest_run(std::size_t index, std::shared_ptr<const Run> run) {
  partitions_[index].runs.insert(partitions_[index].runs.begin(), std::move(run));
}

void PartitionTable::add_oldest_run(KeyBounds bounds, const std::shared_ptr<const Run>& run) {
  for (std::size_t index = split_partition(bounds.begin);
       index < partitions_.size() && partitions_[index].begin < bounds.end; ++index) {
    partitions_[index].runs.push_back(run);
  }
}

void PartitionTable::replace_runs(KeyBounds bounds, std::size_t run_count,
                                  std::shared_ptr<const Run> run) {
  const std::size_t index = split_partition(bounds.begin);
  split_partition(bounds.end);
  auto& runs = partitions_[index].runs;
  runs.erase(runs.begin(), runs.begin() + run_count);
  if (run) add_newest_run(index, std::move(run));
}

void PartitionTable::remove_unused_entries() {
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    std::erase_if(partitions_[index].runs,
                  [bounds = get_bounds(index)](const auto& run) { return !run->overlaps(bounds); });
  }
  partitions_.erase(std::ranges::unique(partitions_, {}, &Partition::runs).begin(),
                    partitions_.end());
}

}  // namespace interlock::storage
