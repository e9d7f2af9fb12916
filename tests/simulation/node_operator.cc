#include "simulation/node_operator.h"

#include <algorithm>
#include <utility>

#include "base/error_codes.h"
#include "kv/survival.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr Duration removed_node_exit_timeout = 5s;

template <typename Id>
Id draw_member(Random& random, IdSet<Id> ids) {
  auto member = ids.begin();
  std::advance(member, random.draw_below(ids.size()));
  return *member;
}

}  // namespace

std::string format_node_list(std::uint64_t epoch, std::size_t node_count,
                             std::span<const kv::RegionId> regions) {
  std::vector<std::string> nodes(node_count);
  for (int number = 1; std::string & node : nodes) {
    const std::string region =
        regions.empty() ? "" : fmt::format(R"(,"region":{})", regions[number - 1]);
    node =
        fmt::format(R"({{"host":"epoch{}-{}.invalid","sql_port":1,"peer_port":2,"http_port":3{}}})",
                    epoch, number++, region);
  }
  return fmt::format("'[{}]'", fmt::join(nodes, ","));
}

NodeOperator::NodeOperator(Context& context, const Scenario& scenario, Cluster& cluster)
    : context_(context),
      scenario_(scenario),
      cluster_(cluster),
      cancel_probability_(draw_choice(context.random, {0.0, 0.1, 0.4})),
      client_(context, cluster, 1 + context.random.draw_below(scenario.get_site_count()),
              "operator") {}

std::vector<Task<>> NodeOperator::create_tasks(TimePoint end_time) {
  std::vector<Task<>> tasks;
  tasks.push_back(change_topology(end_time));
  tasks.push_back(start_added_nodes());
  tasks.push_back(restart_removed_nodes(end_time));
  return tasks;
}

Task<> NodeOperator::change_topology(TimePoint end_time) {
  while (context_.get_time() < end_time) {
    if (cluster_.get_topology().find_changing_site() != 0) {
      co_await supervise_change(end_time);
    } else if (scenario_.has_standby) {
      co_await change_standby();
    } else if (scenario_.has_survival()) {
      co_await change_regions();
    } else {
      co_await change_nodes();
    }
    co_await context_.sleep_for(context_.draw_duration(1ms, 300ms));
  }
  // A call with an unknown outcome may still add nodes, until this read of the catalog follows it.
  while (true) {
    const Response response =
        co_await client_.execute_query("SELECT interlock_cancel_topology_change(-1)");
    if (response.error_code == error_code::object_not_in_prerequisite_state ||
        response.error_code == error_code::feature_not_supported) {
      break;
    }
    co_await context_.sleep_for(200ms);
  }
  co_await context_.sleep_for(1s);
  is_changing_topology_ = false;
}

Task<> NodeOperator::change_nodes() {
  Random& random = context_.random;
  const kv::Topology& topology = cluster_.get_topology();
  const SiteId site = draw_member(random, topology.get_sites());
  const NodeSet nodes = topology.get_site(site).get_connected_nodes();
  const auto target_count = draw_choice<std::size_t>(random, {1, 1, 2, 3, 3, 3, 5});
  // It resizes the site, replaces one node too, or replaces all.
  std::size_t kept_count = std::min(nodes.size(), target_count);
  if (nodes.size() == target_count || random.draw_chance(0.3))
    kept_count = random.draw_chance(0.6) ? 0 : kept_count - 1;
  const std::size_t added_count = target_count - kept_count;
  if (nodes.size() + added_count > kv::max_nodes_per_site ||
      topology.get_site(site).nodes.size() + added_count > kv::max_node_id) {
    co_return;
  }
  NodeSet removed_nodes = nodes;
  for (; kept_count > 0; --kept_count) removed_nodes.erase(draw_member(random, removed_nodes));
  std::string arguments =
      fmt::format(", {}, {}, '{{{}}}'", site, format_node_list(topology.epoch, added_count),
                  fmt::join(removed_nodes, ","));
  co_await call_function("interlock_change_nodes", std::move(arguments));
}

