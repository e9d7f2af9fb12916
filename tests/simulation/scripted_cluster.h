#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <string>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Returns a scenario with default settings. Round trips are 1 to 1.5 times `min_round_trip`.
Scenario make_healthy_scenario(SiteId site_count, NodeId nodes_per_site, Duration min_round_trip);

// Likewise, with each site's three voters in its own region and the next two.
Scenario make_survival_scenario(SiteId site_count, Duration min_round_trip);

// Gives each site of a healthy `scenario` a standby node in the next site's region.
void add_standby_nodes(Scenario& scenario);

// A healthy cluster, for faults that the caller chooses.
class ScriptedCluster {
 public:
  // Both return once every node serves.
  ScriptedCluster(std::uint64_t seed, Scenario scenario, TraceLevel trace_level = TraceLevel::none);
  ScriptedCluster(std::uint64_t seed, SiteId site_count, Duration min_round_trip = 80ms)
      : ScriptedCluster(seed, make_healthy_scenario(site_count, 3, min_round_trip)) {}

  Context& get_context() { return context_; }
  Cluster& get_cluster() { return cluster_; }
  SiteId get_site_count() const { return scenario_.get_site_count(); }

  SqlClient& add_client(SiteId site);
  void start_task(Task<> task) { tasks_.emplace_back(std::move(task)).start(); }
  // Sends `text`, and returns at once. The answer is stored in the result when it arrives.
  const std::optional<Response>& start_query(SqlClient& client, std::string text);
  // Advances time until `client` has the answer to `text`.
  Response run_query(SqlClient& client, std::string text);
  // Runs `text` at site 1, with retries. Throws Violation after any other error.
  void run_setup(const std::string& text);

  // Applies `fault` to the links from the nodes of `source` to those of `destination`.
  void add_link_fault(SiteId source, SiteId destination, const LinkFault& fault, Duration duration);
  void isolate_site(SiteId site, Duration duration);
  // Applies `fault` once to each link between a node of `first` and one of `second`, both ways.
  void add_node_fault(const std::vector<Node*>& first, const std::vector<Node*>& second,
                      const LinkFault& fault, Duration duration);
  // Returns the nodes of the sites from 1 to `last_site`.
  std::vector<Node*> list_nodes(SiteId last_site);

 private:
  Context context_;
  const Scenario scenario_;
  Cluster cluster_;
  std::list<SqlClient> clients_;
  std::list<std::optional<Response>> responses_;
  std::list<Task<>> tasks_;
};

}  // namespace interlock::simulation
