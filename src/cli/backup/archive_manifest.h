#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>

#include "base/ids.h"
#include "base/time.h"
#include "kv/topology.h"
#include "proto/log_export.pb.h"

// The file archive.json; docs/backup.md has its format. Failures are thrown as Error.
namespace interlock::cli {

// A transaction that changed the topology.
struct TopologyStep {
  LogicalTime timestamp;
  WallTime commit_time;
  kv::Topology topology;
};
using StepsByEpoch = std::map<std::uint64_t, TopologyStep>;

struct ArchiveManifest {
  std::uint32_t reader_id = 0;  // The sites know the archive under it.
  // The highest site when the archive began. It has the whole logs of later sites.
  SiteId site_count = 0;
  // Those of every archived page, so that a restore knows its sites before it reads their logs.
  StepsByEpoch steps;
};

// An archive of version 1 has none.
std::optional<ArchiveManifest> read_archive_manifest(const std::filesystem::path& directory);
void write_archive_manifest(const std::filesystem::path& directory,
                            const ArchiveManifest& manifest);

// Returns the steps whose commit records are in `page`.
StepsByEpoch find_topology_steps(const proto::LogPage& page);

}  // namespace interlock::cli
