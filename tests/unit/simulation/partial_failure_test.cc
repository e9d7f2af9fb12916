// A node is slow or half connected, in virtual time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/bookings/booking_experiment.h"
#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

using testing::HasSubstr;

constexpr LinkFault cut{.loss_probability = 1};

struct RecoveryCase {
  BookingFault fault;
  Duration recovery_duration;
  Duration throttled_sync_duration{};
};

class ImpairedLeaderTest : public testing::TestWithParam<RecoveryCase> {};

TEST_P(ImpairedLeaderTest, OneMoveRestoresTheRate) {
  const Duration recovery_duration = GetParam().recovery_duration;
  const BookingRecord record =
      run_bookings({.fault = GetParam().fault,
                    .site_count = 4,
                    .clients_per_site = 15,
                    .warmup_duration = 5s,
                    .fault_duration = recovery_duration + 5s,
                    .throttled_sync_duration = GetParam().throttled_sync_duration});
  EXPECT_EQ(record.election_count, 1U);
  EXPECT_GE(record.compute_rate(recovery_duration, recovery_duration + 5s),
            0.9 * record.compute_rate(-4s, 0s));
}

INSTANTIATE_TEST_SUITE_P(Bookings, ImpairedLeaderTest,
                         testing::Values(RecoveryCase{BookingFault::cut_leader_from_other_sites,
                                                      4s},
                                         RecoveryCase{BookingFault::cut_leader_link, 4s},
                                         RecoveryCase{BookingFault::throttle_leader_disk, 6s, 15ms},
                                         RecoveryCase{BookingFault::throttle_leader_disk, 6s, 1s},
                                         RecoveryCase{BookingFault::lose_leader_packets, 6s}));

class ImpairedSiteTest : public testing::TestWithParam<BookingFault> {};

