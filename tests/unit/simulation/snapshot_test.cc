// Reads without locks, in virtual time. The simulation checks that their results are right.
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <utility>

#include "simulation/scripted_cluster.h"
#include "site/replica.h"

namespace interlock::simulation {
namespace {

using testing::HasSubstr;

class SnapshotTest : public testing::Test {
 protected:
  explicit SnapshotTest(Scenario scenario = make_healthy_scenario(3, 3, 80ms))
      : cluster(1, std::move(scenario)) {
    cluster.run_setup(
        "CREATE TABLE items (site integer, id integer, amount integer, PRIMARY KEY (site, id)) "
        "WITH (site_column = 'site')");
    cluster.run_setup("INSERT INTO items VALUES (1, 1, 1), (2, 1, 2), (3, 1, 4)");
    for (SqlClient* client : {&reader, &writer}) fetch_value(*client, sum_query);
    run_for(1s);
  }

  // Returns the first value of the last statement, or else its command tag or its error.
  std::string fetch_value(SqlClient& client, const std::string& text) {
    Response response;
    for (const absl::string_view statement : absl::StrSplit(text, ';')) {
      response = cluster.run_query(client, std::string(statement));
      if (!response.is_success()) return response.error_code + " " + response.error_message;
    }
    const StatementResult& result = response.results.back();
    return result.rows.empty() ? result.command_tag : result.rows[0].at(0);
  }

  TimePoint get_time() { return cluster.get_context().get_time(); }
  void run_for(Duration duration) { cluster.get_context().loop.run_for(duration); }

  // Commits `update` at site 3, and cuts that site off for `duration` as it sends the decision.
  void leave_in_doubt(const std::string& update, Duration duration) {
    Network& network = cluster.get_cluster().get_network();
    network.set_send_observer([&](Network::Link link, const proto::PeerMessage& message) {
      if (link.first.site == 3 && !message.site().decisions().empty())
        cluster.isolate_site(3, duration);
    });
    EXPECT_THAT(fetch_value(cluster.add_client(3), update), HasSubstr("UPDATE"));
    run_for(10ms);
    network.set_send_observer(nullptr);
  }

