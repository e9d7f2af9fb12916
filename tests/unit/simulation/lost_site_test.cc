// A transaction of site 3 has committed at site 1 and is in doubt at site 2 when site 3 is removed
// by force.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr LinkFault total_loss{.loss_probability = 1};

Scenario make_removal_scenario() {
  Scenario scenario = make_healthy_scenario(3, 3, 80ms);
  scenario.has_job_runner = true;
  return scenario;
}

class LostSiteTest : public testing::Test {
 protected:
  LostSiteTest() {
    cluster.run_setup(
        "CREATE TABLE items (site integer PRIMARY KEY, amount integer) "
        "WITH (site_column = 'site')");
    cluster.run_setup("INSERT INTO items VALUES (1, 0), (2, 0), (3, 0)");
    run_for(1s);
  }

  // Commits `statement` at site 3, and destroys that site. Site 2 loses the decision and its own
  // inquiries, so only the removal can decide its part.
  void commit_and_destroy_site(const std::string& statement) {
    Network& network = cluster.get_cluster().get_network();
    network.set_send_observer(
        [this, &network](Network::Link link, const proto::PeerMessage& message) {
          if (link.first.site == 2 && link.second.site == 1 && !message.site().inquiries().empty())
            network.add_fault(link, total_loss, 1us);
          if (link.first.site == 3 && !message.site().decisions().empty())
            cluster.add_link_fault(3, 2, total_loss, 1h);
        });
    cluster.start_query(cluster.add_client(3), statement);
    run_for(2s);
    for (Node* node : cluster.get_cluster().get_site_nodes(3)) {
      cluster.get_cluster().stop_node(*node);
      node->machine.disk.has_removal_marker = true;
    }
    run_for(5s);
  }

  void remove_site_by_force() {
    const std::string query = fmt::format("SELECT interlock_abandon_site({}, 3)",
                                          cluster.get_cluster().get_topology().epoch);
    cluster.run_setup(query);
    run_for(20s);
    ASSERT_FALSE(cluster.get_cluster().get_topology().get_sites().contains(3));
  }

  std::vector<Row> fetch_rows(const std::string& text) {
    const Response response = cluster.run_query(cluster.add_client(1), text);
    EXPECT_EQ(response.error_message, "") << text;
    return response.is_success() ? response.results.at(0).rows : std::vector<Row>();
  }

  void run_for(Duration duration) { cluster.get_context().loop.run_for(duration); }

  ScriptedCluster cluster{1, make_removal_scenario()};
};

TEST_F(LostSiteTest, RemovalCommitsATransactionThatAnotherSiteHasCommitted) {
  commit_and_destroy_site("UPDATE items SET amount = amount + 1");
  const std::string in_doubt_query = "SELECT site, coordinator_site FROM interlock_in_doubt";
  ASSERT_THAT(fetch_rows("SELECT amount FROM items WHERE site = 1"), ElementsAre(Row{"1"}));
  ASSERT_THAT(fetch_rows(in_doubt_query), ElementsAre(Row{"2", "3"}));

  remove_site_by_force();
  EXPECT_THAT(fetch_rows(in_doubt_query), IsEmpty());
  EXPECT_THAT(fetch_rows("SELECT site, amount FROM items ORDER BY site"),
              ElementsAre(Row{"1", "1"}, Row{"2", "1"}));
}

}  // namespace
}  // namespace interlock::simulation
