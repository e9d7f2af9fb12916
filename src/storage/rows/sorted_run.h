#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "kv/key_range.h"
#include "kv/row_store.h"
#include "kv/write_batch.h"

namespace interlock::storage {

// The net effect of consecutive writes. The views point into the memory of a Layer.
struct SortedRun {
  // Ranges that are erased before `writes` apply.
  std::vector<kv::KeyRange> erased_ranges;
  // Puts and erases with distinct keys, in ascending order.
  std::vector<kv::Write> writes;

  bool is_in_erased_range(std::string_view key) const;
};

// Runs in order of precedence: newest first.
using RunList = std::vector<std::shared_ptr<const SortedRun>>;

// Returns the last of `writes` for each key, in key order.
std::vector<kv::Write> sort_last_writes(std::vector<kv::Write> writes);
std::shared_ptr<const SortedRun> sort_batch(std::string_view batch);

// Yields the newest write of each key in a list of runs, in key order. A write that a newer run's
// range erases is left out. The runs must outlive the merger.
class RunMerger {
 public:
  // Visits all keys if `range` is null.
  explicit RunMerger(std::span<const std::shared_ptr<const SortedRun>> runs,
                     const kv::KeyRange* range = nullptr,
                     kv::ScanOrder order = kv::ScanOrder::ascending);

  // Returns null after the last write.
  const kv::Write* take_write();

  // True if any run erases a range with `key`, which then hides the key's flushed row.
  bool is_in_erased_range(std::string_view key) const { return is_erased_above(key, SIZE_MAX); }

 private:
  struct Cursor {
    std::string_view key;  // Of the next write.
    std::span<const kv::Write> remaining_writes;
    std::size_t run_index;
  };

  bool is_before(const Cursor& left, const Cursor& right) const;
  bool is_erased_above(std::string_view key, std::size_t run_index) const;
  const kv::Write& get_next_write(const Cursor& cursor) const;
  void advance_first_cursor();

  bool is_ascending_;
  std::vector<Cursor> heap_;  // A binary heap whose first cursor has the next write.
  std::vector<std::pair<std::size_t, const SortedRun*>> erasing_runs_;
};

}  // namespace interlock::storage
