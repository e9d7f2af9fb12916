#include "simulation/fault_injector.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "kv/survival.h"

namespace interlock::simulation {
namespace {

constexpr Duration expected_graceful_stop_duration = 3s;
constexpr Duration max_leader_isolation = 1400ms;
constexpr Duration max_handover_delay = 1s;  // After the end of the cut that causes it.
constexpr Duration upgrade_poll_interval = 500us;

bool is_stopping(const Node& node) { return node.process && node.process->is_stopping(); }

}  // namespace

FaultInjector::FaultInjector(Context& context, const Scenario& scenario, Cluster& cluster)
    : context_(context), scenario_(scenario), cluster_(cluster) {
  cluster.set_election_observer([this](Node& node) {
    excuse_handover(node);
    isolate_new_leader(node);
  });
  cluster.set_topology_observer(std::bind_front(&FaultInjector::observe_new_epoch, this));
  cluster.get_network().set_send_observer(std::bind_front(&FaultInjector::observe_message, this));
}

Task<> FaultInjector::inject_faults(TimePoint end_time) {
  end_time_ = end_time;
  const std::vector<FaultKind>& kinds = scenario_.fault_kinds;
  const bool needs_copies = std::ranges::count(kinds, FaultKind::restore_old_disk) > 0;
  while (!kinds.empty()) {
    for (const auto& [address, node] : cluster_.get_nodes()) {
      std::vector<DiskCopy>& copies = disk_copies_[address];
      if (needs_copies && (copies.empty() || context_.random.draw_chance(0.3))) {
        const NodeId last_node = cluster_.get_topology().get_site(address.site).nodes.size();
        copies.push_back({node.machine.disk, may_be_only_voter(address) ? last_node : NodeId{0}});
      }
    }
    const Duration interval = context_.draw_exponential(scenario_.mean_fault_interval);
    if (context_.get_time() + interval >= end_time) break;
    co_await context_.sleep_for(interval);
    const SiteId site_count = get_site_count();
    const SiteId site = 1 + context_.random.draw_below(site_count);
    if (context_.random.draw_chance(0.5)) {
      ++waiting_fault_count_;
      continue;
    }
    do {
      const SiteId other_site = 1 + (site + context_.random.draw_below(2)) % site_count;
      inject_fault(draw_fault_kind(), draw_node(site), other_site);
    } while (context_.random.draw_chance(0.2));
  }
  while (std::ranges::any_of(cluster_.get_nodes() | std::views::values, is_stopping) ||
         context_.get_time() <=
             std::max({end_time, last_fault_end_time_, cluster_.get_network().get_quiet_time()})) {
    co_await context_.sleep_for(100ms);
  }
  context_.trace_event("all faults have ended");
}

FaultKind FaultInjector::draw_fault_kind() {
  return scenario_.fault_kinds[context_.random.draw_below(scenario_.fault_kinds.size())];
}

void FaultInjector::observe_message(Network::Link link, const proto::PeerMessage& message) {
  if (waiting_fault_count_ == 0 || context_.get_time() >= end_time_) return;
  const proto::SiteMessage& body = message.site();
  const bool is_protocol_step = !body.executes().empty() || !body.execute_replies().empty() ||
                                !body.decisions().empty() || message.gateway_reply().has_round();
  if (!is_protocol_step || !context_.random.draw_chance(0.3)) return;
  --waiting_fault_count_;
  if (context_.random.draw_chance(0.3)) std::swap(link.first, link.second);
  schedule_fault(link.first, link.second.site, 2ms);
}

void FaultInjector::observe_new_epoch(Node& reporter) {
  Random& random = context_.random;
  if (scenario_.fault_kinds.empty() || context_.get_time() >= end_time_ || !random.draw_chance(0.3))
    return;
  const SiteId changing_site = cluster_.get_topology().find_changing_site();
  const Node& node =
      changing_site == 0 || random.draw_chance(0.3) ? reporter : draw_node(changing_site);
  const SiteId other_site = 1 + random.draw_below(get_site_count());
  schedule_fault(node.machine.address, other_site, random.draw_chance(0.4) ? 2ms : 1s);
}

void FaultInjector::schedule_fault(NodeAddress address, SiteId other_site, Duration max_delay) {
  const Duration delay = context_.draw_duration(10us, max_delay);
  last_fault_end_time_ = std::max(last_fault_end_time_, context_.get_time() + delay);
  context_.loop.schedule_task(delay, [this, address, other_site] {
    inject_fault(draw_fault_kind(), cluster_.get_nodes().at(address), other_site);
  });
}

bool FaultInjector::may_be_only_voter(NodeAddress address) const {
  const kv::Topology::Site& site = cluster_.get_topology().get_site(address.site);
  return site.get_target_voters() == NodeSet{address.node} ||
         site.get_nodes(kv::NodeState::active, kv::NodeState::leaving) == NodeSet{address.node};
}

void FaultInjector::inject_fault(FaultKind kind, Node& node, SiteId other_site) {
  Random& random = context_.random;
  const SiteId site = node.machine.address.site;
  const std::vector<Node*> site_nodes = cluster_.get_site_nodes(site);
  const Duration max_duration = scenario_.max_fault_duration;
  const Duration duration = context_.draw_duration(
      random.draw_chance(0.3) ? Duration(2ms) : max_duration / 5, max_duration);

  switch (kind) {
    case FaultKind::crash_node:
      return crash_node(node, duration);
    case FaultKind::crash_site:
      for (Node* member : site_nodes) crash_node(*member, context_.draw_duration(1ms, duration));
      return;
    case FaultKind::crash_cluster:
      for (auto& [address, member] : cluster_.get_nodes()) {
        crash_node(member, context_.draw_duration(1ms, duration));
      }
      return;
    case FaultKind::stop_node_gracefully:
      return stop_node_gracefully(node, duration);
    case FaultKind::restore_old_disk:
    case FaultKind::erase_disk:
      return replace_disk(node, kind == FaultKind::erase_disk, duration);
    case FaultKind::pause_node:
      return pause_node(node, duration);
    case FaultKind::pause_site:
      for (Node* member : site_nodes) pause_node(*member, duration);
      return;
    case FaultKind::isolate_node:
      record_node_fault("isolate node", node, duration);
      cut_links({&node}, site_nodes, duration);
      // A deposed leader that other sites still reach is the harder case.
      if (other_site != site && random.draw_chance(0.3)) {
        cut_links({&node}, cluster_.get_site_nodes(other_site), duration);
      }
      return;
    case FaultKind::cut_node_link: {
      record_node_fault("cut one link of node", node, duration);
      Node& peer = draw_node(random.draw_chance(0.6) ? site : other_site);
      if (peer.machine.address.site != site) {
        TimePoint& end_time = link_cut_end_times_[peer.machine.address];
        end_time = std::max(end_time, context_.get_time() + duration);
      }
      return cut_links({&node}, {&peer}, duration);
    }
    case FaultKind::isolate_site:
    case FaultKind::cut_site_link:
      for (SiteId peer = 1; peer <= get_site_count(); ++peer) {
        if (peer == site || (kind == FaultKind::cut_site_link && peer != other_site)) continue;
        record_fault("cut site link", site, peer, duration);
        cut_links(site_nodes, cluster_.get_site_nodes(peer), duration);
      }
      return;
    case FaultKind::degrade_site_network:
      return degrade_links(site, site, duration);
    case FaultKind::degrade_wide_area_network:
      return degrade_links(site, other_site, duration);
    case FaultKind::slow_disk:
      record_node_fault("slow disk", node, duration + 3s);
      for (Node* member : random.draw_chance(0.5) ? site_nodes : std::vector{&node}) {
        member->machine.slow_down_disk(20ms, 1500ms, context_.get_time() + duration);
      }
      return;
    case FaultKind::throttle_disk: {
      record_node_fault("throttle disk", node, duration + 1s);
      const Duration latency = context_.draw_duration(10ms, 300ms);
      return node.machine.slow_down_disk(latency, latency, context_.get_time() + duration);
    }
    case FaultKind::cut_node_from_other_sites:
      record_node_fault("cut node from other sites", node, duration);
      for (SiteId peer = 1; peer <= get_site_count(); ++peer) {
        if (peer != site) cut_links({&node}, cluster_.get_site_nodes(peer), duration);
      }
      return;
    case FaultKind::cut_leader_link: {
      Node* leader = cluster_.find_leader(site);
      Node* other_leader = cluster_.find_leader(other_site);
      if (leader == nullptr || other_leader == nullptr) return;
      // Either leader may hand over.
      for (const Node* affected : {leader, other_leader})
        record_node_fault("cut link between leaders", *affected, duration);
      return cut_links({leader}, {other_leader}, duration);
    }
    case FaultKind::lose_node_packets:
      record_node_fault("lose packets of node", node, duration + 1s);
      for (SiteId peer = 1; peer <= get_site_count(); ++peer) {
        add_link_faults({&node}, cluster_.get_site_nodes(peer), {.retransmission_probability = 0.1},
                        /*is_one_way=*/false, duration);
      }
      return;
    case FaultKind::jump_clock:
    case FaultKind::skew_clock:
      return change_clock(node, kind, duration);
    case FaultKind::isolate_new_leaders:
      remaining_isolation_counts_[site] = 2 + random.draw_below(6);
      return isolate_new_leader(node);
    case FaultKind::hide_lock_loss:
      // The auditor, at the last site, is the client most likely to hold a lock at site 1.
      if (random.draw_chance(0.7)) return hide_lock_loss(1, get_site_count());
      return hide_lock_loss(site, other_site);
  }
}

Node& FaultInjector::draw_node(SiteId site) {
  Node* leader = cluster_.find_leader(site);
  if (leader != nullptr && context_.random.draw_chance(0.5)) return *leader;
  std::vector<Node*> nodes = cluster_.get_site_nodes(site);
  std::erase_if(nodes, [this](const Node* node) {
    return !node->process && cluster_.get_topology().is_removed(node->machine.address);
  });
  if (nodes.empty()) return *cluster_.get_site_nodes(site).front();
  return *nodes[context_.random.draw_below(nodes.size())];
}

void FaultInjector::record_fault(std::string_view name, SiteId site, SiteId other_site,
                                 Duration duration) {
  context_.trace_event("FAULT {}: sites {} and {}, {} ms", name, site, other_site,
                       to_milliseconds(duration));
  ++context_.statistics[fmt::format("fault: {}", name)];
  last_fault_end_time_ = std::max(last_fault_end_time_, context_.get_time() + duration);
  cluster_.record_fault(site, other_site, context_.get_time() + duration);
}

void FaultInjector::record_node_fault(std::string_view name, const Node& node, Duration duration) {
  context_.trace_event("the next fault affects {}", node.machine.address);
  record_fault(name, node.machine.address.site, node.machine.address.site, duration);
}

// A leader that is leaving, is outside the home region, or has lost a link to another site, may
// hand over, which aborts its site's transactions. Unless it does, its site must stay available.
void FaultInjector::excuse_handover(const Node& new_leader) {
  const SiteId site = new_leader.machine.address.site;
  const NodeAddress previous{site,
                             std::exchange(last_leaders_[site], new_leader.machine.address.node)};
  const auto cut = link_cut_end_times_.find(previous);
  const bool is_cut =
      cut != link_cut_end_times_.end() && context_.get_time() <= cut->second + max_handover_delay;
  const kv::Topology& topology = cluster_.get_topology();
  const kv::Topology::Node* previous_node = topology.find_node(previous);
  const bool returns_home = previous_node != nullptr &&
                            previous_node->region != kv::get_home_region(topology.get_site(site));
  if (is_cut || returns_home || cluster_.has_been_leaving(previous)) {
    cluster_.record_fault(site, site, context_.get_time());
  }
}

Task<> FaultInjector::upgrade_nodes() {
  std::vector<Node*> nodes;
  for (auto& [address, node] : cluster_.get_nodes()) {
    const auto index = static_cast<std::ptrdiff_t>(context_.random.draw_below(nodes.size() + 1));
    nodes.insert(nodes.begin() + index, &node);
  }
  // The new version usually becomes active while the load still runs.
  const Duration mean_interval = scenario_.load_duration / (2 * std::ssize(nodes));
  for (Node* node : nodes) {
    co_await context_.sleep_for(context_.draw_exponential(mean_interval));
    const Duration downtime = context_.draw_duration(2 * upgrade_poll_interval, 300ms);
    if (context_.random.draw_chance(0.7)) {
      stop_node_gracefully(*node, downtime);
    } else {
      crash_node(*node, downtime);
    }
    while (node->process) co_await context_.sleep_for(upgrade_poll_interval);
    node->machine.supported_version = latest_cluster_version;
  }
  while (context_.get_time() < end_time_) {
    co_await context_.sleep_for(100ms);
    if (!cluster_.is_version_active(latest_cluster_version)) continue;
    ++context_.statistics["upgrades under load"];
    break;
  }
}

void FaultInjector::crash_node(Node& node, Duration duration) {
  if (!node.process) return;
  record_node_fault("crash", node, duration);
  node.process.reset();
  if (context_.random.draw_chance(0.5)) node.machine.reboot();
  context_.loop.schedule_task(duration, [this, &node] { cluster_.start_node(node); });
}

void FaultInjector::stop_node_gracefully(Node& node, Duration duration) {
  if (!node.process || node.process->is_stopping()) return;
  record_node_fault("graceful stop", node, expected_graceful_stop_duration);
  node.process->stop_gracefully([this, &node, duration] {
    context_.loop.schedule_task(1ms, [this, &node, duration] {
      if (is_stopping(node)) crash_node(node, duration);
    });
  });
}

void FaultInjector::replace_disk(Node& node, bool is_empty, Duration duration) {
  const NodeAddress address = node.machine.address;
  Node*& previous = replaced_disk_nodes_[address.site];
  const bool is_other_disk_behind =
      previous != nullptr && previous != &node &&
      (!previous->process || previous->process->get_status().raft.is_recovering);
  if (may_be_only_voter(address) || is_other_disk_behind) return;
  previous = &node;
  crash_node(node, duration);
  record_node_fault(is_empty ? "empty disk" : "old disk", node, duration);
  const std::vector<DiskCopy>& copies = disk_copies_[address];
  node.machine.disk = Disk();
  if (is_empty || copies.empty()) return;
  const DiskCopy& copy = copies[context_.random.draw_below(copies.size())];
  if (copy.last_node != 0) {
    // An only voter may reach nobody. Then only a later voter in its file shows that it is old.
    const kv::Topology& topology = cluster_.get_topology();
    const NodeSet voters = topology.get_site(address.site).get_nodes(kv::NodeState::active);
    if (voters.get_max() <= copy.last_node || topology.is_removed(address)) return;
    node.machine.cluster_file = topology;
  }
  node.machine.disk = copy.disk;
}

void FaultInjector::pause_node(Node& node, Duration duration) {
  if (!node.process || node.process->is_paused()) return;
  record_node_fault("pause", node, duration);
  node.pause_end_time = context_.get_time() + duration;
  node.pause_duration += duration;
  node.process->pause_until(node.pause_end_time);
}

void FaultInjector::change_clock(Node& node, FaultKind kind, Duration duration) {
  const auto notify_process = [&node] {
    if (node.process) node.process->notify_clock_changed();
  };
  if (kind == FaultKind::jump_clock) {
    record_node_fault("clock jump", node, 1ms);
    node.machine.clock.jump_forward(context_.draw_duration(10ms, 100s));
  } else {
    record_node_fault("clock drift", node, duration);
    node.machine.clock.set_rate(draw_choice(context_.random, {0.05, 0.5, 0.9, 1.1, 2.0, 10.0}));
    context_.loop.schedule_task(duration, [&node, notify_process] {
      node.machine.clock.set_rate(1);
      notify_process();
    });
  }
  notify_process();
}

// Leaders that replicate only part of their log produce the histories of the Raft paper's Figure 8.
void FaultInjector::isolate_new_leader(Node& node) {
  std::uint64_t& remaining_count = remaining_isolation_counts_[node.machine.address.site];
  if (remaining_count == 0 || context_.get_time() >= end_time_) return;
  --remaining_count;
  const Duration delay = context_.random.draw_chance(0.5)
                             ? Duration(0)
                             : context_.draw_duration(1ms, 5ms + 3 * scenario_.max_disk_latency);
  record_node_fault("isolate new leader", node, delay + max_leader_isolation);
  add_link_faults({&node}, cluster_.get_site_nodes(node.machine.address.site),
                  {.loss_probability = 0.3}, /*is_one_way=*/true, delay);
  context_.loop.schedule_task(delay, [this, &node] {
    isolate_until_replaced(node, context_.get_time() + max_leader_isolation);
  });
}

void FaultInjector::isolate_until_replaced(Node& node, TimePoint end_time) {
  const SiteId site = node.machine.address.site;
  const Node* leader = cluster_.find_leader(site);
  const Duration step = 20ms;
  if ((leader != nullptr && leader != &node) || context_.get_time() + step > end_time) return;
  add_link_faults({&node}, cluster_.get_site_nodes(site), {.loss_probability = 1},
                  /*is_one_way=*/false, step + 1us);
  context_.loop.schedule_task(step,
                              [this, &node, end_time] { isolate_until_replaced(node, end_time); });
}

// `site` loses its unprepared locks, while `other_site` hears nothing from it but does not yet
// consider it unreachable. Only leases protect the transactions of `other_site` then.
void FaultInjector::hide_lock_loss(SiteId site, SiteId other_site) {
  Node* leader = cluster_.find_leader(site);
  if (leader == nullptr || site == other_site) return;
  const Duration duration = 2500ms;
  record_fault("hide a loss of locks", site, other_site, duration);
  add_link_faults(cluster_.get_site_nodes(site), cluster_.get_site_nodes(other_site),
                  {.hold_until = context_.get_time() + duration}, /*is_one_way=*/true, duration);
  crash_node(*leader, 1ms);
}

void FaultInjector::add_link_faults(const std::vector<Node*>& sources,
                                    const std::vector<Node*>& destinations, const LinkFault& fault,
                                    bool is_one_way, Duration duration) {
  for (const Node* source : sources) {
    for (const Node* destination : destinations) {
      if (source == destination) continue;
      const NodeAddress from = source->machine.address;
      const NodeAddress to = destination->machine.address;
      cluster_.get_network().add_fault({from, to}, fault, duration);
      if (!is_one_way) cluster_.get_network().add_fault({to, from}, fault, duration);
    }
  }
}

void FaultInjector::cut_links(std::vector<Node*> first, std::vector<Node*> second,
                              Duration duration) {
  Random& random = context_.random;
  const LinkFault fault = random.draw_chance(0.6)
                              ? LinkFault{.loss_probability = 1}
                              : LinkFault{.hold_until = context_.get_time() + duration};
  if (random.draw_chance(0.5)) std::swap(first, second);
  const bool is_one_way = random.draw_chance(0.35);
  context_.trace_event("cut from {} to {}: one_way={} loss={}", first[0]->machine.address,
                       second[0]->machine.address, is_one_way, fault.loss_probability);
  add_link_faults(first, second, fault, is_one_way, duration);
}

void FaultInjector::degrade_links(SiteId site, SiteId other_site, Duration duration) {
  Random& random = context_.random;
  const LinkFault fault{.loss_probability = draw_choice(random, {0.0, 0.02, 0.2}),
                        .repeat_probability = draw_choice(random, {0.0, 0.1, 0.5}),
                        .delay_probability = draw_choice(random, {0.0, 0.1, 0.5}),
                        .max_delay = draw_choice<Duration>(random, {20ms, 500ms, 5s})};
  record_fault("lose, delay and repeat messages", site, other_site, duration + fault.max_delay);
  add_link_faults(cluster_.get_site_nodes(site), cluster_.get_site_nodes(other_site), fault,
                  /*is_one_way=*/site == other_site, duration);
}

}  // namespace interlock::simulation
