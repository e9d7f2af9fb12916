#include "simulation/node_provisioner.h"

#include <set>
#include <utility>

#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr Duration exit_timeout = 5s;

}  // namespace

NodeProvisioner::NodeProvisioner(Context& context, const Scenario& scenario, Cluster& cluster)
    : context_(context),
      scenario_(scenario),
      cluster_(cluster),
      client_(context, cluster, 1, "removed node client"),
      member_client_(context, cluster, 1, "member client") {}

Task<> NodeProvisioner::start_added_nodes() {
  const double start_probability = draw_choice(context_.random, {0.05, 0.3, 1.0});
  while (true) {
    co_await context_.sleep_for(50ms);
    for (auto& [address, node] : cluster_.get_nodes()) {
      if (!node.has_started && context_.random.draw_chance(start_probability))
        cluster_.start_node(node);
    }
  }
}

Task<> NodeProvisioner::restart_removed_nodes(TimePoint end_time) {
  Random& random = context_.random;
  while (context_.get_time() < end_time) {
    const bool copies_all_disks = random.draw_chance(0.1);
    for (auto& [address, node] : cluster_.get_nodes()) {
      if (!cluster_.get_topology().is_removed(address) &&
          (copies_all_disks || !old_disks_.contains(address))) {
        old_disks_[address] = node.machine.disk;
      }
    }
    const SiteId site = 1 + random.draw_below(cluster_.get_topology().sites.size());
    const bool restarts = random.draw_chance(0.6);
    // Old disks of a live site's former members count toward its limit, which FaultInjector keeps.
    const bool uses_old_disks =
        random.draw_chance(0.5) && !cluster_.get_topology().get_connected_sites().contains(site);
    for (Node* node : get_removed_nodes()) {
      if (node->machine.address.site != site || random.draw_chance(0.1)) continue;
      cluster_.stop_node(*node);
      if (restarts) restart_node(*node, uses_old_disks);
    }
    co_await context_.sleep_for(context_.draw_exponential(scenario_.load_duration / 50));
  }
}

Task<> NodeProvisioner::probe_removed_nodes(TimePoint end_time) {
  while (context_.get_time() < end_time) {
    co_await context_.sleep_for(context_.draw_exponential(50ms));
    std::vector<Node*> nodes = get_removed_nodes();
    std::erase_if(nodes, [this](const Node* node) {
      return !node->process ||
             cluster_.get_topology().get_connected_sites().contains(node->machine.address.site);
    });
    if (nodes.empty()) continue;
    co_await client_.connect_to_node(*nodes[context_.random.draw_below(nodes.size())]);
    const SiteId site = draw_member(context_.random, cluster_.get_topology().get_active_sites());
    std::vector<Statement> statements = {
        {fmt::format("INSERT INTO probes VALUES ({}, {})", site, -++probe_count_)}};
    const Response response = co_await client_.execute_batch(std::move(statements));
    bool is_stored = response.is_success();
    if (is_stored && cluster_.may_be_outdated(client_.get_node()->machine.address))
      is_stored = co_await has_probe_row();
    if (is_stored) {
      throw Violation("retired site decides: site {} committed a write at site {}",
                      client_.get_site(), site);
    }
    ++context_.statistics["writes of retired sites refused"];
    client_.disconnect();
  }
}

Task<bool> NodeProvisioner::has_probe_row() {
  const Response response = co_await member_client_.execute_query(
      fmt::format("SELECT site FROM probes WHERE id = {}", -probe_count_));
  co_return response.is_success() && !response.results.at(0).rows.empty();
}

Task<> NodeProvisioner::check_removed_nodes() {
  if (get_removed_nodes().empty()) co_return;
  const bool uses_old_disks = context_.random.draw_chance(0.7);
  for (Node* node : get_removed_nodes()) {
    cluster_.stop_node(*node);
    restart_node(*node, uses_old_disks);
  }
  co_await probe_removed_nodes(context_.get_time() + exit_timeout);
  for (Node* node : get_removed_nodes()) {
    // No member can tell a node that has the address of none.
    const bool knows_member = std::ranges::any_of(cluster_.get_nodes(), [&](const auto& entry) {
      return node->process && node->process->get_topology().is_connected(entry.first) &&
             cluster_.get_topology().is_connected(entry.first);
    });
    if (knows_member) {
      throw Violation("removed node runs: {} has not exited after {} ms", node->machine.address,
                      to_milliseconds(exit_timeout));
    }
    cluster_.stop_node(*node);
  }
}

std::vector<Node*> NodeProvisioner::get_removed_nodes() {
  std::vector<Node*> nodes;
  for (auto& [address, node] : cluster_.get_nodes()) {
    if (cluster_.get_topology().is_removed(address)) nodes.push_back(&node);
  }
  return nodes;
}

void NodeProvisioner::restart_node(Node& node, bool uses_old_disk) {
  const auto old_disk = old_disks_.find(node.machine.address);
  if (uses_old_disk && old_disk != old_disks_.end()) {
    context_.trace_event("the removed {} gets an old disk", node.machine.address);
    node.machine.disk = old_disk->second;
    cluster_.record_outdated_disks(node.machine.address.site);
  }
  ++context_.statistics["removed nodes restarted"];
  cluster_.start_node(node);
}

}  // namespace interlock::simulation
