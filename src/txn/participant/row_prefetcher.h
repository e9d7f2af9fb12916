#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "kv/operation_view.h"
#include "kv/row_store.h"
#include "txn/leader_context.h"

namespace interlock::txn {

// Brings the rows of rounds into the store's cache on other threads, before they take any lock.
class RowPrefetcher {
 public:
  using Callback = std::function<void(TransactionId)>;

  RowPrefetcher(LeaderContext& context, const kv::RowReader& store, Callback on_prefetched);

  // Returns false if the round should run without a prefetch. Otherwise `on_prefetched` follows.
  bool add_part(TransactionId id, const kv::PartView& part);
  // Starts the reads that are queued. Rounds share a job, which saves thread wake-ups.
  void start_job();

 private:
  struct Job;

  LeaderContext& context_;
  const kv::RowReader& store_;
  const Callback on_prefetched_;
  std::shared_ptr<Job> queued_job_;
};

}  // namespace interlock::txn
