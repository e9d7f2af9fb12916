#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "proto/operation.pb.h"
#include "raft/replicated_log.h"
#include "site/node_monitor.h"
#include "site/protection_monitor.h"
#include "site/standby/standby_state.h"
#include "site/topology_tracker.h"

namespace interlock::site {

// Turns the topology into the target of the site's Raft group. The leaving nodes keep their votes
// until the remaining ones could serve their clients as well, and then until those clients have
// moved. Every node runs one. Not thread-safe. Performs no I/O.
class MembershipController {
 public:
  // The references must outlive the controller.
  MembershipController(NodeAddress address, TopologyTracker& topology,
                       raft::ReplicatedLog& raft_log, const NodeMonitor& node_monitor,
                       const StandbyState& standby, ProtectionMonitor::Callbacks callbacks)
      : address_(address),
        topology_(topology),
        raft_log_(raft_log),
        node_monitor_(node_monitor),
        standby_(standby),
        protection_(address, raft_log, node_monitor, std::move(callbacks)) {}

  TimePoint get_next_deadline() const { return next_update_time_; }
  // Call it at get_next_deadline(), and before a new leader serves.
  void update_target(TimePoint now);

  // True if this node is leaving, and the remaining nodes are ready for its clients.
  bool is_own_node_replaced() const;
  bool is_own_node_standby() const { return standby_nodes_.contains(address_.node); }
  // Returns the row of the view interlock_members. `site_wait` is from describe_site_wait().
  proto::TextTable get_member_rows(const std::string& site_wait) const;
  // These are as in ProtectionMonitor.
  bool is_protected() const {
    return protection_.find_problem(*topology_.get_known(), raft_log_.get_status()).empty();
  }
  proto::TextTable get_survival_rows() const {
    return protection_.get_survival_rows(*topology_.get_known(), raft_log_.get_status());
  }

 private:
  // Returns null unless the applied topology is the newest that this node knows.
  const kv::Topology::Site* find_own_site() const;
  // Returns the nodes outside the region of the site's primary. They stay learners.
  NodeSet find_standby_nodes() const;
  // These return what they wait for, or nothing.
  std::string describe_replacement_wait(const kv::Topology::Site& site, NodeSet voters) const;
  std::string describe_standby_wait(const kv::Topology::Site& site) const;
  std::string describe_change_wait(const raft::Status& status) const;
  bool may_have_clients(NodeSet nodes) const;

  const NodeAddress address_;
  TopologyTracker& topology_;
  raft::ReplicatedLog& raft_log_;
  const NodeMonitor& node_monitor_;
  const StandbyState& standby_;
  ProtectionMonitor protection_;
  NodeSet standby_nodes_;
  TimePoint next_update_time_;
  std::uint64_t epoch_ = 0;  // Of `replacement_time_`.
  // Since when the leaving nodes are no longer needed.
  std::optional<TimePoint> replacement_time_;
  bool is_own_node_replaced_ = false;
};

}  // namespace interlock::site
