#pragma once

#include <functional>

#include "mvcc/version_store.h"
#include "site/replica.h"
#include "txn/snapshot/snapshot_executor.h"

namespace interlock::site {

// Runs, on a follower, the reads of its own gateways that it can answer without waiting: those of
// its site's rows, at a timestamp that is fixed and resolved here. Not thread-safe.
class FollowerReads final : private txn::SnapshotExecutor::Environment {
 public:
  struct Resources {
    SiteId site;
    const mvcc::VersionStore& versions;
    const kv::RowReader& rows;
    kv::OperationExecutor& executor;
    const txn::FailureDetector& failure_detector;
  };

  FollowerReads(const Resources& resources, ReplicaEnvironment& environment)
      : site_(resources.site),
        versions_(resources.versions),
        environment_(environment),
        reads_(site_, versions_, resources.rows, resources.executor, resources.failure_detector,
               *this) {}

  // Removes from `request` what this node handles. Returns true if nothing is left for the leader.
  // Unless `may_start`, it only continues the reads that it has begun.
  bool take_reads(proto::GatewayRequest& request, bool may_start);
  void sweep_timeouts() { reads_.sweep_timeouts(); }

 private:
  bool can_start(const proto::SnapshotRead& read) const;

  TimePoint get_time() const override { return environment_.get_time(); }
  void read_confirmed_clock(std::function<void(LogicalTime)> on_clock) override;
  bool make_readable(const mvcc::ReadPoint& /*point*/) override { return true; }
  // Installing a Raft snapshot replaces the rows on another thread.
  bool allows_live_reads() const override { return false; }
  void run_in_background(std::function<void()> work, std::function<void()> on_done) override;
  void send_reply(const txn::ReadOrigin& origin, proto::SnapshotReply reply) override;

  const SiteId site_;
  const mvcc::VersionStore& versions_;
  ReplicaEnvironment& environment_;
  txn::SnapshotExecutor reads_;
};

}  // namespace interlock::site
