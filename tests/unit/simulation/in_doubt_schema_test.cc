// A schema change of site 3 has committed, and is in doubt at sites 1 and 2.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Duration outage_duration = 20s;

class InDoubtSchemaTest : public testing::Test {
 protected:
  InDoubtSchemaTest() {
    cluster.run_setup(
        "CREATE TABLE items (site integer, id integer, amount integer, PRIMARY KEY (site, id)) "
        "WITH (site_column = 'site')");
    cluster.run_setup("INSERT INTO items VALUES (1, 1, 10), (2, 1, 20)");
  }

  // Runs `statements` at site 3, and cuts that site off as it sends the decision on its transaction
  // number `commit_number`. Returns once the site is unreachable.
  void leave_in_doubt(const std::vector<std::string>& statements, int commit_number = 1) {
    SqlClient& administrator = cluster.add_client(3);
    std::set<std::uint64_t> committed_ids;
    Network& network = cluster.get_cluster().get_network();
    network.set_send_observer([&](Network::Link link, const proto::PeerMessage& message) {
      for (const proto::Decision& decision : message.site().decisions()) {
        if (link.first.site == 3 && decision.outcome() == proto::OUTCOME_COMMIT &&
            committed_ids.insert(decision.transaction_id()).second &&
            std::ssize(committed_ids) == commit_number) {
          cluster.isolate_site(3, outage_duration);
        }
      }
    });
    for (const std::string& text : statements) cluster.run_query(administrator, text);
    network.set_send_observer(nullptr);
    ASSERT_EQ(std::ssize(committed_ids), commit_number);
    run_for(3s);
    ASSERT_THAT(fetch_rows("SELECT coordinator_site FROM interlock_in_doubt"),
                ElementsAre(Row{"3"}, Row{"3"}));
  }

  // Uses a new connection, whose node may have no catalog yet.
  Response run_query(std::string text, SiteId site = 1) {
    return cluster.run_query(cluster.add_client(site), std::move(text));
  }

  std::vector<Row> fetch_rows(const std::string& text) {
    const Response response = run_query(text);
    EXPECT_EQ(response.error_message, "") << text;
    return response.is_success() ? response.results.at(0).rows : std::vector<Row>();
  }

  void change_rows() {
    fetch_rows("INSERT INTO items VALUES (1, 2, 30)");
    fetch_rows("UPDATE items SET amount = amount + 1 WHERE site IN (1, 2) AND id = 1");
  }

  void run_for(Duration duration) { cluster.get_context().loop.run_for(duration); }

  ScriptedCluster cluster{1, 3};
};

TEST_F(InDoubtSchemaTest, StatementsContinueWithoutAnAddedColumn) {
  leave_in_doubt({"ALTER TABLE items ADD COLUMN added integer NOT NULL DEFAULT 7"});
  change_rows();
  EXPECT_EQ(run_query("SELECT added FROM items WHERE site = 1").error_code, "40001");
  run_for(outage_duration);
  EXPECT_THAT(fetch_rows("SELECT amount, added FROM items ORDER BY 1"),
              ElementsAre(Row{"11", "7"}, Row{"21", "7"}, Row{"30", "7"}));
}

TEST_F(InDoubtSchemaTest, StatementsContinueAfterAFailoverOfTheParticipant) {
  leave_in_doubt({"ALTER TABLE items ADD COLUMN added integer"});
  cluster.get_cluster().find_leader(2)->process->pause_until(cluster.get_context().get_time() + 1h);
  run_for(2s);
  change_rows();
}

TEST_F(InDoubtSchemaTest, TransactionOnTheOldVersionCannotOverwriteTheNewColumn) {
  leave_in_doubt({"ALTER TABLE items ADD COLUMN added integer"});
  SqlClient& client = cluster.add_client(1);
  cluster.run_query(client, "BEGIN");
  ASSERT_TRUE(cluster.run_query(client, "INSERT INTO items VALUES (1, 2, 30)").is_success());
  run_for(outage_duration);
  fetch_rows("UPDATE items SET added = 5 WHERE site = 2 AND id = 1");
  fetch_rows("UPDATE items SET added = 5 WHERE site = 1 AND id = 1");
  cluster.run_query(client, "UPDATE items SET amount = NULL WHERE site = 1 AND id = 1");
  cluster.run_query(client, "COMMIT");
  EXPECT_THAT(fetch_rows("SELECT added FROM items WHERE id = 1"), ElementsAre(Row{"5"}, Row{"5"}));
}