  const std::string sum_query = "SELECT sum(amount) FROM items";
  const std::string home_query = "SELECT amount FROM items WHERE site = 1 AND id = 1";
  ScriptedCluster cluster;
  SqlClient& reader = cluster.add_client(1);
  SqlClient& writer = cluster.add_client(2);
};

TEST_F(SnapshotTest, StatementTakesOneRoundTripAndIgnoresLocks) {
  fetch_value(writer, "BEGIN; UPDATE items SET amount = 0");
  const TimePoint start_time = get_time();
  EXPECT_EQ(fetch_value(reader, sum_query), "7");
  EXPECT_LT(get_time() - start_time, 150ms);
}

TEST_F(SnapshotTest, ShortTransactionOnHomeRowsNeedsNoOtherSite) {
  cluster.isolate_site(1, 1min);
  const TimePoint start_time = get_time();
  EXPECT_EQ(fetch_value(reader, home_query), "1");
  EXPECT_EQ(fetch_value(reader, "BEGIN;" + sum_query + " WHERE site = 1"), "1");
  EXPECT_EQ(fetch_value(reader, "UPDATE items SET amount = 9 WHERE site = 1; COMMIT"), "COMMIT");
  EXPECT_LT(get_time() - start_time, 50ms);
}

TEST_F(SnapshotTest, IdleReaderGivesUpItsLocksAndKeepsItsSnapshot) {
  EXPECT_EQ(fetch_value(reader, "BEGIN;" + home_query), "1");
  EXPECT_EQ(fetch_value(writer, "SET lock_timeout = 500; UPDATE items SET amount = 0"), "UPDATE 3");
  EXPECT_EQ(fetch_value(reader, sum_query), "7");
  EXPECT_EQ(fetch_value(reader, "COMMIT"), "COMMIT");
}

TEST_F(SnapshotTest, LargeReadHoldsNoLock) {
  cluster.run_setup("INSERT INTO items SELECT 1, n, 0 FROM generate_series(2, 5000) AS n");
  EXPECT_EQ(fetch_value(reader, "BEGIN;" + sum_query + " WHERE site = 1"), "1");
  EXPECT_EQ(fetch_value(cluster.add_client(1), "SELECT locks FROM interlock_sites WHERE site = 1"),
            "0");
}

TEST_F(SnapshotTest, StreamedStatementReachesAFurtherSiteThatHasNewerWrites) {
  cluster.run_setup("INSERT INTO items SELECT 1, n, 0 FROM generate_series(2, 6000) AS n");
  SqlClient& local_writer = cluster.add_client(3);
  fetch_value(local_writer, sum_query);
  for (const std::string order : {"", " ORDER BY a.site, a.id"}) {
    // Site 3 commits this write just before the read starts, and site 1 has not heard its clock.
    cluster.isolate_site(3, 300ms);
    run_for(200ms);
    EXPECT_EQ(fetch_value(local_writer, "UPDATE items SET amount = amount + 1 WHERE site = 3"),
              "UPDATE 1");
    const Response response = cluster.run_query(
        reader,
        "SELECT b.amount, repeat('x', 1000) FROM items a, LATERAL (SELECT amount FROM items WHERE "
        "site = a.id / 6000 * 2 + 1 AND id <= a.id ORDER BY id LIMIT 1) b WHERE a.site = 1" +
            order);
    ASSERT_TRUE(response.is_success()) << response.error_message;
    ASSERT_EQ(response.results.at(0).rows.size(), 6000);
    EXPECT_EQ(response.results[0].rows.back().at(0), order.empty() ? "5" : "6");
    run_for(5s);
  }
}

TEST_F(SnapshotTest, WriteAfterASnapshotNeedsTheSameResults) {
  const std::string write = "UPDATE items SET amount = 8 WHERE site = 3; COMMIT";
  const std::string count_query = "BEGIN; SELECT count(*) FROM items";
  EXPECT_EQ(fetch_value(reader, count_query), "3");
  fetch_value(writer, "INSERT INTO items VALUES (2, 2, 0)");
  EXPECT_THAT(fetch_value(reader, write), HasSubstr("40001 could not serialize"));
  fetch_value(reader, "ROLLBACK");

  // The retry keeps its locks, however long it takes.
  EXPECT_EQ(fetch_value(reader, count_query), "4");
  run_for(5s);
  EXPECT_THAT(fetch_value(writer, "BEGIN; DELETE FROM items WHERE id = 2"), HasSubstr("40P01"));
  fetch_value(writer, "ROLLBACK");
  EXPECT_EQ(fetch_value(reader, write), "COMMIT");

  EXPECT_EQ(fetch_value(reader, "BEGIN; SELECT max(id) FROM items"), "2");
  EXPECT_EQ(fetch_value(writer, "UPDATE items SET amount = 5"), "UPDATE 4");
  EXPECT_EQ(fetch_value(reader, write), "COMMIT");
}

TEST_F(SnapshotTest, OnlyARequestLiftsTheDeadline) {
  for (const std::string begin : {"BEGIN", "BEGIN READ ONLY", "BEGIN DEFERRABLE"}) {
    EXPECT_EQ(fetch_value(reader, begin + ";" + sum_query), "7");
    run_for(26s);
    EXPECT_THAT(fetch_value(reader, sum_query), HasSubstr("40001 the transaction exceeded"));
    fetch_value(reader, "ROLLBACK");
  }
  fetch_value(reader, "SET transaction_timeout = '2min'");
  EXPECT_EQ(fetch_value(reader, "BEGIN;" + sum_query), "7");
  run_for(1min);
  EXPECT_EQ(fetch_value(reader, sum_query), "7");
  EXPECT_THAT(fetch_value(reader, "DELETE FROM items"), HasSubstr("deadline of 25000 ms"));

  fetch_value(reader, "ROLLBACK; SET transaction_timeout = '1s'");
  EXPECT_EQ(fetch_value(reader, "BEGIN; DELETE FROM items"), "DELETE 3");
  run_for(1200ms);
  EXPECT_EQ(fetch_value(writer, "UPDATE items SET amount = 0"), "UPDATE 3");
  EXPECT_THAT(fetch_value(reader, "COMMIT"), HasSubstr("deadline of 1000 ms"));
}

TEST_F(SnapshotTest, LongReadOutlastsFailoversAndSchemaChanges) {
  Cluster& nodes = cluster.get_cluster();
  while (reader.get_node() == nodes.find_leader(1)) {
    reader.disconnect();
    fetch_value(reader, sum_query);
  }
  EXPECT_EQ(fetch_value(reader, "BEGIN READ ONLY DEFERRABLE;" + sum_query), "7");
  cluster.run_setup("ALTER TABLE items ADD COLUMN note text");
  // Every node loads the new catalog.
  for (int count = 0; count < 20; ++count)
    fetch_value(cluster.add_client(1), "SELECT note FROM items");
  for (const SiteId site : {1, 2, 3}) {
    EXPECT_EQ(fetch_value(writer, "UPDATE items SET amount = amount + 1"), "UPDATE 3");
    run_for(1min);
    nodes.find_leader(site)->process->pause_until(get_time() + 3s);
    EXPECT_EQ(fetch_value(reader, sum_query), "7");
    run_for(5s);
  }
}

// The sites keep their versions for as long as real nodes do.
class SiteRetentionTest : public SnapshotTest {
 protected:
  SiteRetentionTest() : SnapshotTest(make_scenario()) {}

