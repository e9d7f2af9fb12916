#include "simulation/standby_races.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/error_codes.h"
#include "simulation/scripted_cluster.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr Duration min_round_trip = 80ms;
constexpr LinkFault cut{.loss_probability = 1};

// A write at site 1, and a statement whose result it changes.
struct Observation {
  std::string_view write;
  std::string_view preamble;  // Empty, or a statement that precedes `query`.
  std::string_view query;
};

constexpr std::string_view assignment =
    "UPDATE items SET amount = amount * 2 + 5 WHERE site = 1 AND id = 1";
constexpr std::string_view restock =
    "UPDATE items SET amount = amount + 5 WHERE site = 1 AND id = 1";
constexpr std::string_view sale = "UPDATE items SET amount = amount - 5 WHERE site = 1 AND id = 1";
constexpr std::string_view insertion = "INSERT INTO items VALUES (1, 2, 0)";
constexpr std::string_view deletion = "DELETE FROM items WHERE site = 1 AND id = 1";
constexpr std::string_view point_read = "SELECT amount FROM items WHERE site = 1 AND id = 1";
constexpr std::string_view locking_read =
    "SELECT amount FROM items WHERE site = 1 AND id = 1 FOR UPDATE";
constexpr std::string_view range_read = "SELECT id FROM items WHERE site = 1 FOR SHARE";
constexpr std::string_view begin_locking = "BEGIN; SET LOCAL interlock.speculation = off";

constexpr auto observations = std::to_array<Observation>({
    {assignment, "", point_read},
    {restock, "", point_read},
    {deletion, "", "SELECT count(*) FROM items WHERE site = 1"},
    {assignment, "SET interlock.max_staleness = '20ms'", point_read},
    {assignment, "BEGIN", locking_read},
    {insertion, "BEGIN", range_read},
    {restock, "BEGIN", sale},
    {assignment, begin_locking, locking_read},
    {assignment, begin_locking, sale},
    {restock, begin_locking, sale},
    {restock, begin_locking, locking_read},
    {insertion, begin_locking, range_read},
    {insertion, begin_locking, insertion},
    {deletion, begin_locking, locking_read},
    {assignment, "", locking_read},
});

Scenario make_race_scenario() {
  Scenario scenario = make_healthy_scenario(3, 3, min_round_trip);
  scenario.has_mirrors = true;
  scenario.has_mirrors_on_followers = true;
  add_standby_nodes(scenario);
  return scenario;
}

// Returns nothing if the client has learned nothing about the rows.
std::optional<std::string> format_outcome(const std::optional<Response>& response) {
  if (!response || is_retryable_abort(*response) ||
      response->error_code == error_code::connection_failure ||
      response->error_code == error_code::statement_completion_unknown)
    return std::nullopt;
  if (!response->is_success()) return response->error_code;
  return fmt::format("{} {}", response->results.at(0).command_tag, response->results.at(0).rows);
}

class StandbyRace {
 public:
  StandbyRace(std::uint64_t seed, TraceLevel trace_level)
      : cluster_(seed, make_race_scenario(), trace_level), context_(cluster_.get_context()) {
    cluster_.run_setup(
        "CREATE TABLE items (site integer, id integer, amount integer CHECK (amount >= 0), "
        "PRIMARY KEY (site, id)) WITH (site_column = 'site', mirrored = true)");
    cluster_.run_setup("INSERT INTO items VALUES (1, 1, 0), (2, 1, 0), (3, 1, 0)");
    context_.loop.run_for(3s);
    if (!get_leader(1).process->get_status().is_protected)
      throw Violation("unavailable: site 1 is not protected");
  }

  Statistics& get_statistics() { return context_.statistics; }

