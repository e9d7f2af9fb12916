#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "storage/runs/cursor.h"

namespace interlock::storage {

// Puts and erases in arrival order, with a hash index in which each links to the one that it
// replaced. So a reader that keeps an earlier get_size() sees the rows of that instant. One thread
// appends. Any thread may read, and a point read takes no lock.
class RowBuffer {
 public:
  explicit RowBuffer(std::size_t capacity);

  static std::size_t measure_write(const kv::Write& write) {
    return sizeof(Header) + write.key.size() + write.value.size();
  }

  // Here and below, `hash` is hash_run_key() of the key.
  void prefetch_slot(std::uint64_t hash) const { __builtin_prefetch(&slots_[hash & slot_mask_]); }
  // Returns false, and changes nothing, if the buffer is full.
  bool append_write(const kv::Write& write, std::uint64_t hash);

  std::size_t get_size() const { return size_.load(std::memory_order_acquire); }
  std::size_t get_capacity() const { return capacity_; }

  // These two read the first `size` bytes.
  std::optional<kv::Write> find_write(std::string_view key, std::uint64_t hash,
                                      std::size_t size) const;
  std::unique_ptr<Cursor> create_cursor(KeyBounds bounds, kv::ScanOrder order,
                                        std::size_t size) const;

  // Returns the last write of each key, in key order.
  std::vector<kv::Write> sort_writes() const;

 private:
  class KeyCursor;

  static constexpr std::uint32_t none = UINT32_MAX;

  // The key and the row follow it.
  struct Header {
    std::uint32_t previous_offset;  // Of the last record with the same slot, or `none`.
    std::uint32_t key_size;
    std::uint32_t row_size;  // `none` for an erase.
  };
  struct Record {
    kv::Write write;
    std::uint32_t previous_offset;
  };
  // Most key spaces are never scanned, so their keys stay unsorted.
  struct KeySpaceIndex {
    std::vector<std::string_view> unsorted_keys;
    absl::btree_set<std::string_view> sorted_keys;
  };

  // Returns the slot of `hash`, or the empty one that it would take.
  std::atomic_ref<std::uint64_t> find_slot(std::uint64_t hash, std::uint64_t& value) const;
  Record read_record(std::size_t offset) const;
  bool repeats_key(const Record& record) const;
  // Returns the first `max_count` keys in `order`, of all that were ever written.
  std::vector<std::string_view> list_keys(KeyBounds bounds, kv::ScanOrder order,
                                          std::size_t max_count) const;

  const std::size_t capacity_;
  const std::size_t slot_mask_;
  const std::shared_ptr<char> records_;
  const std::shared_ptr<char> slot_memory_;
  // Each is 0, or the upper half of a hash and one more than the offset of its newest record. Keys
  // that agree in that half may share a slot, so appending compares no keys.
  std::uint64_t* const slots_;
  std::size_t used_slot_count_ = 0;
  std::atomic<std::size_t> size_ = 0;

  mutable std::mutex index_mutex_;
  mutable absl::btree_map<std::uint64_t, KeySpaceIndex> key_spaces_;  // Guarded by index_mutex_.
  mutable std::size_t indexed_size_ = 0;                              // Likewise.
};

}  // namespace interlock::storage
