#pragma once

#include <array>
#include <atomic>
#include <cstddef>

#include "base/hash.h"
#include "base/ids.h"

namespace interlock::txn {

// Transactions that this node has seen abort. A mirror shows their prepares as undecided for
// another round trip, which is just when their retries run. An entry may be overwritten, and that
// costs a retry only time. Thread-safe.
class RecentAborts {
 public:
  void add_transaction(TransactionId id) {
    ids_[get_index(id)].store(id, std::memory_order_relaxed);
  }
  bool contains(TransactionId id) const {
    return id != TransactionId{} && ids_[get_index(id)].load(std::memory_order_relaxed) == id;
  }

 private:
  static constexpr std::size_t capacity = 4096;

  static std::size_t get_index(TransactionId id) {
    return combine_hashes(to_integer(id), 0) % capacity;
  }

  std::array<std::atomic<TransactionId>, capacity> ids_{};
};

}  // namespace interlock::txn
