#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "kv/row_store.h"
#include "txn/branch.h"
#include "txn/leader_context.h"

namespace interlock::txn {

// Brings a round's uncached rows into the store's cache on other threads, before it takes any lock.
class RowPrefetcher {
 public:
  RowPrefetcher(LeaderContext& context, const kv::RowReader& store,
                std::function<void(TransactionId)> on_prefetched);

  // Returns false if the round's lock steps need no prefetch. Otherwise `on_prefetched` follows.
  bool add_round(const Branch& branch);
  // Starts the reads that are queued. Rounds share a job, which saves thread wake-ups.
  void start_job();

 private:
  LeaderContext& context_;
  const kv::RowReader& store_;
  const std::function<void(TransactionId)> on_prefetched_;
  std::vector<std::string> keys_;
  std::vector<TransactionId> ids_;
};

}  // namespace interlock::txn
