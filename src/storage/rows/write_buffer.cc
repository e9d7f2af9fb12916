#include "storage/rows/write_buffer.h"

#include <absl/container/inlined_vector.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "base/copy_bytes.h"
#include "storage/io/mapped_memory.h"

namespace interlock::storage {
namespace {

// A scan merges runs only up to this size, which bounds the work that falls on it.
constexpr std::size_t max_merged_write_count = 8192;

// `runs` erase no ranges.
std::shared_ptr<const SortedRun> merge_sorted_runs(
    std::span<const std::shared_ptr<const SortedRun>> runs) {
  auto merged = std::make_shared<SortedRun>();
  std::size_t write_count = 0;
  for (const auto& run : runs) write_count += run->writes.size();
  merged->writes.reserve(write_count);
  RunMerger merger(runs);
  while (const kv::Write* write = merger.take_write()) merged->writes.push_back(*write);
  return merged;
}

}  // namespace

HashedKey::HashedKey(std::string_view bytes)
    : key(bytes), hash(static_cast<std::uint32_t>(absl::Hash<std::string_view>()(bytes))) {}

WriteBuffer::WriteBuffer(std::size_t capacity)
    : capacity_(capacity),
      arena_(map_memory(capacity + gap_bytes)),
      cache_offset_(capacity + gap_bytes) {
  CHECK(cache_offset_ < absent_row_size);
  shards_.fill(Shard(0, SlotHash(), SlotEqual{arena_.get()}));
}

void WriteBuffer::append_batch(std::string_view batch, std::span<const kv::Write> writes) {
  CHECK(batch.size() <= get_free_bytes());
  absl::InlinedVector<Lookup, 128> lookups;
  for (const kv::Write& write : writes) lookups.emplace_back(write.key);
  prefetch_rows(lookups, /*includes_rows=*/false);
  const std::size_t batch_offset = written_bytes_;
  std::memcpy(arena_.get() + batch_offset, batch.data(), batch.size());
  const auto get_offset = [&](std::string_view field) {
    return static_cast<std::uint32_t>(batch_offset + (field.data() - batch.data()));
  };
  for (std::size_t index = 0; index < writes.size(); ++index) {
    const kv::Write& write = writes[index];
    const HashedKey& key = lookups[index].key;
    bool is_new = false;
    const Slot& slot = *get_shard(key).lazy_emplace(key, [&](const Shard::constructor& construct) {
      is_new = true;
      construct(Slot{key.hash, get_offset(write.key), static_cast<std::uint32_t>(key.key.size())});
    });
    if (!is_new) overwrites_.push_back({get_offset(write.value), slot.row_offset, slot.row_size});
    slot.row_offset = get_offset(write.value);
    slot.row_size = write.kind == kv::WriteKind::put ? write.value.size() : absent_row_size;
  }
  written_bytes_ = batch_offset + batch.size();
}

bool WriteBuffer::has_write_after(const HashedKey& key, std::size_t offset) {
  const Shard& shard = get_shard(key);
  const auto slot = shard.find(key);
  if (slot == shard.end() || slot->row_offset <= offset) return false;
  // A cached row lies above all writes.
  return slot->row_offset <= written_bytes_;
}

bool WriteBuffer::find_earlier_row(Lookup& lookup, std::size_t offset) {
  const Shard& shard = get_shard(lookup.key);
  const auto slot = shard.find(lookup.key);
  if (slot == shard.end()) return false;
  std::uint32_t row_offset = slot->row_offset;
  std::uint32_t row_size = slot->row_size;
  for (auto end = overwrites_.end(); row_offset > offset && row_offset <= written_bytes_;) {
    const auto overwrite =
        std::ranges::lower_bound(overwrites_.begin(), end, row_offset, {}, &Overwrite::row_offset);
    if (overwrite == end || overwrite->row_offset != row_offset) return true;
    row_offset = overwrite->previous_row_offset;
    row_size = overwrite->previous_row_size;
    end = overwrite;
  }
  lookup.is_resolved = true;
  if (row_size != absent_row_size) lookup.row.emplace(arena_.get() + row_offset, row_size);
  return true;
}

void WriteBuffer::cache_row(const HashedKey& key, std::optional<std::string_view> row) {
  get_shard(key).lazy_emplace(key, [&](const Shard::constructor& construct) {
    construct(Slot{.hash = key.hash,
                   .key_offset = copy_to_cache(key.key),
                   .key_size = static_cast<std::uint32_t>(key.key.size()),
                   .row_offset = row ? copy_to_cache(*row) : 0,
                   .row_size = row ? static_cast<std::uint32_t>(row->size()) : absent_row_size});
  });
}

std::uint32_t WriteBuffer::copy_to_cache(std::string_view bytes) {
  CHECK(bytes.size() <= get_free_bytes());
  cache_offset_ -= bytes.size();
  copy_bytes(bytes, arena_.get() + cache_offset_);
  return cache_offset_;
}

void WriteBuffer::find_rows(std::span<Lookup> lookups) {
  if (lookups.size() > 1) prefetch_rows(lookups, /*includes_rows=*/true);
  for (Lookup& lookup : lookups) {
    if (lookup.is_resolved) continue;
    const Shard& shard = get_shard(lookup.key);
    const auto slot = shard.find(lookup.key);
    if (slot == shard.end()) continue;
    lookup.is_resolved = true;
    if (slot->row_size != absent_row_size) {
      lookup.row.emplace(arena_.get() + slot->row_offset, slot->row_size);
    }
  }
}

// A lookup misses the CPU caches in the index and then in the arena. Each pass overlaps one kind.
void WriteBuffer::prefetch_rows(std::span<const Lookup> lookups, bool includes_rows) {
  for (const Lookup& lookup : lookups) {
    if (!lookup.is_resolved) get_shard(lookup.key).prefetch(lookup.key);
  }
  for (const Lookup& lookup : lookups) {
    if (lookup.is_resolved) continue;
    const Shard& shard = get_shard(lookup.key);
    const auto slot = shard.find(AnyKeyWithHash{lookup.key.hash});
    if (slot == shard.end()) continue;
    __builtin_prefetch(arena_.get() + slot->key_offset);
    if (includes_rows) __builtin_prefetch(arena_.get() + slot->row_offset);
  }
}

void WriteBuffer::collect_runs(RunList& runs) {
  const std::lock_guard lock(run_mutex_);
  sort_new_writes();
  runs.insert(runs.end(), runs_.rbegin(), runs_.rend());
}

PinnedWrites WriteBuffer::pin_writes() {
  const std::lock_guard lock(published_mutex_);
  return {{arena_.get() + published_sorted_bytes_, written_bytes_ - published_sorted_bytes_},
          published_runs_};
}

void WriteBuffer::publish_runs() {
  RunList runs(runs_.rbegin(), runs_.rend());
  const std::lock_guard lock(published_mutex_);
  published_runs_.swap(runs);
  published_sorted_bytes_ = sorted_bytes_;
}

// Merges the newest runs with each older one that is not much larger than their sum. So the run
// count, and the number of times that a write is merged, are logarithmic.
void WriteBuffer::merge_runs() {
  std::unique_lock lock(run_mutex_);
  std::size_t write_count = 0;
  std::size_t first_index = runs_.size();
  for (std::size_t index = runs_.size(); index-- > 0;) {
    if (runs_[index]->writes.size() <= 2 * write_count) first_index = index;
    write_count += runs_[index]->writes.size();
  }
  if (first_index == runs_.size()) return;
  const RunList selected(runs_.rbegin(), runs_.rend() - first_index);
  pinned_run_count_ = runs_.size();
  lock.unlock();

  std::shared_ptr<const SortedRun> merged = merge_sorted_runs(selected);
  lock.lock();
  runs_[first_index] = std::move(merged);
  runs_.erase(runs_.begin() + first_index + 1, runs_.begin() + std::exchange(pinned_run_count_, 0));
  publish_runs();
}

void WriteBuffer::begin_flush(RunList& runs) {
  const std::lock_guard lock(run_mutex_);
  sort_new_writes();
  runs.insert(runs.end(), runs_.rbegin(), runs_.rend());
  pinned_run_count_ = runs_.size();
  flushing_end_offset_ = sorted_bytes_;
}

void WriteBuffer::finish_flush() {
  const std::lock_guard lock(run_mutex_);
  runs_.erase(runs_.begin(), runs_.begin() + std::exchange(pinned_run_count_, 0));
  flushed_bytes_ = flushing_end_offset_;
  publish_runs();
}

std::size_t WriteBuffer::get_unflushed_bytes() const {
  const std::size_t flushed_bytes = flushed_bytes_;  // Read first: it never passes written_bytes_.
  return written_bytes_ - flushed_bytes;
}

void WriteBuffer::sort_new_writes() {
  const std::size_t written_bytes = written_bytes_;
  if (written_bytes == sorted_bytes_) return;
  runs_.push_back(sort_batch({arena_.get() + sorted_bytes_, written_bytes - sorted_bytes_}));
  sorted_bytes_ = written_bytes;

  // Frequent scans produce small runs. Merging those of similar size keeps their count logarithmic.
  while (runs_.size() >= pinned_run_count_ + 2) {
    const std::array pair = {runs_.back(), runs_[runs_.size() - 2]};
    const std::size_t older_size = pair[1]->writes.size();
    const std::size_t newer_size = pair[0]->writes.size();
    if (older_size > 2 * newer_size || older_size > max_merged_write_count / 2) break;
    runs_.pop_back();
    runs_.back() = merge_sorted_runs(pair);
  }
  publish_runs();
}

}  // namespace interlock::storage
