#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <functional>
#include <utility>
#include <vector>

#include "proto/site.pb.h"
#include "txn/leader_context.h"
#include "txn/snapshot/snapshot_executor.h"

namespace interlock::txn {

// A leader's share of reads at a timestamp. It runs those on its site's rows, and relays those of
// its gateways without keeping any state for them. It also chooses the timestamps of stale reads,
// and spreads the timestamps that every site must keep readable. Not thread-safe. Performs no I/O.
class SnapshotService final : private SnapshotExecutor::Environment {
 public:
  using GatewaySender = std::function<void(const proto::GatewayAddress&, proto::GatewayReply)>;

  SnapshotService(LeaderContext& context, const mvcc::VersionStore& versions,
                  const kv::RowReader& rows, kv::OperationExecutor& executor,
                  GatewaySender send_to_gateway);

  void receive_gateway_request(const proto::GatewayAddress& gateway,
                               proto::SnapshotRequest request);
  void receive_site_message(SiteId source, proto::SiteMessage& message);
  void on_entry_applied() { reads_.on_entry_applied(); }
  // Call it every sweep_interval.
  void sweep_timeouts();
  // See min_staleness_margin. `read_sites` are those whose rows this site's clock must date.
  Duration get_staleness_margin(SiteMask read_sites) const;

 private:
  TimePoint get_time() const override { return context_.now; }
  void read_confirmed_clock(std::function<void(LogicalTime)> on_clock) override;
  bool make_readable(const mvcc::ReadPoint& point) override;
  bool allows_live_reads() const override { return true; }
  bool is_congested(SiteId home_site) const override { return context_.is_congested(home_site); }
  void run_in_background(std::function<void()> work, std::function<void()> on_done) override;
  void send_reply(const ReadOrigin& origin, proto::SnapshotReply reply) override;

  void forward_reply(const ReadOrigin& origin, proto::SnapshotReply reply);
  void release_early_reads();
  void relay_read(const proto::GatewayAddress& gateway, proto::SnapshotRead read);
  LogicalTime choose_stale_timestamp(const proto::StaleTimestampRequest& request) const;
  // Returns the newest timestamp at which the mirror of `site` has no undecided write, or 0.
  LogicalTime get_mirrored_timestamp(SiteId site) const;
  // Returns a timestamp that covers the writes that were acknowledged more than `age` ago.
  LogicalTime get_oldest_allowed_timestamp(const proto::StaleTimestampRequest& request) const;
  void hold_blocked_timestamps();
  void send_status();

  LeaderContext& context_;
  const mvcc::VersionStore& versions_;
  const GatewaySender send_to_gateway_;
  SnapshotExecutor reads_;
  // Other sites' reads that wait for the recovery job.
  std::vector<std::pair<ReadOrigin, proto::SnapshotRead>> early_reads_;

  std::vector<LogicalTime> resolved_timestamps_;                 // By SiteId, as last heard.
  std::deque<std::pair<TimePoint, LogicalTime>> clock_samples_;  // Oldest first.
  // Named since the last status: by this site, and by other sites.
  absl::btree_set<LogicalTime> own_held_timestamps_;
  absl::btree_set<LogicalTime> other_held_timestamps_;
  TimePoint next_hold_time_;
};

}  // namespace interlock::txn
