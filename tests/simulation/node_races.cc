#include "simulation/node_races.h"

#include <array>
#include <optional>
#include <utility>

#include "simulation/node_operator.h"
#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

constexpr LinkFault total_loss{.loss_probability = 1};
constexpr Duration node_cut_duration = 8s;

Scenario make_node_race_scenario(SiteId site_count, NodeId node_count) {
  Scenario scenario = make_healthy_scenario(site_count, node_count, 20ms);
  scenario.has_job_runner = true;
  return scenario;
}

// Site 1 has a table with one row, which starts at 0.
class NodeRace {
 public:
  NodeRace(std::uint64_t seed, SiteId site_count, NodeId node_count, TraceLevel trace_level)
      : script_(seed, make_node_race_scenario(site_count, node_count), trace_level) {
    script_.run_setup("CREATE TABLE items (amount integer)");
    script_.run_setup("INSERT INTO items VALUES (0)");
    run_for(1s);
  }

  Statistics& get_statistics() { return script_.get_context().statistics; }

  // The leader and the added nodes that run with it are not a majority of the voters.
  void write_in_minority(bool has_learner) {
    start_change(2, {});
    std::vector<Node*> others = cluster_.get_site_nodes(1);
    std::vector<Node*> minority;
    if (has_learner) {
      // No learner is promoted before all have caught up.
      cluster_.start_node(*minority.emplace_back(others.back()));
      run_for(2s);
    } else {
      finish_change();
    }
    SqlClient& writer = connect_client(*minority.emplace_back(cluster_.find_leader(1)));
    script_.run_query(writer, "UPDATE items SET amount = 0");
    for (Node* node : minority) std::erase(others, node);
    script_.add_node_fault(minority, others, total_loss, node_cut_duration);
    const auto& response = script_.start_query(writer, "UPDATE items SET amount = 1");
    run_for(node_cut_duration);
    finish_change();
    run_for(3s);
    const bool is_acknowledged = response && response->is_success();
    if (is_acknowledged && read_amount(*cluster_.find_leader(1)) != 1)
      throw Violation("lost write: site 1 lacks an acknowledged write");
    ++get_statistics()[is_acknowledged ? "writes acknowledged" : "writes failed"];
  }

  // All founding nodes return with their disks from before a change, and reach no later node. They
  // have either the current cluster file and no other site, or the old file and the other sites.
  void read_from_founding_nodes(bool has_current_file, bool are_removed) {
    const std::vector<Node*> founders = cluster_.get_site_nodes(1);
    std::vector<Disk> old_disks;
    old_disks.reserve(founders.size());
    for (const Node* node : founders) old_disks.push_back(node->machine.disk);
    start_change(founders.size() + 1,
                 are_removed ? NodeSet::from_count(founders.size()) : NodeSet());
    finish_change();
    script_.run_setup("UPDATE items SET amount = 1");

    for (const Node* node : founders) cluster_.ignore_raft_state(node->machine.address);
    std::vector<Node*> others = script_.list_nodes(has_current_file ? 3 : 1);
    for (Node* node : founders) std::erase(others, node);
    script_.add_node_fault(founders, others, total_loss, 10 * node_cut_duration);
    for (Node* node : founders) cluster_.stop_node(*node);
    // The other sites then know a later term than the old disks will have.
    run_for(script_.get_context().draw_duration(1ms, 3s));
    for (std::size_t index = 0; Node * node : founders) {
      node->machine.disk = old_disks[index++];
      node->machine.reboot();
      if (has_current_file) node->machine.cluster_file = cluster_.get_topology();
      cluster_.start_node(*node);
    }
    for (int count = 0; count < 8; ++count) {
      run_for(500ms);
      if (read_amount(*founders.front()) == 0)
        throw Violation("stale read: the founding nodes answered from their old disks");
    }
  }

