// How long a booking holds the lock of a busy row, measured by the rate of clients that all need
// it.
#include <gtest/gtest.h>

#include "simulation/scripted_cluster.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr Duration equal_round_trip = 100ms;

Scenario make_lock_time_scenario(bool has_standby) {
  Scenario scenario = make_healthy_scenario(3, 3, equal_round_trip);
  scenario.max_round_trip = equal_round_trip;
  scenario.has_mirrors = scenario.has_mirrors_on_followers = true;
  if (has_standby) add_standby_nodes(scenario);
  return scenario;
}

Task<> repeat_booking(SqlClient& client, Node& node, std::vector<std::string> statements,
                      int& commit_count) {
  co_await client.connect_to_node(node);
  while (true) {
    bool is_success = true;
    for (const std::string& statement : statements) {
      const Response response = co_await client.execute_query(statement);
      is_success = response.is_success();
      if (!is_success && !is_retryable_abort(response)) {
        ADD_FAILURE() << statement << ": " << response.error_message;
        co_return;
      }
      if (!is_success) break;
    }
    if (is_success) {
      ++commit_count;
    } else {
      co_await client.execute_query("ROLLBACK");
    }
  }
}

// Returns the time between two commits, in round trips.
double measure_lock_time(bool has_standby, std::vector<std::string> statements) {
  int commit_count = 0;
  ScriptedCluster cluster(1, make_lock_time_scenario(has_standby));
  cluster.run_setup(
      "CREATE TABLE counters (site integer, id integer, amount integer, PRIMARY KEY (site, id)) "
      "WITH (site_column = 'site', mirrored = true)");
  cluster.run_setup(
      "INSERT INTO counters SELECT site, id, 0 FROM generate_series(1, 3) site, "
      "generate_series(1, 2) id");
  cluster.get_context().loop.run_for(3s);
  statements.insert(statements.begin(), "BEGIN");
  statements.emplace_back("COMMIT");
  for (int index = 0; index < 3; ++index) {
    cluster.start_task(repeat_booking(cluster.add_client(1), *cluster.get_cluster().find_leader(1),
                                      statements, commit_count));
  }
  cluster.get_context().loop.run_for(3s);
  commit_count = 0;
  constexpr int round_trip_count = 60;
  cluster.get_context().loop.run_for(round_trip_count * equal_round_trip);
  return static_cast<double>(round_trip_count) / commit_count;
}

std::string make_increment(SiteId site, int id, std::string_view suffix = "") {
  return fmt::format("UPDATE counters SET amount = amount + 1 WHERE site = {} AND id = {}{}", site,
                     id, suffix);
}

// The statement after the counter's waits for the mirrors, for up to half a round trip.
TEST(LockTimeTest, CounterAtHomeIsHeldForLessThanTwoRoundTrips) {
  const std::vector<std::string> statements = {make_increment(1, 1, " RETURNING amount"),
                                               make_increment(1, 2, " RETURNING amount"),
                                               make_increment(2, 2)};
  EXPECT_LT(measure_lock_time(/*has_standby=*/false, statements), 1.75);
  EXPECT_LT(measure_lock_time(/*has_standby=*/true, statements), 1.75);
}

}  // namespace
}  // namespace interlock::simulation
