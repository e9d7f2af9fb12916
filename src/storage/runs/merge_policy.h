#pragma once

#include <cstddef>
#include <vector>

#include "storage/runs/partition_table.h"

namespace interlock::storage {

struct MergeLimits {
  std::size_t max_run_count;  // In one partition.
  // Without compression. A merge splits a partition that is twice as large, and a step of merges
  // ends once it has read that much.
  std::size_t partition_bytes;
  bool may_drop_tombstones;
};

// Merges the newest `run_count` runs of one partition.
struct Merge {
  std::size_t partition_index;
  std::size_t run_count;
  std::size_t input_bytes;  // An estimate, without compression.
};

// Returns the next step of merges, in ascending order of partitions, or none if none is due. They
// bound the runs that a read searches, the tombstones that a scan skips, the unused parts of
// files, and the number of small files.
std::vector<Merge> select_merges(const PartitionTable& table, const MergeLimits& limits);

}  // namespace interlock::storage
