#include "simulation/scripted_races.h"

#include <algorithm>
#include <array>
#include <initializer_list>
#include <optional>

#include "simulation/scripted_cluster.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr Duration race_round_trip = 80ms;
constexpr LinkFault cut{.loss_probability = 1};
// A node whose clock runs this slowly notices no failure.
constexpr double stalled_clock_rate = 0.0001;
// At this rate a node still runs its short timers.
constexpr double slow_clock_rate = 0.1;

Scenario make_race_scenario() {
  Scenario scenario = make_healthy_scenario(3, 3, race_round_trip);
  scenario.has_mirrors = true;
  scenario.has_mirrors_on_followers = true;
  return scenario;
}

// Three sites with one row each, all of which start at 0.
class Race {
 public:
  explicit Race(std::uint64_t seed) : cluster_(seed, make_race_scenario()) {
    cluster_.run_setup(
        "CREATE TABLE items (site integer PRIMARY KEY, amount integer) WITH (site_column = "
        "'site')");
    cluster_.run_setup("INSERT INTO items VALUES (1, 0), (2, 0), (3, 0)");
    run_for(1s);
  }

  Statistics& get_statistics() { return cluster_.get_context().statistics; }

  // A leader that does not know of its successor must not answer from its own clock.
  void read_at_deposed_leader() {
    Node& leader = get_leader(1);
    SqlClient& reader = connect(1, true);
    SqlClient& writer = connect(1, false);
    leader.machine.clock.set_rate(stalled_clock_rate);
    cluster_.add_node_fault({&leader}, cluster_.list_nodes(3), cut, 6s);
    write_rows(writer, "1");
    if (read_and_resume_clocks(reader, make_query(1), {&leader}) == 0) {
      throw Violation("stale read: a deposed leader answered");
    }
  }

  // The same for a reader at another site, which has not heard of the successor either. Its catalog
  // check confirms only the leader of its own site.
  void read_deposed_leader_from_other_site() {
    Node& leader = get_leader(1);
    SqlClient& reader = connect(2, true);
    SqlClient& writer = connect(1, false);
    isolate_followers(leader, 6s);
    leader.machine.clock.set_rate(stalled_clock_rate);
    // Site 2 would otherwise refuse the read, because the deposed leader sends no heartbeats.
    Node& reader_node = get_leader(2);
    reader_node.machine.clock.set_rate(slow_clock_rate);
    write_rows(writer, "1");
    if (read_and_resume_clocks(reader, make_query(1), {&leader, &reader_node}) == 0) {
      throw Violation("stale read: a deposed leader answered another site");
    }
  }

  // A write that changes no row on a mirror may change one at its site.
  void update_after_remote_write() {
    cluster_.run_setup("ALTER TABLE items SET (mirrored = true)");
    run_for(3s);
    SqlClient& buyer = connect(1, true);
    cluster_.run_query(buyer, "BEGIN");
    write_rows(connect(2, true), "2");
    const Response response = cluster_.run_query(
        buyer, "UPDATE items SET amount = amount - 1 WHERE site = 2 AND amount > 0");
    if (response.is_success() && response.results.at(0).command_tag != "UPDATE 1") {
      throw Violation("false sold out: a mirror lacked an acknowledged write");
    }
  }

  // A deposed leader must not answer from its mirrors either, which lack what its successor has
  // acknowledged.
  void speculate_at_deposed_leader() {
    cluster_.run_setup("ALTER TABLE items SET (mirrored = true)");
    run_for(3s);
    Node& leader = get_leader(1);
    SqlClient& reader = connect(1, true);
    SqlClient& writer = connect(1, false);
    const std::string query = prepare_speculative_read(reader);
    leader.machine.clock.set_rate(stalled_clock_rate);
    cluster_.add_node_fault({&leader}, cluster_.list_nodes(3), cut, 6s);
    write_rows(writer, "2");
    if (read_and_resume_clocks(reader, query, {&leader}) == 0) {
      throw Violation("stale read: a deposed leader speculated");
    }
  }

  // A new leader has not seen the votes of its predecessor's commits, which a mirror may lack.
  void speculate_after_handover() {
    cluster_.run_setup("ALTER TABLE items SET (mirrored = true)");
    run_for(3s);
    Node& leader = get_leader(1);
    SqlClient& reader = connect(1, false);
    SqlClient& writer = connect(1, true);
    const std::string query = prepare_speculative_read(reader);
    Node& reader_node = cluster_.get_cluster().get_nodes().at(reader.get_node()->machine.address);
    std::vector<Node*> stream_sources = cluster_.get_cluster().get_site_nodes(2);
    stream_sources.push_back(&leader);  // It relays the stream.
    cluster_.add_node_fault({&reader_node}, stream_sources, cut, 3s);
    reader_node.machine.clock.set_rate(slow_clock_rate);  // Its mirror does not count as lagging.
    write_rows(writer, "2");
    leader.process->stop_gracefully([] {});
    run_for(500ms);
    if (read_and_resume_clocks(reader, query, {&reader_node}) == 0) {
      throw Violation("stale read: a mirror lacked a commit of an earlier term");
    }
  }

