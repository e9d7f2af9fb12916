#include "cli/backup/archive_manifest.h"

#include <cstring>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/backup/backup_directory.h"
#include "cli/common/log_follower.h"
#include "site/replicated_state.h"
#include "storage/io/file.h"

namespace interlock::cli {
namespace {

// Earlier releases can use an archive until it has a step.
constexpr std::uint32_t version_without_steps = 2;
constexpr std::uint32_t version_with_steps = 3;
constexpr const char* manifest_name = "archive.json";

// The library's own conversion accepts any number.
template <typename Integer>
Integer get_integer(const nlohmann::json& object, const char* name) {
  constexpr std::uint64_t max_value = std::numeric_limits<Integer>::max();
  const nlohmann::json& value = object.at(name);
  if (!value.is_number_unsigned() || value.get<std::uint64_t>() > max_value) {
    throw_error(error_code::data_corrupted, "{} has {}={}, expected an integer from 0 to {}",
                manifest_name, name, value.dump(), max_value);
  }
  return value.get<Integer>();
}

}  // namespace

std::optional<ArchiveManifest> read_archive_manifest(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / manifest_name;
  if (!std::filesystem::exists(path)) return std::nullopt;
  try {
    const auto json = nlohmann::json::parse(storage::read_file(path));
    const nlohmann::json& version = json.at("format_version");
    if (version != version_without_steps && version != version_with_steps) {
      throw_error(error_code::feature_not_supported,
                  "\"{}\" has format_version={}, but this build reads only up to {}", path.native(),
                  version.dump(), version_with_steps);
    }
    ArchiveManifest manifest{get_integer<std::uint32_t>(json, "reader_id"),
                             get_integer<std::uint32_t>(json, "site_count")};
    if (version == version_without_steps) return manifest;
    for (const nlohmann::json& step : json.at("topology_steps")) {
      const kv::Topology topology = parse_topology(step.at("topology"));
      manifest.steps[topology.epoch] = {
          get_integer<std::uint64_t>(step, "timestamp"),
          WallTime(Duration(get_integer<std::int64_t>(step, "time_us"))), topology};
    }
    return manifest;
  } catch (const nlohmann::json::exception& error) {
    throw_error(error_code::data_corrupted, "\"{}\" is malformed: {}", path.native(), error.what());
  }
}

void write_archive_manifest(const std::filesystem::path& directory,
                            const ArchiveManifest& manifest) {
  nlohmann::ordered_json json = {
      {"format_version", manifest.steps.empty() ? version_without_steps : version_with_steps},
      {"reader_id", manifest.reader_id},
      {"site_count", manifest.site_count.get_value()}};
  for (const auto& [epoch, step] : manifest.steps) {
    json["topology_steps"].push_back({{"timestamp", step.timestamp.get_value()},
                                      {"time_us", step.commit_time.time_since_epoch().count()},
                                      {"topology", format_topology(step.topology)}});
  }
  storage::replace_file(directory / manifest_name, json.dump(2) + "\n");
}

StepsByEpoch find_topology_steps(const proto::LogPage& page) {
  StepsByEpoch steps;
  for (const proto::LogPage::Entry& archived : page.entries()) {
    // The search costs far less than parsing every entry.
    const std::string& payload = archived.payload();
    if (memmem(payload.data(), payload.size(), kv::topology_key.data(), kv::topology_key.size()) ==
        nullptr) {
      continue;
    }
    google::protobuf::Arena arena;
    const proto::EntryPayload& entry = *site::ReplicatedState::parse_entry(payload, arena);
    for (const proto::Record& record : entry.records()) {
      if (const auto topology = find_written_topology(record.commit().writes())) {
        steps[topology->epoch] = {record.commit().timestamp(),
                                  WallTime(Duration(entry.proposal_time_us())), *topology};
      }
    }
  }
  return steps;
}

}  // namespace interlock::cli
