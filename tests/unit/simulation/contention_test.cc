// Priorities, deadlocks, remembered locks, learned upgrades and the row cache, in virtual time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Duration max_local_latency = 20ms;  // The shortest round trip between sites is 80 ms.

// It reads the column that it assigns, so that two such updates conflict.
std::string make_update(int site, int id = 1, int amount = 1) {
  return fmt::format("UPDATE items SET amount = {} WHERE site = {} AND id = {} AND amount >= 0",
                     amount, site, id);
}

std::string make_read(int site, int id = 1) {
  return fmt::format("SELECT amount FROM items WHERE site = {} AND id = {}", site, id);
}

Scenario make_scenario() {
  Scenario scenario = make_healthy_scenario(3, 1, 80ms);
  scenario.tuner.mode = tuner::TunerMode::off;
  return scenario;
}

class ContentionTest : public testing::Test {
 protected:
  ContentionTest() {
    cluster.run_setup(
        "CREATE TABLE items (site integer, id integer, amount integer CHECK (amount >= 0), "
        "code integer, PRIMARY KEY (site, id), UNIQUE (site, code)) WITH (site_column = 'site')");
    cluster.run_setup(
        "INSERT INTO items SELECT n / 3 + 1, n % 3 + 1, 0, n FROM generate_series(0, 8) AS n");
  }

  // The client uses the simple protocol, so a query may have several statements.
  SqlClient& connect_client(SiteId site) {
    while (true) {
      SqlClient& client = cluster.add_client(site);
      run_query(client, "SELECT count(*) FROM items");
      if (!client.uses_extended_protocol()) return client;
    }
  }

  // Returns the rows of the last statement of `text`, which must succeed.
  std::vector<Row> run_query(SqlClient& client, const std::string& text) {
    const Response response = cluster.run_query(client, text);
    EXPECT_EQ(response.error_message, "") << text;
    return response.results.empty() ? std::vector<Row>() : response.results.back().rows;
  }

  Duration measure_latency(SqlClient& client, const std::string& text) {
    const TimePoint start_time = get_time();
    run_query(client, text);
    return get_time() - start_time;
  }

  // Runs `statements` until their first attempt is old enough for priority. Every attempt must time
  // out.
  void age_transaction(SqlClient& client, const std::vector<std::string>& statements) {
    for (const TimePoint start_time = get_time(); get_time() - start_time < 1100ms;) {
      fail_transaction(client, statements);
    }
  }

  void fail_transaction(SqlClient& client, const std::vector<std::string>& statements) {
    Response response = cluster.run_query(client, "BEGIN");
    for (const std::string& text : statements) {
      if (response.is_success()) response = cluster.run_query(client, text);
    }
    EXPECT_EQ(response.error_code, "40P01");
    run_query(client, "ROLLBACK");
  }

  // Returns the SQLSTATE of a read of row 1 at site 2. Only a transaction that writes locks it.
  std::string try_shared_lock(SqlClient& client) {
    run_query(client, "BEGIN;" + make_update(2, 3));
    std::string code =
        cluster.run_query(client, "SELECT code FROM items WHERE site = 2 AND id = 1 FOR SHARE")
            .error_code;
    run_query(client, "ROLLBACK");
    return code;
  }

  TimePoint get_time() { return cluster.get_context().get_time(); }
  void run_for(Duration duration) { cluster.get_context().loop.run_for(duration); }

  ScriptedCluster cluster{1, make_scenario()};
};

TEST_F(ContentionTest, DeadlockOfTwoSitesHasOneVictimWhateverTheDelayBetweenItsWaits) {
  for (Duration delay = 0ms; delay < 200ms; delay += 5ms) {
    SqlClient& first = connect_client(1);
    SqlClient& second = connect_client(2);
    const bool is_first_older = delay % 10ms == 0ms;
    run_query(is_first_older ? first : second, "BEGIN;" + make_update(is_first_older ? 1 : 2));
    run_query(is_first_older ? second : first, "BEGIN;" + make_update(is_first_older ? 2 : 1));
    const auto& first_response = cluster.start_query(first, make_update(2) + "; COMMIT");
    run_for(delay);
    const auto& second_response = cluster.start_query(second, make_update(1) + "; COMMIT");
    run_for(11s);  // The victim is then forgotten.
    EXPECT_NE(first_response->is_success(), second_response->is_success()) << delay.count();
  }
}

