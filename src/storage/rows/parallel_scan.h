#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <vector>

#include "kv/row_store.h"

namespace interlock::storage {

struct ParallelScanLimits {
  std::size_t partition_count;
  std::size_t thread_count;
};

// Returns at most `part_count` adjacent ranges of similar sizes that cover `range`.
using RangeSplitter =
    absl::FunctionRef<std::vector<kv::KeyRange>(const kv::KeyRange& range, std::size_t part_count)>;

// Implements RowReader::scan_partitions() with rows.scan_rows().
void scan_in_parallel(const kv::RowReader& rows, RangeSplitter split_range,
                      const kv::KeyRange& range, ParallelScanLimits limits,
                      kv::PartitionVisitor visitor);

}  // namespace interlock::storage
