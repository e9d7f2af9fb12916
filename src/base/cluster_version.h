#pragma once

#include <cstdint>

namespace interlock {

// The newest records and messages that every node of the cluster understands. It rises by itself
// once all nodes run a release that supports the next one, and never falls. Code must not write a
// record, send a message or store a catalog field before the version that introduced it is active.
// The values are part of the disk and peer formats; see docs/formats.md.
enum class ClusterVersion : std::uint32_t {
  v1 = 1,
  v2 = 2,
  v3 = 3,
  v4 = 4,
  v5 = 5,
  v6 = 6,
};

// Stored data may be older, but no running node: a leader activates this version as it starts.
inline constexpr ClusterVersion min_active_cluster_version = ClusterVersion::v4;
inline constexpr ClusterVersion latest_cluster_version = ClusterVersion::v6;

constexpr std::uint32_t to_integer(ClusterVersion version) {
  return static_cast<std::uint32_t>(version);
}

// A message of version 1 has no version field, which reads as 0.
constexpr ClusterVersion decode_cluster_version(std::uint32_t field) {
  return field == 0 ? ClusterVersion::v1 : ClusterVersion{field};
}

}  // namespace interlock
