#include "simulation/scripted_cluster.h"

#include <algorithm>
#include <set>
#include <utility>

#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

Task<> store_response(Task<Response> query, std::optional<Response>& response) {
  response = co_await query;
}

}  // namespace

Scenario make_healthy_scenario(SiteId site_count, NodeId nodes_per_site, Duration min_round_trip) {
  return {.node_counts = std::vector<NodeId>(site_count, nodes_per_site),
          .min_round_trip = min_round_trip,
          .max_round_trip = min_round_trip * 3 / 2,
          .max_disk_latency = 2ms,
          .slow_worker_probability = 0};
}

Scenario make_survival_scenario(SiteId site_count, Duration min_round_trip) {
  Scenario scenario = make_healthy_scenario(site_count, 3, min_round_trip);
  scenario.region_count = std::max<std::uint32_t>(site_count, 3);
  for (std::uint32_t index = 0; index < site_count; ++index) {
    scenario.node_regions.push_back({index + 1, (index + 1) % scenario.region_count + 1,
                                     (index + 2) % scenario.region_count + 1});
  }
  return scenario;
}

void add_standby_nodes(Scenario& scenario) {
  scenario.has_standby = true;
  scenario.region_count = scenario.node_counts.size();
  for (kv::RegionId region = 1; NodeId & node_count : scenario.node_counts) {
    auto& regions = scenario.node_regions.emplace_back(node_count.get_value(), region);
    regions.push_back(region++ % scenario.region_count + 1);
    node_count = regions.size();
  }
}

ScriptedCluster::ScriptedCluster(std::uint64_t seed, Scenario scenario, TraceLevel trace_level)
    : context_(seed, trace_level), scenario_(std::move(scenario)), cluster_(context_, scenario_) {
  while (!cluster_.has_converged()) context_.loop.run_for(100ms);
  context_.loop.run_for(1s);  // The leaders exchange heartbeats.
  add_client(1);
}

SqlClient& ScriptedCluster::add_client(SiteId site) {
  return clients_.emplace_back(context_, cluster_, site, fmt::format("client {}", clients_.size()));
}

const std::optional<Response>& ScriptedCluster::start_query(SqlClient& client, std::string text) {
  start_task(store_response(client.execute_query(std::move(text)), responses_.emplace_back()));
  return responses_.back();
}

Response ScriptedCluster::run_query(SqlClient& client, std::string text) {
  const std::optional<Response>& response = start_query(client, std::move(text));
  while (!response) context_.loop.run_for(1ms);
  return *response;
}

void ScriptedCluster::run_setup(const std::string& text) {
  Response response;
  do {
    response = run_query(clients_.front(), text);
  } while (is_retryable_abort(response));
  if (!response.is_success()) {
    throw Violation("unexpected error: \"{}\" received {}", text, response.error_message);
  }
}

void ScriptedCluster::add_link_fault(SiteId source, SiteId destination, const LinkFault& fault,
                                     Duration duration) {
  for (const Node* sender : cluster_.get_site_nodes(source)) {
    for (const Node* receiver : cluster_.get_site_nodes(destination)) {
      cluster_.get_network().add_fault({sender->machine.address, receiver->machine.address}, fault,
                                       duration);
    }
  }
}

void ScriptedCluster::add_node_fault(const std::vector<Node*>& first,
                                     const std::vector<Node*>& second, const LinkFault& fault,
                                     Duration duration) {
  std::set<Network::Link> links;
  for (const Node* left : first) {
    for (const Node* right : second) {
      if (left == right) continue;
      links.emplace(left->machine.address, right->machine.address);
      links.emplace(right->machine.address, left->machine.address);
    }
  }
  for (const Network::Link& link : links) cluster_.get_network().add_fault(link, fault, duration);
}

std::vector<Node*> ScriptedCluster::list_nodes(SiteId last_site) {
  std::vector<Node*> nodes;
  for (auto& [address, node] : cluster_.get_nodes()) {
    if (address.site <= last_site) nodes.push_back(&node);
  }
  return nodes;
}

void ScriptedCluster::isolate_site(SiteId site, Duration duration) {
  for (SiteId other_site = 1; other_site <= get_site_count(); ++other_site) {
    if (other_site == site) continue;
    add_link_fault(site, other_site, {.loss_probability = 1}, duration);
    add_link_fault(other_site, site, {.loss_probability = 1}, duration);
  }
}

}  // namespace interlock::simulation
