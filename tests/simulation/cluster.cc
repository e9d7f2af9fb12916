#include "simulation/cluster.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "txn/protocol.h"

namespace interlock::simulation {
namespace {

// After a fault, a site has this long to elect a leader and to reach the others again.
Duration get_recovery_allowance(const Scenario& scenario) {
  // A takeover waits for a lease, and a fenced primary for the withdrawal of a candidate.
  if (scenario.has_standby) return 8s + 10 * scenario.max_round_trip;
  return 3s + (scenario.has_survival() ? 10 * scenario.max_round_trip : 0s);
}

}  // namespace

Cluster::Cluster(Context& context, const Scenario& scenario)
    : context_(context),
      scenario_(scenario),
      network_(context, scenario, [this](Network::Link link, proto::PeerMessage message) {
        const std::unique_ptr<Process>& process = nodes_.at(link.second).process;
        if (process) process->receive_message(link.first, std::move(message));
      }) {
  kv::Topology& topology = topologies_[0] = kv::Topology::make_founding(scenario.node_counts);
  for (const auto [site, node] : topology.list_nodes()) {
    topology.get_site(site).nodes[node - 1].endpoints = {
        fmt::format("site{}-node{}.invalid", site, node), 1, 2, 3};
    if (scenario.has_survival())
      topology.get_site(site).nodes[node - 1].region = scenario.node_regions[site - 1][node - 1];
  }
  if (scenario.has_survival())
    topology.survival = scenario.has_standby ? kv::Survival::standby : kv::Survival::voters;
  add_nodes();
}

void Cluster::add_nodes() {
  const kv::Topology& topology = get_topology();
  for (const NodeAddress address :
       topology.list_nodes(kv::NodeState::joining, kv::NodeState::removed)) {
    if (nodes_.contains(address)) continue;
    network_.add_node(address, topology.find_node(address)->region);
    Node& node = nodes_.emplace(address, Node{{address, Clock(context_)}}).first->second;
    node.machine.cluster_file = topology;
    // `interlock bootstrap` initializes the nodes of a new site.
    if (topology.get_site(address.site).is_added &&
        address.node <= topology.get_site(address.site).founding_node_count)
      node.machine.disk.log.hard_state.is_initialized = true;
    if (topology.epoch > 0) continue;
    node.machine.disk.log.hard_state.is_initialized = true;
    node.machine.supported_version = scenario_.initial_version;
    start_node(node);
  }
}

void Cluster::observe_topology(Node& node, const kv::Topology& topology) {
  const NodeAddress address = node.machine.address;
  if (topology.is_removed(address)) {
    node.machine.disk.has_removal_marker = true;
    context_.loop.schedule_task(1ms, [this, &node] { stop_node(node); });
  }
  // In a cluster of one site, a group of old disks can commit epochs of its own.
  if (ignored_nodes_.contains(address) && scenario_.get_site_count() == 1) return;
  const bool is_newest = topology.epoch > get_topology().epoch;
  if (is_newest && scenario_.has_standby && topology.survival != get_topology().survival)
    term_change_deadline_ = context_.get_time() + get_recovery_allowance(scenario_);
  if (is_newest) check_added_nodes(topology);
  if (topologies_.emplace(topology.epoch, topology).first->second != topology) {
    throw Violation("diverged topology: {} has another content for epoch={}", address,
                    topology.epoch);
  }
  if (!is_newest) return;
  const SiteId site = topology.find_changing_site();
  context_.trace_event("TOPOLOGY epoch={}: changing site={} {} {}", topology.epoch, site,
                       site == 0 ? "" : kv::get_state_name(topology.get_site(site).state),
                       site == 0 ? "" : topology.get_site(site).describe_nodes());
  if (site == 0) ++context_.statistics["node changes finished"];
  add_nodes();
  if (topology_observer_) topology_observer_(node);
}

void Cluster::check_added_nodes(const kv::Topology& next) const {
  for (const NodeAddress address :
       get_topology().list_nodes(kv::NodeState::joining, kv::NodeState::joining)) {
    if (next.find_node(address)->state == kv::NodeState::active && !nodes_.at(address).has_started)
      throw Violation("empty replacement: {} is active, but has never started", address);
  }
}

bool Cluster::has_been_leaving(NodeAddress address) const {
  return std::ranges::any_of(topologies_, [&](const auto& entry) {
    const kv::Topology::Node* node = entry.second.find_node(address);
    return node != nullptr && node->state >= kv::NodeState::leaving;
  });
}

bool Cluster::is_removed_standby(NodeAddress address) {
  const kv::Topology& topology = get_topology();
  const Node* leader = find_leader(address.site);
  return scenario_.has_standby && topology.is_removed(address) && leader != nullptr &&
         topology.are_in_different_regions(address, leader->machine.address);
}

std::vector<Node*> Cluster::get_site_nodes(SiteId site) {
  std::vector<Node*> nodes;
  for (auto& [address, node] : nodes_) {
    if (address.site == site) nodes.push_back(&node);
  }
  return nodes;
}

Node* Cluster::find_leader(SiteId site) {
  if (scenario_.has_standby) {
    const auto get_rank = [](const Node* node) {
      const site::ReplicaStatus status =
          node->process ? node->process->get_status() : site::ReplicaStatus();
      return std::tuple(status.raft.role == raft::Role::leader, status.is_serving,
                        status.raft.term);
    };
    Node* best = std::ranges::max(get_site_nodes(site), {}, get_rank);
    return std::get<0>(get_rank(best)) ? best : nullptr;
  }
  const std::map<Term, NodeId>& leaders = site_histories_[site].leaders;
  if (leaders.empty()) return nullptr;
  Node& node = nodes_.at({site, leaders.rbegin()->second});
  const bool is_leader = node.process && node.process->get_status().raft.role == raft::Role::leader;
  return is_leader ? &node : nullptr;
}

void Cluster::start_node(Node& node) {
  if (node.process || node.machine.disk.has_removal_marker) return;
  node.has_started = true;
  context_.trace_event("{} starts", node.machine.address);
  for (auto& [epoch, history] : site_histories_[node.machine.address.site].epochs)
    history.checked_indexes.erase(node.machine.address.node);
  node.process = std::make_unique<Process>(
      context_, scenario_, network_, node.machine,
      [this, &node] {
        if (!ignored_nodes_.contains(node.machine.address)) check_raft_invariants(node);
        if (scenario_.has_upgrade) check_cluster_version(node);
      },
      [this, &node](const kv::Topology& topology) { observe_topology(node, topology); });
}

void Cluster::stop_node(Node& node) {
  if (node.process) context_.trace_event("{} stops", node.machine.address);
  node.process.reset();
}

bool Cluster::has_converged() {
  return std::ranges::all_of(nodes_, [this](const auto& entry) {
    if (get_topology().is_removed(entry.first)) return true;
    const std::unique_ptr<Process>& process = entry.second.process;
    const Node* leader = find_leader(entry.first.site);
    return process && leader != nullptr && process->get_status().is_serving &&
           process->get_rows() == leader->process->get_rows();
  });
}

void Cluster::record_fault(SiteId site, SiteId other_site, TimePoint end_time) {
  TimePoint& recorded = fault_end_times_[std::minmax(site, other_site)];
  recorded = std::max(recorded, end_time);
  const TimePoint now = context_.get_time();
  // Under survival standby, a takeover or a restart needs every other site. So faults that overlap
  // end together.
  if (scenario_.has_standby) {
    auto open_ends = std::views::values(fault_end_times_) | std::views::filter([&](TimePoint time) {
                       return time + get_recovery_allowance(scenario_) >= now;
                     });
    if (!open_ends.empty()) std::ranges::fill(open_ends, std::ranges::max(open_ends));
  }
  if (disturbances_.empty() || disturbances_.back().end_time < now)
    disturbances_.push_back({now, now});
  TimePoint& disturbance_end_time = disturbances_.back().end_time;
  disturbance_end_time =
      std::max(disturbance_end_time, end_time + get_recovery_allowance(scenario_));
}

TimePoint Cluster::find_last_undisturbed_time(TimePoint time) const {
  const auto next = std::ranges::lower_bound(disturbances_, time, {}, &Disturbance::end_time);
  return next == disturbances_.end() ? time : std::min(time, next->start_time);
}

bool Cluster::is_version_active(ClusterVersion version) const {
  return std::ranges::all_of(nodes_, [&](const auto& entry) {
    if (get_topology().is_removed(entry.first)) return true;
    return entry.second.process && entry.second.process->get_status().cluster_version == version;
  });
}

void Cluster::check_cluster_version(const Node& node) const {
  const ClusterVersion version = node.process->get_status().cluster_version;
  for (const auto& [address, other] : nodes_) {
    if (other.machine.supported_version >= version) continue;
    throw Violation("early activation: {} is at cluster version {}, which {} does not support",
                    node.machine.address, to_integer(version), address);
  }
}

bool Cluster::may_await_acceptance(SiteId site, TimePoint time) {
  const Node* leader = find_leader(site);
  if (leader == nullptr) return false;
  std::vector<Node*> nodes = get_site_nodes(site);
  std::erase_if(nodes, [voters = leader->process->get_status().raft.voters](const Node* node) {
    return !voters.contains(node->machine.address.node);
  });
  const auto proven_count = std::ranges::count_if(
      nodes, [](const Node* node) { return node->machine.has_own_position_record(); });
  return 2 * proven_count < std::ssize(nodes) &&
         std::ranges::none_of(
             get_topology().get_data_sites() - SiteSet{site},
             [&](SiteId other) { return is_undisturbed_since(site, other, time); });
}

bool Cluster::is_undisturbed_since(SiteId site, SiteId other_site, TimePoint time) const {
  const auto is_undisturbed = [&](SiteId first, SiteId second) {
    const auto entry = fault_end_times_.find(std::minmax(first, second));
    return entry == fault_end_times_.end() ||
           entry->second + get_recovery_allowance(scenario_) < time;
  };
  // Under survival standby, a site that reaches no other stops.
  const auto has_witness = [&](SiteId source) {
    return !scenario_.has_standby ||
           std::ranges::any_of(get_topology().get_sites(), [&](SiteId witness) {
             return witness != source && is_undisturbed(witness, witness) &&
                    is_undisturbed(source, witness);
           });
  };
  return has_witness(site) && has_witness(other_site) && is_undisturbed(site, site) &&
         is_undisturbed(other_site, other_site) && is_undisturbed(site, other_site);
}

// A disk that has an entry of the node's current term has the leader's log up to that entry.
void Cluster::report_commits(const Node& node, const raft::Status& status) {
  const support::LogContents& log = node.machine.disk.log;
  if (log.entries.empty() || log.entries.back().term != status.term) return;
  SiteHistory& history = site_histories_[node.machine.address.site];
  // A takeover can log a commit again, at another index.
  auto& [scanned_term, node_index] = history.scanned_positions[node.machine.address.node];
  if (std::exchange(scanned_term, status.term) != status.term || node_index < log.first_index)
    node_index = log.first_index;
  LogIndex& index = scenario_.has_standby ? node_index : history.next_reported_index;
  for (; index <= status.commit_index && log.find_entry(index) != nullptr; ++index) {
    const auto& payload = log.find_entry(index)->payload;
    proto::EntryPayload entry;
    if (!payload || !entry.ParseFromString(*payload)) continue;
    for (proto::Record& record : *entry.mutable_records()) {
      const TransactionId prepared_id{record.prepare().transaction_id()};
      if (record.has_prepare() && get_home_site(prepared_id) == node.machine.address.site)
        history.home_writes[prepared_id] = record.prepare().writes();
      if (!record.has_commit()) continue;
      const auto writes = history.home_writes.find(TransactionId{record.commit().transaction_id()});
      if (writes != history.home_writes.end()) record.mutable_commit()->set_writes(writes->second);
      commit_observer_(record.commit());
    }
  }
}

void Cluster::check_raft_invariants(Node& node) {
  const NodeAddress address = node.machine.address;
  const raft::Status status = node.process->get_status().raft;
  SiteHistory& history = site_histories_[address.site];

  // A group on old disks repeats terms, but its leader never serves. A takeover loses the entries
  // that no site has witnessed.
  if (status.role == raft::Role::leader &&
      (!scenario_.has_standby || node.process->get_status().is_serving)) {
    const auto [entry, is_new] = history.leaders.emplace(status.term, address.node);
    if (entry->second != address.node) {
      throw Violation("two leaders: {} and node {} lead term={}", address, entry->second,
                      status.term);
    }
    if (is_new) ++context_.statistics["elections"];
    if (is_new && election_observer_) election_observer_(node);
  }

  if (commit_observer_) report_commits(node, status);

  // The disk may still hold entries that a queued write replaces, so only an idle log is compared.
  const support::LogContents& log = node.machine.disk.log;
  if (!scenario_.checks_invariants || !node.process->is_log_synced()) return;
  // Under survival standby, only the groups of one takeover epoch whose leaders serve share a log.
  // A node without an entry of its current term may still have the log of an earlier epoch.
  if (scenario_.has_standby) {
    if (log.entries.empty() || log.entries.back().term != status.term) return;
    // A deposed group can repeat the term. Its nodes recover once they hear the serving leader.
    if (!status.is_caught_up) return;
    const auto leader = nodes_.find({address.site, status.leader});
    if (leader == nodes_.end() || !leader->second.process) return;
    const site::ReplicaStatus leader_status = leader->second.process->get_status();
    if (!leader_status.is_serving || leader_status.raft.role != raft::Role::leader ||
        leader_status.raft.term != status.term)
      return;
  }
  const std::uint64_t epoch = scenario_.has_standby ? txn::get_takeover_epoch(status.term) : 0;
  EpochHistory& epoch_history = history.epochs[epoch];
  LogIndex& index = epoch_history.checked_indexes[address.node];
  for (index = std::max(index, log.first_index); index <= status.commit_index; ++index) {
    const raft::LogEntry* entry = log.find_entry(index);
    if (entry == nullptr) break;
    const Term term = epoch_history.committed_terms.emplace(index, entry->term).first->second;
    if (term != entry->term) {
      throw Violation(
          "diverged logs: {} committed index={} with term={}, another node with term={}", address,
          index, entry->term, term);
    }
  }
}

}  // namespace interlock::simulation
