#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace interlock::storage {

// Chooses the number of level-0 files at which a mirror compacts. A compaction rewrites much of a
// large store, so waiting for more files saves most of the cost of a write. But every read visits
// every level-0 file. Thread-safe. See journal/mirrors_on_every_node.md.
class CompactionTrigger {
 public:
  struct Flush {
    std::uint64_t row_count;
    std::uint64_t file_bytes;
    std::uint64_t database_bytes;
  };

  explicit CompactionTrigger(int min_file_count) : min_file_count_(min_file_count) {}

  int get_min_file_count() const { return min_file_count_; }
  void record_point_read() { read_cost_.fetch_add(point_read_cost, std::memory_order_relaxed); }
  void record_scan() { read_cost_.fetch_add(scan_cost, std::memory_order_relaxed); }

  // Weighs `flush` against the reads since the last call.
  int choose_file_count(const Flush& flush) {
    if (read_cost_.exchange(0) >= flush.row_count) return min_file_count_;
    const std::uint64_t file_count =
        flush.database_bytes / level_zero_size_divisor / (flush.file_bytes + 1);
    return min_file_count_ *
           static_cast<int>(std::clamp<std::uint64_t>(file_count / min_file_count_, 1, max_factor));
  }

 private:
  static constexpr std::uint64_t max_factor = 3;
  static constexpr std::uint64_t level_zero_size_divisor = 3;  // Bounds the extra disk space.
  // What `max_factor` adds to a read, in units of what it saves on one flushed row.
  static constexpr std::uint64_t point_read_cost = 2;
  static constexpr std::uint64_t scan_cost = 64;

  const int min_file_count_;
  std::atomic<std::uint64_t> read_cost_ = 0;
};

}  // namespace interlock::storage