  static Scenario make_scenario() {
    Scenario scenario = make_healthy_scenario(3, 3, 80ms);
    scenario.versions = site::ReplicaOptions().versions;
    return scenario;
  }
};

// Site 2 is cut off before the gateway names the read's timestamp, so only its retention applies.
TEST_F(SiteRetentionTest, LongReadSurvivesAPartitionJustAfterItsStart) {
  EXPECT_EQ(fetch_value(reader, "BEGIN READ ONLY DEFERRABLE;" + sum_query), "7");
  cluster.isolate_site(2, 13s);
  for (const TimePoint end_time = get_time() + 14s; get_time() < end_time; run_for(500ms)) {
    EXPECT_EQ(fetch_value(writer, "UPDATE items SET amount = amount + 1 WHERE site = 2"),
              "UPDATE 1");
  }
  EXPECT_EQ(fetch_value(reader, sum_query), "7");
}

TEST_F(SnapshotTest, ReadPassesAnUpdateInDoubtOfOtherColumns) {
  leave_in_doubt("UPDATE items SET amount = 0 WHERE site = 2", 1min);
  EXPECT_EQ(fetch_value(reader, "SELECT count(*) FROM items WHERE site = 2"), "1");
  EXPECT_THAT(fetch_value(reader, sum_query + " WHERE site = 2"), HasSubstr("40001"));
}

TEST_F(SnapshotTest, StaleReadsPassRowsInDoubtForAsLongAsTheirAgeAllows) {
  const std::string query = sum_query + " WHERE site IN (1, 2)";
  leave_in_doubt("UPDATE items SET amount = 0 WHERE site = 2", 5min);
  fetch_value(reader, "SET interlock.max_staleness = '2min'");
  for (int step = 0; step < 11; ++step) {
    EXPECT_EQ(fetch_value(reader, query), "3");
    // The first statement does not show that the transaction will read site 2.
    EXPECT_EQ(fetch_value(reader, "BEGIN;" + home_query), "1");
    EXPECT_EQ(fetch_value(reader, query), "3");
    fetch_value(reader, "COMMIT");
    run_for(10s);
    fetch_value(cluster.add_client(1), "UPDATE items SET amount = amount + 1 WHERE site = 1");
  }
  run_for(10s);
  EXPECT_THAT(fetch_value(reader, query),
              HasSubstr("40001 site 3 is unreachable, and its in-doubt"));
  EXPECT_EQ(fetch_value(reader, home_query), "12");
}

class MirroredSnapshotTest : public SnapshotTest {
 protected:
  MirroredSnapshotTest() : SnapshotTest(make_scenario()) {}

