// A client learns the outcome of its commit although its node misses the record, in virtual time.
#include <gtest/gtest.h>

#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

TEST(CommitOutcomeTest, NodeThatCatchesUpBySnapshotGetsTheResults) {
  Scenario scenario = make_healthy_scenario(2, 3, 80ms);
  scenario.raft.checkpoint_entry_count = 5;
  scenario.raft.retained_log_bytes = scenario.raft.max_retained_log_bytes = 0;
  ScriptedCluster cluster(1, scenario);
  Context& context = cluster.get_context();
  cluster.run_setup(
      "CREATE TABLE items (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = "
      "'site')");
  const auto connect_client = [&](bool is_at_leader) -> SqlClient& {
    while (true) {
      SqlClient& client = cluster.add_client(1);
      cluster.run_query(
          client, "INSERT INTO items VALUES (1, 0); DELETE FROM items WHERE site = 1 AND id = 0");
      if ((client.get_node() == cluster.get_cluster().find_leader(1)) == is_at_leader)
        return client;
    }
  };
  SqlClient& client = connect_client(false);
  SqlClient& writer = connect_client(true);
  Node& node = cluster.get_cluster().get_nodes().at(client.get_node()->machine.address);

  const auto& response =
      cluster.start_query(client, "INSERT INTO items VALUES (2, 7) RETURNING id");
  context.loop.run_for(20ms);
  cluster.add_node_fault({&node}, cluster.list_nodes(1), {.loss_probability = 1}, 600ms);
  for (const TimePoint end_time = context.get_time() + 600ms; context.get_time() < end_time;) {
    cluster.run_query(
        writer, "INSERT INTO items VALUES (1, 0); DELETE FROM items WHERE site = 1 AND id = 0");
  }
  context.loop.run_for(7s);
  ASSERT_TRUE(response);
  ASSERT_EQ(response->error_message, "");
  EXPECT_EQ(response->results.at(0).rows, std::vector<Row>{{"7"}});
  node.process.reset();
  EXPECT_GT(context.statistics["snapshots installed"], 0U);
}

}  // namespace
}  // namespace interlock::simulation
