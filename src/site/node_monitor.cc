#include "site/node_monitor.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "kv/survival.h"
#include "raft/configuration.h"
#include "txn/protocol.h"

namespace interlock::site {
namespace {

constexpr Duration sample_interval = 100ms;
// While the leader's links are lossy, the other nodes need enough segments to show that theirs are
// not.
constexpr Duration fast_probe_interval = 10ms;
// It outlasts a heartbeat interval plus a TCP retransmission.
constexpr Duration min_peer_timeout = 700ms;
// It outlasts three retransmissions in a row.
constexpr int lossy_timeout_factor = 4;
constexpr Duration site_loss_duration = 5s;  // After the last report of a lossy link.
constexpr Duration max_report_lag = 3 * sample_interval;
// After this long without a sync, the entries that are only in memory do not count.
constexpr Duration disk_stall_timeout = 4s;
constexpr Duration transfer_retry_interval = 3s;
// If leadership itself makes a node slow, each node in turn would hand over. So a node that has
// done so is not chosen for speed for this long, which doubles with each repetition.
constexpr Duration min_hold_down_duration = 10s;
constexpr Duration max_hold_down_duration = 10min;
// The weight of a sample in the mean duration of a sync.
constexpr int sync_sample_divisor = 8;

constexpr NodeMask get_node_bit(NodeId node) { return NodeMask{1} << node; }

}  // namespace

NodeMonitor::NodeMonitor(NodeAddress address, const kv::Topology& topology,
                         std::uint32_t incarnation, Duration election_timeout,
                         const txn::FailureDetector& failure_detector, Callbacks callbacks)
    : address_(address),
      base_peer_timeout_(std::max(min_peer_timeout, election_timeout * 3 / 2)),
      failure_detector_(failure_detector),
      callbacks_(std::move(callbacks)),
      now_(lossy_timeout_factor * base_peer_timeout_),  // So that no initial time is recent.
      start_time_(now_),
      leader_contact_time_(now_) {
  report_.set_incarnation(incarnation);
  set_topology(topology);
}

void NodeMonitor::set_topology(const kv::Topology& topology) {
  members_.resize(topology.get_site(address_.site).nodes.size());
  remote_sites_.resize(topology.sites.size());
  heard_times_.resize(topology.sites.size());
  site_nodes_.clear();
  for (const SiteId site : SiteSet::from_count(topology.sites.size())) {
    heard_times_[site - 1].resize(topology.get_site(site).nodes.size());
    site_nodes_.push_back(topology.get_site(site).get_connected_nodes());
  }
  const kv::Topology::Site& own_site = topology.get_site(address_.site);
  round_trips_.set_remote_nodes(
      own_site.get_connected_nodes() -
      kv::get_region_nodes(own_site, topology.find_node(address_)->region));
  home_nodes_ = (own_site.get_target_voters() | NodeSet{address_.node}) &
                kv::get_region_nodes(own_site, kv::get_home_region(own_site));
  add_missing_links(report_);
  for (Member& member : members_) {
    if (member.report) add_missing_links(*member.report);
  }
}

// The sender may know an earlier topology.
void NodeMonitor::add_missing_links(proto::NodeReport& report) const {
  while (std::cmp_less(report.node_links_size(), members_.size())) report.add_node_links();
  while (std::cmp_less(report.site_links_size(), remote_sites_.size())) report.add_site_links();
}

bool NodeMonitor::is_recent(TimePoint time) const { return now_ - time < get_peer_timeout(); }

bool NodeMonitor::is_majority(NodeMask nodes) const {
  return raft::has_majority(NodeSet::from_mask(nodes), voters_);
}

NodeMask NodeMonitor::get_heard_nodes(SiteId site) const {
  NodeMask nodes = site == address_.site ? get_node_bit(address_.node) : 0;
  for (const NodeId node : site_nodes_[site - 1]) {
    if (is_recent(heard_times_[site - 1][node - 1])) nodes |= get_node_bit(node);
  }
  return nodes;
}

bool NodeMonitor::hears_all_nodes() const {
  for (SiteId site = 1; site <= site_nodes_.size(); ++site) {
    if (get_heard_nodes(site) != site_nodes_[site - 1].get_mask()) return false;
  }
  return true;
}

NodeMask NodeMonitor::get_silent_nodes() const {
  return get_own_nodes().get_mask() & ~get_heard_nodes(address_.site);
}

NodeMask NodeMonitor::get_recovering_nodes() const {
  NodeMask nodes = 0;
  for (const NodeId node : get_own_nodes()) {
    const proto::NodeReport* report = find_report(node);
    if (report != nullptr && report->commit_index() == 0) nodes |= get_node_bit(node);
  }
  return nodes;
}

std::vector<NodeId> NodeMonitor::list_unavailable_nodes() const {
  const NodeMask unavailable_nodes = get_silent_nodes() | get_recovering_nodes();
  std::vector<NodeId> nodes;
  for (const NodeId node : get_own_nodes()) {
    if (node != address_.node && (unavailable_nodes & get_node_bit(node)) != 0)
      nodes.push_back(node);
  }
  return nodes;
}

std::vector<NodeId> NodeMonitor::list_disconnected_nodes() const {
  std::vector<NodeId> nodes;
  for (const NodeId node : get_own_nodes()) {
    const proto::NodeReport* report = find_report(node);
    if (report != nullptr && report->commit_index() != 0 &&
        (report_.connected_sites() & ~report->connected_sites()) != 0)
      nodes.push_back(node);
  }
  return nodes;
}

bool NodeMonitor::has_link_to_silent_site(NodeId node) const {
  const proto::NodeReport* report = find_report(node);
  return report != nullptr &&
         std::ranges::any_of(SiteSet::from_mask(get_linked_sites(*report)) &
                                 SiteSet::from_count(site_nodes_.size()),
                             [this](SiteId site) { return get_heard_nodes(site) == 0; });
}

LogIndex NodeMonitor::get_commit_index(NodeId node) const {
  const proto::NodeReport* report =
      node >= 1 && node <= members_.size() ? find_report(node) : nullptr;
  return report != nullptr ? report->commit_index() : 0;
}

const proto::NodeReport* NodeMonitor::find_report(NodeId node) const {
  if (node == address_.node) return &report_;
  const Member& member = members_[node - 1];
  return member.report && is_recent(member.report_time) && get_own_nodes().contains(node)
             ? &*member.report
             : nullptr;
}

bool NodeMonitor::is_connected(SiteId site, bool is_leader) const {
  if (site == address_.site) return false;
  if (is_leader) return failure_detector_.get_health(site) == txn::SiteHealth::healthy;
  const RemoteSite& remote = remote_sites_[site - 1];
  return is_recent(remote.heartbeat_time) &&
         (remote.heard_nodes & get_node_bit(address_.node)) != 0;
}

// A follower cannot see that heartbeats arrive late, as the leader can by their echoes. So it has a
// better link to a site only if the leader's link also fails the follower's test.
bool NodeMonitor::has_lost_site_of(const proto::NodeReport& follower) const {
  for (SiteId site = 1; site <= remote_sites_.size(); ++site) {
    if ((get_linked_sites(follower) & txn::get_site_bit(site)) != 0 &&
        !is_recent(remote_sites_[site - 1].two_way_time + max_report_lag)) {
      return true;
    }
  }
  return false;
}

void NodeMonitor::receive_report(NodeAddress source, proto::NodeReport report,
                                 TimePoint arrival_time) {
  if (source.site != address_.site) {
    if ((report.heard_nodes() & get_node_bit(address_.node)) != 0)
      remote_sites_[source.site - 1].probe_time = now_;
    return;
  }
  add_missing_links(report);
  round_trips_.record_report(source.node, arrival_time, report);
  Member& member = members_[source.node - 1];
  const bool has_restarted = member.report && member.report->incarnation() != report.incarnation();
  if (has_restarted && !member.is_lost && selector_) callbacks_.on_node_lost(source.node);
  member.report = std::move(report);
  member.report_time = now_;
}

void NodeMonitor::receive_heartbeat(SiteId source, const proto::Heartbeat& heartbeat) {
  RemoteSite& remote = remote_sites_[source - 1];
  remote.heartbeat_time = now_;
  remote.heard_nodes = heartbeat.heard_nodes();
  if ((remote.heard_nodes & get_node_bit(address_.node)) != 0) remote.two_way_time = now_;
}

void NodeMonitor::advance_time(TimePoint now, const raft::Status& status) {
  now_ += std::clamp(now - last_call_time_.value_or(now), Duration::zero(), 2 * sample_interval);
  last_call_time_ = now;
  voters_ = status.voters;
  if (status.role != raft::Role::leader) selector_.reset();
  const bool is_sample_due = now_ >= next_sample_time_;
  if (is_sample_due) {
    next_sample_time_ = find_next_time(sample_interval);
    update_leader_contact(status);
    update_report(status);
    update_site_loss(status.leader);
    if (status.role == raft::Role::leader) check_leadership();
    report_.set_requests_probes(selector_ && selector_->needs_probes());
  }
  if (is_sample_due || now_ >= next_report_time_) {
    const proto::NodeReport* leader = status.leader == 0 ? nullptr : find_report(status.leader);
    const bool is_probing_fast = !selector_ && leader != nullptr && leader->requests_probes();
    next_report_time_ = find_next_time(is_probing_fast ? fast_probe_interval : sample_interval);
    round_trips_.stamp_report(now, report_);
    send_reports(!selector_ && (is_probing_fast || now_ >= next_probe_time_));
  }
}

TimePoint NodeMonitor::find_next_time(Duration interval) const {
  return now_ + (find_next_multiple(*last_call_time_, interval) - *last_call_time_);
}

TimePoint NodeMonitor::get_next_deadline() const {
  if (!last_call_time_) return TimePoint{};
  return *last_call_time_ + (std::min(next_sample_time_, next_report_time_) - now_);
}

void NodeMonitor::update_leader_contact(const raft::Status& status) {
  if (status.leader != 0) was_last_follower_ = status.leader != address_.node;
  const NodeMask own_bit = get_node_bit(address_.node);
  // The nodes that this one hears, and that have not said that they do not hear it.
  NodeMask linked_nodes = get_heard_nodes(address_.site);
  for (const NodeId node : get_own_nodes()) {
    const proto::NodeReport* report = find_report(node);
    if (node != address_.node && report != nullptr && (report->heard_nodes() & own_bit) == 0) {
      linked_nodes &= ~get_node_bit(node);
    }
  }
  const bool has_contact =
      status.leader == address_.node
          ? is_majority(linked_nodes)
          : status.leader != 0 && (linked_nodes & get_node_bit(status.leader)) != 0;
  // Every way of losing contact is noticed a peer timeout late.
  if (has_contact) leader_contact_time_ = now_ - get_peer_timeout();
  report_.set_has_leader_contact(has_contact);
  // Twice that outlasts an election.
  const bool has_lost_leader = now_ - leader_contact_time_ >= 2 * get_peer_timeout();
  // Nodes that resume after an outage of the whole site report stale contact until their election.
  if (has_lost_leader && !can_others_serve())
    earliest_isolation_time_ = now_ + 2 * get_peer_timeout();
  is_isolated_ = has_lost_leader && now_ >= earliest_isolation_time_;
}

// If the whole site has no leader, its clients have no better node to go to, and keep their
// connections and their pending outcomes.
bool NodeMonitor::can_others_serve() const {
  const NodeMask other_nodes = get_own_nodes().get_mask() & ~get_node_bit(address_.node);
  if (!is_majority(other_nodes)) return false;
  for (const NodeId node : get_own_nodes()) {
    const proto::NodeReport* report = find_report(node);
    if (report != nullptr && report->has_leader_contact()) return true;
  }
  if (is_majority(get_heard_nodes(address_.site))) return false;
  bool hears_other_site = false;
  for (const RemoteSite& remote : remote_sites_) {
    if (!is_recent(remote.heartbeat_time)) continue;
    if (is_majority(remote.heard_nodes & other_nodes)) return true;
    hears_other_site = true;
  }
  // With no other site to ask, a leader or a starting node cannot tell its own isolation from the
  // loss of the others.
  return !hears_other_site && (remote_sites_.size() > 1 || was_last_follower_);
}

void NodeMonitor::update_report(const raft::Status& status) {
  const NodeMask heard_nodes = get_heard_nodes(address_.site);
  report_.set_heard_nodes(heard_nodes);
  const bool is_current = !status.is_recovering || (status.is_caught_up && is_standby_);
  const LogIndex durable_index = callbacks_.get_durable_index();
  if (std::exchange(durable_index_, durable_index) != durable_index ||
      durable_index >= status.commit_index)
    disk_progress_time_ = now_;
  const bool is_disk_stalled = now_ - disk_progress_time_ >= disk_stall_timeout;
  const LogIndex commit_index = is_disk_stalled ? durable_index : status.commit_index;
  report_.set_commit_index(is_current ? commit_index : LogIndex{});
  report_.set_is_held_down(now_ < hold_down_end_time_);
  const Duration mean_sync(report_.mean_sync_us());
  report_.set_mean_sync_us(
      (mean_sync + (callbacks_.get_sync_duration() - mean_sync) / sync_sample_divisor).count());

  for (const NodeId node : get_own_nodes()) {
    if (node == address_.node) continue;
    LinkLossMeter& loss = members_[node - 1].loss;
    loss.record_sample(callbacks_.read_link_counters({address_.site, node}),
                       (heard_nodes & get_node_bit(node)) != 0);
    *report_.mutable_node_links(node - 1) = loss.get_loss();
  }
  txn::SiteMask connected_sites = 0;
  txn::SiteMask linked_sites = 0;
  for (SiteId site = 1; site <= remote_sites_.size(); ++site) {
    if (is_recent(remote_sites_[site - 1].probe_time)) linked_sites |= txn::get_site_bit(site);
    const NodeId leader = failure_detector_.get_leader(site);
    if (leader == 0) continue;
    if (is_connected(site, status.role == raft::Role::leader))
      connected_sites |= txn::get_site_bit(site);
    RemoteSite& remote = remote_sites_[site - 1];
    if (std::exchange(remote.measured_leader, leader) != leader) remote.loss.reset();
    // Loss stalls a link for longer than the peer timeout now and then.
    remote.loss.record_sample(callbacks_.read_link_counters({site, leader}),
                              now_ - remote.heartbeat_time < txn::silence_timeout);
    *report_.mutable_site_links(site - 1) = remote.loss.get_loss();
  }
  report_.set_connected_sites(connected_sites);
  report_.set_linked_sites(linked_sites | connected_sites);
}

void NodeMonitor::update_site_loss(NodeId leader) {
  for (NodeId source = 1; leader != 0 && source <= members_.size(); ++source) {
    const proto::NodeReport* report = source == leader ? nullptr : find_report(source);
    for (NodeId destination = 1; report != nullptr && destination <= members_.size();
         ++destination) {
      if (destination != leader && report->node_links(destination - 1).is_lossy())
        site_loss_end_time_ = now_ + site_loss_duration;
    }
  }
}

Duration NodeMonitor::get_site_sync_duration() const {
  absl::InlinedVector<std::uint64_t, 5> durations_us;
  for (const NodeId node : voters_& get_own_nodes()) {
    if (const proto::NodeReport* report = find_report(node))
      durations_us.push_back(report->mean_sync_us());
  }
  std::ranges::sort(durations_us);
  const std::size_t index = voters_.size() / 2;
  return Duration(std::max<std::uint64_t>(report_.mean_sync_us(),
                                          index < durations_us.size() ? durations_us[index] : 0));
}

int NodeMonitor::get_timeout_factor() const {
  return now_ < site_loss_end_time_ ? lossy_timeout_factor : 1;
}

void NodeMonitor::check_leadership() {
  if (!selector_) selector_.emplace(address_);
  std::vector<const proto::NodeReport*> reports;
  for (const NodeId node : NodeSet::from_count(members_.size())) {
    reports.push_back(voters_.contains(node) ? find_report(node) : nullptr);
    const bool is_lost = (report_.heard_nodes() & get_node_bit(node)) == 0;
    if (!std::exchange(members_[node - 1].is_lost, is_lost) && is_lost)
      callbacks_.on_node_lost(node);
  }
  selector_->set_regions(home_nodes_, get_round_trip_time());
  const std::optional<Successor> successor =
      selector_->select_successor(reports, voters_, callbacks_.get_sync_duration(), now_);
  if (!successor || now_ < next_transfer_time_) return;
  if (successor->cause == Successor::Cause::connections &&
      !has_lost_site_of(*reports[successor->node - 1]))
    return;
  if (!callbacks_.transfer_leadership(*successor)) return;
  next_transfer_time_ = now_ + transfer_retry_interval;
  if (successor->cause != Successor::Cause::speed) return;
  const bool is_repeated = now_ < hold_down_end_time_ + max_hold_down_duration;
  hold_down_duration_ = std::clamp(is_repeated ? 2 * hold_down_duration_ : 0s,
                                   min_hold_down_duration, max_hold_down_duration);
  hold_down_end_time_ = now_ + hold_down_duration_;
}

void NodeMonitor::send_reports(bool includes_probes) {
  for (const NodeId node : get_own_nodes()) {
    if (node != address_.node) callbacks_.send_report({address_.site, node}, report_);
  }
  if (!includes_probes) return;
  next_probe_time_ = find_next_time(2 * sample_interval);
  for (SiteId site = 1; site <= remote_sites_.size(); ++site) {
    if (site == address_.site) continue;
    proto::NodeReport probe;
    probe.set_heard_nodes(get_heard_nodes(site));
    // If both leaders are cut off, only their followers' probes show that the sites have a link.
    // The delay outlasts a start or an election, after which their connections would be idle.
    const bool probes_all_nodes =
        now_ - remote_sites_[site - 1].two_way_time >= 2 * get_peer_timeout() &&
        now_ - start_time_ >= 2 * get_peer_timeout();
    for (const NodeId node : site_nodes_[site - 1]) {
      if (probes_all_nodes || node == failure_detector_.get_leader(site))
        callbacks_.send_report({site, node}, probe);
    }
  }
}

}  // namespace interlock::site
