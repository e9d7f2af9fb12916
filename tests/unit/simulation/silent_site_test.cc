// A site falls silent or changes its leader, in virtual time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/bookings/booking_experiment.h"
#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

using testing::HasSubstr;

// It reads the column that it assigns, so that two such updates conflict.
std::string make_sites_update(std::string_view sites, int id = 1) {
  return fmt::format(
      "UPDATE items SET note = 'changed' WHERE site IN ({}) AND id = {} AND note IS DISTINCT FROM "
      "'other'",
      sites, id);
}

class SilentSiteTest : public testing::Test {
 protected:
  SilentSiteTest() {
    cluster.run_setup(
        "CREATE TABLE items (site integer, id integer, note text, PRIMARY KEY (site, id)) "
        "WITH (site_column = 'site')");
    cluster.run_setup("INSERT INTO items VALUES (1, 1), (1, 2), (2, 1), (2, 2), (3, 1), (3, 2)");
  }

  // The client has the catalog, waits long for locks, and is not connected to its site's leader.
  SqlClient& connect_client(SiteId site) {
    while (true) {
      SqlClient& client = cluster.add_client(site);
      for (const char* text : {"SET lock_timeout = '10s'", "SELECT count(*) FROM items"}) {
        EXPECT_EQ(cluster.run_query(client, text).error_message, "");
      }
      if (client.get_node() != cluster.get_cluster().find_leader(site)) return client;
    }
  }

  void run_for(Duration duration) { cluster.get_context().loop.run_for(duration); }

  void stall_site(SiteId site, Duration duration) {
    const LinkFault stall{.hold_until = cluster.get_context().get_time() + duration};
    for (const SiteId other_site : {1, 2})
      cluster.add_link_fault(site, other_site, stall, duration);
  }

  void pause_leader(SiteId site) {
    cluster.get_cluster().find_leader(site)->process->pause_until(cluster.get_context().get_time() +
                                                                  1h);
  }

  void wait_for_election(SiteId site) {
    const Node* old_leader = cluster.get_cluster().find_leader(site);
    while (cluster.get_cluster().find_leader(site) == old_leader) run_for(1ms);
  }

  ScriptedCluster cluster{1, 3};
};

TEST_F(SilentSiteTest, TransactionThatBlocksNobodyOutlastsTheSuspicion) {
  SqlClient& client = connect_client(1);
  stall_site(3, 1500ms);
  EXPECT_EQ(cluster.run_query(client, make_sites_update("1, 2, 3")).error_message, "");
}

TEST_F(SilentSiteTest, StalledTransactionYieldsItsLocksAtAnotherSite) {
  SqlClient& holder = connect_client(1);
  SqlClient& waiter = connect_client(2);
  cluster.isolate_site(3, 1h);
  const auto& stalled = cluster.start_query(holder, make_sites_update("2, 3"));
  run_for(200ms);
  const auto& blocked = cluster.start_query(waiter, make_sites_update("2"));
  run_for(700ms);
  ASSERT_TRUE(stalled && blocked);
  EXPECT_EQ(stalled->error_code, "40001");
  EXPECT_THAT(stalled->error_message, HasSubstr("site 3 does not answer"));
  EXPECT_EQ(blocked->error_message, "");
}

TEST_F(SilentSiteTest, NewTransactionWaitsWithoutLocksForASuspectedSite) {
  SqlClient& client = connect_client(1);
  SqlClient& other_client = connect_client(1);
  stall_site(3, 1500ms);
  run_for(700ms);
  const auto& postponed = cluster.start_query(client, make_sites_update("1, 3"));
  run_for(200ms);
  EXPECT_EQ(cluster.run_query(other_client, make_sites_update("1")).error_message, "");
  EXPECT_FALSE(postponed);
  run_for(1s);
  ASSERT_TRUE(postponed);
  EXPECT_EQ(postponed->error_message, "");
}

