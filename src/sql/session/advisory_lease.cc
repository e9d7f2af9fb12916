#include "sql/session/advisory_lease.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>

#include "base/check.h"
#include "base/future.h"
#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "kv/site_calls.h"
#include "sql/catalog/keys.h"
#include "sql/session/engine.h"
#include "sql/types/environment.h"

namespace interlock::sql {
namespace {

constexpr Duration renewal_interval = 5s;
// The rest of a lease covers the longest commit, and the difference between the clocks' rates.
constexpr Duration trusted_duration = 25s;
constexpr Duration poll_interval_per_blocker = 5ms;
constexpr Duration max_poll_interval = 1s;
constexpr Duration deadlock_timeout = 2s;
constexpr Duration retry_interval = 50ms;
constexpr Duration max_retry_interval = 500ms;
// A request that must not wait repeats a failed round for this long, to outlast an election.
constexpr Duration try_timeout = 2s;

}  // namespace

Task<> AdvisoryLease::run(std::shared_ptr<AdvisoryLease> lease, TimePoint deadline,
                          AnswerCallback on_answer) {
  AdvisoryLease& self = *lease;
  on_answer(co_await self.acquire_lock(deadline));
  for (bool is_renewed = true; self.is_held_ && !self.is_released_;) {
    co_await self.sleep_for(is_renewed ? renewal_interval : max_retry_interval);
    if (!self.is_released_) is_renewed = (co_await self.send_request(Action::renew)).has_value();
  }
  // It never gives up, because a site that restarts also restarts its leases.
  for (Duration delay = retry_interval; self.may_be_listed_;
       delay = std::min(2 * delay, max_retry_interval)) {
    co_await self.send_request(Action::release);
    if (self.may_be_listed_) co_await self.sleep_for(delay);
  }
  self.has_ended_ = true;
  if (const auto on_end = std::exchange(self.on_end_, nullptr)) on_end();
}

Task<Result<bool>> AdvisoryLease::acquire_lock(TimePoint deadline) {
  const TimePoint start_time = get_time();
  for (Action action = Action::acquire;;) {
    const Result<AdvisoryLockResult> result = co_await send_request(action);
    const bool is_late = get_time() >= deadline;
    std::uint64_t blocker_count = 0;
    if (result.has_value()) {
      blocker_count = result->blocker_count;
      if (action == Action::poll && blocker_count == 0 && !is_released_) {
        action = Action::acquire;
        continue;
      }
      if (is_held_ || !request_.should_wait || is_late) co_return is_held_;
    } else {
      // A lock timeout shows that the site is serving other requests for the lock's row.
      const bool is_busy = result.error().code == error_code::deadlock_detected;
      if (is_late || (!request_.should_wait && !is_busy && get_time() >= start_time + try_timeout))
        co_return result.error();
    }
    const Duration delay =
        blocker_count == 0 ? retry_interval
                           : poll_interval_per_blocker * static_cast<std::int64_t>(blocker_count);
    if (!is_released_)
      co_await sleep_for(std::min(std::min(delay, max_poll_interval), deadline - get_time()));
    if (is_released_) co_return false;
    const bool needs_renewal = get_time() >= renewal_time_ + renewal_interval;
    action = blocker_count == 0 || needs_renewal ? Action::acquire : Action::poll;
    if (is_session_holder_ && !request_.may_pass_waiters &&
        get_time() >= start_time + deadlock_timeout) {
      request_.may_pass_waiters = true;
      action = Action::acquire;
    }
  }
}

Task<Result<AdvisoryLockResult>> AdvisoryLease::send_request(Action action) {
  const TimePoint start_time = get_time();
  const WallTime start_wall_time = engine_.environment.get_wall_time();
  request_.action = action;
  const bool is_table_lease = is_table_lease_key(request_.key);
  const SiteMap sites = engine_.catalog_cache.get_catalog()->get_site_map(
      engine_.transactions.get_founding_site_count());
  kv::Part part{is_table_lease ? site_ : sites.get_serving_site(site_)};
  part.operations.emplace_back(make_advisory_lock_operation(request_));
  // A table lease is at the home site, and must queue for its row together with schema changes.
  const bool is_batched = !is_table_lease && action != Action::poll &&
                          engine_.transactions.get_cluster_version() >= ClusterVersion::v6;
  Task<Result<proto::OperationResult>> sending =
      is_batched ? run_at_lock_site(std::move(part)) : run_transaction(std::move(part));
  const Result<proto::OperationResult> reply = co_await sending;
  if (!reply.has_value()) {
    // The next attempt may find that the lock has moved to another site.
    engine_.catalog_cache.request_load([](const std::optional<Error>&) {});
    co_return reply.error();
  }
  const AdvisoryLockResult result = decode_advisory_lock_result(*reply);
  if (action != Action::poll) {
    renewal_time_ = start_time;
    renewal_wall_time_ = start_wall_time;
    is_held_ = result.is_held;
    may_be_listed_ = result.is_held || result.blocker_count != 0;
  }
  co_return result;
}

Task<Result<proto::OperationResult>> AdvisoryLease::run_at_lock_site(kv::Part part) {
  const TimePoint start_time = get_time();
  proto::SiteCall call;
  call.set_site(part.site);
  call.set_name(std::string(kv::site_call::run_batched_operation));
  call.add_arguments(request_.key);
  call.add_arguments(fmt::to_string(request_.holder_id));
  // Renewals and releases pass all acquisitions.
  call.add_arguments(request_.action == Action::acquire ? "" : "urgent");
  call.add_arguments(kv::encode_part(part));
  const Future<Result<proto::TextTable>> answered;
  engine_.transactions.call_site(std::move(call), answered.get_resolver());
  const Result<proto::TextTable> answer = co_await answered;
  if (!answer.has_value()) {
    // The error says nothing about the other copies of a call that was resent.
    may_be_listed_ |= get_time() >= start_time + kv::site_call_resend_interval;
    co_return answer.error();
  }
  proto::OperationResult result;
  CHECK(parse_message(answer->rows(0).values(0), result));
  co_return result;
}

Task<Result<proto::OperationResult>> AdvisoryLease::run_transaction(kv::Part part) {
  kv::Round round;
  round.commit = true;
  round.parts.push_back(std::move(part));
  if (request_.action == Action::acquire) round.lock_timeout_us = row_lock_timeout_.count();
  // That age has priority, so a renewal passes the acquisitions that wait for the lock's row.
  if (request_.action == Action::renew) round.min_age_us = renewal_interval.count();
  const Future<Result<proto::RoundResult>> finished;
  const std::unique_ptr<kv::Transaction> transaction = engine_.transactions.begin_transaction(0);
  transaction->run_round(std::move(round), finished.get_resolver());
  const Result<proto::RoundResult> reply = co_await finished;
  if (!reply.has_value()) {
    may_be_listed_ |= reply.error().code == error_code::statement_completion_unknown;
    co_return reply.error();
  }
  if (reply->parts(0).has_error()) co_return kv::decode_error(reply->parts(0).error());
  co_return reply->parts(0).results(0);
}

bool AdvisoryLease::is_valid() const {
  return is_held_ && get_time() < renewal_time_ + trusted_duration &&
         engine_.environment.get_wall_time() < renewal_wall_time_ + trusted_duration;
}

void AdvisoryLease::request_release() {
  is_released_ = true;
  if (const auto wake = std::exchange(wake_, nullptr)) wake();
}

Task<> AdvisoryLease::wait_for_release(TimePoint start_time, Duration timeout) {
  if (has_ended_) co_return;
  const Future<bool> ended;
  on_end_ = [resolve = ended.get_resolver()] { resolve(true); };
  const auto timer =
      engine_.timers.start_timer(std::min(start_time, transaction_deadline_) + timeout, on_end_);
  co_await ended;
}

Task<> AdvisoryLease::sleep_for(Duration duration) {
  const Future<bool> woken;
  wake_ = [resolve = woken.get_resolver()] { resolve(true); };
  const auto timer = engine_.start_timer(duration, wake_);
  co_await woken;
}

TimePoint AdvisoryLease::get_time() const { return engine_.environment.get_time(); }

}  // namespace interlock::sql
