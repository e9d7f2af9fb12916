#include "sql/session/autonomous_transactions.h"

#include <utility>

namespace interlock::sql {

AutonomousTransactions::AutonomousTransactions(kv::TransactionService& service,
                                               std::uint32_t session_id, Duration lock_timeout,
                                               std::vector<SiteOperations> rounds) {
  for (SiteOperations& operations : rounds) {
    Attempt& attempt = attempts_.emplace_back();
    attempt.range = attempt.merged.add_operations(std::move(operations));
    proto::Round round = attempt.merged.take_round();
    round.set_commit(true);
    round.set_lock_timeout_us(lock_timeout.count());
    attempt.transaction = service.begin_transaction(session_id);
    attempt.transaction->run_round(std::move(round), attempt.finished.get_resolver());
  }
}

Task<AutonomousResults> AutonomousTransactions::wait_for_results() {
  AutonomousResults results;
  for (; !attempts_.empty(); attempts_.pop_front()) {
    Attempt& attempt = attempts_.front();
    Result<proto::RoundResult> result = co_await attempt.finished;
    results.push_back(result.has_value() ? attempt.merged.take_results(attempt.range, *result)
                                         : std::move(result.error()));
  }
  co_return results;
}

void AutonomousTransactions::cancel_transactions() {
  for (const Attempt& attempt : attempts_) attempt.transaction->cancel();
}

}  // namespace interlock::sql
