#include <gtest/gtest.h>

#include <utility>

#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

TEST(PreparedSchemaChangeTest, DoesNotDelayOtherTables) {
  ScriptedCluster cluster{1, make_healthy_scenario(4, 1, 80ms)};
  cluster.run_setup("CREATE TABLE pages (id integer)");
  cluster.run_setup(
      "CREATE TABLE probes (site integer PRIMARY KEY) WITH (site_column = 'site', mirrored = "
      "false)");
  SqlClient& migrator = cluster.add_client(1);
  SqlClient& writer = cluster.add_client(2);
  ASSERT_TRUE(cluster.run_query(writer, "DELETE FROM probes WHERE site = 2").is_success());
  cluster.run_query(migrator, "BEGIN");
  ASSERT_EQ(cluster.run_query(migrator, "ALTER TABLE pages ALTER id TYPE text").error_message, "");
  cluster.get_context().loop.run_for(100ms);
  Network& network = cluster.get_cluster().get_network();
  network.set_send_observer([&](Network::Link link, const proto::PeerMessage& message) {
    if (link.first.site == 1 && !message.site().decisions().empty()) cluster.isolate_site(1, 10s);
  });
  ASSERT_TRUE(cluster.run_query(migrator, "COMMIT").is_success());
  cluster.get_context().loop.run_for(10ms);
  network.set_send_observer(nullptr);

  const TimePoint start_time = cluster.get_context().get_time();
  EXPECT_TRUE(cluster.run_query(writer, "INSERT INTO probes VALUES (2)").is_success());
  EXPECT_LT(cluster.get_context().get_time() - start_time, 100ms);
  EXPECT_EQ(cluster.run_query(writer, "TABLE pages").error_code, "40001");
}

// The decision arrives at another point of the gateway's reads of the catalog in each run.
TEST(PreparedSchemaChangeTest, DecisionAbortsNoStatementOnOtherTables) {
  ScriptedCluster cluster{1, make_healthy_scenario(2, 3, 80ms)};
  cluster.run_setup("CREATE TABLE pages (id integer)");
  cluster.run_setup("CREATE TABLE probes (site integer PRIMARY KEY) WITH (site_column = 'site')");
  SqlClient& migrator = cluster.add_client(1);
  SqlClient& writer = cluster.add_client(2);
  Context& context = cluster.get_context();
  Network& network = cluster.get_cluster().get_network();
  for (Duration outage = 2500ms; outage < 2510ms; outage += 1ms) {
    cluster.run_query(migrator, "BEGIN");
    ASSERT_TRUE(cluster.run_query(migrator, "TRUNCATE pages").is_success());
    context.loop.run_for(100ms);
    bool is_isolated = false;
    network.set_send_observer([&](Network::Link link, const proto::PeerMessage& message) {
      if (link.first.site == 1 && !message.site().decisions().empty() &&
          !std::exchange(is_isolated, true))
        cluster.isolate_site(1, outage);
    });
    const std::optional<Response>& truncation = cluster.start_query(migrator, "COMMIT");
    while (!truncation) context.loop.run_for(10ms);
    ASSERT_TRUE(truncation->is_success() && is_isolated);
    network.set_send_observer(nullptr);
    for (const TimePoint end_time = context.get_time() + 4s; context.get_time() < end_time;)
      ASSERT_EQ(cluster.run_query(writer, "DELETE FROM probes WHERE site = 2").error_message, "");
  }
}

// The site is reachable, so it is not in doubt, but it logs the decision after the acknowledgement.
TEST(PreparedSchemaChangeTest, PrivilegeChangeAppliesAtASiteWithSlowDisks) {
  ScriptedCluster cluster{1, make_healthy_scenario(2, 3, 80ms)};
  for (const char* text : {"CREATE TABLE trains (id integer)", "CREATE ROLE app",
                           "CREATE ROLE readers", "GRANT SELECT ON trains TO readers"}) {
    cluster.run_setup(text);
  }
  SqlClient& administrator = cluster.add_client(1);
  SqlClient& user = cluster.add_client(2);
  ASSERT_TRUE(cluster.run_query(user, "SET ROLE app").is_success());
  for (Node* node : cluster.get_cluster().get_site_nodes(2))
    node->machine.slow_down_disk(1300ms, 1400ms, cluster.get_context().get_time() + 300s);

  for (const auto& [change, error_code] : {std::pair{"GRANT SELECT ON trains TO app", ""},
                                           {"REVOKE SELECT ON trains FROM app", "42501"},
                                           {"GRANT readers TO app", ""},
                                           {"REVOKE readers FROM app", "42501"}}) {
    ASSERT_EQ(cluster.run_query(administrator, change).error_message, "");
    EXPECT_EQ(cluster.run_query(user, "TABLE trains").error_code, error_code) << change;
  }
}

}  // namespace
}  // namespace interlock::simulation
