#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/runs/run.h"

namespace interlock::storage {

// The stored rows of one range of keys. A run's rows outside that range do not count, so splitting
// a partition or erasing a range rewrites nothing.
struct Partition {
  std::string begin;
  std::vector<std::shared_ptr<const Run>> runs;  // Newest first.
};

// Divides all keys into partitions, each of which is merged by itself. So a merge takes bounded
// time and space at any size of the store.
class PartitionTable {
 public:
  // `partitions` ascend, and the first begins at the empty key.
  explicit PartitionTable(std::vector<Partition> partitions = {{}})
      : partitions_(std::move(partitions)) {}

  const std::vector<Partition>& get_partitions() const { return partitions_; }
  KeyBounds get_bounds(std::size_t index) const;
  // Returns the index of the partition with `key`.
  std::size_t find_partition(std::string_view key) const;
  // Returns at most `part_count` adjacent ranges of similar sizes that cover `range`.
  std::vector<kv::KeyRange> split_range(const kv::KeyRange& range, std::size_t part_count) const;

  void erase_range(KeyBounds bounds);
  void add_newest_run(std::size_t index, std::shared_ptr<const Run> run);
  // `bounds` are those of `run`. It begins a partition, so that consecutive runs share none.
  void add_oldest_run(KeyBounds bounds, const std::shared_ptr<const Run>& run);
  // Replaces the newest `run_count` runs within `bounds` by `run`, which may be null. `bounds` are
  // within one partition, and become one.
  void replace_runs(KeyBounds bounds, std::size_t run_count, std::shared_ptr<const Run> run);
  // Call it after any other change.
  void remove_unused_entries();

 private:
  // Returns the index of the partition that then begins at `key`, or their count after the last.
  std::size_t split_partition(std::string_view key);

  std::vector<Partition> partitions_;
};

}  // namespace interlock::storage
