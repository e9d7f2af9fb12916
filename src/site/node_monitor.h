#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/link_counters.h"
#include "base/time.h"
#include "kv/topology.h"
#include "proto/health.pb.h"
#include "proto/site.pb.h"
#include "raft/status.h"
#include "site/link_loss_meter.h"
#include "site/member_round_trips.h"
#include "site/successor_selector.h"
#include "txn/failure_detector.h"

namespace interlock::site {

// A set of one site's nodes: bit N stands for node N.
using NodeMask = std::uint64_t;

// Finds the partial failures that Raft does not: a node that is slow or half connected. Every node
// measures its own disk and links, and reports them to the other nodes of its site. Followers also
// probe the other sites' leaders, which keeps those connections open for a failover. Nothing here
// affects safety. Not thread-safe. Performs no I/O. See docs/partial_failures.md.
class NodeMonitor {
 public:
  struct Callbacks {
    std::function<void(NodeAddress destination, const proto::NodeReport&)> send_report;
    std::function<LinkCounters(NodeAddress destination)> read_link_counters;
    std::function<Duration()> get_sync_duration;
    std::function<LogIndex()> get_durable_index;
    // While this node leads: the transactions of the clients of `node` should be aborted.
    std::function<void(NodeId node)> on_node_lost;
    // Returns false if the transfer could not start.
    std::function<bool(const Successor&)> transfer_leadership;
  };

  // `failure_detector` must outlive the monitor. `incarnation` must differ after every restart.
  NodeMonitor(NodeAddress address, const kv::Topology& topology, std::uint32_t incarnation,
              Duration election_timeout, const txn::FailureDetector& failure_detector,
              Callbacks callbacks);

  // Call it for each newer topology.
  void set_topology(const kv::Topology& topology);
  // For the next report; see proto::NodeReport.
  void set_building_mirrors(bool is_building) { report_.set_is_building_mirrors(is_building); }
  void set_standby(bool is_standby, bool has_stream_checkpoint) {
    is_standby_ = is_standby;
    report_.set_lacks_stream_checkpoint(is_standby && !has_stream_checkpoint);
  }
  void set_drained(bool is_drained) { report_.set_is_drained(is_drained); }

  // Call it for every message. These take the time of the last advance_time().
  void record_message(NodeAddress source) { heard_times_[source.site - 1][source.node - 1] = now_; }
  void receive_report(NodeAddress source, proto::NodeReport report, TimePoint arrival_time);
  // From the leader of `source`.
  void receive_heartbeat(SiteId source, const proto::Heartbeat& heartbeat);

  // Call it in each turn, and at get_next_deadline().
  void advance_time(TimePoint now, const raft::Status& status);
  TimePoint get_next_deadline() const;

  // Returns the nodes of `site` that this node hears.
  NodeMask get_heard_nodes(SiteId site) const;
  bool hears_all_nodes() const;  // Of every site.
  // Returns the nodes of this site that are silent, or have not caught up.
  std::vector<NodeId> list_unavailable_nodes() const;
  // The same, by cause, and with this node.
  NodeMask get_silent_nodes() const;
  NodeMask get_recovering_nodes() const;
  // Returns the available nodes of this site that lack a link to a site which this node reaches.
  std::vector<NodeId> list_disconnected_nodes() const;
  // True if `node` of this site has a link to a site of which this node hears no node.
  bool has_link_to_silent_site(NodeId node) const;
  // Returns the recent report of `node`, which the topology has in this site, or null.
  const proto::NodeReport* find_report(NodeId node) const;
  // Returns the commit index that `node` has recently reported, or 0.
  LogIndex get_commit_index(NodeId node) const;
  // Returns the mean duration of a log sync on this node, or on the slowest of the fastest
  // majority, whichever is longer.
  Duration get_site_sync_duration() const;
  // True if this node cannot reach its site's leader, and other nodes presumably can.
  bool is_isolated() const { return is_isolated_; }
  // More than 1 while links between followers lose packets. TCP then stalls for longer than the
  // usual timeouts now and then, and another leader would be no better.
  int get_timeout_factor() const;
  // Returns that to the farthest node of this site in another region, or 0.
  Duration get_round_trip_time() const { return round_trips_.get_maximum(); }

 private:
  // Another node of this site.
  struct Member {
    std::optional<proto::NodeReport> report;
    TimePoint report_time;
    bool is_lost = false;
    LinkLossMeter loss;
  };
  struct RemoteSite {
    TimePoint heartbeat_time;
    TimePoint two_way_time;  // Of the last heartbeat that said that its leader hears this node.
    TimePoint probe_time;    // Of the last probe that said that its sender hears this node.

    NodeMask heard_nodes = 0;  // The nodes of this site that its leader hears.
    NodeId measured_leader{};
    LinkLossMeter loss;
  };

  // A node that has been silent for this long counts as not heard.
  Duration get_peer_timeout() const {
    return get_timeout_factor() * base_peer_timeout_ + 2 * get_round_trip_time();
  }
  // Returns the value of now_ at the next multiple of `interval` on the caller's clock.
  TimePoint find_next_time(Duration interval) const;
  bool is_recent(TimePoint time) const;
  NodeSet get_own_nodes() const { return site_nodes_[address_.site - 1]; }
  bool is_majority(NodeMask nodes) const;
  void add_missing_links(proto::NodeReport& report) const;
  bool is_connected(SiteId site, bool is_leader) const;
  bool has_lost_site_of(const proto::NodeReport& follower) const;

  void update_leader_contact(const raft::Status& status);
  bool can_others_serve() const;
  void update_report(const raft::Status& status);
  void update_site_loss(NodeId leader);
  void check_leadership();
  void send_reports(bool includes_probes);

  const NodeAddress address_;
  const Duration base_peer_timeout_;
  const txn::FailureDetector& failure_detector_;
  const Callbacks callbacks_;

  // Excludes the time for which this process was stalled, which is no evidence against a peer.
  TimePoint now_;
  const TimePoint start_time_;
  std::optional<TimePoint> last_call_time_;
  TimePoint next_sample_time_;
  TimePoint next_report_time_;
  TimePoint next_probe_time_;

  std::vector<std::vector<TimePoint>> heard_times_;  // From site 1 and node 1.
  std::vector<Member> members_;                      // From node 1.
  std::vector<RemoteSite> remote_sites_;             // From site 1.
  std::vector<NodeSet> site_nodes_;                  // From site 1, without the removed nodes.
  NodeSet voters_;                                   // In this node's log.
  NodeSet home_nodes_;  // In the home region: this one, and those that stay.
  bool is_standby_ = false;
  proto::NodeReport report_;
  MemberRoundTrips round_trips_{address_.node};

  LogIndex durable_index_;
  TimePoint disk_progress_time_;  // When that last changed, or covered every committed entry.
  TimePoint site_loss_end_time_;
  TimePoint leader_contact_time_;
  TimePoint earliest_isolation_time_;
  bool was_last_follower_ = false;  // The last leader that it knew was another node.
  bool is_isolated_ = false;

  std::optional<SuccessorSelector> selector_;  // While this node leads.
  TimePoint next_transfer_time_;
  Duration hold_down_duration_{};
  TimePoint hold_down_end_time_;
};

}  // namespace interlock::site
