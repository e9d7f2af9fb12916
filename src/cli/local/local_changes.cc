#include "cli/local/local_changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "cli/topology/topology_client.h"
#include "kv/survival.h"

namespace interlock::cli {
namespace {

TopologyClient create_topology_client(const LocalCluster& cluster) {
  if (!cluster.get_proxy_daemon().find_pid())
    throw std::runtime_error("the cluster is not running; start it with `interlock local up`");
  return TopologyClient(cluster.get_directory().get_config_path());
}

std::vector<kv::NodeEndpoints> allocate_endpoints(const kv::Topology& topology,
                                                  const LocalAddition& addition) {
  const std::uint16_t proxy_port =
      topology.find_node(topology.list_nodes().front())->endpoints.wan_port;
  std::uint16_t last_port = proxy_port;
  for (const kv::Topology::Site& site : topology.sites) {
    for (const kv::Topology::Node& node : site.nodes)
      last_port = std::max(last_port, node.endpoints.peer_port);
  }
  for (unsigned base_port = addition.base_port ? *addition.base_port : last_port + 1;;
       ++base_port) {
    std::vector<kv::NodeEndpoints> nodes =
        make_local_endpoints(addition.node_count, base_port, proxy_port);
    try {
      std::ranges::for_each(nodes, check_node_ports);
      return nodes;
    } catch (const std::runtime_error&) {
      if (addition.base_port) throw;
    }
  }
}

// Returns the joining nodes of `site`, if there are `node_count` of them.
std::vector<kv::NodeEndpoints> list_joining_endpoints(const kv::Topology::Site& site,
                                                      unsigned node_count) {
  const NodeSet nodes = site.get_nodes(kv::NodeState::joining);
  std::vector<kv::NodeEndpoints> endpoints;
  for (const NodeId node : nodes.size() == node_count ? nodes : NodeSet())
    endpoints.push_back(site.nodes[node - 1].endpoints);
  return endpoints;
}

// Returns the nodes of an interrupted addition, or else new ones. The file shows an addition that
// has ended since the interruption, and the cluster one that was interrupted before the file's
// write.
std::vector<kv::NodeEndpoints> choose_endpoints(TopologyClient& client, SiteId site,
                                                const LocalAddition& addition) {
  const kv::Topology& topology = client.get_config().topology;
  std::vector<kv::NodeEndpoints> nodes =
      list_joining_endpoints(topology.get_site(site), addition.node_count);
  if (!nodes.empty()) return nodes;
  client.refresh_config();
  nodes = list_joining_endpoints(topology.get_site(site), addition.node_count);
  return nodes.empty() ? allocate_endpoints(topology, addition) : nodes;
}

void print_node_ports(const LocalCluster& cluster, const std::vector<NodeAddress>& addresses) {
  for (const NodeAddress address : addresses) {
    const kv::NodeEndpoints& node = cluster.get_config().get_node(address);
    fmt::print("Site {} node {} has sql_port={} and http_port={}.\n", address.site, address.node,
               node.sql_port, node.http_port);
  }
}

void run_local_change(const LocalCluster& previous, TopologyClient& client,
                      const ChangeRequest& request) {
  const std::filesystem::path& path = previous.get_directory().get_path();
  client.start_change(request);
  const std::vector<NodeAddress> added_nodes =
      client.get_config().topology.list_nodes(kv::NodeState::joining, kv::NodeState::joining);
  LocalCluster(path).start_nodes(added_nodes);
  client.finish_change(request);

  const LocalCluster cluster(path);
  cluster.stop_removed_nodes();
  cluster.wait_for_serving(added_nodes);
  print_node_ports(cluster, added_nodes);
}

// An interrupted command may have started a change, but not its nodes.
void finish_running_change(const LocalCluster& previous, TopologyClient& client) {
  client.refresh_config();
  const kv::Topology& topology = client.get_config().topology;
  if (topology.find_changing_site() == 0) return;
  const std::filesystem::path& path = previous.get_directory().get_path();
  LocalCluster(path).start_nodes(
      topology.list_nodes(kv::NodeState::joining, kv::NodeState::joining));
  client.wait_for_change();
  LocalCluster(path).stop_removed_nodes();
}

// Gives `site` one node in each of `regions`. It keeps as many nodes as it can, the leader first.
// Advances `base_port` past the new nodes' ports.
void relocate_nodes(const LocalCluster& cluster, TopologyClient& client, SiteId site,
                    std::vector<kv::RegionId> regions, std::optional<std::uint16_t>& base_port) {
  const kv::Topology& topology = client.get_config().topology;
  NodeSet removed_nodes;
  for (const NodeHealth& node : LocalCluster(cluster.get_directory().get_path()).get_status()) {
    if (node.address.site != site) continue;
    const auto region = std::ranges::find(regions, topology.find_node(node.address)->region);
    if (region == regions.end()) {
      removed_nodes.insert(node.address.node);
    } else {
      regions.erase(region);
    }
  }
  if (regions.empty() && removed_nodes.empty()) return;
  std::vector<kv::NewNode> nodes;
  for (const kv::NodeEndpoints& endpoints :
       allocate_endpoints(topology, {static_cast<unsigned>(regions.size()), base_port}))
    nodes.push_back({endpoints, regions[nodes.size()]});
  if (base_port) *base_port += 3 * nodes.size();
  run_local_change(cluster, client, request_node_change(site, nodes, removed_nodes));
}

}  // namespace

void set_local_survival(const LocalCluster& cluster, kv::Survival survival,
                        std::optional<std::uint16_t> base_port) {
  TopologyClient client = create_topology_client(cluster);
  finish_running_change(cluster, client);
  const auto relocate_sites = [&](kv::Survival layout) {
    const kv::Topology topology = client.get_config().topology;
    for (const SiteId id : topology.get_sites()) {
      const kv::Topology::Site& site = topology.get_site(id);
      const kv::RegionId home_region = kv::get_home_region(site);
      NodeSet voters = site.get_target_voters();
      if (layout == kv::Survival::voters && kv::find_critical_region(site, voters) == 0) continue;
      if (layout == kv::Survival::standby && kv::get_regions(site, voters).size() > 1) continue;
      if (topology.survival == kv::Survival::standby)
        voters = voters & kv::get_region_nodes(site, home_region);
      relocate_nodes(cluster, client, id,
                     choose_node_regions(layout, home_region, topology.sites.size(), voters.size()),
                     base_port);
    }
  };
  // Voters need their layout before the mode is set, and standby nodes need the mode.
  const kv::Survival previous = client.get_config().topology.survival;
  if (survival == kv::Survival::standby && previous != survival)
    kv::check_standby_sites(client.get_config().topology);
  if (previous == kv::Survival::standby && survival != previous) relocate_sites(kv::Survival::none);
  if (previous != kv::Survival::none && survival != previous)
    client.start_change(request_survival(kv::Survival::none));
  if (survival == kv::Survival::standby && previous != survival) {
    relocate_sites(kv::Survival::none);
    client.start_change(request_survival(survival));
  }
  relocate_sites(survival);
  client.set_survival(survival);
}

void move_local_site(const LocalCluster& cluster, SiteId site, kv::RegionId region,
                     std::optional<std::uint16_t> base_port) {
  TopologyClient client = create_topology_client(cluster);
  finish_running_change(cluster, client);
  const kv::Topology::Site& moved = client.get_config().topology.get_site(site);
  std::vector<kv::RegionId> regions;
  for (const NodeId node : moved.get_target_voters())
    regions.push_back(moved.nodes[node - 1].region);
  if (std::ranges::count(regions, region) == 0) {
    std::ranges::replace(regions, kv::get_home_region(moved), region);
    relocate_nodes(cluster, client, site, std::move(regions), base_port);
  }
  client.move_site(site, region);
}

void add_local_site(const LocalCluster& previous, LocalAddition addition) {
  TopologyClient client = create_topology_client(previous);
  const kv::Topology& topology = client.get_config().topology;
  // An interrupted command has left its site in the file, or else only in the cluster.
  const auto find_unfinished_site = [&] {
    return topology.get_sites(kv::SiteState::joining, kv::SiteState::copying).get_min();
  };
  if (find_unfinished_site() == 0) client.refresh_config();
  std::vector<kv::NewNode> nodes;
  if (const SiteId site = find_unfinished_site(); site != 0) {
    for (const kv::Topology::Node& node : topology.get_site(site).nodes)
      nodes.push_back({node.endpoints, node.region});
  } else {
    if (addition.node_count == 0)
      addition.node_count =
          topology.get_site(topology.get_sites().get_min()).get_target_voters().size();
    const SiteId site_count = topology.sites.size() + 1;
    const std::vector<kv::RegionId> regions =
        choose_node_regions(topology.survival, addition.region.value_or(site_count.get_value()),
                            site_count, addition.node_count);
    addition.node_count = regions.size();
    for (const kv::NodeEndpoints& endpoints : allocate_endpoints(topology, addition))
      nodes.push_back({endpoints, regions[nodes.size()]});
  }
  const ChangeRequest request = request_site_addition(nodes);
  client.start_change(request);

  const std::filesystem::path& path = previous.get_directory().get_path();
  const SiteId site = topology.sites.size();
  const std::vector<NodeAddress> addresses = LocalCluster(path).select_nodes(site);
  LocalCluster(path).bootstrap_nodes(addresses);
  LocalCluster(path).start_nodes(addresses);
  client.finish_change(request);
  const LocalCluster cluster(path);
  cluster.wait_for_serving(addresses);
  print_node_ports(cluster, addresses);
  print_backup_advice();
}

void remove_local_site(const LocalCluster& cluster, SiteId site, std::optional<SiteId> target,
                       bool is_forced) {
  TopologyClient client = create_topology_client(cluster);
  run_local_change(cluster, client,
                   is_forced ? request_site_abandonment(site) : request_site_removal(site, target));
  print_backup_advice();
}

void add_local_nodes(const LocalCluster& cluster, SiteId site, const LocalAddition& addition,
                     NodeSet replaced_nodes) {
  TopologyClient client = create_topology_client(cluster);
  std::vector<kv::NewNode> nodes;
  for (const kv::NodeEndpoints& endpoints : choose_endpoints(client, site, addition))
    nodes.push_back({endpoints, addition.region});
  run_local_change(cluster, client, request_node_change(site, nodes, replaced_nodes));
}

void remove_local_nodes(const LocalCluster& cluster, SiteId site, NodeSet nodes) {
  TopologyClient client = create_topology_client(cluster);
  run_local_change(cluster, client, request_node_change(site, {}, nodes));
}

}  // namespace interlock::cli
