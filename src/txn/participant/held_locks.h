#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "kv/key_range.h"
#include "kv/operation_executor.h"
#include "proto/operation.pb.h"

namespace interlock::txn {

// A transaction that would hold more locks than this at one site takes range locks instead.
inline constexpr std::size_t max_row_lock_count = 10000;

// The shared and exclusive locks of one transaction at one site. Unlike the lock table, it can be
// read on a worker thread.
class HeldLocks {
 public:
  // An empty `end_key` means the single `key`.
  void add_lock(std::string_view key, std::string_view end_key, kv::Access access);

  bool covers_key(std::string_view key, kv::Access access) const;
  bool covers_range(std::string_view begin, std::string_view end, kv::Access access) const;

  std::size_t size() const { return keys_.size() + ranges_.size(); }

 private:
  absl::flat_hash_map<std::string, kv::Access> keys_;
  std::vector<std::pair<kv::KeyRange, kv::Access>> ranges_;
};

// Replaces `locks` by one range for each key space, in the strongest mode requested there.
void escalate_locks(std::vector<proto::Lock>& locks);

}  // namespace interlock::txn
