#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/big_endian.h"
#include "kv/key_range.h"

namespace interlock::kv {

// Tells whether a key space may have changed since a read began. Key spaces share slots, so it has
// false positives. One writer at a time; the const methods are thread-safe.
class WriteTracker {
 public:
  // A set of slots, with one bit for each.
  using SlotMask = std::uint64_t;

  static SlotMask get_slot_mask(std::string_view key) { return SlotMask{1} << get_slot(key); }

  // A writer calls these before a batch is visible to readers, and finish_batch() afterwards.
  void record_write(std::string_view key) { record_slot(get_slot(key)); }
  void record_write_to_all_key_spaces() {
    for (std::size_t slot = 0; slot < last_batches_.size(); ++slot) record_slot(slot);
  }
  void finish_batch() { batch_count_.store(batch_count_ + 1, std::memory_order_release); }

  // A read that begins after this call sees all the batches that it counts.
  std::uint64_t get_batch_count() const { return batch_count_; }
  // False only if no batch after the first `batch_count` has written to `slots`.
  bool has_later_write(SlotMask slots, std::uint64_t batch_count) const {
    for (std::size_t slot = 0; slot < last_batches_.size(); ++slot) {
      if ((slots >> slot & 1) != 0 && last_batches_[slot] > batch_count) return true;
    }
    return false;
  }

 private:
  static std::size_t get_slot(std::string_view key) {
    return load_big_endian(key.substr(0, key_space_size)) * 0x9e37'79b9'7f4a'7c15 >> 58;
  }
  void record_slot(std::size_t slot) {
    last_batches_[slot].store(batch_count_ + 1, std::memory_order_release);
  }

  std::atomic<std::uint64_t> batch_count_ = 0;
  std::array<std::atomic<std::uint64_t>, 64> last_batches_{};  // Numbered from 1.
};

}  // namespace interlock::kv