  // A statement that has sent rows cannot run again, so no later page may meet an uncertain write.
  void read_pages_during_commit() {
    cluster_.run_setup(
        "CREATE TABLE documents (id integer PRIMARY KEY, position integer, amount integer, body "
        "text)");
    cluster_.run_setup("CREATE INDEX ON documents (position)");
    cluster_.run_setup(
        "INSERT INTO documents SELECT id, id, 0, repeat('x', 10000) FROM generate_series(1, 900) "
        "id");
    SqlClient& reader = connect(2, true);
    SqlClient& writer = connect(3, true);
    // The last row stays prepared until its vote reaches site 3.
    cluster_.add_link_fault(1, 3, {.hold_until = get_time() + 300ms}, 300ms);
    cluster_.start_query(writer, "UPDATE documents SET amount = 1 WHERE id = 900");
    run_for(100ms);
    // A scan of the table itself would meet the prepare on its first page.
    const Response response = cluster_.run_query(
        reader, "SELECT amount, body FROM documents WHERE position > 0 ORDER BY position");
    if (!get_amount(response)) throw Violation("aborted read: {}", response.error_message);
  }

  // Site 1's next leader commits below a snapshot that is above the old leader's bound.
  void read_above_bound() {
    Node& leader = get_leader(1);
    SqlClient& reader = connect(2, true);
    SqlClient& writer = connect(1, false);
    cluster_.run_query(reader, "BEGIN READ ONLY DEFERRABLE");
    // Site 1 gives its clock first. Then it is split, and site 3's clock jumps before it answers.
    cluster_.add_link_fault(2, 3, {.hold_until = get_time() + 150ms}, 150ms);
    const std::optional<Response>& first = cluster_.start_query(reader, make_query(1));
    run_for(100ms);
    isolate_followers(leader, 2s);
    leader.machine.clock.set_rate(stalled_clock_rate);
    get_leader(3).machine.clock.jump_forward(20s);
    write_rows(writer, "1");
    run_for(2s);
    leader.machine.clock.set_rate(1);
    while (!first) run_for(10ms);
    check_equal(*first, cluster_.run_query(reader, make_query(1)));
  }

  // Site 1 loses a reader's lock, and the reader's home site does not hear of it.
  void read_after_lost_lock(bool switches_to_snapshot) {
    SqlClient& reader = connect(3, true);
    SqlClient& writer = connect(2, true);
    // Once the read is known to precede a write, its lock outlasts a short pause.
    run_statements(
        reader, {"BEGIN", make_query(1), "DELETE FROM items WHERE site = 4", "ROLLBACK", "BEGIN"});
    if (!switches_to_snapshot) cluster_.run_query(reader, "SELECT pg_current_xact_id()");
    const Response first = cluster_.run_query(reader, make_query(1));
    const TimePoint read_time = get_time();
    cluster_.add_link_fault(1, 3, {.hold_until = read_time + 2500ms}, 2500ms);
    get_leader(1).process.reset();
    write_rows(writer, "1, 2");
    run_for(std::max<Duration>(read_time + 1200ms - get_time(), 0s));
    check_equal(first, cluster_.run_query(reader, make_query(2)));
  }

  // A commit below a long read's timestamp is decided at site 1 only after the read is held there.
  void read_after_late_decision() {
    SqlClient& reader = connect(2, true);
    SqlClient& writer = connect(3, true);
    Network& network = cluster_.get_cluster().get_network();
    network.set_send_observer([this](Network::Link link, const proto::PeerMessage& message) {
      if (link.first.site != 3 || message.site().decisions().empty()) return;
      cluster_.add_link_fault(3, 1, cut, 5s);
      cluster_.add_link_fault(1, 3, cut, 5s);
    });
    write_rows(writer, "1, 3");
    run_for(10ms);
    network.set_send_observer(nullptr);
    cluster_.run_query(reader, "BEGIN READ ONLY DEFERRABLE");
    const Response first = cluster_.run_query(reader, make_query(3));
    cluster_.isolate_site(3, 5s);  // Otherwise site 2 would relay the decision.
    run_for(10s);
    cluster_.run_setup("UPDATE items SET amount = 2 WHERE site = 1");
    run_for(30s);
    const Response second = cluster_.run_query(reader, make_query(1));
    if (!second.is_success()) throw Violation("unavailable: {}", second.error_message);
    check_equal(first, second);
  }

  // A new leader restores the lock of a prepared delete, which must exclude an assignment.
  void assign_to_deleted_row() {
    SqlClient& deleter = connect(3, true);
    SqlClient& assigner = connect(1, false);
    Network& network = cluster_.get_cluster().get_network();
    network.set_send_observer([this](Network::Link link, const proto::PeerMessage& message) {
      if (link.first.site == 3 && !message.site().decisions().empty()) cluster_.isolate_site(3, 5s);
    });
    run_statements(deleter, {"DELETE FROM items WHERE site = 1"});
    run_for(10ms);
    network.set_send_observer(nullptr);
    get_leader(1).process.reset();
    run_for(2s);
    const Response response =
        cluster_.run_query(assigner, "UPDATE items SET amount = 1 WHERE site = 1");
    if (response.is_success() && response.results.at(0).command_tag != "UPDATE 0") {
      throw Violation("stale read: an assignment found a deleted row");
    }
  }