TEST_F(ContentionTest, DeadlockWithinASiteAbortsTheYoungerTransactionAtOnce) {
  SqlClient& older = connect_client(1);
  SqlClient& younger = connect_client(1);
  run_query(older, "BEGIN;" + make_update(1, 1));
  run_query(younger, "BEGIN;" + make_update(1, 2));
  const auto& victim = cluster.start_query(younger, make_update(1, 1));
  run_for(10ms);
  EXPECT_LT(measure_latency(older, make_update(1, 2)), max_local_latency);
  run_for(10ms);
  EXPECT_EQ(victim->error_code, "40P01");
  EXPECT_THAT(victim->error_message, HasSubstr("deadlock detected"));
}

TEST_F(ContentionTest, OldRetryPrecedesEarlierWaitersAndOutlastsItsTimeout) {
  SqlClient& holder = connect_client(1);
  SqlClient& retrying = connect_client(2);
  SqlClient& fresh = connect_client(1);
  run_query(holder, "BEGIN;" + make_update(1));
  age_transaction(retrying, {make_update(1)});
  run_query(fresh, "SET lock_timeout = '10s'");
  const auto& fresh_response = cluster.start_query(fresh, make_update(1));
  run_for(10ms);
  const auto& retry_response = cluster.start_query(retrying, "BEGIN;" + make_update(1));
  run_for(1700ms);
  run_query(holder, "COMMIT");
  run_for(100ms);
  EXPECT_EQ(retry_response.value().error_message, "");
  EXPECT_FALSE(fresh_response.has_value());
}

TEST_F(ContentionTest, RetryBehindAnIdleHolderStopsBlockingItsOtherRows) {
  SqlClient& holder = connect_client(1);
  SqlClient& retrying = connect_client(2);
  SqlClient& other = connect_client(2);
  run_query(holder, "BEGIN;" + make_update(1));
  const std::vector statements = {make_update(2), make_update(1)};
  Duration attempt_duration{};
  for (int count = 0; count < 10 && attempt_duration < 1s; ++count) {
    const TimePoint start_time = get_time();
    fail_transaction(retrying, statements);
    attempt_duration = get_time() - start_time;
  }
  EXPECT_NEAR(to_milliseconds(attempt_duration), 2100, 100);
  const auto& response = cluster.start_query(retrying, "BEGIN;" + statements[0]);
  run_for(500ms);
  EXPECT_LT(measure_latency(other, make_update(2)), max_local_latency);
  run_query(holder, "COMMIT");
  run_for(500ms);
  EXPECT_EQ(response.value().error_message, "");
  EXPECT_LT(measure_latency(retrying, statements[1]), max_local_latency);
}

TEST_F(ContentionTest, RetryOnAnotherConnectionRequestsItsEarlierLocksWithItsSecondStatement) {
  SqlClient& holder = connect_client(1);
  SqlClient& aborted = connect_client(1);
  SqlClient& retrying = connect_client(1);
  run_query(holder, "BEGIN;" + make_update(3));
  const std::vector statements = {make_update(1), make_update(2), make_update(2, 2),
                                  make_update(3)};
  fail_transaction(aborted, statements);
  run_query(holder, "COMMIT");
  EXPECT_THAT(run_query(holder, "SELECT retrying_transactions FROM interlock_sites WHERE site = 1"),
              ElementsAre(Row{"1"}));
  run_query(retrying, "BEGIN;" + statements[0]);
  EXPECT_GT(measure_latency(retrying, statements[1]), 80ms);
  EXPECT_LT(measure_latency(retrying, statements[2]), max_local_latency);
  EXPECT_LT(measure_latency(retrying, statements[3]), max_local_latency);
  run_query(retrying, "COMMIT");
  EXPECT_THAT(run_query(holder,
                        "SELECT retrying_transactions, oldest_retry_ms FROM interlock_sites "
                        "WHERE site = 1"),
              ElementsAre(Row{"0", "0"}));
}

// The parameters are lock_timeout in ms (0 for learned timeouts), the count of failed attempts, and
// the count of statements before the one that differs.
class AbandonedRetryTest : public ContentionTest,
                           public testing::WithParamInterface<std::tuple<int, int, int>> {};

