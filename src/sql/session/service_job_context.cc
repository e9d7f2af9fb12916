#include "sql/session/service_job_context.h"

#include <map>

#include "base/future.h"
#include "sql/session/autonomous_transactions.h"

namespace interlock::sql {
namespace {

// The lock timeouts are in addition to the longest round trip. See journal/topology_job.md.
constexpr Duration lock_timeout = 400ms;
// A round without a barrier must outlast the 400 ms after which the clients that deadlock with it
// abort.
constexpr Duration lock_timeout_without_barrier = 600ms;
// A round with a barrier is aborted once a site's reply is this late.
constexpr Duration reply_margin = 100ms;
// A site call that took longer has waited for a failover.
constexpr Duration max_round_trip = 1s;

class ServiceTransaction final : public JobTransaction {
 public:
  ServiceTransaction(kv::TransactionService& service, const std::function<TimePoint()>& get_time,
                     Duration round_trip)
      : get_time_(get_time),
        round_trip_(round_trip),
        start_time_(get_time()),
        transaction_(service.begin_transaction(0)) {}

  Task<OperationResults> run_round(SiteOperations operations, RoundOptions options) override {
    MergedRound merged;
    const MergedRound::Range range = merged.add_operations(std::move(operations));
    proto::Round round = merged.take_round();
    round.set_commit(options.should_commit);
    if (options.has_priority) round.set_is_schema_change(true);
    const Duration timeout =
        options.blocks_all_tables ? lock_timeout : lock_timeout_without_barrier;
    round.set_lock_timeout_us((timeout + round_trip_).count());
    if (options.blocks_all_tables)
      round.set_timeout_us(
          (get_time_() - start_time_ + timeout + 2 * round_trip_ + reply_margin).count());
    const Future<Result<proto::RoundResult>> finished;
    transaction_->run_round(std::move(round), finished.get_resolver());
    Result<proto::RoundResult> round_result = co_await finished;
    if (!round_result.has_value()) throw round_result.error();
    Result<OperationResults> results = merged.take_results(range, *round_result);
    if (!results.has_value()) throw results.error();
    co_return std::move(*results);
  }

 private:
  const std::function<TimePoint()>& get_time_;
  const Duration round_trip_;
  const TimePoint start_time_;
  const std::unique_ptr<kv::Transaction> transaction_;
};

}  // namespace

Task<RoundResults> ServiceJobContext::run_transactions(std::vector<SiteOperations> rounds) {
  AutonomousTransactions running(service_, /*session_id=*/0, /*lock_timeout=*/0s,
                                 std::move(rounds));
  co_return co_await running.wait_for_results();
}

Task<> ServiceJobContext::sleep_for(Duration duration) {
  const Future<bool> woken;
  const auto timer = timers_.start_timer(get_time_() + duration,
                                         [resolve = woken.get_resolver()] { resolve(true); });
  co_await woken;
}

std::unique_ptr<JobTransaction> ServiceJobContext::begin_transaction() {
  return std::make_unique<ServiceTransaction>(service_, get_time_, round_trip_);
}

Task<TopologyContext::CallResults> ServiceJobContext::call_sites(SiteSet sites,
                                                                 proto::SiteCall call) {
  const TimePoint start_time = get_time_();
  std::map<SiteId, Future<Result<proto::TextTable>>> answers;
  for (const SiteId site : sites) {
    call.set_site(site);
    service_.call_site(call, answers[site].get_resolver());
  }
  CallResults results;
  for (const SiteId site : sites) {
    Result<proto::TextTable> result = co_await answers[site];
    results.emplace(site, std::move(result));
  }
  round_trip_ = std::min(get_time_() - start_time, max_round_trip);
  co_return results;
}

}  // namespace interlock::sql
