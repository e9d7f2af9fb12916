#include "cli/backup/restored_topology.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "base/serialization.h"
#include "kv/topology_change.h"
#include "kv/write_batch.h"
#include "proto/records.pb.h"
#include "support/memory_row_store.h"

namespace interlock::cli {
namespace {

kv::Topology make_founding(const std::vector<NodeId>& node_counts) {
  return kv::Topology::make_founding(node_counts);
}

kv::Topology start_addition(const kv::Topology& topology) {
  return kv::add_site(topology, std::vector<kv::NodeEndpoints>{{"old.example", 1, 2, 3}});
}

kv::Topology finish_change(kv::Topology topology) {
  while (topology.find_changing_site() != 0) topology = kv::advance_change(topology);
  return topology;
}

TEST(RestoredTopology, EndsTheRunningChangeInEveryState) {
  kv::Topology source = start_addition(make_founding({3, 3}));
  for (const SiteSet expected :
       std::vector<SiteSet>{{1, 2}, {1, 2}, {1, 2, 3}, {1, 2, 3}, {2, 3}, {2, 3}}) {
    const kv::Topology configured = make_restored_topology(
        source, make_founding(std::vector<NodeId>(expected.size(), 2)).sites);
    const kv::Topology stored = make_stored_topology(source, configured);
    EXPECT_EQ(kv::decode_topology(kv::encode_topology(stored)), configured);
    EXPECT_EQ(stored.get_connected_sites(), expected) << "epoch=" << source.epoch;
    EXPECT_EQ(stored.find_changing_site(), 0U);
    EXPECT_EQ(stored.founding_site_count, 2U);
    EXPECT_EQ(stored.get_serving_site(1), source.get_serving_site(1));
    EXPECT_EQ(stored.get_site(2).get_target_voters(), (NodeSet{1, 2}));
    source = source.find_changing_site() != 0 ? kv::advance_change(source)
                                              : kv::remove_site(source, expected.get_min());
  }
}

TEST(RestoredTopology, RefusesAClusterFileWithOtherSitesOrChangedNodes) {
  const kv::Topology grown = finish_change(start_addition(make_founding({2, 2})));
  EXPECT_THROW(make_stored_topology(grown, make_founding({1, 1})), Error);
  EXPECT_THROW(make_stored_topology(grown, make_founding({1, 1, 1})), Error);
  EXPECT_THROW(make_stored_topology(finish_change(kv::remove_site(grown, 1)),
                                    finish_change(kv::remove_site(grown, 2))),
               Error);
  const kv::Topology shrunk = finish_change(kv::change_nodes(make_founding({2, 2}), 1, {}, {1}));
  EXPECT_THROW(make_stored_topology(shrunk, shrunk), Error);
  EXPECT_EQ(make_stored_topology(shrunk, make_founding({1, 5})).sites, make_founding({1, 5}).sites);
}

TEST(RestoredTopology, ReplacesTheRowOfAStepThatIsInDoubt) {
  const kv::Topology source = start_addition(make_founding({3, 3}));
  const kv::Topology restored = make_restored_topology(source, make_founding({1, 1}).sites);
  const auto make_state = [](const kv::Topology& topology) {
    proto::SiteState state;
    std::string& writes = *state.add_prepared()->mutable_writes();
    kv::append_write(writes, {kv::WriteKind::put, kv::topology_key,
                              serialize_message(kv::encode_topology(topology))});
    kv::append_write(writes, {kv::WriteKind::put, "version", "7"});
    return serialize_message(state);
  };
  Random random(1);
  const support::DiskEnvironment environment{.random = random};
  support::RowContents disk;
  support::MemoryRowStore rows(disk, environment);
  kv::Checkpoint checkpoint{.state = make_state(source)};
  store_topology(restored, rows, checkpoint);
  EXPECT_EQ(checkpoint.state, make_state(restored));
  EXPECT_EQ(kv::parse_topology_row(rows.get_rows().at(std::string(kv::topology_key))), restored);
  // An old program's manifest would state this topology for those rows.
  EXPECT_THROW(store_topology(make_founding({1, 1}), rows, checkpoint), Error);
}

}  // namespace
}  // namespace interlock::cli
