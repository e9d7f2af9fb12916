#include <gtest/gtest.h>

#include <array>
#include <memory>

#include "node/replica_thread.h"

namespace interlock::node {
namespace {

constexpr NodeAddress home_node{1, 1};

// Returns the report of an empty node. Node 4 of its site is in another region than nodes 1 to 3.
ReplicaReport make_empty_node_report(kv::Survival survival, NodeId leader) {
  kv::Topology topology = kv::Topology::make_founding(std::array{NodeId{4}});
  topology.survival = survival;
  topology.get_site(1).nodes.back().region = 2;
  ReplicaReport report{.topology = std::make_shared<kv::Topology>(topology)};
  report.status.raft.leader = leader;
  return report;
}

TEST(ReplicaReportTest, EmptyNodeIsStandbyOnlyWithLeaderInAnotherRegion) {
  EXPECT_TRUE(make_empty_node_report(kv::Survival::standby, 4).is_standby(home_node));
  EXPECT_FALSE(make_empty_node_report(kv::Survival::standby, 2).is_standby(home_node));
  EXPECT_FALSE(make_empty_node_report(kv::Survival::standby, 0).is_standby(home_node));
  EXPECT_FALSE(make_empty_node_report(kv::Survival::voters, 4).is_standby(home_node));
}

TEST(ReplicaReportTest, CaughtUpNodeUsesItsOwnRole) {
  ReplicaReport report = make_empty_node_report(kv::Survival::standby, 4);
  report.status.raft.is_caught_up = true;
  EXPECT_FALSE(report.is_standby(home_node));
  report.status.is_standby = true;
  EXPECT_TRUE(report.is_standby(home_node));
}

}  // namespace
}  // namespace interlock::node
