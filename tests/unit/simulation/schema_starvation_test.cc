// Retries beside clients that repeat schema changes, in virtual time.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstddef>
#include <string>
#include <tuple>
#include <vector>

#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

using Statements = std::vector<std::string>;

constexpr const char* first_statement = "SELECT amount FROM counters WHERE site = 3";
constexpr const char* schema_failure =
    "DO $$ BEGIN RAISE '(schema)' USING ERRCODE = '40001'; END $$";

std::string make_table_update(int site, const char* table = "counters") {
  return fmt::format("UPDATE {} SET amount = amount + 1 WHERE site = {} RETURNING amount", table,
                     site);
}

Statements make_block(Statements statements) {
  statements.insert(statements.begin(), "BEGIN");
  statements.emplace_back("COMMIT");
  return statements;
}

// The parameters are whether the tables are mirrored, and the number of the retries' connections.
class SchemaStarvationTest : public testing::TestWithParam<std::tuple<bool, int>> {
 protected:
  SchemaStarvationTest() {
    for (const char* table : {"counters", "totals"}) {
      cluster.run_setup(
          fmt::format("CREATE TABLE {} (site integer PRIMARY KEY, amount integer) "
                      "WITH (site_column = 'site', mirrored = {})",
                      table, std::get<0>(GetParam())));
      cluster.run_setup(fmt::format("INSERT INTO {} SELECT generate_series(1, 4), 0", table));
    }
    for (int index = 0; index < std::get<1>(GetParam()); ++index)
      pool.push_back(&connect_client(3));
  }

  SqlClient& connect_client(SiteId site) {
    SqlClient& client = cluster.add_client(site);
    cluster.run_query(client, "SELECT 1");
    return client;
  }

  Task<> repeat_changes(SqlClient& client, Statements statements) {
    while (true) {
      for (const std::string& text : statements) {
        const Response response = co_await client.execute_query(text);
        if (response.is_success()) continue;
        co_await client.execute_query("ROLLBACK");
        break;
      }
      ++change_count;
    }
  }

  void start_changes(SiteId site, const Statements& statements) {
    cluster.start_task(repeat_changes(connect_client(site), statements));
    context.loop.run_for(1s);
  }

  bool run_attempt(SqlClient& client, const Statements& statements) {
    for (const std::string& text : statements) {
      const Response response = cluster.run_query(client, text);
      if (response.is_success()) continue;
      EXPECT_TRUE(response.error_code.starts_with("40")) << response.error_message;
      cluster.run_query(client, "ROLLBACK");
      return false;
    }
    return true;
  }

  void expect_commit(const Statements& statements) {
    const TimePoint deadline = context.get_time() + 60s;
    for (std::size_t index = 0; !run_attempt(*pool[index % pool.size()], statements); ++index)
      ASSERT_LT(context.get_time(), deadline) << testing::PrintToString(statements);
  }

  void expect_all_commits() {
    expect_commit(make_block(
        {make_table_update(4), make_table_update(1), make_table_update(3), make_table_update(2)}));
    expect_commit(
        make_block({make_table_update(1, "totals"), "SELECT pg_sleep(4)", make_table_update(2)}));
    expect_commit(make_block({"LOCK TABLE totals", "LOCK TABLE counters", make_table_update(3)}));
    expect_commit(
        make_block({make_table_update(4), "ALTER TABLE totals ALTER amount SET DEFAULT 1"}));
    expect_commit({"UPDATE counters SET amount = amount / 2"});
    const int earlier_count = change_count;
    context.loop.run_for(5s);
    EXPECT_GT(change_count, earlier_count);
  }

  // Afterwards, a transaction that begins with `first_statement` counts as starving.
  void fail_with_new_catalogs(SqlClient& client) {
    for (int index = 0; index < 8; ++index) {
      cluster.run_setup(fmt::format("ALTER TABLE totals ALTER amount SET DEFAULT {}", index));
      EXPECT_FALSE(run_attempt(client, make_block({first_statement, schema_failure})));
      context.loop.run_for(1s);
    }
  }

  ScriptedCluster cluster{1, make_healthy_scenario(4, 1, 80ms)};
  Context& context = cluster.get_context();
  std::vector<SqlClient*> pool;
  int change_count = 0;
};

TEST_P(SchemaStarvationTest, RetriesCommitBesideColumnChanges) {
  start_changes(
      2, {"ALTER TABLE counters ADD IF NOT EXISTS note integer", "ALTER TABLE counters DROP note"});
  expect_all_commits();
}

