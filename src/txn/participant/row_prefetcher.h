#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "kv/operation_executor.h"
#include "kv/row_store.h"
#include "txn/leader_context.h"
#include "txn/participant/branch.h"
#include "txn/participant/precomputed_round.h"

namespace interlock::txn {

// Brings the rows of rounds into the store's cache on other threads, before they take any lock. On
// a busy leader those threads also precompute the rounds.
class RowPrefetcher {
 public:
  // `precomputed` may be null.
  using Callback = std::function<void(TransactionId, std::string_view encoded_part,
                                      PrecomputedRound* precomputed)>;

  RowPrefetcher(LeaderContext& context, const BranchMap& branches,
                const lock::LockTable& lock_table, const kv::RowReader& store,
                kv::OperationExecutor& executor, Callback on_prefetched);

  // Returns false if the part should run without a prefetch. Otherwise `on_prefetched` follows.
  bool add_round(const Branch& branch, std::string_view encoded_part);
  // Starts the reads that are queued. Rounds share a job, which saves thread wake-ups.
  void start_job();

 private:
  class Job;

  LeaderContext& context_;
  const BranchMap& branches_;
  const lock::LockTable& lock_table_;
  const kv::RowReader& store_;
  kv::OperationExecutor& executor_;
  const Callback on_prefetched_;
  std::shared_ptr<Job> queued_job_;
};

}  // namespace interlock::txn
