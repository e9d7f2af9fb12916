#include "txn/coordinator/assigner_clocks.h"

#include <algorithm>

namespace interlock::txn {
namespace {

// For this long after a vote has named a site, every commit requests all clocks when it begins, so
// that they arrive with its votes.
constexpr Duration prefetch_duration = 60s;
// A request and its answer may each wait this long for a message to share. It is not 0, so that the
// request's send time exceeds Requirements::start_time.
constexpr Duration max_echo_delay = 2ms;

}  // namespace

void AssignerClocks::begin_commit(Requirements& requirements) {
  requirements.start_time = context_.now;
  if (context_.now >= prefetch_deadline_) return;
  for (const SiteId site : context_.get_sites()) {
    if (site != context_.site) request_echo(site);
  }
}

void AssignerClocks::record_vote(const proto::ExecuteReply& vote, Requirements& requirements) {
  for (const proto::ConcurrentAssigner& assigner : vote.concurrent_assigners()) {
    if (!context_.is_valid_site(assigner.site())) continue;
    requirements.sites.push_back({assigner.site(), assigner.term(), assigner.lease()});
    prefetch_deadline_ = context_.now + prefetch_duration;
  }
}

bool AssignerClocks::check_requirements(TransactionId id, Requirements& requirements) {
  std::erase_if(requirements.sites, [&](const Requirements::Site& required) {
    const Site& site = sites_[required.site];
    return context_.read_clock() > required.lease ||
           (site.term >= required.term && site.echoed_time > requirements.start_time);
  });
  for (const Requirements::Site& required : requirements.sites) {
    if (sites_[required.site].waiters.emplace(requirements.start_time, id).second) {
      request_echo(required.site);
    }
  }
  return requirements.sites.empty();
}

std::vector<TransactionId> AssignerClocks::receive_message(SiteId source,
                                                           const proto::SiteMessage& message) {
  if (message.requests_echo())
    context_.outbox.get_message(source, 0, context_.now + max_echo_delay);
  std::vector<TransactionId> ids;
  Site& site = sites_[source];
  if (message.echo_term() != context_.term) return ids;
  std::tie(site.term, site.echoed_time) =
      std::max(std::pair(site.term, site.echoed_time),
               std::pair(Term{message.term()}, TimePoint(Duration(message.echo_time_us()))));
  while (!site.waiters.empty() && site.waiters.begin()->first < site.echoed_time) {
    ids.push_back(site.waiters.extract(site.waiters.begin()).value().second);
  }
  return ids;
}

// Leases may have expired, and requests may have been lost.
std::vector<TransactionId> AssignerClocks::sweep_timeouts() {
  std::vector<TransactionId> ids;
  for (Site& site : sites_) {
    for (const auto& [start_time, id] : std::exchange(site.waiters, {})) ids.push_back(id);
  }
  return ids;
}

void AssignerClocks::request_echo(SiteId site) {
  context_.outbox.get_message(site, 0, context_.now + max_echo_delay).set_requests_echo(true);
}

}  // namespace interlock::txn
