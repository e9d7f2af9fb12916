// The server repeats a transaction after a lock timeout, in virtual time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

class LockTimeoutRepeatTest : public testing::Test {
 protected:
  LockTimeoutRepeatTest() {
    cluster.run_setup(
        "CREATE TABLE items (site integer, id integer, n integer, PRIMARY KEY (site, id)) "
        "WITH (site_column = 'site')");
    cluster.run_setup("INSERT INTO items VALUES (1, 1, 0), (2, 1, 0)");
    cluster.start_task(client.connect(Protocol::simple));
    run_for(100ms);
    for (const char* text : {"BEGIN", "UPDATE items SET n = n * 2 WHERE site = 2 AND id = 1"})
      EXPECT_EQ(cluster.run_query(holder, text).error_message, "");
  }

  void run_for(Duration duration) { cluster.get_context().loop.run_for(duration); }
  std::string fetch_value(const std::string& text) {
    return cluster.run_query(client, text).results.at(0).rows.at(0).at(0);
  }

  const std::string update = "UPDATE items SET n = n * 2 + 1 WHERE id = 1";
  ScriptedCluster cluster{1, 2};
  SqlClient& holder = cluster.add_client(2);
  SqlClient& client = cluster.add_client(1);
};

TEST_F(LockTimeoutRepeatTest, StatementOutlastsItsTimeoutsAndRunsOnce) {
  const auto& response = cluster.start_query(client, update);
  run_for(15s);
  ASSERT_FALSE(response);
  cluster.run_query(holder, "COMMIT");
  run_for(3s);
  ASSERT_TRUE(response);
  EXPECT_EQ(response->error_message, "");
  EXPECT_EQ(fetch_value("SELECT sum(n) FROM items"), "2");
  EXPECT_EQ(fetch_value("SELECT lock_timeouts > 1 FROM interlock_sites WHERE site = 1"), "t");
}

TEST_F(LockTimeoutRepeatTest, BatchWithAWholeBlockIsRepeated) {
  const auto& response = cluster.start_query(
      client, "BEGIN; INSERT INTO items VALUES (1, 2, 10); " + update + "; COMMIT");
  run_for(10s);
  cluster.run_query(holder, "COMMIT");
  run_for(3s);
  ASSERT_TRUE(response);
  EXPECT_EQ(response->results.size(), 4);
  EXPECT_EQ(fetch_value("SELECT sum(n) FROM items"), "12");
}

TEST_F(LockTimeoutRepeatTest, RepeatsShareOneDeadline) {
  cluster.run_query(client, "SET transaction_timeout = '8s'");
  const auto& response = cluster.start_query(client, update);
  run_for(7700ms);
  ASSERT_FALSE(response);
  run_for(600ms);
  ASSERT_TRUE(response);
  EXPECT_EQ(response->error_code, "40P01");
  EXPECT_THAT(response->error_message, testing::HasSubstr("items"));
}

TEST_F(LockTimeoutRepeatTest, StatementTimeoutCoversAllRepeats) {
  cluster.run_query(client, "SET statement_timeout = '8s'");
  const auto& response = cluster.start_query(client, update);
  run_for(8500ms);
  ASSERT_TRUE(response);
  EXPECT_EQ(response->error_code, "57014");
}

TEST_F(LockTimeoutRepeatTest, ClientGetsTheFirstTimeoutOtherwise) {
  const std::vector<std::pair<std::string, std::string>> batches = {
      {"SET lock_timeout = '100ms'", update},
      {"RESET lock_timeout",
       "BEGIN; SELECT n FROM items WHERE site = 1 FOR UPDATE; "
       "SELECT pg_sleep(0.1); " +
           update},
      {"BEGIN", update}};
  for (const auto& [earlier_batch, batch] : batches) {
    cluster.run_query(client, earlier_batch);
    const auto& response = cluster.start_query(client, batch);
    run_for(5s);
    ASSERT_TRUE(response) << earlier_batch;
    EXPECT_EQ(response->error_code, "40P01") << earlier_batch;
    cluster.run_query(client, "ROLLBACK");
  }
}

}  // namespace
}  // namespace interlock::simulation
