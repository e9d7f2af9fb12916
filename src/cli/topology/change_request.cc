#include "cli/topology/change_request.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/error.h"
#include "kv/survival.h"

namespace interlock::cli {
namespace {

kv::Topology complete_change(kv::Topology topology) {
  while (topology.find_changing_site() != 0) topology = kv::advance_change(std::move(topology));
  return topology;
}

std::string format_new_nodes(const std::vector<kv::NewNode>& nodes) {
  auto entries = nlohmann::json::array();
  for (const auto& [endpoints, region] : nodes) {
    nlohmann::json entry = {{"host", endpoints.host},
                            {"sql_port", endpoints.sql_port},
                            {"peer_port", endpoints.peer_port},
                            {"http_port", endpoints.http_port}};
    if (endpoints.wan_port != 0)
      entry.update({{"wan_host", endpoints.wan_host}, {"wan_port", endpoints.wan_port}});
    if (region) entry["region"] = *region;
    entries.push_back(std::move(entry));
  }
  return entries.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// True if each of `nodes` is a different active node of `site` that is not a founding one.
bool has_added_nodes(const kv::Topology::Site& site, const std::vector<kv::NewNode>& nodes) {
  const NodeSet candidates =
      site.get_nodes(kv::NodeState::active) - NodeSet::from_count(site.founding_node_count);
  return std::ranges::count_if(candidates, [&](NodeId id) {
           const kv::Topology::Node& candidate = site.nodes[id - 1];
           return std::ranges::any_of(nodes, [&](const kv::NewNode& node) {
             return node.endpoints == candidate.endpoints &&
                    node.region.value_or(candidate.region) == candidate.region;
           });
         }) == std::ssize(nodes);
}

}  // namespace

bool ChangeRequest::is_accepted(kv::Topology topology) const {
  return has_started ? has_started(topology) : has_result(complete_change(std::move(topology)));
}

ChangeRequest request_node_change(SiteId site, const std::vector<kv::NewNode>& added_nodes,
                                  NodeSet removed_nodes) {
  return {"SELECT interlock_change_nodes($1, $2, $3, $4)",
          {std::to_string(site), format_new_nodes(added_nodes),
           fmt::format("{{{}}}", fmt::join(removed_nodes, ","))},
          [=](const kv::Topology& topology) {
            return kv::change_nodes(topology, site, added_nodes, removed_nodes);
          },
          [=](const kv::Topology& topology) {
            const kv::Topology::Site& changed = topology.get_site(site);
            return has_added_nodes(changed, added_nodes) &&
                   (removed_nodes - changed.get_nodes(kv::NodeState::removed)).empty();
          },
          site};
}

ChangeRequest request_survival(kv::Survival survival) {
  return {"SELECT interlock_set_survival($1, $2)",
          {std::string(kv::get_survival_name(survival))},
          [=](const kv::Topology& topology) { return kv::change_survival(topology, survival); },
          [=](const kv::Topology& topology) { return topology.survival == survival; }};
}

ChangeRequest request_site_move(SiteId site, kv::RegionId region, std::uint64_t epoch) {
  return {"SELECT interlock_move_site($1, $2, $3)",
          {std::to_string(site), std::to_string(region)},
          [=](const kv::Topology& topology) { return kv::move_site(topology, site, region); },
          [=](const kv::Topology& topology) {
            return kv::get_home_region(topology.get_site(site)) == region &&
                   (topology.survival != kv::Survival::standby ||
                    topology.get_site(site).move_epoch > epoch);
          },
          site};
}

ChangeRequest request_site_addition(const std::vector<kv::NewNode>& nodes) {
  const auto has_nodes = [=](const kv::Topology::Site& site) {
    return site.is_added && site.state == kv::SiteState::active &&
           std::ranges::equal(site.nodes, nodes, {}, &kv::Topology::Node::endpoints,
                              &kv::NewNode::endpoints);
  };
  return {
      "SELECT interlock_add_site($1, $2)",
      {format_new_nodes(nodes)},
      [=](const kv::Topology& topology) { return kv::add_site(topology, nodes); },
      [=](const kv::Topology& topology) { return std::ranges::any_of(topology.sites, has_nodes); }};
}

ChangeRequest request_site_removal(SiteId site, std::optional<SiteId> target) {
  ChangeRequest request{
      "SELECT interlock_remove_site($1, $2)",
      {std::to_string(site)},
      [=](const kv::Topology& topology) { return kv::remove_site(topology, site, target); },
      [=](const kv::Topology& topology) {
        const kv::Topology::Site& removed = topology.get_site(site);
        return removed.state == kv::SiteState::retired &&
               target.value_or(removed.successor) == removed.successor;
      },
      site};
  if (target) {
    request.sql = "SELECT interlock_remove_site($1, $2, $3)";
    request.parameters.push_back(std::to_string(*target));
  }
  return request;
}

ChangeRequest request_site_abandonment(SiteId site) {
  return {"SELECT pg_catalog.interlock_abandon_site($1, $2)",
          {std::to_string(site)},
          [=](const kv::Topology& topology) { return kv::abandon_site(topology, site); },
          [=](const kv::Topology& topology) {
            return topology.get_site(site).state == kv::SiteState::retired;
          },
          site,
          [=](const kv::Topology& topology) { return !topology.get_sites().contains(site); },
          /*discards_site=*/true};
}

ChangeRequest request_cancellation(const kv::Topology& current) {
  const kv::Topology result = complete_change(kv::cancel_change(current));
  const SiteId site = current.find_changing_site();
  const auto has_result = [=](const kv::Topology& topology) {
    return topology.get_site(site) == result.get_site(site);
  };
  return {"SELECT interlock_cancel_topology_change($1)",
          {},
          [=](const kv::Topology& topology) {
            kv::Topology step = kv::cancel_change(topology);
            if (topology.find_changing_site() == site && has_result(complete_change(step)))
              return step;
            throw Error(error_code::object_not_in_prerequisite_state,
                        "the change has ended, and another has started");
          },
          has_result,
          site};
}

}  // namespace interlock::cli