Task<> NodeOperator::change_regions() {
  Random& random = context_.random;
  const kv::Topology topology = cluster_.get_topology();
  const SiteId id = draw_member(random, topology.get_sites());
  const kv::Topology::Site& site = topology.get_site(id);
  const auto is_spread = [&](SiteId other) {
    const kv::Topology::Site& other_site = topology.get_site(other);
    return kv::find_critical_region(other_site, other_site.get_target_voters()) == 0;
  };
  if (random.draw_chance(0.2) && std::ranges::all_of(topology.get_sites(), is_spread)) {
    std::string mode = topology.survival == kv::Survival::none ? ", 'voters'" : ", 'none'";
    co_await call_function("interlock_set_survival", std::move(mode));
    co_return;
  }
  if (random.draw_chance(0.3)) {
    std::string arguments = fmt::format(
        ", {}, {}", id, draw_member(random, kv::get_regions(site, site.get_target_voters())));
    const bool is_moved = co_await call_function("interlock_move_site", std::move(arguments));
    if (is_moved) ++context_.statistics["sites moved"];
    co_return;
  }
  std::vector<kv::RegionId> regions = draw_voter_regions(random, scenario_.region_count);
  if (topology.survival == kv::Survival::none && is_spread(id))
    regions.assign(3, kv::get_home_region(site));
  NodeSet removed_nodes;
  for (const NodeId node : site.get_connected_nodes()) {
    const auto region = std::ranges::find(regions, site.nodes[node - 1].region);
    if (region == regions.end() || random.draw_chance(0.2)) {
      removed_nodes.insert(node);
    } else {
      regions.erase(region);
    }
  }
  if ((regions.empty() && removed_nodes.empty()) ||
      site.get_connected_nodes().size() + regions.size() > kv::max_nodes_per_site ||
      site.nodes.size() + regions.size() > kv::max_node_id) {
    co_return;
  }
  std::string arguments = fmt::format(", {}, {}, '{{{}}}'", id,
                                      format_node_list(topology.epoch, regions.size(), regions),
                                      fmt::join(removed_nodes, ","));
  co_await call_function("interlock_change_nodes", std::move(arguments));
}

// The primary's nodes stay, so each site keeps its region.
Task<> NodeOperator::change_standby() {
  Random& random = context_.random;
  const kv::Topology topology = cluster_.get_topology();
  const auto get_standby_nodes = [&](SiteId id) {
    const kv::Topology::Site& site = topology.get_site(id);
    return site.get_connected_nodes() -
           kv::get_region_nodes(site, scenario_.node_regions[id - 1].front());
  };
  if (random.draw_chance(0.05)) is_ending_standby_ = true;
  SiteId id = draw_member(random, topology.get_sites());
  for (const SiteId other : topology.get_sites()) {
    if (is_ending_standby_ && !get_standby_nodes(other).empty()) id = other;
  }
  const NodeSet standby_nodes = get_standby_nodes(id);
  std::string function = "interlock_change_nodes";
  std::string arguments;
  if (topology.survival == kv::Survival::none || (is_ending_standby_ && standby_nodes.empty())) {
    if (topology.survival == kv::Survival::none)
      co_await context_.sleep_for(context_.draw_duration(1ms, 2s));
    is_ending_standby_ = false;
    function = "interlock_set_survival";
    arguments = topology.survival == kv::Survival::none ? ", 'standby'" : ", 'none'";
    ++context_.statistics["changes of survival"];
  } else if (!is_ending_standby_ && !standby_nodes.empty() && random.draw_chance(0.5)) {
    function = "interlock_move_site";
    const kv::Topology::Site& site = topology.get_site(id);
    arguments = fmt::format(", {}, {}", id,
                            draw_member(random, kv::get_regions(site, site.get_target_voters())));
  } else {
    const std::vector regions(is_ending_standby_ ? 0 : 1, scenario_.node_regions[id - 1].back());
    if (topology.get_site(id).nodes.size() >= kv::max_node_id) co_return;
    arguments = fmt::format(", {}, {}, '{{{}}}'", id,
                            format_node_list(topology.epoch, regions.size(), regions),
                            fmt::join(standby_nodes, ","));
  }
  // The request was valid for this epoch.
  if (cluster_.get_topology().epoch == topology.epoch)
    co_await call_function(function, std::move(arguments));
}

Task<> NodeOperator::supervise_change(TimePoint end_time) {
  const std::uint64_t epoch = cluster_.get_topology().epoch;
  const TimePoint cancel_time = context_.random.draw_chance(cancel_probability_)
                                    ? context_.get_time() + context_.draw_duration(5ms, 1500ms)
                                    : TimePoint::max();
  while (cluster_.get_topology().epoch == epoch && context_.get_time() < end_time) {
    if (context_.get_time() >= cancel_time) {
      const bool is_canceled = co_await call_function("interlock_cancel_topology_change", "");
      if (is_canceled) ++context_.statistics["node changes canceled"];
      co_return;
    }
    co_await context_.sleep_for(10ms);
  }
}

