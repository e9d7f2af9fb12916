#include "kv/topology.h"

#include <gtest/gtest.h>

#include <functional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/serialization.h"
#include "kv/topology_change.h"
#include "site/topology_tracker.h"

namespace interlock::kv {
namespace {

Topology make_three_sites() { return Topology::make_founding(std::vector<NodeId>{3, 1, 1}); }

std::vector<NodeEndpoints> make_endpoints(std::size_t node_count) {
  return {node_count, {"db.example", 6400, 6402, 6401, "proxy.example", 7000}};
}

Topology finish_change(Topology topology) {
  while (topology.find_changing_site() != 0) topology = advance_change(topology);
  return topology;
}

std::string get_error_code(const std::function<void()>& action) {
  try {
    action();
  } catch (const Error& error) {
    return error.code;
  }
  return "none";
}

TEST(TopologyChange, NewSiteGetsTheCatalogBeforeRows) {
  Topology topology = add_site(make_three_sites(), make_endpoints(3));
  EXPECT_EQ(topology.get_connected_sites(), SiteSet({1, 2, 3, 4}));
  EXPECT_EQ(topology.get_catalog_sites(), SiteSet({1, 2, 3}));
  topology = advance_change(topology);
  EXPECT_EQ(topology.get_catalog_sites(), SiteSet({1, 2, 3, 4}));
  EXPECT_EQ(topology.get_active_sites(), SiteSet({1, 2, 3}));
  topology = advance_change(topology);
  EXPECT_EQ(topology.get_active_sites(), SiteSet({1, 2, 3, 4}));
  EXPECT_EQ(topology.epoch, 3);
  EXPECT_EQ(topology.founding_site_count, 3U);
}

TEST(TopologyChange, NumberOfCanceledSiteIsNotReused) {
  const Topology canceled = cancel_change(add_site(make_three_sites(), make_endpoints(1)));
  EXPECT_TRUE(canceled.is_removed({4, 1}));
  EXPECT_EQ(finish_change(add_site(canceled, make_endpoints(1))).get_active_sites(),
            SiteSet({1, 2, 3, 5}));
}

TEST(TopologyChange, ServingSiteFollowsSuccessors) {
  Topology topology = remove_site(make_three_sites(), 2);
  EXPECT_EQ(topology.get_serving_site(2), 2U);
  topology = finish_change(topology);
  EXPECT_EQ(topology.get_serving_site(2), 3U);
  topology = finish_change(remove_site(topology, 3));
  EXPECT_EQ(topology.get_serving_site(2), 1U);
  EXPECT_EQ(get_error_code([&] { remove_site(topology, 1); }), error_code::invalid_parameter_value);
}

TEST(TopologyChange, CancelingNodeChangeRestoresTheTarget) {
  const Topology moving = change_nodes(make_three_sites(), 1, make_endpoints(3), {1, 2, 3});
  EXPECT_EQ(moving.get_site(1).get_target_voters(), NodeSet({4, 5, 6}));
  const Topology canceled = cancel_change(moving);
  EXPECT_EQ(canceled.get_site(1).get_target_voters(), NodeSet({1, 2, 3}));
  EXPECT_FALSE(canceled.is_removed({1, 4}));  // It may still vote.
  EXPECT_TRUE(finish_change(canceled).is_removed({1, 4}));
}

TEST(TopologyChange, RefusesInvalidChanges) {
  const Topology idle = make_three_sites();
  const Topology draining = remove_site(idle, 2);
  EXPECT_EQ(get_error_code([&] { remove_site(draining, 3); }), error_code::object_in_use);
  EXPECT_EQ(get_error_code([&] { cancel_change(advance_change(draining)); }),
            error_code::object_not_in_prerequisite_state);
  EXPECT_EQ(get_error_code([&] { change_nodes(idle, 2, {}, {1}); }),
            error_code::invalid_parameter_value);
  EXPECT_EQ(get_error_code([&] { change_nodes(idle, 1, {}, {4}); }),
            error_code::invalid_parameter_value);
  EXPECT_EQ(get_error_code([&] { change_nodes(idle, 1, make_endpoints(7), {}); }),
            error_code::program_limit_exceeded);
  const Topology full = Topology::make_founding(std::vector<NodeId>(max_site_count, 1));
  EXPECT_EQ(full.get_active_sites().size(), 63);
  EXPECT_EQ(get_error_code([&] { add_site(full, make_endpoints(1)); }),
            error_code::program_limit_exceeded);
}

TEST(TopologyEncoding, PreservesEveryField) {
  const Topology topology =
      remove_site(finish_change(change_nodes(make_three_sites(), 1, make_endpoints(1), {2})), 3);
  EXPECT_EQ(parse_topology_row(serialize_message(encode_topology(topology))), topology);
}

TEST(TopologyEncoding, RefusesUnknownVersionAndSuccessorCycle) {
  proto::Topology encoded = encode_topology(remove_site(make_three_sites(), 3));
  encoded.set_format_version(2);
  EXPECT_EQ(get_error_code([&] { decode_topology(encoded); }), error_code::data_corrupted);
  encoded.set_format_version(1);
  encoded.mutable_sites(2)->set_successor(3);
  EXPECT_EQ(get_error_code([&] { decode_topology(encoded); }), error_code::data_corrupted);
}

class TopologyTrackerTest : public testing::Test, public RowReader {
 public:
  bool read_row(std::string_view /*key*/, std::string& row) const override {
    row = stored_row;
    return !row.empty();
  }
  void scan_rows(const KeyRange& /*range*/, ScanOrder /*order*/,
                 RowVisitor /*visitor*/) const override {}
  void scan_partitions(const KeyRange& /*range*/, std::size_t /*partition_count*/,
                       PartitionVisitor /*visitor*/) const override {}

