#include "txn/admission/admission_queue.h"

#include <algorithm>
#include <cmath>

#include "txn/errors.h"

namespace interlock::txn {
namespace {

// These apply to each update.
constexpr double max_limit_decrease = 0.1;
constexpr double limit_increase = 0.02;
constexpr double idle_limit_increase = 0.1;

constexpr double conflict_count_decay = 0.9;

// The target delay falls to `min_target_share` of its value as conflicts abort these shares of the
// attempts.
constexpr double harmless_conflict_share = 0.03;
constexpr double high_conflict_share = 0.15;
constexpr double min_target_share = 0.25;

// The queue drains while it shrinks by these shares of the starts. The lower one thus is the least
// that the earlier waiters get.
constexpr double drain_start_share = 0.2;
constexpr double drain_end_share = 0.1;
// A waiter that is this close to its refusal goes first in any case.
constexpr Duration urgent_wait_margin = 2s;

constexpr Duration unneeded_limit_lifetime = 1s;
constexpr Duration start_rate_window = 2s;
// A client retries at once, so an immediate refusal would cost more than the wait.
constexpr Duration min_wait_before_refusal = 1s;
constexpr Duration refusal_interval = 100ms;

double to_fractional_seconds(Duration duration) { return to_milliseconds(duration) / 1000; }

}  // namespace

Error make_overload_error(SiteId site) {
  Error error = make_site_error(site, "is overloaded");
  error.detail = "The transaction was refused while it waited to start.";
  error.hint = "Retry the transaction after a pause.";
  return error;
}

// Transactions that conflict wait or abort instead of using the processor, so the delay stays low
// although too many run. Conflicts alone start no limit, and keep none on an idle processor.
Duration AdmissionQueue::compute_target_delay() const {
  if (!limit_) return target_delay_;
  const double conflict_share = recent_conflict_count_ / std::max(recent_start_count_, 1.0);
  const double excess =
      (conflict_share - harmless_conflict_share) / (high_conflict_share - harmless_conflict_share);
  return from_milliseconds(to_milliseconds(target_delay_) *
                           std::lerp(1.0, min_target_share, std::clamp(excess, 0.0, 1.0)));
}

// In order of age, every arrival would wait until the backlog is gone. That takes equally long in
// any order, but this one delays only the transactions of the spike itself.
void AdmissionQueue::update_drain(TimePoint now) {
  recent_drained_count_ =
      conflict_count_decay * recent_drained_count_ +
      static_cast<double>(std::exchange(earlier_waiting_count_, waiters_.size())) -
      static_cast<double>(waiters_.size());
  const double min_share = drain_start_time_ ? drain_end_share : drain_start_share;
  if (recent_drained_count_ <= min_share * recent_start_count_ || waiters_.empty()) {
    drain_start_time_.reset();
  } else if (!drain_start_time_) {
    drain_start_time_ = now;
  }
}

void AdmissionQueue::adjust_limit(Duration queue_delay, TimePoint now) {
  const Duration elapsed = now - std::exchange(last_update_time_, now);
  next_update_time_ = now + admission_interval;
  const auto started_count = static_cast<double>(std::exchange(started_count_, 0));
  const bool is_stalled = !std::exchange(has_ended_transaction_, false);
  const auto running_count = static_cast<double>(running_count_);
  recent_start_count_ = conflict_count_decay * recent_start_count_ + started_count;
  recent_conflict_count_ = conflict_count_decay * recent_conflict_count_ +
                           static_cast<double>(std::exchange(conflict_count_, 0));
  update_drain(now);
  const Duration target_delay = compute_target_delay();
  const bool is_delayed = queue_delay > target_delay;
  const bool was_delayed = last_delayed_time_ == now - elapsed;
  if (is_delayed) last_delayed_time_ = now;
  if (is_delayed || !waiters_.empty()) last_needed_time_ = now;

  if (!limit_) {
    if (!is_delayed || !was_delayed || running_count_ <= min_limit) return;
    limit_ = running_count;
    limit_start_time_ = now;
    start_rate_ = started_count / to_fractional_seconds(elapsed);
  }
  const double weight =
      std::min(1.0, to_milliseconds(elapsed) / to_milliseconds(start_rate_window));
  start_rate_ += weight * (started_count / to_fractional_seconds(elapsed) - start_rate_);

  const double load = to_milliseconds(queue_delay) / to_milliseconds(target_delay);
  if (now - last_needed_time_ >= unneeded_limit_lifetime) {
    limit_.reset();
  } else if (is_delayed) {
    // Until the last decrease has taken effect, the delay says nothing about the limit.
    if (running_count > *limit_ + 1) return;
    const double interval_count =
        std::min(3.0, to_milliseconds(elapsed) / to_milliseconds(admission_interval));
    const double decrease = max_limit_decrease * interval_count * std::min(1.0, (load - 1) / 2);
    const double demand = running_count + static_cast<double>(waiters_.size());
    limit_ = std::max(std::min(*limit_, demand) * (1 - decrease), double{min_limit});
  } else if (!waiters_.empty()) {
    // If none has ended, the running transactions wait for locks or for their clients.
    *limit_ += 1 + *limit_ * (is_stalled ? idle_limit_increase : limit_increase) * (1 - load);
  }
}

void AdmissionQueue::add_waiter(Key key, TimePoint now, TimePoint refusal_time) {
  waiters_.emplace(key, Waiter{now, refusal_time});
}

std::uint64_t AdmissionQueue::take_next_waiter() {
  auto next = waiters_.begin();
  if (drain_start_time_ && last_update_time_ + urgent_wait_margin < next->second.refusal_time) {
    const auto later = waiters_.lower_bound({*drain_start_time_, 0});
    if (later != waiters_.end()) next = later;
  }
  const std::uint64_t id = next->first.second;
  waiters_.erase(next);
  return id;
}

std::vector<std::uint64_t> AdmissionQueue::take_refused_waiters(TimePoint now) {
  std::vector<std::uint64_t> ids;
  if (now < next_refusal_time_) return ids;
  next_refusal_time_ = now + refusal_interval;
  // Only a saturated resource keeps its rate. Otherwise the limit is still growing.
  const bool is_rate_known =
      now - limit_start_time_ >= start_rate_window && now - last_delayed_time_ < start_rate_window;
  double earlier_count = 0;
  absl::erase_if(waiters_, [&](const auto& entry) {
    const auto& [key, waiter] = entry;
    const bool is_refused =
        now >= waiter.refusal_time ||
        (is_rate_known && now - waiter.arrival_time >= min_wait_before_refusal &&
         earlier_count > start_rate_ * to_fractional_seconds(waiter.refusal_time - now));
    is_refused ? ids.push_back(key.second) : void(++earlier_count);
    return is_refused;
  });
  earlier_waiting_count_ -= std::min(earlier_waiting_count_, ids.size());
  return ids;
}

}  // namespace interlock::txn
