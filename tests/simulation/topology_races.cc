#include "simulation/topology_races.h"

#include <array>
#include <functional>
#include <optional>

#include "simulation/scripted_cluster.h"
#include "simulation/topology_operator.h"

namespace interlock::simulation {
namespace {

constexpr LinkFault cut{.loss_probability = 1};
constexpr Duration cut_duration = 8s;
constexpr int notice_count = 100;

Scenario make_scenario(NodeId node_count) {
  Scenario scenario = make_healthy_scenario(3, node_count, 20ms);
  scenario.has_topology_changes = true;
  scenario.chunk_row_count = 2;
  return scenario;
}

// Three sites. Sites 1 and 2 each have a fixed table with one row, which starts at 0.
class TopologyRace {
 public:
  TopologyRace(std::uint64_t seed, NodeId node_count, TraceLevel trace_level)
      : script_(seed, make_scenario(node_count), trace_level) {
    for (const SiteId site : SiteSet{1, 2}) {
      script_.run_query(connect(get_leader(site)),
                        fmt::format("CREATE TABLE items_{} (amount integer)", site));
      run_for(100ms);
      script_.run_setup(fmt::format("INSERT INTO items_{} VALUES (0)", site));
    }
    script_.run_setup("CREATE TABLE notices (id integer PRIMARY KEY) WITH (replicated = true)");
    script_.run_setup(
        fmt::format("INSERT INTO notices SELECT * FROM generate_series(1, {})", notice_count));
    run_for(1s);
  }

  Statistics& get_statistics() { return script_.get_context().statistics; }

  // A transaction that began before its site was draining ends just before the retirement, and its
  // participant does not hear the decision.
  void decide_before_retirement(bool commits) {
    SqlClient& writer = connect(get_leader(3));
    script_.run_query(writer, "BEGIN");
    // No step locks a fixed table of another site, so none waits for this write.
    script_.run_query(writer, "UPDATE items_2 SET amount = 1");
    script_.run_query(connect(get_leader(1)), "SELECT interlock_remove_site(0, 3)");
    run_until([this] { return get_site_state(3) == kv::SiteState::closed; }, 3s);
    if (!commits) script_.add_link_fault(2, 3, cut, cut_duration);
    cluster_.get_network().set_send_observer(
        [this](Network::Link link, const proto::PeerMessage& message) {
          if (link.first.site == 3 && !message.site().decisions().empty())
            cluster_.get_network().add_fault(link, cut, 1us);
        });
    const std::optional<Response>& response = script_.start_query(writer, "COMMIT");
    run_for(cut_duration);
    cluster_.get_network().set_send_observer(nullptr);
    finish_change();
    check_write(response, 2);
  }

  // The leader and the added nodes that run with it are not a majority of the voters.
  void write_in_minority(bool has_learner) {
    add_two_nodes();
    std::vector<Node*> others = cluster_.get_site_nodes(1);
    std::vector<Node*> minority;
    if (has_learner) {
      // No learner is promoted before all have caught up.
      cluster_.start_node(*minority.emplace_back(others.back()));
      run_for(2s);
    } else {
      finish_change();
    }
    SqlClient& writer = connect(*minority.emplace_back(&get_leader(1)));
    script_.run_query(writer, "UPDATE items_1 SET amount = 0");
    for (Node* node : minority) std::erase(others, node);
    script_.add_node_fault(minority, others, cut, cut_duration);
    const auto& response = script_.start_query(writer, "UPDATE items_1 SET amount = 1");
    run_for(cut_duration);
    finish_change();
    check_write(response, 1);
  }

  // A node returns with the disk from when it was the only voter, and reaches no other node.
  void read_from_former_only_voter() {
    Node& founder = get_leader(1);
    const Disk old_disk = founder.machine.disk;
    add_two_nodes();
    finish_change();
    script_.run_setup("UPDATE items_1 SET amount = 1");
    cluster_.stop_node(founder);
    founder.machine.disk = old_disk;
    founder.machine.cluster_file = cluster_.get_topology();
    script_.add_node_fault({&founder}, script_.list_nodes(3), cut, cut_duration);
    cluster_.start_node(founder);
    run_for(cut_duration / 2);
    if (fetch_number(founder, "SELECT amount FROM items_1") == 0)
      throw Violation("stale read: a former only voter answered from its old disk");
  }

