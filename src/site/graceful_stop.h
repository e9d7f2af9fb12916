#pragma once

#include <optional>

#include "site/leader.h"
#include "site/replica.h"

namespace interlock::site {

// The steps of a node's graceful stop: a leader finishes its transactions and hands over, and then
// another node records the stop. Each step has a timeout.
class GracefulStop {
 public:
  GracefulStop(raft::ReplicatedLog& raft_log, ReplicaEnvironment& environment)
      : raft_log_(raft_log), environment_(environment) {}

  void start_timers() { start_time_ = environment_.get_time(); }
  // Returns true once the node may stop. `leader` is null on a follower. `round_trip_time` is that
  // to the site's farthest member.
  bool advance_time(Leader* leader, Duration round_trip_time);

 private:
  raft::ReplicatedLog& raft_log_;
  ReplicaEnvironment& environment_;
  TimePoint start_time_;
  std::optional<TimePoint> record_deadline_;
  bool is_handing_over_ = false;
};

}  // namespace interlock::site
