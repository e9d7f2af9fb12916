#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <vector>

#include "storage/log/segment.h"

namespace interlock::storage {

// Spare files whose blocks are already written. Syncing an overwrite needs no file system metadata,
// and takes less than half as long as syncing an append. Throws Error.
//
// create_segment() runs on one thread, and the other methods on one other thread.
class SegmentPool {
 public:
  // Adopts the spare files in `directory`.
  SegmentPool(std::filesystem::path directory, std::size_t max_segment_bytes);

  // Creates the segment `number` durably, from a spare file if there is one.
  Segment create_segment(std::uint64_t number);

  // Writes a spare file of `size` bytes, unless there is a spare file.
  void prepare_spare_file(std::size_t size);
  // Removes the segment `name` durably, and keeps its file if the pool has a use for it.
  void recycle_segment(SegmentName name);

 private:
  std::filesystem::path make_spare_path() const;
  void add_spare_file(std::filesystem::path path);
  std::size_t get_spare_count();

  const std::filesystem::path directory_;
  const std::size_t max_segment_bytes_;
  std::mutex mutex_;
  std::vector<std::filesystem::path> spare_paths_;  // Guarded by mutex_.
};

}  // namespace interlock::storage
