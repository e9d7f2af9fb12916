#include "txn/admission/gateway_admission.h"

#include <algorithm>

#include "txn/errors.h"
#include "txn/protocol.h"

namespace interlock::txn {
namespace {

// A leader reports its delay every admission_interval, and only while it has one.
constexpr Duration leader_delay_lifetime = 3 * admission_interval;

}  // namespace

GatewayAdmission::Ticket::~Ticket() {
  if (is_admitted_) admission_.release_ticket(*this);
  if (wait_id_ == 0) return;
  admission_.queue_.remove_waiter({first_start_time_, wait_id_});
  admission_.waiters_.erase(wait_id_);
}

void GatewayAdmission::Ticket::wait_for_turn(TimePoint now, TimePoint deadline,
                                             std::function<void(std::optional<Error>)> on_done) {
  on_done_ = std::move(on_done);
  wait_id_ = ++admission_.last_wait_id_;
  admission_.waiters_.emplace(wait_id_, this);
  // The other half of its time is for its rounds.
  const Duration max_wait = std::min(deadline - now, kv::transaction_timeout) / 2;
  admission_.queue_.add_waiter({first_start_time_, wait_id_}, now, now + max_wait);
}

bool GatewayAdmission::Ticket::cancel_wait() {
  if (wait_id_ == 0) return false;
  admission_.queue_.remove_waiter({first_start_time_, wait_id_});
  admission_.canceled_ids_.push_back(wait_id_);
  return true;
}

bool GatewayAdmission::try_admit(Ticket& ticket, TimePoint now) {
  update_limit(now);
  const auto found = sessions_.find(ticket.session_id_);
  const bool is_running = found != sessions_.end() && found->second.running_count > 0;
  const bool keeps_age =
      is_running || (found != sessions_.end() && now < found->second.retry_deadline);
  ticket.first_start_time_ =
      std::min(ticket.first_start_time_, keeps_age ? found->second.first_start_time : now);
  // A session's running transaction may wait for this one, while it holds locks.
  if (!is_running && !queue_.has_room()) return false;
  admit_ticket(ticket);
  return true;
}

void GatewayAdmission::admit_ticket(Ticket& ticket) {
  ticket.is_admitted_ = true;
  Session& session = sessions_[ticket.session_id_];
  if (session.running_count++ > 0) return;
  session.first_start_time = ticket.first_start_time_;
  session.retry_deadline.reset();
  queue_.record_start();
}

void GatewayAdmission::release_ticket(Ticket& ticket) {
  const auto found = sessions_.find(ticket.session_id_);
  if (--found->second.running_count > 0) return;
  queue_.record_end();
  if (!found->second.retry_deadline) sessions_.erase(found);
}

void GatewayAdmission::expect_retry(std::uint32_t session_id, TimePoint now) {
  if (const auto found = sessions_.find(session_id); found != sessions_.end())
    found->second.retry_deadline = now + retry_timeout;
  if (now < next_session_sweep_time_) return;
  next_session_sweep_time_ = now + retry_timeout;
  absl::erase_if(sessions_, [now](const auto& entry) {
    return entry.second.running_count == 0 && now >= entry.second.retry_deadline;
  });
}

void GatewayAdmission::record_leader_delay(Duration delay, TimePoint now) {
  leader_delay_ = delay;
  leader_delay_expiry_ = now + std::max(leader_delay_lifetime, 2 * delay);
}

void GatewayAdmission::update_limit(TimePoint now) {
  if (now < queue_.get_next_update_time()) return;
  queue_.update_limit(
      std::max(get_thread_delay_(), now < leader_delay_expiry_ ? leader_delay_ : 0us), now);
}

void GatewayAdmission::run_timers(TimePoint now) {
  if (!queue_.is_limited() && waiters_.empty()) return canceled_ids_.clear();
  update_limit(now);
  for (const std::uint64_t id : std::exchange(canceled_ids_, {}))
    end_wait(id, make_canceled_error(), now);
  while (queue_.can_start_waiter()) end_wait(queue_.take_next_waiter(), std::nullopt, now);
  for (const std::uint64_t id : queue_.take_refused_waiters(now)) {
    ++refusal_count_;
    end_wait(id, make_overload_error(site_), now);
  }
}

void GatewayAdmission::end_wait(std::uint64_t wait_id, std::optional<Error> error, TimePoint now) {
  const auto waiter = waiters_.extract(wait_id);
  if (waiter.empty()) return;  // An earlier callback has destroyed its ticket.
  Ticket& ticket = *waiter.mapped();
  ticket.wait_id_ = 0;
  if (!error) {
    admit_ticket(ticket);
  } else if (error->is_retryable()) {
    sessions_[ticket.session_id_].first_start_time = ticket.first_start_time_;
    expect_retry(ticket.session_id_, now);
  }
  std::exchange(ticket.on_done_, nullptr)(std::move(error));
}

TimePoint GatewayAdmission::get_next_deadline() const {
  if (queue_.can_start_waiter() || !canceled_ids_.empty()) return {};
  return queue_.is_limited() ? queue_.get_next_update_time() : TimePoint::max();
}

}  // namespace interlock::txn
