#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "kv/key_range.h"
#include "kv/operation_executor.h"
#include "proto/operation.pb.h"
#include "txn/participant/range_set.h"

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

  std::size_t size() const { return keys_.size() + range_count_; }

 private:
  const RangeSet& get_ranges(kv::Access access) const {
    return access == kv::Access::exclusive ? exclusive_ranges_ : ranges_;
  }

  absl::flat_hash_map<std::string, kv::Access> keys_;
  RangeSet ranges_;  // In either mode.
  RangeSet exclusive_ranges_;
  std::size_t range_count_ = 0;
};

// Replaces `locks` by one range for each key space, in the strongest mode requested there.
void escalate_locks(std::vector<proto::Lock>& locks);

// Prepares `locks` for a transaction that would exceed max_row_lock_count with them: drops those
// that `held` covers, and escalates the rest. The more it holds, the wider the resulting ranges
// are, up to whole key spaces. That bounds its entries in the lock table, and so the time of their
// release.
void coarsen_locks(const HeldLocks& held, std::vector<proto::Lock>& locks);

// Visits locks that cover the rows of `writes`, a write batch in key order: one for each row or, if
// there are more than `max_lock_count`, about that many ranges. `end_key` is empty for a single
// key.
void visit_write_locks(
    std::string_view writes, std::size_t max_lock_count,
    absl::FunctionRef<void(std::string_view key, std::string_view end_key)> visitor);

}  // namespace interlock::txn
