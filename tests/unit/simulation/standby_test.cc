// Each site has a standby in the next region, in virtual time.
#include <gtest/gtest.h>

#include <functional>
#include <list>

#include "proto/records.pb.h"
#include "simulation/open_load.h"
#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

// Node 1 of each site is its only voter, and node 2 its standby.
Scenario make_standby_scenario(SiteId site_count) {
  Scenario scenario = make_healthy_scenario(site_count, 2, 80ms);
  scenario.has_standby = true;
  scenario.checks_invariants = false;
  scenario.region_count = site_count.get_value();
  for (std::uint32_t region = 1; region <= site_count; ++region)
    scenario.node_regions.push_back({region, region % scenario.region_count + 1});
  return scenario;
}

bool is_protected(ScriptedCluster& script, SiteId site) {
  const Node* leader = script.get_cluster().find_leader(site);
  return leader != nullptr && leader->process->get_status().is_protected;
}

void wait_until_protected(ScriptedCluster& script) {
  for (SiteId site = 1; site <= script.get_site_count(); ++site) {
    while (!is_protected(script, site)) script.get_context().loop.run_for(100ms);
  }
}

class StandbyLoadTest : public testing::Test {
 protected:
  static constexpr int row_bytes = 200'000;

  StandbyLoadTest() {
    script_.run_setup("CREATE TABLE documents (id integer PRIMARY KEY, body text)");
    wait_until_protected(script_);
  }

  SqlClient& connect_to_leader() {
    SqlClient& client = script_.add_client(1);
    script_.start_task(client.connect_to_node(*script_.get_cluster().find_leader(1)));
    context_.loop.run_for(5ms);
    return client;
  }

  Task<> write_rows(SqlClient& client, int id) {
    while (true) {
      std::string query = fmt::format(
          "INSERT INTO documents VALUES ({}, repeat('x', {})) ON CONFLICT (id) DO UPDATE SET body "
          "= excluded.body",
          id, row_bytes);
      const Response response = co_await client.execute_query(std::move(query));
      if (response.is_success()) written_bytes_ += row_bytes;
    }
  }

  void start_writers(int count) {
    for (int id = 0; id < count; ++id) script_.start_task(write_rows(connect_to_leader(), id));
  }

  void slow_down_standby(Duration latency) {
    script_.get_cluster().get_nodes().at({1, 2}).machine.slow_down_disk(latency, latency,
                                                                        TimePoint::max());
  }

  ScriptedCluster script_{1, make_standby_scenario(3)};
  Context& context_ = script_.get_context();
  std::size_t written_bytes_ = 0;
};

// The writers could commit about 25 MB/s, and the standby stores at most 8 MiB in each second.
TEST_F(StandbyLoadTest, SiteStaysProtectedAndSmallWritesDoNotWait) {
  slow_down_standby(1s);
  start_writers(16);
  SqlClient& client = connect_to_leader();
  for (const TimePoint end_time = context_.get_time() + 10s; context_.get_time() < end_time;) {
    const TimePoint start_time = context_.get_time();
    EXPECT_TRUE(
        script_
            .run_query(
                client,
                "INSERT INTO documents VALUES (-1) ON CONFLICT (id) DO UPDATE SET body = 'x'")
            .is_success());
    ASSERT_LT(context_.get_time() - start_time, 150ms);
    ASSERT_TRUE(is_protected(script_, 1));
  }
  EXPECT_GT(written_bytes_, 30'000'000U);
}

TEST_F(StandbyLoadTest, StalledStandbyLeavesWritesAMinimumRate) {
  slow_down_standby(1h);
  start_writers(16);
  context_.loop.run_for(2s);
  written_bytes_ = 0;
  context_.loop.run_for(5s);
  EXPECT_NEAR(written_bytes_, 2'500'000, 500'000);
}

TEST_F(StandbyLoadTest, WitnessThatIsBehindDelaysWritesAlthoughTheStandbyIsCurrent) {
  script_.get_cluster().get_nodes().at({3, 1}).machine.slow_down_disk(400ms, 400ms,
                                                                      TimePoint::max());
  start_writers(16);
  context_.loop.run_for(2s);
  written_bytes_ = 0;
  context_.loop.run_for(3s);
  EXPECT_GT(written_bytes_, 1'000'000U);
  EXPECT_LT(written_bytes_, 60'000'000U);  // Without a delay it is about 100 MB.
}

TEST_F(StandbyLoadTest, StandbyGetsOnlyTheEntriesOfItsOwnSite) {
  int witness_record_count = 0;
  Network& network = script_.get_cluster().get_network();
  network.set_send_observer([&](Network::Link link, const proto::PeerMessage& message) {
    for (const std::string& payload : message.raft().append_request().payloads()) {
      proto::EntryPayload entry;
      if (link.second.node != 2 || !entry.ParseFromString(payload)) continue;
      EXPECT_EQ(entry.witnessed_entries_size(), 0);
      for (const proto::Record& record : entry.records())
        witness_record_count += record.standby().witness().segment().has_last() ? 1 : 0;
    }
  });
  start_writers(1);
  context_.loop.run_for(2s);
  network.set_send_observer(nullptr);
  EXPECT_GT(witness_record_count, 20);
}

// With slow disks and near regions, a standby's first snapshot often precedes the stream.
TEST(StandbyTakeoverTest, StandbyTakesOverAfterARestartAtItsFirstProtection) {
  Scenario scenario = make_standby_scenario(3);
  scenario.min_round_trip = scenario.max_round_trip = 2ms;
  scenario.max_disk_latency = 30ms;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    ScriptedCluster script(seed, scenario);
    wait_until_protected(script);
    Cluster& cluster = script.get_cluster();
    for (Node* node : cluster.get_site_nodes(1)) cluster.stop_node(*node);
    Node& standby = cluster.get_nodes().at({1, 2});
    cluster.start_node(standby);
    script.get_context().loop.run_for(5s);
    EXPECT_EQ(cluster.find_leader(1), &standby) << "seed=" << seed;
  }
}

