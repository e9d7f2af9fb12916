#include "cli/topology/change_request.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "kv/topology_change.h"

namespace interlock::cli {
namespace {

kv::Topology finish_change(kv::Topology topology) {
  while (topology.find_changing_site() != 0) topology = kv::advance_change(std::move(topology));
  return topology;
}

std::string format_nodes(const std::vector<kv::NodeEndpoints>& nodes) {
  auto entries = nlohmann::json::array();
  for (const kv::NodeEndpoints& node : nodes) {
    nlohmann::json entry = {{"host", node.host},
                            {"sql_port", node.sql_port},
                            {"peer_port", node.peer_port},
                            {"http_port", node.http_port}};
    if (!node.wan_host.empty())
      entry.update({{"wan_host", node.wan_host}, {"wan_port", node.wan_port}});
    entries.push_back(std::move(entry));
  }
  return entries.dump();
}

// True if each of `endpoints` belongs to one of the `candidates` of `site`.
bool has_endpoints(const kv::Topology::Site& site, NodeSet candidates,
                   const std::vector<kv::NodeEndpoints>& endpoints) {
  return std::ranges::count_if(candidates, [&](NodeId node) {
           return std::ranges::count(endpoints, site.nodes[node - 1].endpoints) != 0;
         }) == std::ssize(endpoints);
}

}  // namespace

bool ChangeRequest::is_accepted(kv::Topology topology) const {
  return has_result(is_forced ? topology : finish_change(std::move(topology)));
}

ChangeRequest request_site_addition(const std::vector<kv::NodeEndpoints>& nodes) {
  return {"SELECT interlock_add_site($1, $2)",
          {format_nodes(nodes)},
          [=](const kv::Topology& topology) { return kv::add_site(topology, nodes); },
          [=](const kv::Topology& topology) {
            const SiteSet added_sites =
                topology.get_active_sites() - SiteSet::from_count(topology.founding_site_count);
            return std::ranges::any_of(added_sites, [&](SiteId id) {
              const kv::Topology::Site& site = topology.get_site(id);
              return site.get_connected_nodes().size() == nodes.size() &&
                     has_endpoints(site, site.get_connected_nodes(), nodes);
            });
          }};
}

ChangeRequest request_site_removal(SiteId site, bool is_forced) {
  const auto transition = is_forced ? kv::abandon_site : kv::remove_site;
  return {
      is_forced ? "SELECT interlock_abandon_site($1, $2)" : "SELECT interlock_remove_site($1, $2)",
      {std::to_string(site)},
      [=](const kv::Topology& topology) { return transition(topology, site); },
      [=](const kv::Topology& topology) {
        return topology.get_site(site).state == kv::SiteState::retired;
      },
      site,
      is_forced};
}

ChangeRequest request_node_change(SiteId site, const std::vector<kv::NodeEndpoints>& added_nodes,
                                  NodeSet removed_nodes) {
  return {"SELECT interlock_change_nodes($1, $2, $3, $4)",
          {std::to_string(site), format_nodes(added_nodes),
           fmt::format("{{{}}}", fmt::join(removed_nodes, ","))},
          [=](const kv::Topology& topology) {
            return kv::change_nodes(topology, site, added_nodes, removed_nodes);
          },
          [=](const kv::Topology& topology) {
            const kv::Topology::Site& changed = topology.get_site(site);
            const NodeSet later_nodes =
                changed.get_connected_nodes() - NodeSet::from_count(changed.founding_node_count);
            return changed.state == kv::SiteState::active &&
                   has_endpoints(changed, later_nodes, added_nodes) &&
                   std::ranges::all_of(removed_nodes, [&](NodeId node) {
                     return topology.is_removed({site, node});
                   });
          },
          site};
}

ChangeRequest request_cancellation(const kv::Topology& current) {
  const kv::Topology result = finish_change(kv::cancel_change(current));
  const SiteId site = current.find_changing_site();
  const auto has_result = [=](const kv::Topology& topology) {
    return topology.get_site(site) == result.get_site(site);
  };
  return {"SELECT interlock_cancel_topology_change($1)",
          {},
          [=](const kv::Topology& topology) {
            kv::Topology step = kv::cancel_change(topology);
            if (topology.find_changing_site() == site && has_result(finish_change(step)))
              return step;
            throw Error(error_code::object_not_in_prerequisite_state,
                        "the change has ended, and another has started");
          },
          has_result,
          site};
}

}  // namespace interlock::cli
