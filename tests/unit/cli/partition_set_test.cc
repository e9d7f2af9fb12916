#include "cli/proxy/partition_set.h"

#include <gtest/gtest.h>

#include <array>
#include <cstdint>
#include <fstream>

#include "support/temporary_directory.h"

namespace interlock::cli {
namespace {

TEST(PartitionSetTest, ReadsTheFileOfThePreviousRelease) {
  struct {
    std::uint64_t sites = 1 << 4;
    std::array<std::uint16_t, 64> wan_nodes{0, 1 << 2, 1 << 3};
    std::array<std::uint16_t, 64> isolated_nodes{0, 0, 1 << 3};
  } previous_masks;
  const support::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "partitions";
  std::ofstream(path).write(reinterpret_cast<const char*>(&previous_masks), sizeof(previous_masks));

  const PartitionSet partitions(path);
  for (SiteId site = 1; site <= max_site_count; ++site) {
    for (NodeId node = 1; node <= kv::max_node_id; ++node) {
      const bool is_isolated = site == 2 && node == 3;
      EXPECT_EQ(partitions.is_isolated({site, node}), is_isolated);
      EXPECT_EQ(partitions.is_cut_from_wan({{site, node}, 1}),
                is_isolated || site == 4 || (site == 1 && node == 2));
    }
  }
}

TEST(PartitionSetTest, CutsAndReconnectsEachNodeAlone) {
  PartitionSet partitions("");
  for (NodeId cut_node = 1; cut_node <= kv::max_node_id; ++cut_node) {
    partitions.insert_node({max_site_count, cut_node}, /*is_wan_only=*/false);
    for (NodeId node = 1; node <= kv::max_node_id; ++node) {
      EXPECT_EQ(partitions.is_isolated({max_site_count, node}), node == cut_node);
      EXPECT_EQ(partitions.is_cut_from_wan({{max_site_count, node}, 1}), node == cut_node);
    }
    partitions.clear();
  }
}

}  // namespace
}  // namespace interlock::cli
