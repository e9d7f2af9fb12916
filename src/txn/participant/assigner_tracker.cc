#include "txn/participant/assigner_tracker.h"

#include <algorithm>

namespace interlock::txn {
namespace {

// More assigners than this probably come from every site.
constexpr std::size_t max_visited_assigner_count = 64;

}  // namespace

void AssignerTracker::describe_vote(Branch& branch, const lock::LockTable& lock_table,
                                    proto::ExecuteReply& vote) {
  SiteMask home_sites = 0;
  std::size_t assigner_count = 0;
  branch.has_blind_assignments =
      lock_table.visit_concurrent_assigners(branch.id, [&](TransactionId other) {
        home_sites |= get_site_bit(get_home_site(other));
        return ++assigner_count < max_visited_assigner_count;
      });
  record_lease(branch);
  if (assigner_count >= max_visited_assigner_count) home_sites = ~SiteMask{0};
  // The coordinator has its own clock, and the vote carries this site's.
  home_sites &= ~(get_site_bit(get_home_site(branch.id)) | get_site_bit(context_.site));
  for (const SiteId site : SiteSet::from_mask(home_sites) & context_.get_sites()) {
    // That clock also exceeds every expired lease, and so those that earlier leaders granted.
    if (sites_[site].lease < vote.clock()) continue;
    proto::ConcurrentAssigner& assigner = *vote.add_concurrent_assigners();
    assigner.set_site(site);
    assigner.set_term(sites_[site].term);
    assigner.set_lease(sites_[site].lease);
  }
}

void AssignerTracker::record_lease(const Branch& branch) {
  if (!branch.has_blind_assignments) return;
  Votes& votes = sites_[get_home_site(branch.id)];
  votes.term = std::max(votes.term, get_home_term(branch.id));
  votes.lease = std::max(votes.lease, branch.lease);
}

}  // namespace interlock::txn