// Calls `inject_fault` on a protected cluster for each of several seeds, and expects no takeover.
// Slow disks lengthen the time between the first region leases of different sites.
void expect_primaries_to_stay(const std::function<void(ScriptedCluster&)>& inject_fault) {
  Scenario scenario = make_standby_scenario(3);
  scenario.min_round_trip = scenario.max_round_trip = 2ms;
  scenario.max_disk_latency = 100ms;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    ScriptedCluster script(seed, scenario);
    wait_until_protected(script);
    inject_fault(script);
    script.get_context().loop.run_for(8s);
    for (SiteId site = 1; site <= script.get_site_count(); ++site) {
      const Node* leader = script.get_cluster().find_leader(site);
      EXPECT_TRUE(leader != nullptr && leader->machine.address.node == 1 &&
                  is_protected(script, site))
          << "seed=" << seed << " site=" << site.get_value();
    }
  }
}

void restart_node(ScriptedCluster& script, Node& node, Duration max_downtime) {
  Cluster& cluster = script.get_cluster();
  Context& context = script.get_context();
  cluster.stop_node(node);
  context.loop.schedule_task(context.draw_duration(1ms, max_downtime),
                             [&cluster, &node] { cluster.start_node(node); });
}

TEST(StandbyTakeoverTest, RestartOfTheClusterMovesNoSite) {
  expect_primaries_to_stay([](ScriptedCluster& script) {
    for (Node* node : script.list_nodes(3)) restart_node(script, *node, 3s);
  });
}

TEST(StandbyTakeoverTest, ShortRestartOfAPrimaryMovesNoSite) {
  expect_primaries_to_stay([](ScriptedCluster& script) {
    restart_node(script, *script.get_cluster().find_leader(3), 200ms);
  });
}

TEST(StandbyTakeoverTest, PauseOfAllNodesMovesNoSite) {
  expect_primaries_to_stay([](ScriptedCluster& script) {
    Context& context = script.get_context();
    const Duration duration = context.draw_duration(1s, 3s);
    for (Node* node : script.list_nodes(3))
      node->process->pause_until(context.get_time() + duration);
  });
}

TEST(StandbyTakeoverTest, OutageOfAllLinksMovesNoSite) {
  expect_primaries_to_stay([](ScriptedCluster& script) {
    script.add_node_fault(script.list_nodes(3), script.list_nodes(3), {.loss_probability = 1},
                          script.get_context().draw_duration(1s, 3s));
  });
}

// Each pool fills with bookings that need the lost site.
TEST(StandbyTakeoverTest, BookingsReturnToTheirRateAndLatency) {
  constexpr SiteId site_count = 4;
  constexpr double rate = 50;
  Scenario scenario = make_standby_scenario(site_count);
  scenario.has_mirrors = scenario.has_mirrors_on_followers = true;
  ScriptedCluster script(1, scenario);
  Context& context = script.get_context();
  BookingPool::create_table(script, /*is_mirrored=*/true);
  wait_until_protected(script);
  std::list<BookingPool> pools;
  for (SiteId site = 1; site <= site_count; ++site) {
    pools
        .emplace_back(script, BookingPool::Options{.home_site = site,
                                                   .connection_count = 25,
                                                   .row_sites = {1, 2, 3, 4, site, site, site},
                                                   .sends_batches = false})
        .set_rate(rate);
  }
  context.loop.run_for(3s);
  for (const NodeAddress address : {NodeAddress{2, 1}, NodeAddress{1, 2}})
    script.get_cluster().stop_node(script.get_cluster().get_nodes().at(address));
  context.loop.run_for(3s);
  const TimePoint takeover_time = context.get_time();
  context.loop.run_for(4s);
  for (const BookingPool& pool : pools) {
    EXPECT_GT(pool.compute_goodput(takeover_time), 0.9 * rate);
    EXPECT_LT(pool.compute_latency(takeover_time + 2s, 0.5), 160ms);
  }
  EXPECT_EQ(context.statistics["mirrors rebuilt"], 0U);
}

}  // namespace
}  // namespace interlock::simulation
