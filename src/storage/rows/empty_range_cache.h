#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "kv/key_range.h"

namespace interlock::storage {

// Remembers a few ranges that hold only tombstones, so that ascending scans can start after them.
//
// A queue deletes at the head and reads the head again. Compaction removes those tombstones only
// in large steps, so each read would otherwise step over all that have accumulated since.
//
// A scan proves a range empty only for the writes that it saw. So it registers before it reads, and
// each later put shortens what it may prove. Not thread-safe.
class EmptyRangeCache {
 public:
  // A scan that steps over fewer changes nothing.
  static constexpr std::size_t min_tombstone_count = 128;

  struct Scan {
    std::string begin;  // No row of the scanned range is before it.
    std::uint64_t watch_id = 0;
  };

  // Call it before the scan takes its view of the rows.
  Scan begin_scan(const kv::KeyRange& range);
  // The scan stepped over `tombstone_count` tombstones, and found no row before `first_key`.
  void finish_scan(const Scan& scan, std::string_view first_key, std::size_t tombstone_count);
  static bool needs_finish(const Scan& scan, std::size_t tombstone_count) {
    return scan.watch_id != 0 || tombstone_count >= min_tombstone_count;
  }

  // Returns where a scan from `begin` may start, if it reads the rows as of `batch_count`.
  std::string find_pinned_start(std::string_view begin, std::uint64_t batch_count);
  std::uint64_t get_batch_count() const { return batch_count_; }

  void finish_batch() { ++batch_count_; }
  void record_put(std::string_view key) {
    for (Entry& entry : entries_) {
      if (key >= entry.watch_end || key < entry.range.begin) continue;
      entry.watch_end = key;
      if (key < entry.range.end) shorten_entry(entry, key);
    }
  }
  // For puts whose keys are not known.
  void clear() { entries_.clear(); }

 private:
  static constexpr std::size_t max_entry_count = 16;  // Every put is compared with each.
  static constexpr std::size_t max_end_count = 256;

  struct Entry {
    kv::KeyRange range;  // It has no rows, and may be empty itself.
    // The watching scan may extend `range` up to this key. Never below range.end.
    std::string watch_end;
    std::uint64_t watch_id = 0;  // 0 if no scan watches.
    std::uint64_t use_number = 0;
    // Earlier values of range.end, oldest first, each with the count of write batches since which
    // it has held. The last is the current one.
    std::deque<std::pair<std::uint64_t, std::string>> ends;
  };

  static void shorten_entry(Entry& entry, std::string_view end);
  Entry* find_entry(std::string_view key);

  std::vector<Entry> entries_;
  std::uint64_t use_count_ = 0;
  std::uint64_t batch_count_ = 0;
};

}  // namespace interlock::storage
