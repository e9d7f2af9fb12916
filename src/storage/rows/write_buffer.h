#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string_view>

#include "storage/rows/layer.h"

namespace interlock::storage {

// Small write batches and cached rows in one fixed arena, with a hash index for point reads.
//
// Batches are appended at the start of the arena, so that part is itself a write batch. Cached rows
// grow down from the end. Bytes never change once written, so runs can point to them without a
// lock. A write costs a copy and a hash insertion; sorting waits for a scan or the flush thread.
//
// The caller excludes append_batch() and cache_row() from each other and from find_rows().
class WriteBuffer final : public Layer {
 public:
  explicit WriteBuffer(std::size_t capacity);

  std::size_t get_free_bytes() const { return cache_offset_ - written_bytes_ - gap_bytes; }

  std::size_t get_written_bytes() const { return written_bytes_; }
  // True if `key` was written after get_written_bytes() returned `offset`. Excluded as find_rows().
  bool has_write_after(const HashedKey& key, std::size_t offset);
  // As find_rows(), as of that `offset`. Returns false if the buffer knows nothing of the key.
  bool find_earlier_row(Lookup& lookup, std::size_t offset);

  // `writes` are all those of `batch`, and include no erase_range. `batch` must fit.
  void append_batch(std::string_view batch, std::span<const kv::Write> writes);
  // Records what an older layer or RocksDB holds for `key`, unless this layer knows the key. The
  // key and the row must fit.
  void cache_row(const HashedKey& key, std::optional<std::string_view> row);

  void find_rows(std::span<Lookup> lookups) override;
  void collect_runs(RunList& runs) override;
  PinnedWrites pin_writes() override;
  void merge_runs() override;
  void begin_flush(RunList& runs) override;
  void finish_flush() override;
  std::size_t get_unflushed_bytes() const override;
  std::size_t get_capacity() const override { return capacity_; }
  bool is_cache() const override { return true; }

 private:
  static constexpr std::uint32_t absent_row_size = UINT32_MAX;
  // A row's offset tells whether it was written or cached. The empty value of a last write is at
  // written_bytes_, so cached rows must stay strictly above that.
  static constexpr std::size_t gap_bytes = 1;

  // Holds the hash, so that growing the index does not read the arena.
  struct Slot {
    std::uint32_t hash;
    std::uint32_t key_offset;
    std::uint32_t key_size;
    mutable std::uint32_t row_offset;
    mutable std::uint32_t row_size;
  };
  // The row at `row_offset` replaced the one that the other members describe.
  struct Overwrite {
    std::uint32_t row_offset;
    std::uint32_t previous_row_offset;
    std::uint32_t previous_row_size;
  };
  struct AnyKeyWithHash {
    std::uint32_t hash;
  };
  struct SlotHash {
    using is_transparent = void;
    std::size_t operator()(const auto& slot_or_key) const { return slot_or_key.hash; }
  };
  struct SlotEqual {
    using is_transparent = void;
    bool operator()(const Slot& slot, const HashedKey& key) const {
      return slot.hash == key.hash &&
             std::string_view(arena + slot.key_offset, slot.key_size) == key.key;
    }
    bool operator()(const Slot& slot, AnyKeyWithHash key) const { return slot.hash == key.hash; }
    bool operator()(const Slot& left, const Slot& right) const {
      return left.key_offset == right.key_offset && left.key_size == right.key_size;
    }
    const char* arena;
  };
  using Shard = absl::flat_hash_set<Slot, SlotHash, SlotEqual>;

  // Shards grow one at a time, which keeps each rehash far below a millisecond.
  static constexpr int shard_bits = 6;

  Shard& get_shard(const HashedKey& key) { return shards_[key.hash >> (32 - shard_bits)]; }
  void prefetch_rows(std::span<const Lookup> lookups, bool includes_rows);
  std::uint32_t copy_to_cache(std::string_view bytes);
  void sort_new_writes();
  void publish_runs();

  const std::size_t capacity_;
  const std::shared_ptr<char> arena_;  // Its pages take memory only once they are written.
  std::atomic<std::size_t> written_bytes_ = 0;
  std::atomic<std::size_t> flushed_bytes_ = 0;
  std::size_t cache_offset_;
  std::array<Shard, 1 << shard_bits> shards_;
  std::deque<Overwrite> overwrites_;  // By row_offset.

  std::mutex run_mutex_;
  // The following members are guarded by run_mutex_.
  RunList runs_;  // Oldest first. They cover the arena from flushed_bytes_ to sorted_bytes_.
  std::size_t sorted_bytes_ = 0;
  std::size_t pinned_run_count_ = 0;  // The oldest runs, which the flush thread is reading.
  std::size_t flushing_end_offset_ = 0;

  // Copies of runs_ and sorted_bytes_ for pin_writes(). run_mutex_ is held while sorting.
  std::mutex published_mutex_;
  RunList published_runs_;  // Newest first.
  std::size_t published_sorted_bytes_ = 0;
};

}  // namespace interlock::storage
