#pragma once

#include <absl/container/btree_set.h>

#include <atomic>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "txn/participant/held_locks.h"
#include "txn/participant/pending_rows.h"
#include "txn/participant/undo_log.h"
#include "txn/participant/write_buffer.h"

namespace interlock::txn {

using KeySet = absl::btree_set<std::string, std::less<>>;

// What one transaction holds at one site. While a worker thread runs one of its operations, the
// participant's thread touches only `is_aborted`.
struct Workspace {
  void merge_writes(WriteBuffer later) {
    undo_log.record_merge(writes, later);
    writes.merge_buffer(std::move(later));
  }
  // A granted reservation on `key` takes effect.
  void record_reservation(const std::string& key) {
    undo_log.record_reservation(key);
    ++reservation_count;
  }
  // Returns the lock that `access` to `key` needs, or to a range if `key` is empty.
  kv::Access get_needed_lock(std::string_view key, kv::Access access) const;

  // False if the transaction began here before cluster version 3. It then locks and writes whole
  // rows, except for declared reservations, which its prepare record lists.
  bool locks_columns = true;
  std::vector<proto::Reservation> logged_reservations;
  std::size_t reservation_count = 0;
  HeldLocks locks;
  WriteBuffer writes;
  UndoLog undo_log;
  KeySet skipped_keys;  // The running operation cannot claim these rows (lock_refusal.h).
  std::optional<PendingRows> pending_rows;  // What it sees when it looks for rows to claim.
  KeySet refused_keys;                      // It cannot reserve these rows (reservations.h).
  std::atomic<bool> is_aborted = false;     // The transaction, or only its running round.
};

}  // namespace interlock::txn
