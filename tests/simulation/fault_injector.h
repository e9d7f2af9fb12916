#pragma once

#include <map>
#include <vector>

#include "base/task.h"
#include "simulation/cluster.h"

namespace interlock::simulation {

// Injects the faults of a scenario at random times. Faults overlap freely, with one exception: a
// site has at most one old or empty disk that has not caught up, since two can hold the only copies
// of a commit.
class FaultInjector {
 public:
  FaultInjector(Context& context, const Scenario& scenario, Cluster& cluster);

  // Starts faults until `end_time`, and finishes when all of them have ended.
  Task<> inject_faults(TimePoint end_time);
  // Restarts each node with the latest cluster version, in random order.
  Task<> upgrade_nodes();

 private:
  struct DiskCopy {
    Disk disk;
    // If the disk may be that of an only voter, the highest node number at that time. Otherwise 0.
    NodeId last_node = 0;
  };

  // Affects `node`, its site, or their links to `other_site`.
  void inject_fault(FaultKind kind, Node& node, SiteId other_site);
  // Retired sites count too.
  SiteId get_site_count() const { return cluster_.get_topology().sites.size(); }
  FaultKind draw_fault_kind();
  // Injects a waiting fault just after a step of the commit protocol, at either end of the message.
  void observe_message(Network::Link link, const proto::PeerMessage& message);
  // Sometimes injects a fault just after a step of a change of the topology.
  void observe_new_epoch(Node& reporter);
  void schedule_fault(NodeAddress address, SiteId other_site, Duration max_delay);
  // If so, its disk is all of its site's disks.
  bool may_be_only_voter(NodeAddress address) const;
  // Prefers the leader.
  Node& draw_node(SiteId site);
  // Records a fault of `site` alone, or of its links to `other_site`.
  void record_fault(std::string_view name, SiteId site, SiteId other_site, Duration duration);
  void record_node_fault(std::string_view name, const Node& node, Duration duration);

  void excuse_handover(const Node& new_leader);
  void crash_node(Node& node, Duration duration);
  void stop_node_gracefully(Node& node, Duration duration);
  void replace_disk(Node& node, bool is_empty, Duration duration);
  void pause_node(Node& node, Duration duration);
  void change_clock(Node& node, FaultKind kind, Duration duration);
  void isolate_new_leader(Node& node);
  void isolate_until_replaced(Node& node, TimePoint end_time);
  void hide_lock_loss(SiteId site, SiteId other_site);

  // Applies `fault` between two groups of nodes: in both directions, or only from `sources`.
  void add_link_faults(const std::vector<Node*>& sources, const std::vector<Node*>& destinations,
                       const LinkFault& fault, bool is_one_way, Duration duration);
  // Drops or holds the messages between two groups, in one or both directions.
  void cut_links(std::vector<Node*> first, std::vector<Node*> second, Duration duration);
  void degrade_links(SiteId site, SiteId other_site, Duration duration);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  TimePoint end_time_;
  TimePoint last_fault_end_time_;
  std::size_t waiting_fault_count_ = 0;
  std::map<SiteId, NodeId> last_leaders_;
  std::map<NodeAddress, TimePoint> link_cut_end_times_;  // At the far end of a cut between sites.
  std::map<NodeAddress, std::vector<DiskCopy>> disk_copies_;
  std::map<SiteId, Node*> replaced_disk_nodes_;
  // The number of further leaders of each site to isolate just after their election.
  std::map<SiteId, std::uint64_t> remaining_isolation_counts_;
};

}  // namespace interlock::simulation