TEST_F(InDoubtSchemaTest, StatementThatWaitedForALockChecksTheVersionAgain) {
  leave_in_doubt({"ALTER TABLE items ADD COLUMN added integer"});
  run_for(outage_duration - 6s);
  SqlClient& holder = cluster.add_client(1);
  SqlClient& waiter = cluster.add_client(1);
  cluster.run_query(holder, "BEGIN");
  cluster.run_query(holder, "INSERT INTO items VALUES (1, 0, 0)");
  cluster.run_query(waiter, "SET lock_timeout = '20s'");
  const auto& response =
      cluster.start_query(waiter, "UPDATE items SET amount = NULL WHERE site = 1 AND id IN (0, 1)");
  run_for(6s);
  fetch_rows("UPDATE items SET added = 5 WHERE site = 1 AND id = 1");
  cluster.run_query(holder, "ROLLBACK");
  run_for(1s);
  ASSERT_TRUE(response && response->is_success());
  EXPECT_THAT(fetch_rows("SELECT amount, added FROM items WHERE site = 1"),
              ElementsAre(Row{"NULL", "5"}));
}

// The change did not count the later row, so that row must not precede it and have the old default.
TEST_F(InDoubtSchemaTest, StatementCannotBothPrecedeAndFollowAChangeThatReadsRows) {
  leave_in_doubt({"BEGIN", "ALTER TABLE items ADD COLUMN added integer DEFAULT 7",
                  "ALTER TABLE items ALTER added SET DEFAULT 8",
                  "INSERT INTO items SELECT 3, 1, count(*) FROM items", "COMMIT"});
  run_for(3s);  // Its shared locks expire.
  const std::string insert = "INSERT INTO items VALUES (1, 2, 30) ON CONFLICT DO NOTHING";
  run_query(insert);
  run_for(outage_duration);
  fetch_rows(insert);
  EXPECT_THAT(fetch_rows("SELECT amount FROM items WHERE site = 3"), ElementsAre(Row{"2"}));
  EXPECT_THAT(fetch_rows("SELECT added FROM items WHERE id = 2"), ElementsAre(Row{"8"}));
}

TEST_F(InDoubtSchemaTest, StatementsContinueAtTheStartOfAnIndexBuild) {
  leave_in_doubt({"CREATE INDEX ON items (amount)"});
  change_rows();
}

TEST_F(InDoubtSchemaTest, StatementsMaintainAnIndexThatIsBeingPublished) {
  leave_in_doubt({"CREATE INDEX ON items (amount)"}, 3);
  change_rows();
  run_for(outage_duration);
  const std::string query = "SELECT id FROM items WHERE site = 1 AND amount IN (11, 30) ORDER BY 1";
  SqlClient& client = cluster.add_client(1);
  EXPECT_THAT(cluster.run_query(client, query).results.at(0).rows, ElementsAre(Row{"1"}, Row{"2"}));
  const std::vector<Row> plan = cluster.run_query(client, "EXPLAIN " + query).results.at(0).rows;
  EXPECT_THAT(testing::PrintToString(plan), HasSubstr("items_amount_idx"));
}

class RestrictiveChangeTest : public InDoubtSchemaTest,
                              public testing::WithParamInterface<std::vector<std::string>> {};

TEST_P(RestrictiveChangeTest, BlocksItsTable) {
  leave_in_doubt(GetParam());
  EXPECT_THAT(run_query("INSERT INTO items VALUES (1, 2, NULL)").error_message,
              HasSubstr("site 3 is unreachable"));
}

using Statements = std::vector<std::string>;
INSTANTIATE_TEST_SUITE_P(
    InDoubt, RestrictiveChangeTest,
    testing::Values(Statements{"ALTER TABLE items ALTER amount SET NOT NULL"},
                    Statements{"ALTER TABLE items ADD CHECK (amount > 0)"},
                    Statements{"ALTER TABLE items ADD COLUMN added integer CHECK (added > 0)"},
                    Statements{"ALTER TABLE items DROP COLUMN amount"},
                    Statements{"TRUNCATE items"},
                    Statements{"BEGIN", "CREATE INDEX ON items (amount)", "COMMIT"},
                    Statements{"BEGIN", "ALTER TABLE items ADD COLUMN added integer",
                               "UPDATE items SET added = 1", "COMMIT"},
                    Statements{"BEGIN", "ALTER TABLE items ADD COLUMN added integer",
                               "UPDATE items SET added = 1 WHERE site = 2", "COMMIT"}));

}  // namespace
}  // namespace interlock::simulation
