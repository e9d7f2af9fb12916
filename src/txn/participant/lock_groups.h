#pragma once

#include <cstddef>
#include <vector>

#include "kv/row_store.h"
#include "proto/operation.pb.h"

namespace interlock::txn {

// Lock escalation for a transaction that has used SKIP LOCKED. One range over all of its keys would
// include the rows that it skipped, and wait for them. So it requests a range over each group of
// consecutive keys, and halves a group whose range would wait, down to a single key. A group ends
// before a row that is not to be locked, because others would skip that row too.
class LockGroups {
 public:
  // Beyond this many held locks, a range includes the rows between its keys. It bounds the time for
  // which their release occupies the replica thread.
  static constexpr std::size_t max_exact_lock_count = 250'000;

  // Takes the locks on single keys out of `locks`. It sorts them, so a worker thread should do it.
  // Without `store`, every two keys count as having a row between them.
  LockGroups(std::vector<proto::Lock>& locks, std::size_t held_lock_count,
             const kv::RowReader* store);

  bool has_next_group() const { return end_index_ < locks_.size(); }
  // Returns the lock that covers the group. Requires has_next_group(). A group is a single key
  // while `held_lock_count` is small, because a range also blocks inserts.
  proto::Lock start_next_group(std::size_t held_lock_count);
  // The group's lock would wait. Returns false if it is that of a single key. Otherwise the next
  // group is its first half.
  bool split_group();
  // True if the group's lock may cover a row that is not to be locked.
  bool covers_other_rows() const;

 private:
  std::vector<proto::Lock> locks_;  // In key order. Those of one key space have equal access.
  std::vector<bool> is_adjacent_;   // For each lock: no row lies between it and the previous one.
  std::size_t begin_index_ = 0;
  std::size_t end_index_ = 0;
  std::size_t next_group_size_ = 0;
};

}  // namespace interlock::txn