 private:
  static std::string make_query(SiteId site) {
    return fmt::format("SELECT amount FROM items WHERE site = {}", site);
  }

  TimePoint get_time() { return cluster_.get_context().get_time(); }
  void run_for(Duration duration) { cluster_.get_context().loop.run_for(duration); }
  Node& get_leader(SiteId site) { return *cluster_.get_cluster().find_leader(site); }

  // The client's node has loaded the catalog when this returns.
  SqlClient& connect(SiteId site, bool is_at_leader) {
    while (true) {
      SqlClient& client = cluster_.add_client(site);
      cluster_.run_query(client, make_query(site));
      if ((client.get_node() == &get_leader(site)) == is_at_leader) return client;
    }
  }

  // A preparation that failed unnoticed would let a race pass without taking place.
  void run_statements(SqlClient& client, std::initializer_list<std::string> texts) {
    for (const std::string& text : texts) {
      const Response response = cluster_.run_query(client, text);
      if (!response.is_success()) {
        throw Violation("unexpected error: \"{}\" received {}", text, response.error_message);
      }
    }
  }

  // Cuts the other nodes of site 1 off from `leader` and from the other sites.
  void isolate_followers(const Node& leader, Duration duration) {
    std::vector<Node*> followers = cluster_.get_cluster().get_site_nodes(1);
    std::erase(followers, &leader);
    std::vector<Node*> others = cluster_.list_nodes(3);
    std::erase_if(others,
                  [&](const Node* node) { return std::ranges::count(followers, node) != 0; });
    cluster_.add_node_fault(followers, others, cut, duration);
  }

  // Begins a transaction in which the returned query of site 2 speculates.
  std::string prepare_speculative_read(SqlClient& reader) {
    const std::string query = make_query(2) + " FOR UPDATE";
    run_statements(reader, {"BEGIN"});
    // A node's mirrors become current only after its statements have tried to use them.
    for (const TimePoint deadline = get_time() + 5s; get_time() < deadline;) {
      const TimePoint start_time = get_time();
      run_statements(reader, {query, "ROLLBACK", "BEGIN"});
      if (get_time() - start_time < race_round_trip) return query;
    }
    throw Violation("unavailable: \"{}\" does not speculate", query);
  }

  // Sends `query`, and returns the clocks of `nodes` to their normal rate 1 s later.
  std::optional<int> read_and_resume_clocks(SqlClient& reader, const std::string& query,
                                            std::initializer_list<Node*> nodes) {
    const std::optional<Response>& response = cluster_.start_query(reader, query);
    run_for(1s);
    for (Node* node : nodes) node->machine.clock.set_rate(1);
    while (!response) run_for(10ms);
    return get_amount(*response);
  }

  void write_rows(SqlClient& writer, std::string_view sites) {
    const std::string text = fmt::format("UPDATE items SET amount = 1 WHERE site IN ({})", sites);
    const TimePoint deadline = get_time() + 30s;
    while (!cluster_.run_query(writer, text).is_success()) {
      if (get_time() > deadline) throw Violation("unavailable: \"{}\" does not commit", text);
      run_for(10ms);
    }
  }

  // Returns nullopt for a read that was aborted.
  std::optional<int> get_amount(const Response& response) {
    ++get_statistics()[response.is_success() ? "reads answered" : "reads aborted"];
    if (!response.is_success()) return std::nullopt;
    return std::stoi(response.results.at(0).rows.at(0).at(0));
  }

  void check_equal(const Response& first, const Response& second) {
    const std::optional<int> first_amount = get_amount(first);
    const std::optional<int> second_amount = get_amount(second);
    if (first_amount && second_amount && first_amount != second_amount) {
      throw Violation("torn snapshot: one transaction read {} and {}", *first_amount,
                      *second_amount);
    }
  }

  ScriptedCluster cluster_;
};

constexpr std::array<void (*)(Race&), 11> races = {
    [](Race& race) { race.read_at_deposed_leader(); },
    [](Race& race) { race.read_above_bound(); },
    [](Race& race) { race.read_after_lost_lock(/*switches_to_snapshot=*/false); },
    [](Race& race) { race.read_after_lost_lock(/*switches_to_snapshot=*/true); },
    [](Race& race) { race.read_after_late_decision(); },
    [](Race& race) { race.speculate_at_deposed_leader(); },
    [](Race& race) { race.update_after_remote_write(); },
    [](Race& race) { race.read_deposed_leader_from_other_site(); },
    [](Race& race) { race.speculate_after_handover(); },
    [](Race& race) { race.read_pages_during_commit(); },
    [](Race& race) { race.assign_to_deleted_row(); },
};

}  // namespace

SimulationResult run_scripted_race(std::uint64_t seed) {
  try {
    Race race(seed);
    races[seed % races.size()](race);
    return {.statistics = race.get_statistics()};
  } catch (const Violation& violation) {
    return {.violation = violation.what()};
  }
}

}  // namespace interlock::simulation
