#pragma once

#include <absl/container/btree_map.h>

#include <ranges>

#include "base/ids.h"
#include "txn/leader_context.h"

namespace interlock::txn {

// Tells the prepared participants of each commit, until all have acknowledged it.
class CommitDelivery {
 public:
  explicit CommitDelivery(LeaderContext& context) : context_(context) {}

  void deliver_commit(TransactionId id, SiteMask prepared_sites, LogicalTime timestamp);
  void receive_acknowledgement(SiteId source, TransactionId id);
  // Resends the commits whose acknowledgement is overdue.
  void sweep_timeouts();
  // Makes the next sweep resend every commit that `site` has not acknowledged.
  void schedule_resend(SiteId site);
  void resend_commits() {
    for (auto& [id, delivery] : deliveries_) send_commit(id, delivery);
  }

  // The next sweep stops waiting for `sites`, which are removed.
  void set_removed_sites(SiteMask sites) { removed_sites_ = sites; }

  // Returns 0 once every participant has acknowledged the commit.
  LogicalTime get_timestamp(TransactionId id) const {
    const auto found = deliveries_.find(id);
    return found == deliveries_.end() ? LogicalTime{} : found->second.timestamp;
  }
  // Every commit of this site up to this timestamp is acknowledged, or among get_pending_ids().
  LogicalTime get_max_timestamp() const { return max_timestamp_; }
  auto get_pending_ids() const { return std::views::keys(deliveries_); }
  bool empty() const { return deliveries_.empty(); }

 private:
  struct Delivery {
    SiteMask pending_sites = 0;
    LogicalTime timestamp = 0;
    TimePoint resend_time;
  };

  void send_commit(TransactionId id, Delivery& delivery);

  LeaderContext& context_;
  absl::btree_map<TransactionId, Delivery> deliveries_;
  LogicalTime max_timestamp_;
  SiteMask removed_sites_ = 0;
};

}  // namespace interlock::txn
