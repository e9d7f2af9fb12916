#include "cli/local/local_topology.h"

#include <gtest/gtest.h>

#include <set>

namespace interlock::cli {
namespace {

TEST(LocalTopologyTest, SpreadsRoundTripTimesEvenlyAndFairly) {
  constexpr kv::RegionId region_count = 8;
  const RoundTripRange range{80ms, 107ms};  // 28 pairs, 1 ms apart.
  std::set<Duration> times;
  for (kv::RegionId region = 1; region <= region_count; ++region) {
    Duration total{};
    for (kv::RegionId other = 1; other <= region_count; ++other) {
      if (other == region) continue;
      const Duration time = get_round_trip_time(range, region_count, region, other);
      EXPECT_EQ(time, get_round_trip_time(range, region_count, other, region));
      times.insert(time);
      total += time;
    }
    EXPECT_NEAR(to_milliseconds(total) / (region_count - 1), 93.5, 3) << "region " << region;
  }
  std::set<Duration> expected;
  for (Duration time = range.minimum; time <= range.maximum; time += 1ms) expected.insert(time);
  EXPECT_EQ(times, expected);
}

TEST(LocalTopologyTest, ParsesRoundTripRanges) {
  EXPECT_EQ(parse_round_trip_range("0.5:120"), (RoundTripRange{500us, 120ms}));
  EXPECT_EQ(parse_round_trip_range("7"), (RoundTripRange{7ms, 7ms}));
  for (const char* text : {"", "120:80", "-1:5", "1:2:3", "nan", "1:1e9", "80-120"}) {
    EXPECT_THROW(parse_round_trip_range(text), std::invalid_argument) << text;
  }
}

TEST(LocalTopologyTest, UsesConsecutivePorts) {
  std::set<int> ports;
  kv::Topology topology = kv::Topology::make_founding(std::vector<NodeId>(8, 3));
  assign_local_endpoints(topology, 6400);
  for (const NodeAddress address : topology.list_nodes()) {
    const kv::NodeEndpoints& node = topology.find_node(address)->endpoints;
    ports.insert({node.sql_port, node.http_port, node.peer_port, node.wan_port});
  }
  EXPECT_EQ(ports.size(), 73);
  EXPECT_EQ(*ports.begin(), 6400);
  EXPECT_EQ(*ports.rbegin(), 6472);
  EXPECT_THROW(assign_local_endpoints(topology, 65500), std::invalid_argument);
}

}  // namespace
}  // namespace interlock::cli
