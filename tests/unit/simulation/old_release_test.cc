// Data and nodes of a cluster version below min_active_cluster_version.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/serialization.h"
#include "kv/reservation.h"
#include "kv/write_batch.h"
#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

// Moves the deltas of `prepare` from its write batch to its locks, where cluster version 2 stored
// them. Returns the number of reserved rows.
int convert_to_version_2(proto::PrepareRecord& prepare) {
  proto::LoggedLocks locks;
  EXPECT_TRUE(parse_message(prepare.locks(), locks));
  const std::string_view updates = kv::get_leading_updates(prepare.writes());
  kv::visit_writes(updates, [&](const kv::Write& update) {
    proto::Reservation& reservation = *locks.add_reservations();
    reservation.set_key(std::string(update.key));
    for (const auto& [column, delta] : kv::list_deltas(update.value)) {
      proto::CounterChange& change = *reservation.add_changes();
      change.set_column(column);
      change.set_delta(delta);
      change.set_max_value(INT32_MAX);
    }
  });
  prepare.mutable_writes()->erase(0, updates.size());
  prepare.set_locks(serialize_message(locks));
  return locks.reservations_size();
}

// Returns the number of reserved rows in the prepare records of `log`.
int convert_to_version_2(support::LogContents& log) {
  int reservation_count = 0;
  for (raft::LogEntry& entry : log.entries) {
    if (entry.payload->empty()) continue;
    proto::EntryPayload payload;
    EXPECT_TRUE(parse_message(*entry.payload, payload));
    payload.set_format_version(to_integer(ClusterVersion::v2));
    payload.clear_proposal_time_us();
    payload.clear_heard_positions();
    for (proto::Record& record : *payload.mutable_records()) {
      if (record.has_prepare())
        reservation_count += convert_to_version_2(*record.mutable_prepare());
    }
    entry.payload = std::make_shared<const std::string>(serialize_message(payload));
  }
  return reservation_count;
}

class OldReleaseTest : public testing::Test {
 protected:
  OldReleaseTest() {
    cluster.run_setup(
        "CREATE TABLE stocks (site integer PRIMARY KEY, amount integer CHECK (amount >= 0)) "
        "WITH (site_column = 'site')");
    cluster.run_setup("INSERT INTO stocks VALUES (1, 100), (2, 100)");
  }

  Response run_query(SiteId site, std::string text) {
    return cluster.run_query(cluster.add_client(site), std::move(text));
  }

  std::string fetch_value(SiteId site, std::string text) {
    const Response response = run_query(site, std::move(text));
    return response.is_success() ? response.results.at(0).rows.at(0).at(0) : response.error_code;
  }

  // Restarts node 2 of site 2 with `supported_version`, and then stops node 1. Returns the error
  // code of an update at that site.
  std::string update_without_first_node(ClusterVersion supported_version) {
    const std::vector<Node*> site_nodes = nodes.get_site_nodes(2);
    site_nodes[1]->process.reset();
    site_nodes[1]->machine.supported_version = supported_version;
    nodes.start_node(*site_nodes[1]);
    run_for(10s);
    site_nodes[0]->process.reset();
    run_for(10s);
    return run_query(1, "UPDATE stocks SET amount = amount - 1 WHERE site = 2").error_code;
  }

  void run_for(Duration duration) { cluster.get_context().loop.run_for(duration); }

  ScriptedCluster cluster{1, 2};
  Cluster& nodes = cluster.get_cluster();
};

TEST_F(OldReleaseTest, InDoubtReservationOfVersion2CommitsAfterAFullStop) {
  constexpr Duration outage_duration = 20s;
  nodes.get_network().set_send_observer([&](Network::Link, const proto::PeerMessage& message) {
    if (!message.site().decisions().empty()) cluster.isolate_site(2, outage_duration);
  });
  ASSERT_EQ(run_query(2, "UPDATE stocks SET amount = amount - 30 WHERE site = 1").error_message,
            "");
  run_for(1s);
  nodes.get_network().set_send_observer(nullptr);
  for (auto& [address, node] : nodes.get_nodes()) node.process.reset();
  for (auto& [address, node] : nodes.get_nodes()) {
    ASSERT_EQ(node.machine.disk.rows.checkpoint.index, 0);
    ASSERT_EQ(convert_to_version_2(node.machine.disk.log), address.site == 1 ? 1 : 0);
    nodes.start_node(node);
  }
  run_for(8s);
  EXPECT_TRUE(nodes.is_version_active(min_active_cluster_version));
  EXPECT_EQ(fetch_value(1, "SELECT count(*) FROM interlock_in_doubt"), "1");
  // Only 70 remain if the transaction has committed.
  EXPECT_FALSE(run_query(1, "UPDATE stocks SET amount = amount - 80 WHERE site = 1").is_success());
  EXPECT_EQ(run_query(1, "UPDATE stocks SET amount = amount - 5 WHERE site = 1").error_message, "");
  run_for(outage_duration);
  EXPECT_TRUE(nodes.is_version_active(latest_cluster_version));
  EXPECT_TRUE(nodes.has_converged());
  EXPECT_EQ(fetch_value(1, "SELECT amount FROM stocks WHERE site = 1"), "65");
}

TEST_F(OldReleaseTest, NodeBelowTheMinimumVersionIsNoPartOfAMajority) {
  EXPECT_EQ(update_without_first_node(ClusterVersion::v3), "40001");
}

TEST_F(OldReleaseTest, NodeAtTheMinimumVersionIsPartOfAMajority) {
  EXPECT_EQ(update_without_first_node(min_active_cluster_version), "");
}

}  // namespace
}  // namespace interlock::simulation
