#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "proto/records.pb.h"
#include "simulation/network.h"
#include "simulation/process.h"

namespace interlock::simulation {

struct Node {
  Machine machine;
  std::unique_ptr<Process> process;  // Null while the node is down.
  Duration pause_duration{};         // The total of its pauses, through `pause_end_time`.
  TimePoint pause_end_time;
  bool has_started = false;

  // Returns the time before `now` that the node has lost to pauses and to a slow clock.
  Duration get_lost_time(TimePoint now) const {
    return pause_duration - std::max(Duration(0), pause_end_time - now) + machine.clock.get_lag();
  }
};

// Every node and the network. It checks Raft's invariants as the nodes run, and throws Violation.
class Cluster {
 public:
  // Starts every node with a newly initialized disk.
  Cluster(Context& context, const Scenario& scenario);

  Network& get_network() { return network_; }
  std::map<NodeAddress, Node>& get_nodes() { return nodes_; }
  std::vector<Node*> get_site_nodes(SiteId site);  // Removed ones too.
  // Returns the running leader with the highest term, or null.
  Node* find_leader(SiteId site);

  // Returns the newest topology that any node has known. Its added nodes exist, but do not run
  // before start_node().
  const kv::Topology& get_topology() const { return topologies_.rbegin()->second; }
  // Calls `observer` for each new epoch, from within the first process that knows it.
  void set_topology_observer(std::function<void(Node&)> observer) {
    topology_observer_ = std::move(observer);
  }
  // If so, it may have closed its connections or handed over, even if the change was canceled.
  bool has_been_leaving(NodeAddress address) const;
  // A real standby node refuses clients, so its removal does not wait for those of a simulated one.
  bool is_removed_standby(NodeAddress address);
  // True shortly after survival standby was turned on or off, which ends each leader's term.
  bool is_term_change_planned() const { return context_.get_time() < term_change_deadline_; }
  // For a node whose disk is from an earlier configuration, with which it may form another group.
  void ignore_raft_state(NodeAddress address) { ignored_nodes_.insert(address); }

  // These do nothing if the node is in that state already. A stop is a loss of power.
  void start_node(Node& node);
  void stop_node(Node& node);
  // Call it when the log of `site` is replaced, so that it may repeat terms and indexes.
  void forget_site_history(SiteId site) { site_histories_.erase(site); }
  // Calls `observer` once for each new leader, from within its process.
  void set_election_observer(std::function<void(Node&)> observer) {
    election_observer_ = std::move(observer);
  }

  // Calls `observer` at least once for each commit record, after Raft has committed it.
  void set_commit_observer(std::function<void(const proto::CommitRecord&)> observer) {
    commit_observer_ = std::move(observer);
  }

  // True if every current node runs, has caught up, and has the same rows as the others of its
  // site.
  bool has_converged();

  // Records that a fault affects `site`, or the links from `site` to `other_site`, until
  // `end_time`.
  void record_fault(SiteId site, SiteId other_site, TimePoint end_time);
  // True if no fault has affected the two sites, or the links between them, since shortly before
  // `time`.
  bool is_undisturbed_since(SiteId site, SiteId other_site, TimePoint time) const;
  // True if most voters of `site` lack a position record, and it may have reached no other site
  // since `time`.
  bool may_await_acceptance(SiteId site, TimePoint time);
  // Returns the latest time up to `time` at which every site had recovered from every fault.
  TimePoint find_last_undisturbed_time(TimePoint time) const;

  bool is_version_active(ClusterVersion version) const;  // At every current node.

 private:
  struct EpochHistory {
    std::map<LogIndex, Term> committed_terms;
    std::map<NodeId, LogIndex> checked_indexes;
  };

  struct SiteHistory {
    std::map<Term, NodeId> leaders;
    std::map<std::uint64_t, EpochHistory> epochs;  // Only epoch 0, except under survival standby.
    std::map<NodeId, std::pair<Term, LogIndex>> scanned_positions;
    std::map<TransactionId, std::string> home_writes;  // Those that were prepared.
    LogIndex next_reported_index = 1;
  };

  struct Disturbance {
    TimePoint start_time;
    TimePoint end_time;
  };

  // Creates the nodes of get_topology() that do not exist yet.
  void add_nodes();
  void observe_topology(Node& node, const kv::Topology& topology);
  void check_added_nodes(const kv::Topology& next) const;
  void check_raft_invariants(Node& node);
  void check_cluster_version(const Node& node) const;
  void report_commits(const Node& node, const raft::Status& status);

  Context& context_;
  const Scenario& scenario_;
  Network network_;
  std::map<SiteId, SiteHistory> site_histories_;
  std::map<std::pair<SiteId, SiteId>, TimePoint> fault_end_times_;
  TimePoint term_change_deadline_;
  std::vector<Disturbance> disturbances_;             // Disjoint and ascending.
  std::map<std::uint64_t, kv::Topology> topologies_;  // By epoch.
  std::set<NodeAddress> ignored_nodes_;
  std::function<void(Node&)> topology_observer_;
  std::function<void(Node&)> election_observer_;
  std::function<void(const proto::CommitRecord&)> commit_observer_;
  std::map<NodeAddress, Node> nodes_;
};

}  // namespace interlock::simulation
