#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/time.h"

namespace interlock::txn {

struct Backoff {
  Duration delay{};
  // The retry starts sooner if it is the oldest such retry and no other one is running.
  bool is_serial = false;
};

// The retries that wait for their start. Not thread-safe. Reads no clock.
//
// Transactions that all deadlock with each other are fastest one at a time, which is how serial
// retries run. A slow one does not delay the next for long, because they may be unrelated.
class BackoffQueue {
 public:
  void add_retry(TransactionId id, TimePoint first_start_time, Backoff backoff, TimePoint now);
  // Removes and returns a retry that may start, if any. Call it at get_next_deadline().
  std::optional<TransactionId> take_due_retry(TimePoint now);
  // Call it when any transaction ends.
  void record_end(TransactionId id) {
    if (id == running_serial_id_) next_serial_time_ = {};
  }
  TimePoint get_next_deadline() const;

 private:
  using Key = std::pair<TimePoint, TransactionId>;

  absl::btree_map<Key, TimePoint> first_start_times_;  // By the end of the delay.
  absl::btree_map<Key, TimePoint> serial_end_times_;   // Of the delays, by first start time.
  TransactionId running_serial_id_{};
  TimePoint next_serial_time_;
};

}  // namespace interlock::txn