TEST_F(SilentSiteTest, OnlyAWaiterWithLocksGivesUpOnASuspectedSitesTransaction) {
  SqlClient& holder = connect_client(3);
  SqlClient& first_waiter = connect_client(1);
  SqlClient& second_waiter = connect_client(1);
  cluster.start_query(holder, make_sites_update("1"));
  run_for(10ms);  // The request is on its way, and the decision will be held.
  stall_site(3, 1500ms);
  run_for(200ms);
  const auto& without_locks = cluster.start_query(first_waiter, make_sites_update("1"));
  const auto& with_locks = cluster.start_query(second_waiter, make_sites_update("1, 2"));
  run_for(500ms);
  ASSERT_TRUE(with_locks);
  EXPECT_THAT(with_locks->error_message, HasSubstr("in-doubt transaction"));
  run_for(1s);
  ASSERT_TRUE(without_locks);
  EXPECT_EQ(without_locks->error_message, "");
}

TEST_F(SilentSiteTest, NewLeaderEndsItsPredecessorsTransactionsAtOnce) {
  SqlClient& holder = connect_client(3);
  SqlClient& waiter = connect_client(1);
  cluster.start_query(holder, make_sites_update("1"));
  run_for(10ms);
  pause_leader(3);
  run_for(200ms);
  const auto& blocked = cluster.start_query(waiter, make_sites_update("1"));
  wait_for_election(3);
  EXPECT_FALSE(blocked);
  run_for(90ms);  // The new leader's first message.
  ASSERT_TRUE(blocked);
  EXPECT_EQ(blocked->error_message, "");
}

TEST_F(SilentSiteTest, ClientsOfEveryNodeLearnTheirOutcomeRightAfterAnElection) {
  std::vector<SqlClient*> clients = {&connect_client(3)};
  while (clients.back()->get_node() == clients.front()->get_node()) {
    clients.push_back(&connect_client(3));
  }
  // Their gateways get transaction ids of this term. The leader then confirms their catalog, and is
  // paused before their rounds.
  for (SqlClient* client : {clients.front(), clients.back()})
    ASSERT_TRUE(cluster.run_query(*client, make_sites_update("3", 1)).is_success());
  const auto make_delayed_update = [](int id) {
    return make_sites_update("3", id) + " AND (SELECT pg_sleep(0.05))::text = ''";
  };
  const auto& first = cluster.start_query(*clients.front(), make_delayed_update(1));
  const auto& second = cluster.start_query(*clients.back(), make_delayed_update(2));
  run_for(40ms);
  pause_leader(3);
  wait_for_election(3);
  run_for(30ms);
  ASSERT_TRUE(first && second);
  EXPECT_EQ(first->error_code, "40001");
  EXPECT_EQ(second->error_code, "40001");
}

TEST_F(SilentSiteTest, StatementsThatStartWithoutALeaderCommitRightAfterAnElection) {
  std::vector<SqlClient*> clients = {&connect_client(3)};
  while (clients.back()->get_node() == clients.front()->get_node()) {
    clients.push_back(&connect_client(3));
  }
  pause_leader(3);
  const auto& first = cluster.start_query(*clients.front(), make_sites_update("3", 1));
  const auto& second = cluster.start_query(*clients.back(), make_sites_update("3", 2));
  wait_for_election(3);
  run_for(30ms);
  ASSERT_TRUE(first && second);
  EXPECT_EQ(first->error_message, "");
  EXPECT_EQ(second->error_message, "");
}

TEST(BookingsTest, ReachableSitesKeepTheirRateFromTheStartOfAnOutage) {
  const BookingRecord record =
      run_bookings({.fault = BookingFault::isolate_site, .clients_per_site = 20});
  EXPECT_GE(record.compute_rate(0s, 5s), 0.9 * record.compute_rate(-2s, 0s));
}

TEST(BookingsTest, RetransmissionStallsCauseOnlyLockTimeouts) {
  for (const Duration round_trip : {80ms, 160ms}) {
    const BookingRecord record = run_bookings({.fault = BookingFault::stall_links,
                                               .clients_per_site = 10,
                                               .min_round_trip = round_trip,
                                               .warmup_duration = 1s});
    EXPECT_THAT(record.abort_counts, testing::IsEmpty());  // The server repeats after a timeout.
    EXPECT_GT(record.compute_rate(0s, 5s), 100);
  }
}

}  // namespace
}  // namespace interlock::simulation
