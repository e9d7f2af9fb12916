// A site's voters are in three regions, in virtual time.
#include <gtest/gtest.h>

#include "simulation/bookings/booking_experiment.h"
#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

// Every round trip between two regions takes `round_trip_`.
class SurvivalTest : public testing::Test {
 protected:
  explicit SurvivalTest(Duration round_trip = 100ms) : round_trip_(round_trip) {
    script_.run_setup(
        "CREATE TABLE items (site integer, id integer, PRIMARY KEY (site, id)) "
        "WITH (site_column = 'site', mirrored = true)");
    run_for(5s);
  }

  Scenario make_scenario() const {
    Scenario scenario = make_survival_scenario(3, round_trip_);
    scenario.max_round_trip = round_trip_;
    scenario.has_mirrors = true;
    return scenario;
  }

  void run_for(Duration duration) { context_.loop.run_for(duration); }

  SqlClient& connect_to_leader() {
    SqlClient& client = script_.add_client(1);
    script_.start_task(client.connect_to_node(*cluster_.find_leader(1), Protocol::simple));
    run_for(10ms);
    return client;
  }

  double measure_round_trips(Task<Response> request) {
    const TimePoint start_time = context_.get_time();
    request.start();
    while (!request.is_done()) run_for(1ms);
    last_response_ = request.take_result();
    return to_milliseconds(context_.get_time() - start_time) / to_milliseconds(round_trip_);
  }

  const Duration round_trip_;
  ScriptedCluster script_{1, make_scenario()};
  Context& context_ = script_.get_context();
  Cluster& cluster_ = script_.get_cluster();
  Response last_response_;
};

TEST_F(SurvivalTest, EachLogThatACommitNeedsAddsOneRoundTrip) {
  SqlClient& client = connect_to_leader();
  script_.run_query(client, "INSERT INTO items VALUES (1, 0), (2, 0)");
  for (const auto& [rows, expected_count] :
       {std::pair{"(1, 1)", 1}, {"(1, 2), (2, 2), (3, 2)", 3}}) {
    EXPECT_NEAR(
        measure_round_trips(client.execute_query(fmt::format("INSERT INTO items VALUES {}", rows))),
        expected_count, 0.3);
    EXPECT_TRUE(last_response_.is_success());
  }
}

TEST_F(SurvivalTest, ReadDoesNotWaitForTheConfirmationOfAnEarlierRead) {
  const std::string query = "SELECT * FROM items WHERE site = 1 AND id = 1";
  SqlClient& first = connect_to_leader();
  SqlClient& second = connect_to_leader();
  script_.run_query(first, query);
  run_for(5s);
  script_.start_query(first, query);
  run_for(20ms);
  EXPECT_LT(measure_round_trips(second.execute_query(query)), 1.3);
  EXPECT_TRUE(last_response_.is_success());
}

TEST_F(SurvivalTest, SeriesOfPreparationsWaitsOnlyForTheFirstConfirmations) {
  SqlClient& client = connect_to_leader();
  script_.run_query(client, "SELECT * FROM items");
  run_for(5s);
  double round_trip_count = 0;
  for (int number = 0; number < 30; ++number) {
    round_trip_count += measure_round_trips(
        client.prepare_statement(fmt::format("DELETE FROM items WHERE id = {}", number)));
    ASSERT_TRUE(last_response_.is_success());
    run_for(round_trip_ / 2);
  }
  EXPECT_LT(round_trip_count, 3);

  script_.run_setup("ALTER TABLE items RENAME TO articles");
  measure_round_trips(client.prepare_statement("DELETE FROM items WHERE id = 0"));
  EXPECT_EQ(last_response_.error_code, "42P01");
  measure_round_trips(client.prepare_statement("DELETE FROM articles"));
  EXPECT_TRUE(last_response_.is_success());
}

class DistantVotersTest : public SurvivalTest {
 protected:
  DistantVotersTest() : SurvivalTest(240ms) {}
};

// TCP needs 200 ms and a round trip for each lost packet, which exceeds the timeout of a LAN.
TEST_F(DistantVotersTest, StallsOfTheLeadersLinksCauseNoElection) {
  const std::uint64_t election_count = context_.statistics["elections"];
  for (int count = 0; count < 20; ++count) {
    script_.add_node_fault({cluster_.find_leader(1)}, cluster_.get_site_nodes(1),
                           {.hold_until = context_.get_time() + 800ms}, 800ms);
    run_for(3s);
    ASSERT_EQ(context_.statistics["elections"], election_count);
  }
}

TEST(SurvivalBookings, OtherSitesAreBackAtNinetyPercentAfterTheLossOfARegion) {
  const BookingRecord record = run_bookings({.fault = BookingFault::kill_region,
                                             .site_count = 6,
                                             .has_survival = true,
                                             .clients_per_site = 15,
                                             .warmup_duration = 8s,
                                             .fault_duration = 15s});
  EXPECT_GE(record.compute_rate(5s, 15s), 0.9 * record.compute_rate(-6s, 0s));
}

}  // namespace
}  // namespace interlock::simulation
