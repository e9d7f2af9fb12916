#pragma once

#include <functional>
#include <thread>

#include "storage/io/failure.h"

namespace interlock::storage {

// Gives back the disk space of deleted rows. RocksDB compacts by size, and tombstones are small, so
// by itself it may keep both them and the rows that they delete for ever.
class TombstoneCompactor {
 public:
  struct Hooks {
    // Runs about once a second, and flushes tombstones that no later write would.
    std::function<void()> on_tick;
    // Compacts one range if any is worth it, and returns whether it did. It should return early
    // once its argument requests a stop.
    std::function<bool(const std::stop_token&)> compact_range;
  };

  // Runs `hooks` on a thread of its own.
  explicit TombstoneCompactor(Hooks hooks);

 private:
  void run_hooks(const std::stop_token& stop_token) const;

  const Hooks hooks_;
  std::jthread thread_;
};

}  // namespace interlock::storage