  // The removed founding nodes of both sites return on old disks, and accept each other. Their
  // topology has a current node, whose answer is late.
  void read_from_removed_nodes_of_all_sites() {
    const std::vector<Node*> founders = script_.list_nodes(2);
    start_change(1, {1}, /*site=*/2);
    const std::array old_disks = {founders[0]->machine.disk, founders[1]->machine.disk};
    finish_change();
    start_change(1, {1});
    finish_change();
    run_for(1s);
    script_.run_setup("UPDATE items SET amount = 1");

    std::vector<Node*> others = script_.list_nodes(2);
    for (Node* node : founders) std::erase(others, node);
    const Duration delay = script_.get_context().draw_duration(300ms, 800ms);
    script_.add_node_fault(founders, others,
                           {.hold_until = script_.get_context().get_time() + delay}, delay);
    for (std::size_t index = 0; Node * node : founders) {
      cluster_.ignore_raft_state(node->machine.address);
      cluster_.stop_node(*node);
      node->machine.disk = old_disks.at(index++);
      node->machine.reboot();
      cluster_.start_node(*node);
    }
    for (int count = 0; count < 40 && founders.front()->process; ++count) {
      run_for(20ms);
      if (read_amount(*founders.front()) == 0)
        throw Violation("stale read: a removed node answered before a current node could object");
    }
  }

 private:
  void run_for(Duration duration) { script_.get_context().loop.run_for(duration); }

  SqlClient& connect_client(Node& node) {
    SqlClient& client = script_.add_client(node.machine.address.site);
    script_.start_task(client.connect_to_node(node));
    run_for(10ms);
    return client;
  }

  std::optional<int> read_amount(Node& node) {
    SqlClient& client = connect_client(node);
    Response response{.error_code = "08006"};
    if (client.is_connected()) response = script_.run_query(client, "SELECT amount FROM items");
    ++get_statistics()[response.is_success() ? "reads answered" : "reads refused"];
    if (!response.is_success()) return std::nullopt;
    return std::stoi(response.results.at(0).rows.at(0).at(0));
  }

  // The added nodes then exist, but do not run.
  void start_change(std::size_t added_count, NodeSet removed_nodes, SiteId site = 1) {
    const std::uint64_t epoch = cluster_.get_topology().epoch;
    script_.run_setup(fmt::format("SELECT interlock_change_nodes({}, {}, {}, '{{{}}}')", epoch,
                                  site, format_node_list(epoch, added_count),
                                  fmt::join(removed_nodes, ",")));
    run_for(300ms);
  }

  void finish_change() {
    for (auto& [address, node] : cluster_.get_nodes()) {
      if (!node.has_started) cluster_.start_node(node);
    }
    const TimePoint deadline = script_.get_context().get_time() + 60s;
    for (; cluster_.get_topology().find_changing_site() != 0 || !cluster_.has_converged();
         run_for(20ms)) {
      if (script_.get_context().get_time() > deadline)
        throw Violation("unfinished change: the topology is still changing");
    }
  }

  ScriptedCluster script_;
  Cluster& cluster_ = script_.get_cluster();
};

struct NodeRaceScript {
  void (*run_race)(NodeRace&);
  NodeId node_count;
  SiteId site_count = 3;
};

template <bool has_current_file, bool are_removed>
void read_from_founding_nodes(NodeRace& race) {
  race.read_from_founding_nodes(has_current_file, are_removed);
}

constexpr std::array<NodeRaceScript, 9> node_race_scripts = {{
    {[](NodeRace& race) { race.write_in_minority(/*has_learner=*/false); }, 1},
    {[](NodeRace& race) { race.write_in_minority(/*has_learner=*/true); }, 3},
    {read_from_founding_nodes<true, false>, 1},
    {read_from_founding_nodes<true, false>, 3},
    {read_from_founding_nodes<false, false>, 1},
    {read_from_founding_nodes<false, false>, 3},
    {read_from_founding_nodes<false, true>, 1},
    {read_from_founding_nodes<false, true>, 3},
    {[](NodeRace& race) { race.read_from_removed_nodes_of_all_sites(); }, 1, 2},
}};

}  // namespace

SimulationResult run_node_race(std::uint64_t seed, TraceLevel trace_level) {
  try {
    const NodeRaceScript& script = node_race_scripts[seed % node_race_scripts.size()];
    NodeRace race(seed, script.site_count, script.node_count, trace_level);
    script.run_race(race);
    return {.statistics = race.get_statistics()};
  } catch (const Violation& violation) {
    return {.violation = violation.what()};
  }
}

}  // namespace interlock::simulation