  site::TopologyTracker make_tracker(const Topology& initial) {
    return {{1, 1},
            initial,
            *this,
            {.is_heard = [](NodeAddress peer) { return peer.site == 1 && peer.node < 3; },
             .send_topology = [this](NodeAddress peer,
                                     const proto::Topology&) { destinations.push_back(peer); },
             .on_changed = [] {}}};
  }

  const Topology changed = finish_change(change_nodes(make_three_sites(), 1, {}, {2}));
  std::string stored_row;
  std::vector<NodeAddress> destinations;
};

TEST_F(TopologyTrackerTest, ReceivedTopologyIsKnownButNotApplied) {
  site::TopologyTracker tracker = make_tracker(make_three_sites());
  EXPECT_TRUE(tracker.admit_source({1, 2}, {}));
  tracker.receive_topology(encode_topology(changed));
  tracker.receive_topology(encode_topology(change_nodes(make_three_sites(), 1, {}, {2})));
  EXPECT_EQ(*tracker.get_known(), changed);
  EXPECT_EQ(tracker.get_applied().epoch, 0);
  EXPECT_FALSE(tracker.admit_source({1, 2}, {}));
  EXPECT_FALSE(tracker.admit_source({1, 2}, {}));
  EXPECT_FALSE(tracker.admit_source({9, 1}, {}));
  EXPECT_EQ(destinations, (std::vector<NodeAddress>{{1, 2}}));
}

TEST_F(TopologyTrackerTest, SendsOnlyCommittedTopologyToSilentPeers) {
  site::TopologyTracker tracker = make_tracker(changed);
  tracker.advance_time({}, /*is_leader=*/true);
  EXPECT_TRUE(destinations.empty());
  stored_row = serialize_message(encode_topology(changed));
  tracker.advance_time(TimePoint(1s), /*is_leader=*/true);
  EXPECT_EQ(destinations, (std::vector<NodeAddress>{{1, 3}, {2, 1}, {3, 1}}));
}

}  // namespace
}  // namespace interlock::kv
