#include "storage/rows/parallel_scan.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <optional>
#include <vector>

namespace interlock::storage {
namespace {

// A scan of at most this many rows is not worth splitting.
constexpr std::size_t max_unsplit_row_count = 4096;

// Of all scans in the process. Further ones use only their own thread.
constexpr std::size_t max_parallel_scan_count = 8;
std::atomic<std::size_t> parallel_scan_count = 0;

}  // namespace

void scan_in_parallel(const kv::RowReader& rows, RangeSplitter split_range,
                      const kv::KeyRange& range, ParallelScanLimits limits,
                      kv::PartitionVisitor visitor) {
  std::size_t row_count = 0;
  std::optional<kv::KeyRange> remainder;
  rows.scan_rows(range, kv::ScanOrder::ascending, [&](std::string_view key, std::string_view row) {
    if (++row_count > max_unsplit_row_count) {
      remainder = {std::string(key), range.end};
      return false;
    }
    visitor(0, key, row);
    return true;
  });
  if (!remainder) return;
  if (++parallel_scan_count > max_parallel_scan_count) limits.thread_count = 1;
  const absl::Cleanup end_scan = [] { --parallel_scan_count; };

  const std::vector<kv::KeyRange> partitions = split_range(*remainder, limits.partition_count);
  std::atomic<std::size_t> next_partition = 0;
  std::atomic<bool> has_failed = false;
  const auto scan_remaining_partitions = [&] {
    try {
      for (std::size_t index = 0; (index = next_partition++) < partitions.size();) {
        rows.scan_rows(partitions[index], kv::ScanOrder::ascending,
                       [&](std::string_view key, std::string_view row) {
                         visitor(index, key, row);
                         return !has_failed.load(std::memory_order_relaxed);
                       });
      }
    } catch (...) {
      has_failed = true;
      throw;
    }
  };
  std::vector<std::future<void>> scans;  // Each waits for its thread when it is destroyed.
  while (scans.size() + 1 < std::min(partitions.size(), limits.thread_count)) {
    scans.push_back(std::async(std::launch::async, scan_remaining_partitions));
  }
  scan_remaining_partitions();
  for (std::future<void>& scan : scans) scan.get();
}

}  // namespace interlock::storage
