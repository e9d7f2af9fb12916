// Statements that lock a whole table at every site, beside bookings, in virtual time.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

constexpr int site_count = 4;
constexpr int clients_per_site = 25;
constexpr int rows_per_site = 1000;

// The statement, and the bookings' lock timeout in milliseconds.
class TableLockTest : public testing::TestWithParam<std::tuple<const char*, double>> {
 protected:
  static Scenario make_scenario() {
    Scenario scenario = make_healthy_scenario(site_count, 1, 80ms);
    scenario.tuner.mode = tuner::TunerMode::off;
    scenario.tuner.initial_timeout_ms = std::get<1>(GetParam());
    scenario.checks_invariants = false;
    return scenario;
  }

  Task<> run_bookings(SqlClient& client, bool is_one_batch) {
    Random& random = cluster.get_context().random;
    co_await client.connect();
    while (true) {
      std::vector<Statement> statements = {{"BEGIN"}};
      for (int index = 0; index < 4; ++index) {
        statements.push_back({"UPDATE wagons SET note = md5(note) WHERE site = $1 AND id = $2",
                              {std::to_string(1 + random.draw_below(site_count)),
                               std::to_string(1 + random.draw_below(rows_per_site))}});
      }
      statements.push_back({"COMMIT"});
      const std::ptrdiff_t batch_size = is_one_batch ? std::ssize(statements) : 1;
      for (auto next = statements.begin(); next != statements.end();) {
        std::vector<Statement> batch(next, next + batch_size);
        next += batch_size;
        const Response response = co_await client.execute_batch(std::move(batch));
        if (response.is_success()) continue;
        co_await client.execute_query("ROLLBACK");
        next = statements.begin();
      }
    }
  }

  ScriptedCluster cluster{1, make_scenario()};
};

TEST_P(TableLockTest, FirstAttemptSucceeds) {
  Context& context = cluster.get_context();
  cluster.run_setup(
      "CREATE TABLE wagons (site integer, id integer, note text, PRIMARY KEY (site, id)) "
      "WITH (site_column = 'site')");
  cluster.run_setup(
      fmt::format("INSERT INTO wagons SELECT site, id, '' FROM generate_series(1, {}) site, "
                  "generate_series(1, {}) id",
                  site_count, rows_per_site));
  for (int index = 0; index < site_count * clients_per_site; ++index) {
    cluster.start_task(run_bookings(cluster.add_client(1 + index % site_count), index % 3 != 0));
  }
  for (int trial = 0; trial < 4; ++trial) {
    context.loop.run_for(3s);
    SqlClient& client = cluster.add_client(1 + trial);
    if (trial % 2 == 1) cluster.run_query(client, "SET lock_timeout = '2s'");
    const TimePoint start_time = context.get_time();
    EXPECT_EQ(cluster.run_query(client, std::get<0>(GetParam())).error_message, "");
    EXPECT_LT(to_milliseconds(context.get_time() - start_time), 2000);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Statements, TableLockTest,
    testing::Combine(testing::Values("ALTER TABLE wagons ALTER note SET DEFAULT ''",
                                     "UPDATE wagons SET note = ''",
                                     "DELETE FROM wagons WHERE note = 'scrapped'"),
                     testing::Values(50, 400, 5000)));

Task<> repeat_transaction(SqlClient& client, std::vector<std::string> statements,
                          int& commit_count) {
  while (true) {
    bool is_success = true;
    for (std::size_t index = 0; is_success && index < statements.size(); ++index) {
      const Response response = co_await client.execute_query(statements[index]);
      is_success = response.is_success();
    }
    commit_count += is_success ? 1 : 0;
    if (!is_success) co_await client.execute_query("ROLLBACK");
  }
}

class TableLockerCycleTest : public testing::TestWithParam<const char*> {};

// Each client locks the table at its own site first, so they begin in a cycle.
TEST_P(TableLockerCycleTest, EveryClientCommits) {
  std::array<int, 8> commit_counts{};
  ScriptedCluster cluster{1, make_healthy_scenario(commit_counts.size(), 1, 100ms)};
  cluster.run_setup("CREATE TABLE holds (site integer, owner integer) WITH (site_column = 'site')");
  std::vector<SqlClient*> clients;
  for (int site = 1; site <= std::ssize(commit_counts); ++site)
    cluster.run_query(*clients.emplace_back(&cluster.add_client(site)), "TABLE holds");
  for (int site = 1; site <= std::ssize(commit_counts); ++site) {
    cluster.start_task(
        repeat_transaction(*clients[site - 1],
                           {"BEGIN", fmt::format(fmt::runtime(GetParam()), site),
                            fmt::format("INSERT INTO holds VALUES ({0}, {0})", site), "COMMIT"},
                           commit_counts[site - 1]));
  }
  cluster.get_context().loop.run_for(20s);
  EXPECT_GE(std::ranges::min(commit_counts), 5) << testing::PrintToString(commit_counts);
}

INSTANTIATE_TEST_SUITE_P(Statements, TableLockerCycleTest,
                         testing::Values("LOCK TABLE holds", "DELETE FROM holds WHERE owner = {}"));

// The parameter is the number of table lockers.
class BookingBesideLockersTest : public testing::TestWithParam<int> {};

TEST_P(BookingBesideLockersTest, EveryClientCommits) {
  std::vector<int> commit_counts(1 + GetParam());
  ScriptedCluster cluster{1, make_healthy_scenario(5, 1, 100ms)};
  cluster.run_setup(
      "CREATE TABLE counters (site integer, id integer, amount integer, PRIMARY KEY (site, id)) "
      "WITH (site_column = 'site')");
  cluster.run_setup(
      "INSERT INTO counters SELECT site, id, 0 FROM generate_series(1, 5) site, generate_series(1, "
      "2) id");
  const auto format_update = [](int site, int id) {
    return fmt::format(
        "UPDATE counters SET amount = amount + 1 WHERE site = {} AND id = {} RETURNING amount",
        site, id);
  };
  const auto start_client = [&](int site, std::vector<std::string> statements, int& commit_count) {
    SqlClient& client = cluster.add_client(site);
    cluster.run_query(client, "SELECT 1");
    cluster.start_task(repeat_transaction(client, std::move(statements), commit_count));
  };
  for (int index = 1; index <= GetParam(); ++index) {
    start_client(6 - index, {"BEGIN", "LOCK TABLE counters", format_update(6 - index, 1), "COMMIT"},
                 commit_counts[index]);
  }
  cluster.get_context().loop.run_for(3s);
  start_client(1, {"BEGIN", format_update(1, 2), format_update(3, 2), "COMMIT"}, commit_counts[0]);
  cluster.get_context().loop.run_for(60s);
  EXPECT_GE(std::ranges::min(commit_counts), 4) << testing::PrintToString(commit_counts);
}

INSTANTIATE_TEST_SUITE_P(LockerCounts, BookingBesideLockersTest, testing::Values(1, 5));

}  // namespace
}  // namespace interlock::simulation
