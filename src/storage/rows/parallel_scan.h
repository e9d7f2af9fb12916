#pragma once

#include <cstddef>

#include "kv/row_store.h"
#include "storage/rows/database.h"

namespace interlock::storage {

struct ParallelScanLimits {
  std::size_t partition_count;
  std::size_t thread_count;
};

// Implements RowReader::scan_partitions() with rows.scan_rows(). `database` only chooses the
// bounds.
void scan_in_parallel(const kv::RowReader& rows, const Database& database,
                      const kv::KeyRange& range, ParallelScanLimits limits,
                      kv::PartitionVisitor visitor);

}  // namespace interlock::storage
