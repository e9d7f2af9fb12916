// Statements of site 1's clients on a mirrored table, whose rows are at sites 2 and 3.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error_codes.h"
#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

using testing::ElementsAre;

constexpr Duration round_trip = 80ms;
constexpr std::string_view locking_read =
    "SELECT amount FROM items WHERE site = 2 AND id = 1 FOR UPDATE";

Scenario make_speculation_scenario() {
  Scenario scenario = make_healthy_scenario(3, 3, round_trip);
  // A client connects to a random node.
  scenario.has_mirrors = scenario.has_mirrors_on_followers = true;
  return scenario;
}

Task<> send_batch(SqlClient& client, std::vector<Statement> statements, Response& response) {
  response = co_await client.execute_batch(std::move(statements));
}

class SpeculationTest : public testing::Test {
 protected:
  SpeculationTest() {
    cluster.run_setup(
        "CREATE TABLE items (site integer, id integer, amount integer CHECK (amount >= 0), "
        "note text, PRIMARY KEY (site, id)) WITH (site_column = 'site', mirrored = true)");
    cluster.run_setup("INSERT INTO items VALUES (2, 1, 10), (2, 2, 0), (3, 1, 30)");
    for (SqlClient* user : {&client, &home_client, &remote_client})
      run_query(*user, "SELECT * FROM items");
    cluster.get_context().loop.run_for(3s);
    run_query(client, "BEGIN");
  }

  // Expects success, and returns the result of the last statement.
  StatementResult run_query(SqlClient& user, std::string_view text) {
    const Response response = cluster.run_query(user, std::string(text));
    EXPECT_EQ(response.error_message, "") << text;
    return response.results.empty() ? StatementResult() : response.results.back();
  }

  // Also expects that `client` has the answer without a round trip to another site.
  StatementResult run_at_home(std::string_view text) {
    const TimePoint start_time = cluster.get_context().get_time();
    StatementResult result = run_query(client, text);
    EXPECT_LT(cluster.get_context().get_time() - start_time, round_trip / 4) << text;
    return result;
  }

  ScriptedCluster cluster{1, make_speculation_scenario()};
  SqlClient& client = cluster.add_client(1);
  SqlClient& home_client = cluster.add_client(1);
  SqlClient& remote_client = cluster.add_client(2);
};

TEST_F(SpeculationTest, OnlyCommitWaitsForOtherSites) {
  EXPECT_THAT(run_at_home(locking_read).rows, ElementsAre(Row{"10"}));
  run_at_home("UPDATE items SET amount = amount - 1 WHERE site = 3 AND id = 1");
  run_at_home("INSERT INTO items VALUES (3, 2, 5)");
  EXPECT_THAT(run_at_home("SELECT amount FROM items WHERE site = 3 ORDER BY id DESC").rows,
              ElementsAre(Row{"5"}, Row{"29"}));
  const TimePoint start_time = cluster.get_context().get_time();
  run_query(client, "COMMIT");
  EXPECT_LT(cluster.get_context().get_time() - start_time, 2 * round_trip);
  EXPECT_THAT(run_query(remote_client, "SELECT sum(amount) FROM items").rows,
              ElementsAre(Row{"44"}));
}

TEST_F(SpeculationTest, ChangedResultFailsCommitAndIsCounted) {
  run_at_home(locking_read);
  run_query(remote_client, "UPDATE items SET amount = 7 WHERE site = 2 AND id = 1");
  EXPECT_EQ(cluster.run_query(client, "COMMIT").error_code, error_code::serialization_failure);
  EXPECT_THAT(
      run_query(home_client, "SELECT validation_failures FROM interlock_speculation WHERE site = 1")
          .rows,
      ElementsAre(Row{"1"}));
  run_query(client, "BEGIN");
  const TimePoint start_time = cluster.get_context().get_time();
  EXPECT_THAT(run_query(client, locking_read).rows, ElementsAre(Row{"7"}));
  EXPECT_GE(cluster.get_context().get_time() - start_time, round_trip);  // It has just failed.
}

TEST_F(SpeculationTest, ChangedRowWithSameResultCommits) {
  run_at_home("UPDATE items SET amount = amount * 2 WHERE site = 2 AND id = 1");
  run_query(remote_client, "UPDATE items SET amount = 7 WHERE site = 2 AND id = 1");
  run_query(client, "COMMIT");
  EXPECT_THAT(run_query(client, locking_read).rows, ElementsAre(Row{"14"}));
}

TEST_F(SpeculationTest, LaterConstraintViolationIsRetryable) {
  run_at_home("UPDATE items SET amount = amount - 10 WHERE site = 2 AND id = 1");
  run_query(remote_client, "UPDATE items SET amount = 9 WHERE site = 2 AND id = 1");
  EXPECT_EQ(cluster.run_query(client, "COMMIT").error_code, error_code::serialization_failure);
}

