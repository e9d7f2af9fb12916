// The log of a site of one node is slower than a lease is long, in virtual time.
#include <gtest/gtest.h>

#include <utility>

#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

// The parameter is the latency of each write of the log.
class SlowLogTest : public testing::TestWithParam<Duration> {};

TEST_P(SlowLogTest, SiteOfOneNodeCommits) {
  ScriptedCluster cluster(1, make_healthy_scenario(2, 1, 10ms));
  cluster.run_setup(
      "CREATE TABLE items (site integer, id integer, count integer, PRIMARY KEY (site, id)) "
      "WITH (site_column = 'site')");
  cluster.run_setup("INSERT INTO items VALUES (1, 1, 0), (2, 1, 0), (2, 2, 0)");
  SqlClient& remote_client = cluster.add_client(1);
  SqlClient& local_client = cluster.add_client(2);
  cluster.get_cluster().find_leader(2)->machine.slow_down_disk(
      GetParam(), GetParam(), cluster.get_context().get_time() + 1h);
  cluster.get_context().loop.run_for(10s);
  for (int index = 0; index < 5; ++index) {
    for (const auto& [client, text] :
         {std::pair(&local_client, "UPDATE items SET count = count + 1 WHERE site = 2 AND id = 2"),
          std::pair(&remote_client, "UPDATE items SET count = count + 1 WHERE id = 1"),
          std::pair(&remote_client, "COMMENT ON TABLE items IS 'changed'")}) {
      ASSERT_EQ(cluster.run_query(*client, text).error_message, "") << text;
      cluster.get_context().loop.run_for(10s + index * 700ms);  // The decision reaches the log.
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Latencies, SlowLogTest, testing::Values(1500ms, 2s, 3s));

}  // namespace
}  // namespace interlock::simulation
