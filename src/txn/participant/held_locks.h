#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "base/inline_string.h"
#include "kv/key_range.h"
#include "kv/operation_executor.h"
#include "proto/operation.pb.h"
#include "txn/participant/range_set.h"

namespace interlock::txn {

// A transaction that would hold more locks than this at one site takes range locks instead.
inline constexpr std::size_t max_row_lock_count = 10000;

// The locks of one transaction at one site, without its reservations. Unlike the lock table, it can
// be read on a worker thread.
class HeldLocks {
 public:
  // An empty `end_key` means the single `key`.
  void add_lock(std::string_view key, std::string_view end_key, kv::Access access);
  // Forgets the right to assign `key`, or any key of [key, end_key), and perhaps other keys.
  void remove_assignments(std::string_view key, std::string_view end_key);

  // Returns the union of the locks that cover `key`.
  kv::Access get_access(std::string_view key) const;
  bool covers_key(std::string_view key, kv::Access access) const {
    return get_access(key).covers(access);
  }
  bool covers_range(std::string_view begin, std::string_view end, kv::Access access) const;

  std::size_t size() const { return first_keys_.size() + later_keys_.size() + range_count_; }

 private:
  struct Ranges {
    kv::Access access;
    RangeSet ranges;
  };

  struct KeyLock {
    InlineKey key;
    kv::Access access;
  };

  static constexpr std::size_t max_first_key_count = 10;

  const kv::Access* find_key(std::string_view key) const;

  absl::InlinedVector<KeyLock, max_first_key_count> first_keys_;
  absl::flat_hash_map<std::string, kv::Access> later_keys_;
  std::vector<Ranges> ranges_;  // One element for each kind of access, of which there are few.
  std::size_t range_count_ = 0;
};

// Replaces `locks` by one range for each key space, with the union of the modes requested there.
void escalate_locks(std::vector<proto::Lock>& locks);

// Prepares `locks` for a transaction that would exceed max_row_lock_count with them: drops those
// that `held` covers, and escalates the rest. The more it holds, the wider the resulting ranges
// are, up to whole key spaces. That bounds its entries in the lock table, and so the time of their
// release.
void coarsen_locks(const HeldLocks& held, std::vector<proto::Lock>& locks);

// Visits locks that cover the puts and erases of `writes`, a write batch in key order: one for each
// row or, if there are more than `max_lock_count`, about that many ranges. `end_key` is empty for a
// single key.
void visit_write_locks(
    std::string_view writes, std::size_t max_lock_count,
    absl::FunctionRef<void(std::string_view key, std::string_view end_key)> visitor);

}  // namespace interlock::txn