TEST_F(SpeculationTest, SkipLockedAndNowaitSeeLocksOfTheirSite) {
  for (const char* text : {"SET interlock.speculation = off", "BEGIN"})
    run_query(remote_client, text);
  run_query(remote_client, locking_read);
  EXPECT_THAT(
      run_query(client, "SELECT id FROM items WHERE site = 2 ORDER BY id FOR UPDATE SKIP LOCKED")
          .rows,
      ElementsAre(Row{"2"}));
  run_query(home_client, "BEGIN");
  EXPECT_EQ(cluster.run_query(home_client, std::string(locking_read) + " NOWAIT").error_code,
            "55P03");
}

TEST_F(SpeculationTest, RefusedNowaitAfterSpeculatedWriteFailsItsBatch) {
  for (const char* text : {"SET interlock.speculation = off", "BEGIN"})
    run_query(remote_client, text);
  run_query(remote_client, locking_read);
  run_at_home("UPDATE items SET amount = 5 WHERE site = 2 AND id = 2");
  Response response;
  cluster.start_task(
      send_batch(client, {{std::string(locking_read) + " NOWAIT", {}}, {"COMMIT", {}}}, response));
  cluster.get_context().loop.run_for(1s);
  EXPECT_EQ(response.error_code, "55P03");
}

TEST_F(SpeculationTest, StatementFailsInSnapshotAfterSpeculatedSubquery) {
  run_query(remote_client,
            "CREATE TABLE plain (site integer, id integer, amount integer, PRIMARY KEY (site, id)) "
            "WITH (site_column = 'site', mirrored = false)");
  run_query(remote_client, "INSERT INTO plain VALUES (1, 1, 10), (2, 1, 10), (3, 1, 10)");
  const std::string read = "SELECT amount FROM items WHERE site = 2 AND id = 1";
  for (const char* text : {"COMMIT", "SELECT * FROM plain", "BEGIN"}) run_query(client, text);
  for (int count = 0; count < 5; ++count) {  // The router learns that a write follows the read.
    run_query(client, read);
    for (const char* text :
         {"UPDATE items SET note = 'x' WHERE site = 3 AND id = 1", "COMMIT", "BEGIN"})
      run_query(client, text);
  }
  run_at_home(read);
  run_query(client, "SAVEPOINT s");
  EXPECT_EQ(
      cluster.run_query(client, "SELECT sum(1 / (amount - (" + read + "))) FROM plain").error_code,
      "22012");
}

TEST_F(SpeculationTest, SoldOutNeedsItsSite) {
  run_query(remote_client, "UPDATE items SET amount = 1 WHERE site = 2 AND id = 2");
  EXPECT_EQ(
      run_query(client,
                "UPDATE items SET amount = amount - 1 WHERE site = 2 AND id = 2 AND amount > 0")
          .command_tag,
      "UPDATE 1");
}

TEST_F(SpeculationTest, OutdatedEmptyResultOfGatewayJoinCannotCommit) {
  run_query(remote_client, "UPDATE items SET amount = 30 WHERE site = 2 AND id = 1");
  run_at_home("UPDATE items SET note = 'first' WHERE site = 3 AND id = 1");
  const Response response =
      cluster.run_query(client,
                        "SELECT 1 FROM items a, items b WHERE a.site = 2 AND a.id = 1 AND "
                        "b.site = 3 AND b.id = 1 AND a.amount = b.amount");
  EXPECT_TRUE(response.error_code == error_code::serialization_failure ||
              response.results.at(0).rows.size() == 1 ||
              cluster.run_query(client, "COMMIT").error_code == error_code::serialization_failure);
}

TEST_F(SpeculationTest, ReadsWriteThatHomeSiteAcknowledged) {
  run_at_home(locking_read);
  run_query(client, "ROLLBACK");
  run_query(home_client, "UPDATE items SET amount = 7 WHERE site = 2 AND id = 1");
  run_query(client, "BEGIN");
  EXPECT_THAT(run_query(client, locking_read).rows, ElementsAre(Row{"7"}));
}

TEST_F(SpeculationTest, RollbackToSavepointKeepsEarlierSpeculativeWrite) {
  run_at_home("UPDATE items SET amount = 1 WHERE site = 2 AND id = 1");
  for (const char* text : {"SAVEPOINT s", "UPDATE items SET amount = 2 WHERE site = 2 AND id = 1",
                           "ROLLBACK TO s", "COMMIT"}) {
    run_query(client, text);
  }
  EXPECT_THAT(run_query(client, locking_read).rows, ElementsAre(Row{"1"}));
}

TEST_F(SpeculationTest, EmptyUpdateWithGatewayJoinNeedsItsSites) {
  run_query(remote_client, "UPDATE items SET amount = 30 WHERE site = 2 AND id = 1");
  const Response response =
      cluster.run_query(client,
                        "UPDATE items a SET note = 'equal' FROM items b WHERE a.site = 3 AND a.id "
                        "= 1 AND b.site = 2 AND b.id = 1 AND a.amount = b.amount");
  EXPECT_TRUE(response.error_code == error_code::serialization_failure ||
              response.results.at(0).command_tag == "UPDATE 1");
}

