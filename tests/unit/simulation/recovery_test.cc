// Cases of the recovery job that the seeds of --forced-recovery seldom or never reach.
#include <gtest/gtest.h>

#include <string>
#include <utility>
#include <vector>

#include "simulation/scripted_cluster.h"
#include "sql/catalog/recovery_keys.h"

namespace interlock::simulation {
namespace {

TEST(RecoveryTest, SnapshotFromBeforeTheLossDoesNotSeeRestoredRows) {
  Scenario scenario = make_healthy_scenario(2, 1, 20ms);
  scenario.has_job_runner = true;
  ScriptedCluster script(/*seed=*/1, scenario);
  Cluster& cluster = script.get_cluster();
  support::EventLoop& loop = script.get_context().loop;
  script.run_setup(
      "CREATE TABLE wagons (site int NOT NULL, code int UNIQUE) WITH (site_column = 'site')");
  script.run_setup("INSERT INTO wagons VALUES (2, 7)");
  loop.run_for(1s);
  Node& node = *cluster.get_site_nodes(2).front();
  Disk old_disk = node.machine.disk;
  script.run_setup("DELETE FROM wagons");
  SqlClient& reader = script.add_client(1);
  ASSERT_TRUE(script.run_query(reader, "BEGIN READ ONLY DEFERRABLE").is_success());
  EXPECT_EQ(script.run_query(reader, "SELECT site FROM wagons WHERE code = 7").results.at(0).rows,
            std::vector<Row>());

  node.process.reset();
  node.machine.disk = std::move(old_disk);
  node.machine.is_recovery_forced = true;
  cluster.forget_site_history(2);
  loop.run_for(300ms);
  cluster.start_node(node);
  loop.run_for(4s);
  EXPECT_EQ(script.run_query(script.add_client(1), "SELECT code FROM wagons").results.at(0).rows,
            std::vector<Row>{{"7"}});
  EXPECT_EQ(script.run_query(reader, "SELECT code FROM wagons").error_code, "40001");
}

// Releases before 0.3.1 let a site serve after it had lost a schema change, and recorded no loss.
TEST(RecoveryTest, NewLeaderRecoversASiteThatServesWithAnEarlierCatalog) {
  Scenario scenario = make_healthy_scenario(2, 1, 20ms);
  scenario.has_job_runner = true;
  ScriptedCluster script(/*seed=*/1, scenario);
  Cluster& cluster = script.get_cluster();
  support::EventLoop& loop = script.get_context().loop;
  for (const char* table : {"legs", "wagons"}) {
    script.run_setup(
        fmt::format("CREATE TABLE {} (site int, id int, weight int, PRIMARY KEY (site, id)) WITH "
                    "(site_column = 'site')",
                    table));
    script.run_setup(fmt::format("INSERT INTO {} VALUES (1, 1, 5), (2, 1, 7)", table));
  }
  loop.run_for(1s);
  Node& stale_node = *cluster.get_site_nodes(2).front();
  Disk old_disk = stale_node.machine.disk;
  script.run_setup("CREATE INDEX ON legs (site, weight)");
  script.run_setup("ALTER TABLE wagons ALTER weight TYPE numeric");
  loop.run_for(1s);

  for (auto& [address, node] : cluster.get_nodes()) node.process.reset();
  stale_node.machine.disk = std::move(old_disk);
  stale_node.machine.is_recovery_forced = true;
  cluster.forget_site_history(2);
  loop.run_for(1s);
  cluster.start_node(stale_node);
  while (stale_node.process->get_status().repair_term == 0) loop.run_for(1ms);
  const Term term = stale_node.process->get_status().repair_term;
  stale_node.process.reset();
  // This row claims that the term needs no recovery.
  stale_node.machine.disk.rows.rows[sql::make_recovery_key(sql::RecoveryRowKind::completed_term)] =
      sql::encode_version(term.get_value());
  for (auto& [address, node] : cluster.get_nodes()) cluster.start_node(node);
  loop.run_for(20s);

  SqlClient& client = script.add_client(2);
  const auto query_rows = [&](std::string text) {
    const Response response = script.run_query(client, std::move(text));
    EXPECT_EQ(response.error_message, "");
    return response.results.empty() ? std::vector<Row>() : response.results.front().rows;
  };
  EXPECT_EQ(query_rows("SELECT kind FROM interlock_recovery_report"),
            (std::vector<Row>{{"lost_schema_change"}, {"saved_rows"}, {"finished"}}));
  EXPECT_EQ(query_rows("SELECT bool_and(indisvalid) FROM pg_index"), std::vector<Row>{{"t"}});
  EXPECT_EQ(query_rows("SELECT id FROM legs WHERE site = 2 AND weight = 7"),
            std::vector<Row>{{"1"}});
  const std::vector<Row> names =
      query_rows("SELECT recovered_table FROM interlock_recovery_report WHERE kind = 'saved_rows'");
  EXPECT_EQ(query_rows("TABLE " + names.at(0).at(0)), (std::vector<Row>{{"2", "1", "7"}}));
}

}  // namespace
}  // namespace interlock::simulation