TEST_P(SchemaStarvationTest, RetriesCommitBesideIndexBuilds) {
  start_changes(
      2, {"CREATE INDEX IF NOT EXISTS by_amount ON counters (amount)", "DROP INDEX by_amount"});
  expect_all_commits();
}

// A build's last step takes no schema lock, and here each attempt can meet one.
TEST_P(SchemaStarvationTest, RetriesCommitBesideSuccessiveIndexBuilds) {
  start_changes(2, {"CREATE INDEX ON counters (amount)"});
  expect_all_commits();
  EXPECT_GT(cluster.run_query(*pool[0], "TABLE pg_indexes").results.at(0).rows.size(), 10U);
}

TEST_P(SchemaStarvationTest, RetriesCommitBesideAQueueOfChanges) {
  for (const SiteId site : {1, 2, 4})
    start_changes(site, {fmt::format("ALTER TABLE counters ALTER amount SET DEFAULT {}", site)});
  expect_all_commits();
}

// Such a change waits for the schema lock while it holds a row that the retry needs.
TEST_P(SchemaStarvationTest, RetriesCommitBesideChangesThatFirstWrite) {
  start_changes(
      2, make_block({make_table_update(2), "ALTER TABLE counters ALTER amount SET DEFAULT 2"}));
  expect_all_commits();
}

TEST_P(SchemaStarvationTest, RetriesWithOtherFirstStatementsDelayChangesOnlyUntilTheyCommit) {
  SqlClient& migrator = connect_client(2);
  cluster.run_query(migrator, "SET lock_timeout = '1s'");
  std::string query = "SELECT min(amount) FROM counters WHERE true";
  for (int attempt = 0;; ++attempt, query += " AND site > 0") {
    ASSERT_LT(attempt, 15);
    SqlClient& client = connect_client(3);
    ASSERT_TRUE(run_attempt(client, {"BEGIN", query}));
    run_attempt(migrator, {fmt::format("ALTER TABLE counters ADD note{} integer", attempt)});
    if (run_attempt(client, {"UPDATE counters SET amount = 5", "COMMIT"})) break;
    context.loop.run_for(1s);
  }
  ASSERT_TRUE(run_attempt(*pool.front(), {"BEGIN", first_statement}));
  EXPECT_TRUE(run_attempt(migrator, {"CREATE TABLE fares (id integer)"}));
}

// Any user can make its transactions fail like that, so it must not keep changes out.
TEST_P(SchemaStarvationTest, ChangeCommitsBesideTransactionsThatAlwaysFail) {
  fail_with_new_catalogs(*pool.front());
  for (SqlClient* client : pool) {
    cluster.start_task(repeat_changes(
        *client, make_block({first_statement, "SELECT pg_sleep(8)", schema_failure})));
    context.loop.run_for(2500ms);
  }
  EXPECT_TRUE(run_attempt(connect_client(2), {"CREATE TABLE fares (id integer)"}));
}

TEST_P(SchemaStarvationTest, WriterWithALongTimeoutCommitsBesideColumnChanges) {
  for (SqlClient* client : pool) cluster.run_query(*client, "SET transaction_timeout = '1min'");
  start_changes(
      2, {"ALTER TABLE counters ADD IF NOT EXISTS note integer", "ALTER TABLE counters DROP note"});
  expect_commit(make_block(
      {make_table_update(4), make_table_update(1), make_table_update(3), make_table_update(2)}));
}

// Their queue is longer than the timeout after which each of them may overtake.
TEST_P(SchemaStarvationTest, ChangeCommitsBesideAQueueOfRevocations) {
  for (int index = 0; index < 20; ++index) cluster.run_setup(fmt::format("CREATE ROLE r{}", index));
  for (int index = 0; index < 20; ++index) {
    start_changes(1, {fmt::format("ALTER ROLE r{} LOGIN", index),
                      fmt::format("ALTER ROLE r{} NOLOGIN", index)});
  }
  EXPECT_TRUE(run_attempt(*pool.front(), {"CREATE TABLE fares (id integer)"}));
}

TEST_P(SchemaStarvationTest, LongReadDelaysNoChange) {
  fail_with_new_catalogs(*pool.front());
  ASSERT_TRUE(run_attempt(*pool.front(), {"BEGIN READ ONLY DEFERRABLE", first_statement}));
  EXPECT_TRUE(run_attempt(connect_client(2),
                          {"SET lock_timeout = 100", "CREATE TABLE fares (id integer)"}));
}

INSTANTIATE_TEST_SUITE_P(Clients, SchemaStarvationTest,
                         testing::Combine(testing::Bool(), testing::Values(1, 3)));

}  // namespace
}  // namespace interlock::simulation
