#include "cli/local/local_changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "cli/topology/topology_client.h"

namespace interlock::cli {
namespace {

using Endpoints = std::vector<kv::NodeEndpoints>;

TopologyClient create_client(const LocalCluster& cluster) {
  if (!cluster.get_proxy_daemon().find_pid())
    throw std::runtime_error("the cluster is not running; start it with `interlock local up`");
  return TopologyClient(cluster.get_directory().get_config_path());
}

Endpoints allocate_endpoints(const node::ClusterConfig& config, unsigned node_count,
                             std::optional<std::uint16_t> requested_port) {
  const std::uint16_t proxy_port = config.get_node(config.list_nodes().front()).wan_port;
  std::uint16_t last_port = proxy_port;
  for (const kv::Topology::Site& site : config.topology.sites) {
    for (const kv::Topology::Node& node : site.nodes)
      last_port = std::max(last_port, node.endpoints.peer_port);
  }
  for (unsigned base_port = requested_port ? *requested_port : last_port + 1;; ++base_port) {
    Endpoints nodes = make_local_endpoints(node_count, base_port, proxy_port);
    try {
      for (const kv::NodeEndpoints& node : nodes) check_node_ports(node);
      return nodes;
    } catch (const std::runtime_error&) {
      if (requested_port) throw;
    }
  }
}

// Returns the nodes that `topology` is adding to `site`, or as a new site if `site` is 0.
Endpoints list_added_nodes(const kv::Topology& topology, SiteId site) {
  const SiteId changing_site = topology.find_changing_site();
  if (changing_site == 0) return {};
  const kv::Topology::Site& changing = topology.get_site(changing_site);
  Endpoints nodes;
  for (const kv::Topology::Node& node : changing.nodes) {
    if (site == 0 ? changing.state < kv::SiteState::active
                  : site == changing_site && node.state == kv::NodeState::joining) {
      nodes.push_back(node.endpoints);
    }
  }
  return nodes;
}

// Returns the nodes of an interrupted addition, or else new ones. The file shows an addition that
// has ended since the interruption, and the cluster one that was interrupted before the file's
// write.
Endpoints choose_endpoints(TopologyClient& client, SiteId site, unsigned node_count,
                           std::optional<std::uint16_t> base_port) {
  Endpoints nodes = list_added_nodes(client.get_config().topology, site);
  if (!nodes.empty()) return nodes;
  client.refresh_config();
  nodes = list_added_nodes(client.get_config().topology, site);
  return nodes.empty() ? allocate_endpoints(client.get_config(), node_count, base_port) : nodes;
}

void run_change(const LocalCluster& previous, TopologyClient& client,
                const ChangeRequest& request) {
  const std::filesystem::path& path = previous.get_directory().get_path();
  client.start_change(request);
  const std::vector<NodeAddress> added_nodes =
      node::list_joining_nodes(client.get_config().topology);
  LocalCluster(path).start_nodes(added_nodes);
  client.finish_change(request);

  const LocalCluster cluster(path);
  cluster.stop_removed_nodes();
  cluster.wait_for_running_nodes(added_nodes);
  for (const NodeAddress address : added_nodes) {
    const kv::NodeEndpoints& node = cluster.get_config().get_node(address);
    fmt::print("Site {} node {} has sql_port={} and http_port={}.\n", address.site, address.node,
               node.sql_port, node.http_port);
  }
}

}  // namespace

void add_local_site(const LocalCluster& cluster, const LocalAddition& addition) {
  TopologyClient client = create_client(cluster);
  const kv::Topology& topology = cluster.get_config().topology;
  const NodeId node_count = addition.node_count.value_or(
      topology.get_site(topology.get_active_sites().get_min()).founding_node_count);
  run_change(cluster, client,
             request_site_addition(choose_endpoints(client, 0, node_count, addition.base_port)));
}

void remove_local_site(const LocalCluster& cluster, SiteId site) {
  TopologyClient client = create_client(cluster);
  run_change(cluster, client, request_site_removal(site));
}

void add_local_nodes(const LocalCluster& cluster, SiteId site, const LocalAddition& addition,
                     NodeSet replaced_nodes) {
  TopologyClient client = create_client(cluster);
  const Endpoints nodes =
      choose_endpoints(client, site, addition.node_count.value_or(1), addition.base_port);
  run_change(cluster, client, request_node_change(site, nodes, replaced_nodes));
}

void remove_local_nodes(const LocalCluster& cluster, SiteId site, NodeSet nodes) {
  TopologyClient client = create_client(cluster);
  run_change(cluster, client, request_node_change(site, {}, nodes));
}

}  // namespace interlock::cli
