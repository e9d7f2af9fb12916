// The job that changes the topology, beside clients and chosen faults, in virtual time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "simulation/scripted_cluster.h"
#include "sql/catalog/catalog_history.h"
#include "sql/catalog/keys.h"
#include "unit/simulation/batches.h"

namespace interlock::simulation {
namespace {

using kv::SiteState;
using testing::HasSubstr;

constexpr SiteId founding_site_count = 4;
constexpr SiteId new_site = founding_site_count + 1;
constexpr int row_count = 1000;
// Each client uses the tables of one group, so a lock on one table stops only some clients.
constexpr int table_group_count = 5;
constexpr int tables_per_group = 4;

class TopologyJobTest : public testing::Test {
 protected:
  explicit TopologyJobTest(double lock_timeout_ms = 400)
      : cluster(1, make_scenario(lock_timeout_ms)) {
    administrator.pin_to_site(2);
  }

  static Scenario make_scenario(double lock_timeout_ms) {
    Scenario scenario = make_healthy_scenario(founding_site_count, 1, 80ms);
    scenario.has_topology_changes = true;
    scenario.chunk_row_count = 20;
    scenario.tuner.mode = tuner::TunerMode::off;
    scenario.tuner.initial_timeout_ms = lock_timeout_ms;
    scenario.checks_invariants = false;
    return scenario;
  }

  Node& get_node(SiteId site) { return cluster.get_cluster().get_nodes().at({site, 1}); }
  const kv::Topology& get_topology() { return cluster.get_cluster().get_topology(); }

  bool wait_until(const std::function<bool()>& condition) {
    for (const TimePoint deadline = context.get_time() + 120s; !condition();
         context.loop.run_for(10ms)) {
      if (context.get_time() > deadline) return false;
    }
    return true;
  }
  bool wait_for_state(SiteState state) {
    return wait_until([&] { return get_topology().get_site(new_site).state == state; });
  }
  bool wait_for_progress(std::string_view text) {
    return wait_until([&] { return read_progress().find(text) != std::string::npos; });
  }
  std::string read_progress() {
    const Response response =
        cluster.run_query(administrator, "SELECT interlock_topology_progress()");
    return response.is_success() ? response.results[0].rows[0][0] : response.error_message;
  }

  void call_function(std::string_view name, std::string_view arguments) {
    const std::uint64_t epoch = get_topology().epoch;
    ASSERT_EQ(
        cluster.run_query(administrator, fmt::format("SELECT {}({}{})", name, epoch, arguments))
            .error_message,
        "");
    ASSERT_TRUE(wait_until([&] { return get_topology().epoch > epoch; }));
  }
  void declare_site() {
    call_function("interlock_add_site",
                  R"(, '[{"host":"new.invalid","sql_port":1,"peer_port":2,"http_port":3}]')");
  }
  void start_addition() {
    declare_site();
    cluster.get_cluster().start_node(get_node(new_site));
  }

  void create_tariffs() {
    cluster.run_setup(
        "CREATE TABLE tariffs (id integer PRIMARY KEY, price integer) WITH (replicated = true)");
    cluster.run_setup(
        fmt::format("INSERT INTO tariffs SELECT id, 0 FROM generate_series(1, {}) id", row_count));
  }
  Task<> change_tariffs(SqlClient& client) {
    while (get_topology().get_active_sites().size() == founding_site_count) {
      const std::uint64_t id = context.random.draw_below(row_count);
      std::string text =
          context.random.draw_chance(0.5)
              ? fmt::format("DELETE FROM tariffs WHERE id = {}", id)
              : fmt::format("UPDATE tariffs SET price = price + 1 WHERE id % 50 = {}", id % 50);
      co_await client.execute_query(std::move(text));
    }
  }
  // Returns the stored bytes of all tables and indexes, the catalog and its history.
  std::map<std::string, std::string> read_copied_rows(SiteId site) {
    std::map<std::string, std::string> rows;
    for (const auto& [key, row] : get_node(site).process->get_rows()) {
      if (sql::is_table_key(key) || sql::get_catalog_range().contains(key) ||
          sql::get_catalog_history_range().contains(key))
        rows.emplace(key, row);
    }
    return rows;
  }
  void expect_complete_copy() {
    ASSERT_TRUE(wait_for_state(SiteState::active)) << read_progress();
    context.loop.run_for(5s);
    EXPECT_GT(read_copied_rows(new_site).size(), row_count / 2);
    EXPECT_TRUE(read_copied_rows(new_site) == read_copied_rows(1));
  }

