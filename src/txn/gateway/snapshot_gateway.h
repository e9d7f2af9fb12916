#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>

#include "kv/transaction_service.h"
#include "txn/gateway/snapshot_client.h"
#include "txn/gateway/write_predictor.h"

namespace interlock::txn {

// Decides, round by round, whether a transaction reads under locks or from a snapshot, and moves it
// between the two; see docs/snapshots.md. Not thread-safe. Performs no I/O.
class SnapshotGateway {
 public:
  // Begins an attempt that takes locks.
  using AttemptFactory = std::function<std::unique_ptr<kv::Transaction>()>;

  SnapshotGateway(const kv::TransactionService& service, SiteId home_site,
                  SnapshotClient::Environment& environment)
      : service_(service), environment_(environment), client_(home_site, environment) {}

  std::unique_ptr<kv::Transaction> begin_transaction(AttemptFactory begin_attempt);

  SnapshotClient& get_client() { return client_; }
  // Runs the timers that are due. Callbacks run only here and in the client.
  void run_timers();
  TimePoint get_next_deadline() const;

 private:
  class Transaction;
  using Handle = std::uint64_t;

  void send_held_timestamps(TimePoint now);

  const kv::TransactionService& service_;
  SnapshotClient::Environment& environment_;
  SnapshotClient client_;
  WritePredictor predictor_;

  Handle next_handle_ = 1;
  Handle first_new_handle_ = 1;  // As of next_hold_time_.
  absl::btree_map<std::pair<TimePoint, Handle>, Transaction*> timers_;
  absl::btree_map<Handle, Transaction*> readers_;  // Those that have a SnapshotReader.
  TimePoint next_sweep_time_;
  TimePoint next_hold_time_;
};

}  // namespace interlock::txn