TEST_F(SpeculationTest, CallOfFunctionDoesNotMakeReaderSpeculate) {
  run_query(home_client,
            "CREATE FUNCTION add_one(n integer) RETURNS integer IMMUTABLE RETURN n + 1");
  cluster.get_context().loop.run_for(1s);
  run_query(client, "ROLLBACK");
  run_query(remote_client, "UPDATE items SET amount = 7 WHERE site = 2 AND id = 1");
  for (const char* text : {"BEGIN", "SELECT add_one(1)"}) run_query(client, text);
  EXPECT_THAT(run_query(client, "SELECT amount FROM items WHERE site = 2 AND id = 1").rows,
              ElementsAre(Row{"7"}));
}

TEST_F(SpeculationTest, ThousandsOfRowsAndLongPauseCostNoRoundTrip) {
  // A follower's mirrors would be on standby after the pause.
  while (client.get_node() != cluster.get_cluster().find_leader(1)) {
    client.disconnect();
    run_query(client, "BEGIN");
  }
  run_at_home("INSERT INTO items SELECT 2, id, id, 'new' FROM generate_series(10, 3009) id");
  cluster.get_context().loop.run_for(15s);
  EXPECT_EQ(run_at_home("SELECT * FROM items WHERE site = 2").rows.size(), 3002);
  run_query(client, "COMMIT");
}

TEST_F(SpeculationTest, ChangeWithinLargeResultFailsCommit) {
  run_at_home("INSERT INTO items SELECT 2, id, id, 'new' FROM generate_series(10, 509) id");
  run_at_home("SELECT * FROM items WHERE site = 2");
  run_query(remote_client, "UPDATE items SET amount = 7 WHERE site = 2 AND id = 1");
  EXPECT_EQ(cluster.run_query(client, "COMMIT").error_code, error_code::serialization_failure);
}

TEST_F(SpeculationTest, ThousandsOfRollbacksShareOneRequest) {
  for (int count = 0; count < 2000; ++count) {
    for (const char* text :
         {"UPDATE items SET amount = amount + 1 WHERE site = 2 AND id = 1", "SAVEPOINT s",
          "DELETE FROM items WHERE site = 2 AND id = 1", "ROLLBACK TO s", "RELEASE s"}) {
      run_at_home(text);
    }
  }
  run_query(client, "COMMIT");
  EXPECT_THAT(run_query(client, locking_read).rows, ElementsAre(Row{"2010"}));
}

TEST_F(SpeculationTest, ServerRepeatsFunctionAfterFailedValidation) {
  run_query(client, "ROLLBACK");
  run_query(
      client,
      "CREATE FUNCTION copy_amount() RETURNS integer LANGUAGE plpgsql AS 'DECLARE v integer; BEGIN "
      "SELECT amount INTO v FROM items WHERE site = 2 AND id = 1; "
      "UPDATE items SET amount = v WHERE site = 3 AND id = 1; RETURN v; END'");
  cluster.get_context().loop.run_for(1s);
  run_query(remote_client, "UPDATE items SET amount = 7 WHERE site = 2 AND id = 1");
  EXPECT_THAT(run_query(client, "SELECT copy_amount()").rows, ElementsAre(Row{"7"}));
  EXPECT_THAT(run_query(client, "SELECT sum(validation_failures) FROM interlock_speculation").rows,
              ElementsAre(Row{"1"}));
}

TEST_F(SpeculationTest, RepeatedFunctionChangesSettingOnce) {
  for (const char* text : {"ROLLBACK", "SET application_name = 'a'"}) run_query(client, text);
  run_query(
      client,
      "CREATE FUNCTION copy_amount() RETURNS integer LANGUAGE plpgsql AS $$DECLARE v integer; "
      "BEGIN "
      "PERFORM set_config('application_name', current_setting('application_name') || 'b', false); "
      "SELECT amount INTO v FROM items WHERE site = 2 AND id = 1; "
      "UPDATE items SET amount = v WHERE site = 3 AND id = 1; RETURN v; END$$");
  cluster.get_context().loop.run_for(1s);
  run_query(remote_client, "UPDATE items SET amount = 7 WHERE site = 2 AND id = 1");
  EXPECT_EQ(cluster.run_query(client, "SELECT copy_amount()").error_code, "");
  EXPECT_THAT(run_query(client, "SHOW application_name").rows, ElementsAre(Row{"ab"}));
}

TEST_F(SpeculationTest, ForUpdateLocksRowThatWasUpdatedAtHome) {
  run_query(client, "SET interlock.speculation = off");
  run_query(client, "UPDATE items SET note = 'first' WHERE site = 3 AND id = 1");
  run_query(client, "SELECT * FROM items WHERE site = 2 AND id = 1");
  run_query(client, "SET interlock.speculation = on");
  run_at_home("UPDATE items SET note = 'mine' WHERE site = 2 AND id = 1");
  run_query(client, "SET interlock.speculation = off");
  run_query(client, locking_read);
  EXPECT_EQ(cluster
                .run_query(remote_client,
                           "SELECT id FROM items WHERE site = 2 AND id = 1 FOR SHARE NOWAIT")
                .error_code,
            "55P03");
}

}  // namespace
}  // namespace interlock::simulation