  // Site 1 commits while no site hears it, and its region is then destroyed.
  void lose_commit(const Observation& observation, bool is_at_leader) {
    SqlClient& writer = connect(1, !is_at_leader);
    SqlClient& observer = connect(1, is_at_leader);
    // A node's mirrors become current only after its statements have tried to use them.
    std::optional<std::string> expected_outcome;
    for (int count = 0; count < 5; ++count) {
      expected_outcome = format_outcome(run_observation(observer, observation, 1s));
      cluster_.run_query(observer, "ROLLBACK");
    }
    if (!expected_outcome) throw Violation("unavailable: \"{}\" fails", observation.query);
    const std::optional<std::string> initial_rows = read_rows();
    run_observation(observer, observation, 200ms);
    cluster_.run_query(observer, "ROLLBACK");

    cut_outbound_links(3s);
    const std::optional<Response>& write =
        cluster_.start_query(writer, std::string(observation.write));
    wait_for_provisional_commit();
    // The gateway then asks the leader for the outcome.
    if (context_.random.draw_chance(0.5)) writer.request_cancel();
    context_.loop.run_for(150ms);  // The mirrors' timestamps pass that of the commit.
    const std::optional<std::string> outcome =
        format_outcome(run_observation(observer, observation, 1s));
    if (format_outcome(write))
      throw Violation("lost write: \"{}\" was acknowledged", observation.write);
    for (Node* node : list_region_nodes(1)) cluster_.get_cluster().stop_node(*node);

    if (read_rows() != initial_rows) throw Violation("unexpected error: the commit was not lost");
    ++context_.statistics["provisional commits lost"];
    if (outcome && outcome != expected_outcome) {
      throw Violation("dirty read: \"{}\" gave {} after the lost \"{}\", instead of {}",
                      observation.query, *outcome, observation.write, *expected_outcome);
    }
  }

  // Site 2 is the only witness, and has the intent only in its leader's memory.
  void read_before_witness_commits() {
    constexpr Duration sync_duration = 600ms;
    SqlClient& writer = connect(1, true);
    SqlClient& observer = connect(2, true);
    cluster_.run_query(observer, std::string(begin_locking));
    cluster_.add_node_fault(list_region_nodes(1), list_region_nodes(3), cut, 2s);
    for (Node* node : list_region_nodes(2))
      node->machine.slow_down_disk(sync_duration, sync_duration, context_.get_time() + 2s);
    cluster_.start_query(writer, std::string(assignment));
    wait_for_provisional_commit();
    const std::optional<Response>& response =
        cluster_.start_query(observer, std::string(locking_read));
    context_.loop.run_for(sync_duration - 50ms);
    if (const std::optional<std::string> outcome = format_outcome(response))
      throw Violation("dirty read: site 2 got {} before any site had logged its intent", *outcome);
  }

  // A concurrent assigner leaves the home prepare of a transfer without a lease, and a slow disk
  // delays that record until the transfer has its timestamp.
  void read_before_home_prepare(bool is_at_leader) {
    constexpr Duration sync_duration = 600ms;
    const std::string slot_assignment = "UPDATE slots SET owner = 1 WHERE site = 1";
    cluster_.run_setup(
        "CREATE TABLE slots (site integer PRIMARY KEY, owner integer) WITH (site_column = 'site')");
    cluster_.run_setup("INSERT INTO slots VALUES (1, 0)");
    SqlClient& assigner = connect(3, true);
    SqlClient& writer = cluster_.add_client(1);
    writer.disconnect();
    cluster_.start_task(writer.connect_to_node(get_leader(1), Protocol::simple));
    SqlClient& observer = connect(1, is_at_leader);
    for (SqlClient* client : {&assigner, &writer}) cluster_.run_query(*client, slot_assignment);
    cluster_.run_setup("UPDATE items SET amount = 5 WHERE site = 1 AND id = 1");
    for (Node* node : list_region_nodes(1))
      node->machine.slow_down_disk(sync_duration, sync_duration, context_.get_time() + 1s);
    cluster_.start_query(assigner, slot_assignment);
    context_.loop.run_for(min_round_trip);
    const std::optional<Response>& transfer = cluster_.start_query(
        writer,
        fmt::format(
            "BEGIN; {}; {}; UPDATE items SET amount = amount + 5 WHERE site = 2 AND id = 1; COMMIT",
            slot_assignment, sale));
    context_.loop.run_for(3 * min_round_trip);
    const Response sum =
        cluster_.run_query(observer, "SELECT sum(amount) FROM items WHERE site IN (1, 2)");
    context_.loop.run_until([&] { return transfer.has_value(); }, 10s);
    if (!transfer || !transfer->is_success()) throw Violation("unavailable: the transfer failed");
    if (const std::optional<std::string> outcome = format_outcome(sum); outcome != "SELECT 1 [[5]]")
      throw Violation("partial read: the sum beside a transfer gave {}", outcome.value_or("none"));
  }

  // The votes of the other sites arrive before the home site has applied the change's prepare.
  void change_schema_with_slow_disk() {
    constexpr Duration sync_duration = 600ms;
    SqlClient& client = connect(1, true);
    for (Node* node : list_region_nodes(1))
      node->machine.slow_down_disk(sync_duration, sync_duration, context_.get_time() + 1s);
    if (!cluster_.run_query(client, "CREATE TABLE notes (id integer PRIMARY KEY)").is_success())
      throw Violation("unavailable: the schema change failed");
  }