  ScriptedCluster cluster;
  Context& context = cluster.get_context();
  SqlClient& administrator = cluster.add_client(2);
};

TEST_F(TopologyJobTest, CopiesATableThatIsWrittenAndIndexed) {
  create_tariffs();
  start_addition();
  ASSERT_TRUE(wait_for_progress("the copy of table \"tariffs\""));
  cluster.start_task(change_tariffs(cluster.add_client(3)));
  cluster.run_setup("CREATE INDEX ON tariffs (price)");
  ASSERT_EQ(get_topology().get_site(new_site).state, SiteState::copying);
  expect_complete_copy();
}

TEST_F(TopologyJobTest, LeavesNoRowsOfATableThatIsRewrittenDuringItsCopy) {
  create_tariffs();
  start_addition();
  ASSERT_TRUE(wait_for_progress("the copy of table \"tariffs\""));
  cluster.run_setup("ALTER TABLE tariffs ALTER price TYPE text");
  ASSERT_EQ(get_topology().get_site(new_site).state, SiteState::copying);
  expect_complete_copy();
}

TEST_F(TopologyJobTest, ResumesTheCopyAfterEachCrashOfTheDriver) {
  create_tariffs();
  start_addition();
  // The whole copy takes 50 round trips, and no driver lives for more than 20.
  int crash_count = 0;
  for (; crash_count < 10; ++crash_count) {
    const std::size_t copied_count = read_copied_rows(new_site).size();
    if (copied_count > row_count) break;
    ASSERT_TRUE(wait_until([&] { return get_node(1).process->get_status().is_serving; }));
    context.loop.run_for(2s);
    cluster.get_cluster().stop_node(get_node(1));
    cluster.get_cluster().start_node(get_node(1));
  }
  EXPECT_THAT(crash_count, testing::AllOf(testing::Gt(1), testing::Lt(10)));
  expect_complete_copy();
}

TEST_F(TopologyJobTest, CancelsAnAdditionWhoseSiteHasFailed) {
  create_tariffs();
  start_addition();
  ASSERT_TRUE(wait_for_progress("the copy of table \"tariffs\""));
  cluster.get_cluster().stop_node(get_node(new_site));
  ASSERT_TRUE(wait_for_progress("site 5 does not answer"));
  call_function("interlock_cancel_topology_change", "");
  EXPECT_EQ(get_topology().get_site(new_site).state, SiteState::retired);
  EXPECT_EQ(cluster.run_query(administrator, "UPDATE tariffs SET price = 1").error_message, "");
}

TEST_F(TopologyJobTest, RefusesASiteThatHoldsOtherData) {
  declare_site();
  get_node(new_site).machine.disk.rows.rows[sql::make_catalog_version_key()] =
      sql::encode_version(7);
  cluster.get_cluster().start_node(get_node(new_site));
  ASSERT_TRUE(wait_for_progress("site 5 already holds other data"));
  EXPECT_EQ(get_topology().get_site(new_site).state, SiteState::joining);
  EXPECT_EQ(read_copied_rows(new_site).size(), 1);
}

// The parameter is the bookings' lock timeout in milliseconds.
class TopologyPauseTest : public TopologyJobTest, public testing::WithParamInterface<double> {
 protected:
  TopologyPauseTest() : TopologyJobTest(GetParam()) {
    for (int table = 0; table < table_group_count * tables_per_group; ++table) {
      cluster.run_setup(fmt::format(
          "CREATE TABLE slots_{} (site integer, id integer, amount integer, PRIMARY KEY "
          "(site, id)) WITH (site_column = 'site')",
          table));
      cluster.run_setup(
          fmt::format("INSERT INTO slots_{} SELECT site, id, 0 FROM generate_series(1, {}) site, "
                      "generate_series(1, {}) id",
                      table, founding_site_count, row_count));
    }
    for (int index = 0; index < 60; ++index)
      cluster.start_task(
          run_bookings(1 + index % founding_site_count, index % table_group_count, index % 3 != 0));
    context.loop.run_for(2s);
  }