Task<bool> NodeOperator::call_function(std::string_view function, std::string arguments) {
  const std::uint64_t epoch = cluster_.get_topology().epoch;
  const std::string query = fmt::format("SELECT {}({}{})", function, epoch, arguments);
  const auto is_refusal = [&](const Response& response) {
    return response.error_code == error_code::object_not_in_prerequisite_state ||
           (scenario_.has_upgrade && response.error_code == error_code::feature_not_supported) ||
           is_retryable_abort(response) || is_unknown_outcome(response);
  };
  const Response response = co_await client_.execute_query(query);
  if (is_refusal(response)) co_return false;
  if (!response.is_success()) {
    throw Violation("unexpected error: \"{}\" received {} {}", query, response.error_code,
                    response.error_message);
  }
  const std::string& new_epoch = response.results.at(0).rows.at(0).at(0);
  if (new_epoch != std::to_string(epoch + 1))
    throw Violation("wrong epoch: \"{}\" returned {}", query, new_epoch);
  if (context_.random.draw_chance(0.2)) {
    const Response repetition = co_await client_.execute_query(query);
    if (!is_refusal(repetition)) {
      throw Violation("wrong epoch: a repetition of \"{}\" received \"{} {}\"", query,
                      repetition.error_code, repetition.error_message);
    }
  }
  while (cluster_.get_topology().epoch == epoch) co_await context_.sleep_for(5ms);
  co_return true;
}

Task<> NodeOperator::start_added_nodes() {
  const double start_probability = draw_choice(context_.random, {0.05, 0.3, 1.0});
  for (bool is_last_pass = false; !is_last_pass;) {
    co_await context_.sleep_for(50ms);
    is_last_pass = !is_changing_topology_;
    for (auto& [address, node] : cluster_.get_nodes()) {
      if (!node.has_started && (is_last_pass || context_.random.draw_chance(start_probability)))
        cluster_.start_node(node);
    }
  }
}

// They have their last disks. Older ones count toward the limit that FaultInjector keeps.
Task<> NodeOperator::restart_removed_nodes(TimePoint end_time) {
  Random& random = context_.random;
  while (context_.get_time() < end_time) {
    const bool copies_all_disks = random.draw_chance(0.1);
    for (auto& [address, node] : cluster_.get_nodes()) {
      if (!cluster_.get_topology().is_removed(address) &&
          (copies_all_disks || !old_disks_.contains(address))) {
        old_disks_[address] = node.machine.disk;
      }
    }
    for (Node* node : list_removed_nodes()) {
      if (random.draw_chance(0.3)) cluster_.stop_node(*node);
      if (random.draw_chance(0.3)) cluster_.start_node(*node);
    }
    co_await context_.sleep_for(context_.draw_exponential(scenario_.load_duration / 50));
  }
  // One that has no current address never learns of its removal, and would keep its clients.
  for (Node* node : list_removed_nodes()) cluster_.stop_node(*node);
}

Task<> NodeOperator::check_removed_nodes() {
  const std::vector<Node*> nodes = list_removed_nodes();
  if (nodes.empty()) co_return;
  const bool uses_old_disks = context_.random.draw_chance(0.7);
  if (uses_old_disks) {
    for (const Node* node : nodes) cluster_.ignore_raft_state(node->machine.address);
  }
  for (Node* node : nodes) {
    cluster_.stop_node(*node);
    if (uses_old_disks) {
      node->machine.disk = old_disks_[node->machine.address];
      node->machine.reboot();
    }
    cluster_.start_node(*node);
    if (node->process) ++context_.statistics["removed nodes restarted"];
  }
  const TimePoint deadline = context_.get_time() + removed_node_exit_timeout;
  for (; context_.get_time() < deadline; co_await context_.sleep_for(5ms)) {
    for (const Node* node : nodes) {
      if (!node->process) continue;
      const site::ReplicaStatus status = node->process->get_status();
      if (status.is_serving && status.raft.role == raft::Role::leader && knows_other_site(*node))
        throw Violation("removed node serves: {} has an old disk", node->machine.address);
    }
  }
  for (Node* node : nodes) {
    if (node->process && knows_other_site(*node)) {
      throw Violation("removed node runs: {} has not exited after {} ms", node->machine.address,
                      to_milliseconds(removed_node_exit_timeout));
    }
    cluster_.stop_node(*node);
  }
}

std::vector<Node*> NodeOperator::list_removed_nodes() {
  std::vector<Node*> nodes;
  for (auto& [address, node] : cluster_.get_nodes()) {
    if (cluster_.get_topology().is_removed(address)) nodes.push_back(&node);
  }
  return nodes;
}

bool NodeOperator::knows_other_site(const Node& node) const {
  return std::ranges::any_of(node.process->get_topology().list_nodes(), [&](NodeAddress peer) {
    return peer.site != node.machine.address.site && cluster_.get_topology().is_connected(peer);
  });
}

}  // namespace interlock::simulation
