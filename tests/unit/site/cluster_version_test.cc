#include <gtest/gtest.h>

#include "base/error.h"
#include "base/serialization.h"
#include "site/replicated_state.h"
#include "site/supported_versions.h"

namespace interlock::site {
namespace {

// An entry with one record, which has the encoding `record`.
void parse_entry(std::uint32_t format_version, std::string_view record) {
  proto::EntryPayload entry;
  entry.set_format_version(format_version);
  ASSERT_TRUE(parse_message(record, *entry.add_records()));
  google::protobuf::Arena arena;
  ReplicatedState::parse_entry(serialize_message(entry), arena);
}

TEST(ClusterVersionTest, UnknownRecordOrVersionStopsTheNode) {
  constexpr std::string_view unknown_record = "\xf8\x7f\x01";  // Field 2047.
  EXPECT_NO_THROW(parse_entry(1, ""));                         // The barrier of version 1.
  EXPECT_THROW(parse_entry(2, ""), Error);
  EXPECT_THROW(parse_entry(1, unknown_record), Error);
  EXPECT_THROW(parse_entry(2, unknown_record), Error);
  EXPECT_THROW(parse_entry(to_integer(latest_cluster_version) + 1, "\x20\x01"), Error);
  EXPECT_NO_THROW(parse_entry(to_integer(latest_cluster_version), "\x20\x01"));
}

TEST(ClusterVersionTest, UpgradeWaitsForEveryNodeOfEverySite) {
  SupportedVersions versions({.site = 1, .node = 1}, 2, {1, 2}, ClusterVersion::v5);
  versions.record_site_version(2, ClusterVersion::v5);
  EXPECT_EQ(versions.get_cluster_version(), ClusterVersion::v4);
  versions.record_node_version(2, ClusterVersion::v5);
  EXPECT_EQ(versions.get_cluster_version(), ClusterVersion::v5);
  versions.record_site_version(2, ClusterVersion::v4);
  EXPECT_EQ(versions.get_site_version(), ClusterVersion::v5);
  EXPECT_EQ(versions.get_cluster_version(), ClusterVersion::v4);
}

}  // namespace
}  // namespace interlock::site
