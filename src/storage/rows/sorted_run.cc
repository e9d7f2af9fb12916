#include "storage/rows/sorted_run.h"

#include <endian.h>

#include <algorithm>
#include <array>
#include <compare>
#include <functional>

namespace interlock::storage {

// It compares copies of the first 24 bytes, which decide most comparisons without a cache miss on
// the key.
std::vector<kv::Write> sort_last_writes(std::vector<kv::Write> writes) {
  if (std::ranges::adjacent_find(writes, std::greater_equal(), &kv::Write::key) == writes.end()) {
    return writes;  // Bulk loads arrive sorted.
  }
  struct SortKey {
    std::array<std::uint64_t, 3> prefix;
    std::uint32_t key_size;
    std::uint32_t index;
  };
  std::vector<SortKey> keys;
  keys.reserve(writes.size());
  for (const kv::Write& write : writes) {
    std::array<std::uint64_t, 3> prefix{};
    write.key.copy(reinterpret_cast<char*>(prefix.data()), sizeof(prefix));
    keys.push_back({{be64toh(prefix[0]), be64toh(prefix[1]), be64toh(prefix[2])},
                    static_cast<std::uint32_t>(write.key.size()),
                    static_cast<std::uint32_t>(keys.size())});
  }
  const auto compare_keys = [&](const SortKey& left, const SortKey& right) {
    for (std::size_t word = 0; word < left.prefix.size(); ++word) {
      if (left.prefix[word] != right.prefix[word]) return left.prefix[word] <=> right.prefix[word];
    }
    if (std::min(left.key_size, right.key_size) <= sizeof(left.prefix))
      return left.key_size <=> right.key_size;
    return writes[left.index].key <=> writes[right.index].key;
  };
  std::ranges::sort(keys, [&](const SortKey& left, const SortKey& right) {
    const std::strong_ordering order = compare_keys(left, right);
    return std::is_eq(order) ? left.index > right.index : std::is_lt(order);
  });
  const auto duplicates = std::ranges::unique(keys, [&](const SortKey& left, const SortKey& right) {
    return std::is_eq(compare_keys(left, right));
  });
  keys.erase(duplicates.begin(), duplicates.end());
  std::vector<kv::Write> sorted;
  sorted.reserve(keys.size());
  for (const SortKey& key : keys) sorted.push_back(writes[key.index]);
  return sorted;
}

bool SortedRun::is_in_erased_range(std::string_view key) const {
  return std::ranges::any_of(erased_ranges,
                             [&](const kv::KeyRange& range) { return range.contains(key); });
}

std::shared_ptr<const SortedRun> sort_batch(std::string_view batch) {
  auto run = std::make_shared<SortedRun>();
  std::vector<kv::Write>& writes = run->writes;
  std::size_t write_count = 0;  // Counting costs less than the page faults of a growing vector.
  kv::visit_writes(batch, [&](const kv::Write& write) {
    write_count += write.kind == kv::WriteKind::update ? 0 : 1;
  });
  writes.reserve(write_count);
  kv::visit_stored_writes(batch, [&](const kv::Write& write) {
    if (write.kind != kv::WriteKind::erase_range) {
      writes.push_back(write);
    } else if (write.key < write.value) {
      const kv::KeyRange& range = run->erased_ranges.emplace_back(
          kv::KeyRange{std::string(write.key), std::string(write.value)});
      std::erase_if(writes, [&](const kv::Write& earlier) { return range.contains(earlier.key); });
    }
  });
  writes = sort_last_writes(std::move(writes));
  return run;
}

RunMerger::RunMerger(std::span<const std::shared_ptr<const SortedRun>> runs,
                     const kv::KeyRange* range, kv::ScanOrder order)
    : is_ascending_(order == kv::ScanOrder::ascending) {
  for (std::size_t run_index = 0; run_index < runs.size(); ++run_index) {
    const SortedRun& run = *runs[run_index];
    if (!run.erased_ranges.empty()) erasing_runs_.emplace_back(run_index, &run);
    std::span<const kv::Write> writes = run.writes;
    if (range != nullptr) {
      writes = {std::ranges::lower_bound(writes, range->begin, std::less(), &kv::Write::key),
                writes.end()};
      if (writes.empty() || writes.front().key >= range->end) continue;
      writes = {writes.begin(),
                std::ranges::lower_bound(writes, range->end, std::less(), &kv::Write::key)};
    }
    if (writes.empty()) continue;
    Cursor& cursor = heap_.emplace_back(Cursor{.remaining_writes = writes, .run_index = run_index});
    cursor.key = get_next_write(cursor).key;
  }
  // A sorted array is a heap.
  std::ranges::sort(heap_, std::bind_front(&RunMerger::is_before, this));
}

const kv::Write* RunMerger::take_write() {
  while (!heap_.empty()) {
    const kv::Write& write = get_next_write(heap_.front());
    const std::size_t run_index = heap_.front().run_index;
    do {
      advance_first_cursor();
    } while (!heap_.empty() && heap_.front().key == write.key);
    if (!is_erased_above(write.key, run_index)) return &write;
  }
  return nullptr;
}

bool RunMerger::is_before(const Cursor& left, const Cursor& right) const {
  const int comparison = left.key.compare(right.key);
  return comparison == 0 ? left.run_index < right.run_index : (comparison < 0) == is_ascending_;
}

bool RunMerger::is_erased_above(std::string_view key, std::size_t run_index) const {
  return std::ranges::any_of(erasing_runs_, [&](const auto& entry) {
    return entry.first < run_index && entry.second->is_in_erased_range(key);
  });
}

const kv::Write& RunMerger::get_next_write(const Cursor& cursor) const {
  return is_ascending_ ? cursor.remaining_writes.front() : cursor.remaining_writes.back();
}

void RunMerger::advance_first_cursor() {
  Cursor& first = heap_.front();
  std::span<const kv::Write>& writes = first.remaining_writes;
  writes = writes.subspan(is_ascending_ ? 1 : 0, writes.size() - 1);
  if (writes.empty()) {
    first = heap_.back();
    heap_.pop_back();
  } else {
    first.key = get_next_write(first).key;
    // Keys lie in arrival order, so each is a cache miss unless it is requested early.
    if (writes.size() > 1) {
      __builtin_prefetch(writes[is_ascending_ ? 1 : writes.size() - 2].key.data());
    }
  }
  for (std::size_t parent = 0, child = 1; child < heap_.size(); child = 2 * parent + 1) {
    if (child + 1 < heap_.size() && is_before(heap_[child + 1], heap_[child])) ++child;
    if (!is_before(heap_[child], heap_[parent])) break;
    std::swap(heap_[parent], heap_[child]);
    parent = child;
  }
}

}  // namespace interlock::storage