TEST_P(ImpairedSiteTest, LeadershipStays) {
  const BookingRecord record = run_bookings({.fault = GetParam(),
                                             .site_count = 3,
                                             .clients_per_site = 5,
                                             .warmup_duration = 1s,
                                             .fault_duration = 30s});
  EXPECT_EQ(record.election_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Bookings, ImpairedSiteTest,
                         testing::Values(BookingFault::isolate_site, BookingFault::stall_links,
                                         BookingFault::throttle_site_disks,
                                         BookingFault::lose_site_packets,
                                         BookingFault::lose_wide_area_packets));

class PartialFailureTest : public testing::Test {
 protected:
  PartialFailureTest() {
    cluster.run_setup(
        "CREATE TABLE items (site integer PRIMARY KEY, note text) WITH (site_column = 'site')");
    cluster.run_setup("INSERT INTO items VALUES (1), (2), (3)");
  }

  // The client has the catalog, and waits long for locks.
  SqlClient& connect_client(SiteId site, bool is_at_leader) {
    while (true) {
      SqlClient& client = cluster.add_client(site);
      for (const char* text : {"SET lock_timeout = '10s'", "SELECT count(*) FROM items"}) {
        EXPECT_EQ(cluster.run_query(client, text).error_message, "");
      }
      if ((client.get_node() == cluster.get_cluster().find_leader(site)) == is_at_leader)
        return client;
    }
  }

  Node& get_node(const SqlClient& client) {
    return cluster.get_cluster().get_nodes().at(client.get_node()->machine.address);
  }
  void run_for(Duration duration) { cluster.get_context().loop.run_for(duration); }

  // Applies `inject_fault` to a follower whose client holds a lock at another site.
  void expect_locks_released(const std::function<void(Node&)>& inject_fault) {
    SqlClient& holder = connect_client(1, false);
    SqlClient& waiter = connect_client(2, true);
    cluster.run_query(holder, "BEGIN");
    ASSERT_EQ(cluster.run_query(holder, update).error_message, "");
    inject_fault(get_node(holder));
    const auto& blocked = cluster.start_query(waiter, update);
    run_for(1s);
    ASSERT_TRUE(blocked);
    EXPECT_EQ(blocked->error_message, "");
  }

  // Cuts the node of `client` off from `peers` for 5 s.
  void expect_disconnection(SqlClient& client, const std::vector<Node*>& peers) {
    Node& node = get_node(client);
    cluster.add_node_fault({&node}, peers, cut, 5s);
    const auto& commit = cluster.start_query(client, update);
    run_for(2s);
    ASSERT_TRUE(commit);
    EXPECT_THAT(commit->error_code, testing::AnyOf("40001", "40003"));
    EXPECT_FALSE(client.is_connected());
    EXPECT_FALSE(node.process->get_status().is_serving);
    cluster.run_query(client, "SELECT 1");
    EXPECT_NE(client.get_node(), &node);
    run_for(4s);
    EXPECT_TRUE(node.process->get_status().is_serving);
  }

  const std::string update = "UPDATE items SET note = 'changed' WHERE site = 2";
  ScriptedCluster cluster{1, 3};
};

TEST_F(PartialFailureTest, KilledFollowerLosesItsLocksWithinASecond) {
  expect_locks_released([](Node& node) { node.process.reset(); });
}

TEST_F(PartialFailureTest, PausedFollowerLosesItsLocksWithinASecond) {
  expect_locks_released(
      [this](Node& node) { node.process->pause_until(cluster.get_context().get_time() + 1h); });
}

TEST_F(PartialFailureTest, RestartedFollowerLosesItsLocksWithinASecond) {
  expect_locks_released([this](Node& node) {
    node.process.reset();
    cluster.get_cluster().start_node(node);
  });
}

TEST_F(PartialFailureTest, FollowerCutOffFromItsLeaderDisconnectsItsClients) {
  expect_disconnection(connect_client(1, false), {cluster.get_cluster().find_leader(1)});
}

TEST_F(PartialFailureTest, FollowerCutOffFromAllDisconnectsItsClients) {
  expect_disconnection(connect_client(1, false), cluster.list_nodes(3));
}

TEST_F(PartialFailureTest, LeaderCutOffFromItsSiteDisconnectsItsClients) {
  expect_disconnection(connect_client(1, true), cluster.list_nodes(1));
}

TEST_F(PartialFailureTest, LeaderCutOffFromAllDisconnectsItsClients) {
  expect_disconnection(connect_client(1, true), cluster.list_nodes(3));
}

TEST_F(PartialFailureTest, CancelUnderASavepointKeepsTheRoundThatRevealsTheId) {
  SqlClient& client = connect_client(1, false);
  // DEFERRABLE makes the transaction read a snapshot.
  for (const char* text : {"BEGIN READ ONLY DEFERRABLE", "TABLE items", "SAVEPOINT s"})
    ASSERT_EQ(cluster.run_query(client, text).error_message, "");
  // The round stays outstanding while the messages to the leader are held.
  const LinkFault stall{.hold_until = cluster.get_context().get_time() + 100ms};
  cluster.add_node_fault({&get_node(client)}, cluster.list_nodes(1), stall, 100ms);
  const auto& response = cluster.start_query(client, "SELECT pg_current_xact_id(), pg_sleep(1)");
  run_for(10ms);
  client.request_cancel();
  for (int count = 0; count < 2000 && !response; ++count) run_for(1ms);
  ASSERT_EQ(response.value_or(Response()).error_code, "57014");
  // COMMIT must not start its round while that one is outstanding.
  for (const char* text : {"ROLLBACK TO s", "COMMIT"})
    EXPECT_EQ(cluster.run_query(client, text).error_message, "");
}

TEST_F(PartialFailureTest, LastNodeOfASiteKeepsItsClients) {
  SqlClient& client = connect_client(1, false);
  for (Node* node : cluster.list_nodes(1)) {
    if (node != client.get_node()) node->process.reset();
  }
  run_for(10s);
  EXPECT_TRUE(client.is_connected());
}

TEST_F(PartialFailureTest, RetransmissionStallsOfALossySiteCauseNoElection) {
  SqlClient& client = connect_client(1, false);
  Node* leader = cluster.get_cluster().find_leader(1);
  cluster.add_node_fault(cluster.list_nodes(1), cluster.list_nodes(1),
                         {.retransmission_probability = 0.1}, 1h);
  run_for(4s);
  // Three retransmissions in a row.
  cluster.add_node_fault({leader}, cluster.list_nodes(1),
                         {.hold_until = cluster.get_context().get_time() + 1400ms}, 1400ms);
  EXPECT_EQ(cluster.run_query(client, update).error_message, "");
  run_for(3s);
  EXPECT_EQ(cluster.get_cluster().find_leader(1), leader);
}

TEST_F(PartialFailureTest, LateMessagesFromAnotherSiteCauseNoMove) {
  const Node* leader = cluster.get_cluster().find_leader(3);
  // The link delivers at half the rate of the sender, so the delay keeps growing.
  for (int step = 1; step <= 60; ++step) {
    const TimePoint arrival_time = cluster.get_context().get_time() + step * 100ms;
    cluster.add_link_fault(1, 3, {.hold_until = arrival_time}, 100ms);
    run_for(100ms);
    ASSERT_EQ(cluster.get_cluster().find_leader(3), leader);
  }
}

TEST_F(PartialFailureTest, SiteThatCannotHearIsTreatedAsFastAsASilentOne) {
  SqlClient& holder = connect_client(1, true);
  SqlClient& waiter = connect_client(2, true);
  cluster.add_link_fault(1, 3, cut, 1h);
  cluster.add_link_fault(2, 3, cut, 1h);
  const auto& stalled =
      cluster.start_query(holder, "UPDATE items SET note = concat(note, 'a') WHERE site IN (2, 3)");
  run_for(200ms);
  const auto& blocked = cluster.start_query(waiter, update);
  run_for(700ms);
  ASSERT_TRUE(stalled && blocked);
  EXPECT_THAT(stalled->error_message, HasSubstr("site 3 does not answer"));
  EXPECT_EQ(blocked->error_message, "");
  run_for(1300ms);
  const auto& refused =
      cluster.start_query(waiter, "UPDATE items SET note = concat(note, 'a') WHERE site = 3");
  run_for(10ms);
  ASSERT_TRUE(refused);
  EXPECT_THAT(refused->error_message, HasSubstr("site 3 is unreachable"));
}

}  // namespace
}  // namespace interlock::simulation
