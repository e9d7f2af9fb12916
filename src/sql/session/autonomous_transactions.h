#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/future.h"
#include "base/task.h"
#include "base/time.h"
#include "kv/transaction_service.h"
#include "sql/plan/statement_context.h"
#include "sql/session/merged_round.h"

namespace interlock::sql {

// Concurrent transactions of one round each, which commit independently of their caller's.
class AutonomousTransactions {
 public:
  // Starts a transaction for each of `rounds`. A `lock_timeout` of 0 selects the learned table.
  AutonomousTransactions(kv::TransactionService& service, std::uint32_t session_id,
                         Duration lock_timeout, std::vector<SiteOperations> rounds);

  // Returns the result of each of the rounds. Call it once.
  Task<AutonomousResults> wait_for_results();
  void cancel_transactions();

 private:
  struct Attempt {
    MergedRound merged;
    MergedRound::Range range;
    Future<Result<proto::RoundResult>> finished;
    std::unique_ptr<kv::Transaction> transaction;
  };

  std::deque<Attempt> attempts_;
};

}  // namespace interlock::sql