  Task<> run_bookings(SiteId site, int group, bool is_one_batch) {
    SqlClient& client = cluster.add_client(site);
    client.pin_to_site(site);
    co_await client.connect();
    while (true) {
      std::vector<Statement> statements = {{"BEGIN"}};
      for (int table = group * tables_per_group; table < (group + 1) * tables_per_group; ++table) {
        statements.push_back(
            {fmt::format("UPDATE slots_{} SET amount = amount + 1 WHERE site = $1 AND id = $2",
                         table),
             {std::to_string(1 + context.random.draw_below(founding_site_count)),
              std::to_string(1 + context.random.draw_below(row_count))}});
      }
      statements.push_back({"COMMIT"});
      const bool has_committed =
          co_await run_in_batches(client, std::move(statements), is_one_batch);
      if (!has_committed) continue;
      TimePoint& last_time = last_commit_times.try_emplace(site, context.get_time()).first->second;
      longest_pause = std::max(longest_pause,
                               context.get_time() - std::exchange(last_time, context.get_time()));
    }
  }

  void expect_short_pauses() {
    context.loop.run_for(3s);
    ASSERT_EQ(last_commit_times.size(), founding_site_count);
    for (const auto& [site, time] : last_commit_times)
      longest_pause = std::max(longest_pause, context.get_time() - time);
    EXPECT_LT(to_milliseconds(longest_pause), 1000);
  }

  std::map<SiteId, TimePoint> last_commit_times;
  Duration longest_pause{};  // Between two commits of one site.
};

TEST_P(TopologyPauseTest, BookingsContinueWhileASiteIsAddedAndRetired) {
  declare_site();
  context.loop.run_for(3s);
  cluster.get_cluster().start_node(get_node(new_site));
  ASSERT_TRUE(wait_for_state(SiteState::active)) << read_progress();
  context.loop.run_for(2s);
  call_function("interlock_remove_site", ", 5");
  ASSERT_TRUE(wait_for_state(SiteState::retired)) << read_progress();
  expect_short_pauses();
}

TEST_P(TopologyPauseTest, AStepYieldsToLongTransactions) {
  for (SiteId site = 1; site <= founding_site_count; ++site) {
    SqlClient& client = cluster.add_client(site);
    client.pin_to_site(site);
    cluster.run_query(client, "BEGIN");
    ASSERT_TRUE(
        cluster.run_query(client, fmt::format("INSERT INTO slots_{} VALUES ({}, 0, 0)", site, site))
            .is_in_transaction);
  }
  start_addition();
  context.loop.run_for(15s);
  EXPECT_EQ(get_topology().get_site(new_site).state, SiteState::copying);
  EXPECT_THAT(read_progress(), HasSubstr("behind transaction"));
  // The transactions end at their deadline.
  ASSERT_TRUE(wait_for_state(SiteState::active)) << read_progress();
  expect_short_pauses();
}

INSTANTIATE_TEST_SUITE_P(LockTimeouts, TopologyPauseTest, testing::Values(50, 5000));

}  // namespace
}  // namespace interlock::simulation
