#include "storage/rows/empty_range_cache.h"

#include <algorithm>
#include <ranges>

namespace interlock::storage {

EmptyRangeCache::Entry* EmptyRangeCache::find_entry(std::string_view key) {
  Entry* found = nullptr;
  for (Entry& entry : entries_) {
    if (key < entry.range.begin || key > entry.range.end) continue;
    if (found == nullptr || entry.range.end > found->range.end) found = &entry;
  }
  return found;
}

void EmptyRangeCache::shorten_entry(Entry& entry, std::string_view end) {
  entry.range.end = end;
  for (auto& [first_batch_count, earlier_end] : entry.ends) {
    if (earlier_end > end) earlier_end = end;
  }
}

EmptyRangeCache::Scan EmptyRangeCache::begin_scan(const kv::KeyRange& range) {
  Entry* entry = find_entry(range.begin);
  if (entry == nullptr) return {range.begin};
  entry->use_number = ++use_count_;
  if (entry->watch_id != 0 || range.end <= entry->range.end) return {entry->range.end};
  entry->watch_id = use_count_;
  entry->watch_end = range.end;
  return {entry->range.end, entry->watch_id};
}

std::string EmptyRangeCache::find_pinned_start(std::string_view begin, std::uint64_t batch_count) {
  Entry* entry = find_entry(begin);
  if (entry == nullptr) return std::string(begin);
  entry->use_number = ++use_count_;
  for (const auto& [first_batch_count, end] : entry->ends | std::views::reverse) {
    if (first_batch_count <= batch_count)
      return std::string(std::max<std::string_view>(begin, end));
  }
  return std::string(begin);
}

void EmptyRangeCache::finish_scan(const Scan& scan, std::string_view first_key,
                                  std::size_t tombstone_count) {
  if (scan.watch_id != 0) {
    const auto entry = std::ranges::find(entries_, scan.watch_id, &Entry::watch_id);
    if (entry == entries_.end()) return;
    if (tombstone_count >= min_tombstone_count) {
      entry->range.end = std::min<std::string_view>(first_key, entry->watch_end);
      if (entry->ends.size() == max_end_count) entry->ends.pop_front();
      entry->ends.emplace_back(batch_count_, entry->range.end);
    }
    entry->watch_end = entry->range.end;
    entry->watch_id = 0;
    return;
  }
  if (tombstone_count < min_tombstone_count || find_entry(scan.begin) != nullptr) return;
  // This scan did not watch for puts, so it is the next one that proves the range empty.
  if (entries_.size() == max_entry_count) {
    entries_.erase(std::ranges::min_element(entries_, {}, &Entry::use_number));
  }
  entries_.push_back({{scan.begin, scan.begin}, scan.begin, 0, ++use_count_});
}

}  // namespace interlock::storage
