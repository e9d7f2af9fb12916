#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "storage/runs/partition_table.h"
#include "storage/runs/row_buffer.h"

namespace interlock::storage {

struct BufferLayer {
  bool erases_key(std::string_view key) const;

  std::shared_ptr<const RowBuffer> buffer;
  // They follow the buffer's writes, so they hide those too.
  std::vector<kv::KeyRange> erased_ranges;
};

// All rows of a run store. Only its first buffer changes, and a read takes that as of `size`.
// Thread-safe.
struct StoreLayers {
  bool read_row(std::string_view key, std::size_t size, BlockSource& source,
                std::string& row) const;
  // Also visits the tombstones.
  void scan_writes(KeyBounds bounds, kv::ScanOrder order, std::size_t size, BlockSource& source,
                   absl::FunctionRef<bool(const kv::Write&)> visitor) const;

  std::vector<BufferLayer> buffers;  // Newest first. The first has no erased ranges.
  std::shared_ptr<const PartitionTable> table;
};

}  // namespace interlock::storage
