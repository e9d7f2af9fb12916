// The methods of Scheduler that wait for anything but the attempt's rounds.

#include <deque>
#include <utility>

#include "sql/session/scheduler.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

bool is_canceled(const Result<proto::RoundResult>& result) {
  return !result.has_value() && result.error().code == error_code::query_canceled;
}

}  // namespace

Task<AutonomousResults> Scheduler::run_autonomous_transactions(std::vector<SiteOperations> rounds) {
  struct AutonomousTransaction {
    MergedRound merged;
    MergedRound::Range range;
    Future<Result<proto::RoundResult>> finished;
    std::unique_ptr<kv::Transaction> transaction;
  };
  std::deque<AutonomousTransaction> running;
  for (SiteOperations& operations : rounds) {
    AutonomousTransaction& autonomous = running.emplace_back();
    autonomous.range = autonomous.merged.add_operations(operations);
    kv::Round round = autonomous.merged.take_round();
    round.commit = true;
    round.lock_timeout_us = session_.get_settings().get_lock_timeout().count();
    autonomous.transaction =
        session_.get_engine().transactions.begin_transaction(session_.get_process_id());
    if (cancel_reason_) {
      autonomous.finished.get_resolver()(*cancel_reason_);
    } else {
      send_round(*autonomous.transaction, std::move(round), autonomous.finished.get_resolver());
    }
  }
  interrupt_wait_ = [&running] {
    for (const AutonomousTransaction& autonomous : running) autonomous.transaction->cancel();
  };
  AutonomousResults results;
  std::optional<Error> cancellation;
  for (; !running.empty(); running.pop_front()) {
    AutonomousTransaction& autonomous = running.front();
    Result<proto::RoundResult> result = co_await autonomous.finished;
    if (is_canceled(result)) cancellation = cancel_reason_.value_or(result.error());
    results.push_back(result.has_value() ? autonomous.merged.take_results(autonomous.range, *result)
                                         : std::move(result.error()));
    has_autonomous_commit_ |= results.back().has_value();
    // A schema change that is partly committed must not run again from its start.
    if (results.back().has_value() &&
        statements_.back()->get_description().effect == StatementEffect::schema_change) {
      can_restart_ = false;
    }
  }
  interrupt_wait_ = nullptr;
  if (!cancellation) co_return results;
  // A canceled statement may need further autonomous transactions to undo the earlier ones.
  cancel_reason_.reset();
  throw *cancellation;
}

Task<> Scheduler::sleep_for(Duration duration, bool has_deadline) {
  const Future<bool> woken;
  const auto timer = session_.get_engine().start_timer(
      duration, [resolve = woken.get_resolver()] { resolve(true); });
  co_await wait_for_event(woken, has_deadline);
}

// Its caller is the first pending statement.
Task<> Scheduler::deliver_page(RowPage page) {
  if (statements_.front()->has_run_round()) can_restart_ = false;
  SessionClient& client = session_.get_client();
  client.deliver_page(statements_.front()->get_description(), std::move(page));
  // A committed statement holds its round's results while it waits, and no limit can end it. So
  // when memory is short it finishes instead, and the connection keeps its rows in a file.
  const MemoryBudget& memory =
      session_.get_engine().environment.get_query_resources().get_measured_memory();
  if (has_committed_ && memory.get_used_bytes() > memory.get_limit() / 4) co_return;
  const Future<bool> drained;
  client.notify_when_drained([resolve = drained.get_resolver()] { resolve(true); });
  co_await wait_for_event(drained);
}

Task<> Scheduler::run_on_worker(std::function<void()> slice) {
  const Future<bool> finished;
  if (!cancel_reason_) {
    session_.get_engine().environment.run_on_worker(
        std::move(slice), [resolve = finished.get_resolver()] { resolve(true); });
  }
  co_await wait_for_event(finished);
}

void Scheduler::check_not_canceled() const {
  if (cancel_reason_) throw Error(*cancel_reason_);
}

void Scheduler::check_deadline() {
  if (session_.get_engine().environment.get_time() >= get_deadline()) cancel(make_deadline_error());
}

void Scheduler::begin_wait(std::coroutine_handle<> waiter, bool has_deadline) {
  interrupt_wait_ = [waiter] { waiter.resume(); };
  session_.get_transaction_catalog().expire_confirmation();
  if (!has_deadline) return;
  deadline_timer_ = session_.get_engine().timers.start_timer(
      get_deadline(), [this] { cancel(make_deadline_error()); });
}

void Scheduler::end_wait() {
  interrupt_wait_ = nullptr;
  deadline_timer_ = {};
  check_not_canceled();
}

}  // namespace interlock::sql
