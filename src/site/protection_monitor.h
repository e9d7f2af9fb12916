#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "kv/topology.h"
#include "proto/operation.pb.h"
#include "raft/replicated_log.h"
#include "site/node_monitor.h"

namespace interlock::site {

// Tells whether a site would go on serving if any one of its regions were lost now. Only the
// leader's answer is meaningful. Not thread-safe. Performs no I/O. See docs/survival.md.
class ProtectionMonitor {
 public:
  // These are as in Leader.
  struct Callbacks {
    std::function<std::string()> find_standby_problem;
    std::function<LogIndex()> get_min_standby_index;
  };

  // The references must outlive it.
  ProtectionMonitor(NodeAddress address, const raft::ReplicatedLog& raft_log,
                    const NodeMonitor& node_monitor, Callbacks callbacks)
      : address_(address),
        raft_log_(raft_log),
        node_monitor_(node_monitor),
        callbacks_(std::move(callbacks)) {}

  // Call it every 100 ms.
  void record_sample(const raft::Status& status, TimePoint now);

  // Returns why the site is not protected, or nothing.
  std::string find_problem(const kv::Topology& topology, const raft::Status& status) const;
  // Returns the row of the view interlock_survival.
  proto::TextTable get_survival_rows(const kv::Topology& topology,
                                     const raft::Status& status) const;
  // Returns why `node` could not take over or help another to, or nothing. It must hear `voters`.
  std::string find_node_problem(NodeId node, NodeSet voters) const;
  // Returns why none of `nodes` could take the site over as its standby, or nothing.
  std::string find_takeover_problem(NodeSet nodes) const;

 private:
  const NodeAddress address_;
  const raft::ReplicatedLog& raft_log_;
  const NodeMonitor& node_monitor_;
  const Callbacks callbacks_;
  TimePoint now_;
  // This node's commit index at recent times, from the oldest, and the last one that has expired. A
  // voter must have reached that.
  std::deque<std::pair<TimePoint, LogIndex>> commit_samples_;
  LogIndex older_commit_index_ = 0;
  // By NodeId: since when it has lacked a link to a site that this node reaches.
  std::array<std::optional<TimePoint>, kv::max_node_id + 1> disconnection_times_;
};

}  // namespace interlock::site