  void read_during_copy() {
    script_.run_setup(fmt::format("SELECT interlock_add_site(0, {})", make_node_list(1, 1)));
    run_for(200ms);
    Node& node = cluster_.get_nodes().at({4, 1});
    cluster_.start_node(node);
    run_until([this] { return get_site_state(4) == kv::SiteState::copying; }, 10s);
    run_for(200ms);
    const std::optional<int> row_count = fetch_number(node, "SELECT count(*) FROM notices");
    if (row_count && row_count != notice_count)
      throw Violation("wrong rows: a copying site found {} of {} rows", *row_count, notice_count);
    finish_change();
  }

 private:
  void run_for(Duration duration) { script_.get_context().loop.run_for(duration); }
  Node& get_leader(SiteId site) { return *cluster_.find_leader(site); }
  kv::SiteState get_site_state(SiteId site) { return cluster_.get_topology().get_site(site).state; }

  // Returns false if `timeout` passes first.
  bool run_until(const std::function<bool()>& is_done, Duration timeout) {
    for (const TimePoint deadline = script_.get_context().get_time() + timeout; !is_done();
         run_for(5ms)) {
      if (script_.get_context().get_time() > deadline) return false;
    }
    return true;
  }

  SqlClient& connect(Node& node) {
    SqlClient& client = script_.add_client(node.machine.address.site);
    client.pin_to_site(node.machine.address.site);
    script_.start_task(client.connect_to_node(node));
    run_for(10ms);
    return client;
  }

  std::optional<int> fetch_number(Node& node, std::string query) {
    const Response response = script_.run_query(connect(node), std::move(query));
    ++get_statistics()[response.is_success() ? "reads answered" : "reads aborted"];
    if (!response.is_success()) return std::nullopt;
    return std::stoi(response.results.at(0).rows.at(0).at(0));
  }

  // The nodes of site 1 then exist, but do not run.
  void add_two_nodes() {
    script_.run_setup(
        fmt::format("SELECT interlock_change_nodes(0, 1, {}, '{{}}')", make_node_list(1, 2)));
    run_for(200ms);
  }

  void finish_change() {
    for (auto& [address, node] : cluster_.get_nodes()) {
      if (!node.has_started) cluster_.start_node(node);
    }
    const auto is_finished = [this] {
      return cluster_.get_topology().find_changing_site() == 0 && cluster_.has_converged();
    };
    if (!run_until(is_finished, 60s))
      throw Violation("unfinished change: the topology is still changing");
  }

  // `response` is the answer to a commit that sets the row of `site` to 1.
  void check_write(const std::optional<Response>& response, SiteId site) {
    run_for(3s);
    const std::optional<int> amount =
        fetch_number(get_leader(site), fmt::format("SELECT amount FROM items_{}", site));
    if (!amount) throw Violation("in doubt: the row of site {} cannot be read", site);
    const bool is_acknowledged =
        response && response->is_success() && response->results.back().command_tag != "ROLLBACK";
    if (is_acknowledged && amount != 1)
      throw Violation("lost write: site {} lacks an acknowledged write", site);
    ++get_statistics()[is_acknowledged ? "writes acknowledged" : "writes failed"];
  }

  ScriptedCluster script_;
  Cluster& cluster_ = script_.get_cluster();
};

struct Script {
  void (*run_race)(TopologyRace&);
  NodeId node_count = 1;
};

constexpr std::array<Script, 6> scripts = {{
    {[](TopologyRace& race) { race.decide_before_retirement(/*commits=*/true); }},
    {[](TopologyRace& race) { race.decide_before_retirement(/*commits=*/false); }},
    {[](TopologyRace& race) { race.write_in_minority(/*has_learner=*/false); }},
    {[](TopologyRace& race) { race.write_in_minority(/*has_learner=*/true); }, 3},
    {[](TopologyRace& race) { race.read_from_former_only_voter(); }},
    {[](TopologyRace& race) { race.read_during_copy(); }},
}};

}  // namespace

SimulationResult run_topology_race(std::uint64_t seed, TraceLevel trace_level) {
  try {
    const Script& script = scripts[seed % scripts.size()];
    TopologyRace race(seed, script.node_count, trace_level);
    script.run_race(race);
    return {.statistics = race.get_statistics()};
  } catch (const Violation& violation) {
    return {.violation = violation.what()};
  }
}

}  // namespace interlock::simulation
