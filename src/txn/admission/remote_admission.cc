#include "txn/admission/remote_admission.h"

#include <bit>

namespace interlock::txn {
namespace {

// A site's own clients are limited first, so their excess does not slow those of other sites.
constexpr Duration remote_target_delay = 2 * target_queue_delay;
// A waiter occupies a connection that could serve other sites, so it is refused as soon as it would
// be if the site were silent.
constexpr Duration max_remote_wait = silence_timeout;

}  // namespace

AdmissionQueue& RemoteAdmission::get_queue(SiteId site) {
  while (queues_.size() <= site) queues_.emplace_back(remote_target_delay);
  return queues_[site];
}

void RemoteAdmission::record_queue_delay(SiteId site, Duration delay, TimePoint now) {
  get_queue(site).update_limit(delay, now);
}

bool RemoteAdmission::try_admit(TransactionId id, SiteMask sites, TimePoint first_start_time,
                                TimePoint now) {
  const auto earlier = waiters_.extract(id);
  for (SiteMask rest = sites; rest != 0; rest &= rest - 1) {
    const SiteId site = std::countr_zero(rest);
    AdmissionQueue& queue = get_queue(site);
    // It passes each queue once, in the order of the sites.
    if (queue.has_room() || (earlier && site <= earlier.mapped().site)) continue;
    const TimePoint refusal_time = earlier ? earlier.mapped().refusal_time : now + max_remote_wait;
    queue.add_waiter({first_start_time, to_integer(id)}, now, refusal_time);
    waiters_.emplace(id, Waiter{site, first_start_time, refusal_time});
    return false;
  }
  for (; sites != 0; sites &= sites - 1) queues_[std::countr_zero(sites)].record_start();
  return true;
}

void RemoteAdmission::record_end(SiteMask sites) {
  for (; sites != 0; sites &= sites - 1) queues_[std::countr_zero(sites)].record_end();
}

void RemoteAdmission::remove_waiter(TransactionId id) {
  if (const auto waiter = waiters_.extract(id))
    queues_[waiter.mapped().site].remove_waiter({waiter.mapped().first_start_time, to_integer(id)});
}

std::optional<TransactionId> RemoteAdmission::take_ready_waiter() {
  if (waiters_.empty()) return std::nullopt;
  for (AdmissionQueue& queue : queues_) {
    if (queue.can_start_waiter()) return TransactionId{queue.take_next_waiter()};
  }
  return std::nullopt;
}

std::vector<std::pair<TransactionId, SiteId>> RemoteAdmission::take_refusals(TimePoint now) {
  std::vector<std::pair<TransactionId, SiteId>> refusals;
  for (SiteId site = 1; site < queues_.size() && !waiters_.empty(); ++site) {
    for (const std::uint64_t id : queues_[site].take_refused_waiters(now)) {
      waiters_.erase(TransactionId{id});
      refusals.emplace_back(TransactionId{id}, site);
    }
  }
  return refusals;
}

}  // namespace interlock::txn