TEST_P(AbandonedRetryTest, TransactionOnAFreeRowCommitsSoon) {
  const auto [lock_timeout_ms, attempt_count, common_count] = GetParam();
  SqlClient& holder = connect_client(2);
  SqlClient& client = connect_client(1);
  run_query(holder, "BEGIN;" + make_update(2, 1));
  run_query(client, fmt::format("SET lock_timeout = {}", lock_timeout_ms));
  std::vector<std::string> statements;
  for (int id = 1; id <= common_count; ++id) statements.push_back(make_update(1, id));
  statements.push_back(make_update(2, 1));
  for (int count = 0; count < attempt_count; ++count) fail_transaction(client, statements);

  for (const int free_id : {2, 3}) {
    statements.back() = make_update(2, free_id);
    const TimePoint start_time = get_time();
    run_query(client, "BEGIN");
    for (const std::string& text : statements) run_query(client, text);
    run_query(client, "COMMIT");
    EXPECT_LT(get_time() - start_time, free_id == 2 ? 3s : 1s) << "free_id=" << free_id;
  }
}

INSTANTIATE_TEST_SUITE_P(, AbandonedRetryTest,
                         testing::Combine(testing::Values(0, 200, 3000),
                                          testing::Values(1, 2, 3, 4, 6), testing::Values(1, 3)));

TEST_F(ContentionTest, WaitForARememberedLockCountsTowardsLockTimeout) {
  SqlClient& holder = connect_client(2);
  SqlClient& client = connect_client(1);
  run_query(holder, "BEGIN;" + make_update(2));
  run_query(client, "SET lock_timeout = '2s'");
  for (int count = 0; count < 6; ++count) {
    const TimePoint start_time = get_time();
    fail_transaction(client, {make_update(1), make_update(2)});
    EXPECT_GE(get_time() - start_time, 2s) << "count=" << count;
    EXPECT_LT(get_time() - start_time, 3s) << "count=" << count;
  }
}

TEST_F(ContentionTest, LockedRowIsReadAndWrittenAtHome) {
  SqlClient& client = connect_client(1);
  run_query(client, make_update(1));  // The home site decodes the table's descriptor.
  run_query(client, "BEGIN;" + make_read(2) + " FOR UPDATE");
  EXPECT_LT(measure_latency(client, make_update(2, 1, 5)), max_local_latency);
  EXPECT_LT(
      measure_latency(client, "UPDATE items SET amount = amount + 2 WHERE site = 2 AND id = 1"),
      max_local_latency);
  EXPECT_THAT(run_query(client, make_read(2)), ElementsAre(Row{"7"}));
  EXPECT_THAT(run_query(client, "SELECT sum(amount) FROM items WHERE site = 2"),
              ElementsAre(Row{"7"}));
  run_query(client, "DELETE FROM items WHERE site = 2 AND id = 1");
  EXPECT_THAT(run_query(client, make_read(2)), ElementsAre());
  run_query(client, "COMMIT");
  EXPECT_THAT(run_query(connect_client(3), "SELECT count(*) FROM items WHERE site = 2"),
              ElementsAre(Row{"2"}));
}

TEST_F(ContentionTest, WriteAfterAPlainReadIsAnsweredAtHomeOnceTheSiteHasLearnedIt) {
  cluster.run_setup("ALTER TABLE items ADD note text");
  SqlClient& client = connect_client(1);
  for (const auto& [read, write] : {std::pair(make_read(2), make_update(2, 1, 5)),
                                    {"SELECT code FROM items WHERE site = 2 AND id = 1",
                                     "UPDATE items SET note = 'read' WHERE site = 2 AND id = 1"}}) {
    for (int count = 0; count < 10; ++count) {
      run_query(client, "BEGIN;" + make_update(1) + ";" + read);
      const Duration latency = measure_latency(client, write);
      EXPECT_TRUE(count == 0 ? latency > max_local_latency
                             : count < 7 || latency < max_local_latency)
          << write << ", count=" << count;
      run_query(client, "COMMIT");
    }
  }
}