  static Scenario make_scenario() {
    Scenario scenario = make_healthy_scenario(3, 3, 80ms);
    scenario.has_mirrors = scenario.has_mirrors_on_followers = true;
    return scenario;
  }
};

TEST_F(MirroredSnapshotTest, StaleReadPassesRowsInDoubtThatNoMirrorHas) {
  cluster.run_setup(
      "CREATE TABLE fares (site integer PRIMARY KEY) WITH (site_column = 'site', mirrored = true)");
  fetch_value(reader, "SET interlock.max_staleness = '2min'");
  run_for(3s);  // The mirrors become ready.
  leave_in_doubt("UPDATE items SET amount = 0 WHERE site = 2", 5min);
  for (int step = 0; step < 10; ++step, run_for(500ms)) {
    EXPECT_EQ(fetch_value(reader, "SELECT count(*) FROM fares WHERE site = 2"), "0");
    EXPECT_EQ(fetch_value(reader, sum_query + " WHERE site = 2"), "2");
  }
}

TEST_F(MirroredSnapshotTest, StaleSearchesStayLocalBesideACommitThatIsOlderThanTheirLimit) {
  cluster.run_setup("ALTER TABLE items SET (mirrored = true)");
  cluster.run_setup("INSERT INTO items VALUES (1, 2, 8), (2, 2, 16)");
  run_for(3s);
  fetch_value(reader, "SET interlock.max_staleness = '1s'");
  leave_in_doubt("UPDATE items SET amount = 0 WHERE site IN (1, 2) AND id = 1", 5min);
  for (int step = 0; step < 100; ++step, run_for(50ms)) {
    fetch_value(writer, fmt::format("INSERT INTO items VALUES (2, {}, 0)", step + 3));
    const TimePoint start_time = get_time();
    EXPECT_EQ(fetch_value(reader, sum_query + " WHERE site IN (1, 2) AND id = 2"), "24");
    if (step > 20) ASSERT_LT(get_time() - start_time, 20ms) << step;
  }
  EXPECT_THAT(fetch_value(reader, sum_query + " WHERE site = 2"), HasSubstr("40001"));
}

TEST_F(SnapshotTest, StaleSearchesDoNotWaitForTheLeader) {
  Node* leader = cluster.get_cluster().find_leader(1);
  while (reader.get_node() == leader) {
    reader.disconnect();
    fetch_value(reader, sum_query);
  }
  fetch_value(reader, "SET interlock.max_staleness = '1s'");
  const std::string search =
      "SELECT b.amount FROM items a JOIN items b ON b.site = a.site AND b.id = a.amount "
      "WHERE a.site = 1 ORDER BY 1 LIMIT 5";
  fetch_value(reader, search);
  for (int step = 0; step < 200; ++step, run_for(5ms)) {
    if (step % 20 == 0) leader->process->pause_until(get_time() + 50ms);
    const TimePoint start_time = get_time();
    EXPECT_EQ(fetch_value(reader, search), "1");
    EXPECT_LT(get_time() - start_time, 20ms);
  }
}

TEST_F(SnapshotTest, StaleSearchesPassTransactionsThatWaitForAnOverloadedLeader) {
  Node* leader = cluster.get_cluster().find_leader(1);
  Node* follower = cluster.list_nodes(1).at(cluster.list_nodes(1).front() == leader ? 1 : 0);
  const auto add_follower_client = [&]() -> SqlClient& {
    SqlClient& client = cluster.add_client(1);
    cluster.start_task(client.connect_to_node(*follower));
    run_for(10ms);
    return client;
  };
  SqlClient& searcher = add_follower_client();
  fetch_value(searcher, "SET interlock.max_staleness = '1s'");
  SqlClient& current_reader = add_follower_client();
  cluster.run_setup(
      "CREATE TABLE notes (site integer, id integer, body text, PRIMARY KEY (site, id)) "
      "WITH (site_column = 'site')");
  int last_id = 0;
  const auto make_insert = [&] {
    return fmt::format("INSERT INTO notes VALUES (1, {}, '{}')", ++last_id, std::string(8000, 'x'));
  };
  std::vector<SqlClient*> writers(50);
  for (SqlClient*& client : writers) {
    client = &add_follower_client();
    EXPECT_EQ(fetch_value(*client, "BEGIN;" + make_insert()), "INSERT 0 1");
  }

  leader->machine.time_per_byte = 5us;
  const std::optional<Response>* current_response = nullptr;
  TimePoint current_start_time;
  Duration max_current_wait{};
  for (std::size_t step = 0; step < writers.size(); ++step, run_for(45ms)) {
    cluster.start_query(*writers[step], make_insert());
    if (current_response == nullptr || current_response->has_value()) {
      current_response = &cluster.start_query(current_reader, home_query);
      current_start_time = get_time();
    }
    max_current_wait = std::max(max_current_wait, get_time() - current_start_time);
    const TimePoint start_time = get_time();
    EXPECT_EQ(fetch_value(searcher, home_query), "1");
    if (step > 0) ASSERT_LT(get_time() - start_time, 20ms) << step;
  }
  EXPECT_GT(max_current_wait, 200ms);  // It has waited for admission.
}

TEST_F(SnapshotTest, FollowerAnswersLaterReadsWithoutItsLeader) {
  Node* leader = cluster.get_cluster().find_leader(1);
  while (reader.get_node() == leader) {
    reader.disconnect();
    fetch_value(reader, sum_query);
  }
  EXPECT_EQ(fetch_value(reader, "BEGIN READ ONLY DEFERRABLE;" + home_query), "1");
  run_for(1s);
  leader->process->pause_until(get_time() + 3s);
  const TimePoint start_time = get_time();
  EXPECT_EQ(fetch_value(reader, home_query), "1");
  EXPECT_LT(get_time() - start_time, 20ms);
}

}  // namespace
}  // namespace interlock::simulation