  // Writers of one row do not wait for each other's witnesses.
  void write_hot_row() {
    constexpr int writer_count = 12;
    std::vector<SqlClient*> writers;
    writers.reserve(writer_count);
    for (int index = 0; index < writer_count; ++index)
      writers.push_back(&connect(1, index % 2 == 0));
    std::vector<const std::optional<Response>*> responses;
    responses.reserve(writer_count);
    for (SqlClient* writer : writers)
      responses.push_back(&cluster_.start_query(*writer, std::string(assignment)));
    context_.loop.run_for(writer_count * min_round_trip / 2);
    for (const std::optional<Response>* response : responses) {
      if (!*response || !(*response)->is_success())
        throw Violation("late answer: {} writers of one row took too long", writer_count);
    }
  }

 private:
  Node& get_leader(SiteId site) { return *cluster_.get_cluster().find_leader(site); }

  std::vector<Node*> list_region_nodes(kv::RegionId region) {
    std::vector<Node*> nodes = cluster_.list_nodes(3);
    std::erase_if(nodes, [&](const Node* node) {
      return cluster_.get_cluster().get_topology().find_node(node->machine.address)->region !=
             region;
    });
    return nodes;
  }

  void cut_outbound_links(Duration duration) {
    for (const kv::RegionId region : {2, 3}) {
      for (const Node* source : list_region_nodes(1)) {
        for (const Node* destination : list_region_nodes(region)) {
          cluster_.get_cluster().get_network().add_fault(
              {source->machine.address, destination->machine.address}, cut, duration);
        }
      }
    }
  }

  // Returns a client of a voter, whose node has loaded the catalog.
  SqlClient& connect(SiteId site, bool is_at_leader) {
    while (true) {
      SqlClient& client = cluster_.add_client(site);
      cluster_.run_query(client, std::string(point_read));
      if (std::ranges::count(list_region_nodes(site.get_value()), client.get_node()) != 0 &&
          (client.get_node() == &get_leader(site)) == is_at_leader)
        return client;
    }
  }

  const std::optional<Response>& run_observation(SqlClient& observer,
                                                 const Observation& observation, Duration timeout) {
    for (std::string_view rest = observation.preamble; !rest.empty();) {
      const std::size_t length = std::min(rest.find(';'), rest.size());
      cluster_.run_query(observer, std::string(rest.substr(0, length)));
      rest.remove_prefix(std::min(length + 1, rest.size()));
    }
    const std::optional<Response>& response =
        cluster_.start_query(observer, std::string(observation.query));
    context_.loop.run_until([&] { return response.has_value(); }, timeout);
    return response;
  }

  void wait_for_provisional_commit() {
    const support::RowMap initial_rows = get_leader(1).process->get_rows();
    context_.loop.run_until([&] { return get_leader(1).process->get_rows() != initial_rows; },
                            min_round_trip / 2);
    if (get_leader(1).process->get_rows() == initial_rows)
      throw Violation("unavailable: site 1 has no provisional commit");
  }

  std::optional<std::string> read_rows() {
    SqlClient& client = cluster_.add_client(3);
    for (const TimePoint deadline = context_.get_time() + 20s; context_.get_time() < deadline;) {
      const Response response = cluster_.run_query(client, "TABLE items ORDER BY site, id");
      if (response.is_success()) return format_outcome(response);
      context_.loop.run_for(100ms);
    }
    throw Violation("unavailable: site 3 cannot read the rows");
  }

  ScriptedCluster cluster_;
  Context& context_;
};

}  // namespace

SimulationResult run_standby_race(std::uint64_t seed, TraceLevel trace_level) {
  try {
    StandbyRace race(seed, trace_level);
    const std::size_t index = seed % (2 * observations.size() + 5);
    if (index == 0) {
      race.write_hot_row();
    } else if (index == 1) {
      race.read_before_witness_commits();
    } else if (index < 4) {
      race.read_before_home_prepare(index % 2 == 0);
    } else if (index == 4) {
      race.change_schema_with_slow_disk();
    } else {
      race.lose_commit(observations.at((index - 5) / 2), index % 2 == 1);
    }
    return {.statistics = race.get_statistics()};
  } catch (const Violation& violation) {
    return {.violation = violation.what()};
  }
}

}  // namespace interlock::simulation