TEST_F(ContentionTest, CachedRowStillViolatesConstraintsAtItsOwnStatement) {
  SqlClient& client = connect_client(1);
  for (const auto& [assignment, code] :
       {std::pair("amount = -1", "23514"), {"code = 4", "23505"}}) {
    run_query(client, "BEGIN;" + make_read(2) + " FOR UPDATE");
    EXPECT_EQ(cluster
                  .run_query(client, fmt::format("UPDATE items SET {} WHERE site = 2 AND id = 1",
                                                 assignment))
                  .error_code,
              code);
    run_query(client, "ROLLBACK");
  }
}

TEST_F(ContentionTest, DeferredWritesObeySavepoints) {
  SqlClient& client = connect_client(1);
  for (const std::string& text :
       {"BEGIN;" + make_read(2) + " FOR UPDATE", make_update(2, 1, 5), std::string("SAVEPOINT s"),
        make_update(2, 1, 6), std::string("ROLLBACK TO s")}) {
    run_query(client, text);
  }
  EXPECT_THAT(run_query(client, make_read(2)), ElementsAre(Row{"5"}));
  run_query(client, "COMMIT");
  EXPECT_THAT(run_query(client, make_read(2)), ElementsAre(Row{"5"}));
}

TEST_F(ContentionTest, CancelUnderASavepointKeepsEarlierDeferredWrites) {
  SqlClient& client = connect_client(1);
  SqlClient& other = connect_client(2);
  run_query(client, "SET lock_timeout = '10s';" + make_update(1));
  run_query(client, "BEGIN;" + make_update(1) + ";" + make_read(2) + " FOR UPDATE");
  // The deferred write must wait for this shared lock, so the cancel arrives while it runs.
  run_query(other, "BEGIN;" + make_update(2, 2) + ";" + make_read(2));
  ASSERT_LT(measure_latency(client, make_update(2, 1, 5)), max_local_latency);
  run_query(client, "SAVEPOINT s");
  const auto& response = cluster.start_query(client, make_update(2, 3, 9) + "; SELECT pg_sleep(5)");
  run_for(200ms);
  client.request_cancel();
  run_for(200ms);
  run_query(other, "ROLLBACK");
  run_for(1s);
  ASSERT_EQ(response.value_or(Response()).error_code, "57014");
  run_query(client, "ROLLBACK TO s; COMMIT");
  EXPECT_THAT(run_query(client, "SELECT amount FROM items WHERE site = 2 ORDER BY id"),
              ElementsAre(Row{"5"}, Row{"0"}, Row{"0"}));
}

TEST_F(ContentionTest, ForUpdateOfARowThatIsHeldSharedTakesItsLockAtOnce) {
  SqlClient& client = connect_client(1);
  SqlClient& other = connect_client(2);
  run_query(client, "BEGIN;" + make_update(1) + ";" + make_read(2));
  run_query(client, make_read(2) + " FOR UPDATE");
  EXPECT_EQ(try_shared_lock(other), "40P01");
}

TEST_F(ContentionTest, ReservationThatIsUsuallyReadAfterwardsKeepsExcludingOthers) {
  SqlClient& client = connect_client(1);
  SqlClient& other = connect_client(1);
  run_query(other, "SET lock_timeout = '10ms'");
  for (int count = 0; count < 40; ++count) {
    run_query(client, "BEGIN; UPDATE items SET amount = amount + 1 WHERE site = 1 AND id = 1");
    const Response response =
        cluster.run_query(other, "UPDATE items SET amount = amount + 1 WHERE id = 1 AND site = 1");
    EXPECT_TRUE(count < 10 || response.error_code == "40P01") << count;
    run_query(client, make_read(1));
    run_query(client, "COMMIT");
  }
}

TEST_F(ContentionTest, ReadThatIsUsuallyUpgradedLocksExclusivelyUntilItIsNot) {
  SqlClient& client = connect_client(1);
  SqlClient& reader = connect_client(2);
  run_query(reader, "SET lock_timeout = '100ms'");
  for (const bool is_upgraded : {true, false}) {
    for (int count = 0; count < 20; ++count) {
      run_query(client, "BEGIN;" + make_read(2));
      if (is_upgraded) run_query(client, make_update(2));
      run_query(client, "COMMIT");
    }
    run_query(client, "BEGIN;" + make_read(2));
    EXPECT_EQ(try_shared_lock(reader), is_upgraded ? "40P01" : "");
    run_query(client, "ROLLBACK");
  }
}

}  // namespace
}  // namespace interlock::simulation
