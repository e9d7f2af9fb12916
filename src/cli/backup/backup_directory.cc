#include "cli/backup/backup_directory.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <boost/endian/buffers.hpp>
#include <nlohmann/json.hpp>
#include <string>

#include "base/error.h"
#include "base/serialization.h"
#include "storage/io/checksummed_message.h"

namespace interlock::cli {
namespace {

using PageSize = boost::endian::little_uint32_buf_t;

constexpr std::uint32_t backup_format_version = 2;
constexpr const char* manifest_name = "manifest.json";

}  // namespace

std::string format_topology(const kv::Topology& topology) {
  return absl::Base64Escape(serialize_message(kv::encode_topology(topology)));
}

kv::Topology parse_topology(const std::string& text) {
  std::string row;
  if (!absl::Base64Unescape(text, &row))
    throw Error(error_code::data_corrupted, "the topology in a manifest is not in Base64");
  return kv::parse_topology_row(row);
}

void write_manifest(const std::filesystem::path& directory, const BackupManifest& manifest) {
  // Earlier releases can restore a cluster that has never changed.
  nlohmann::ordered_json json = {{"format_version", 1}};
  if (manifest.topology.epoch != 0) {
    json = {{"format_version", backup_format_version},
            {"topology", format_topology(manifest.topology)}};
  }
  for (const auto& [site, file] : manifest.files)
    json["sites"].push_back({{"byte_count", file.byte_count}, {"crc32", file.checksum}});
  storage::replace_file(directory / manifest_name, json.dump(2) + "\n");
}

BackupManifest read_manifest(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / manifest_name;
  if (!std::filesystem::exists(path)) {
    throw_error(error_code::data_corrupted, "\"{}\" is not a complete backup: it has no {}",
                directory.native(), manifest_name);
  }
  try {
    const auto json = nlohmann::json::parse(storage::read_file(path));
    const nlohmann::json& version = json.at("format_version");
    if (version != 1 && version != backup_format_version) {
      throw_error(error_code::feature_not_supported,
                  "\"{}\" has format_version={}, but this build reads only 1 to {}", path.native(),
                  version.dump(), backup_format_version);
    }
    const nlohmann::json& files = json.at("sites");
    BackupManifest manifest{version == 1
                                ? kv::Topology::make_founding(std::vector<NodeId>(
                                      std::clamp<std::size_t>(files.size(), 1, max_site_count), 1))
                                : parse_topology(json.at("topology"))};
    const SiteSet sites = manifest.topology.get_catalog_sites();
    if (sites.size() != files.size()) {
      throw_error(error_code::data_corrupted, "\"{}\" is malformed: it lists {} sites, expected {}",
                  path.native(), files.size(), sites.size());
    }
    for (const SiteId site : sites) {
      const nlohmann::json& file = files.at(manifest.files.size());
      manifest.files[site] = {file.at("byte_count"), file.at("crc32")};
    }
    return manifest;
  } catch (const nlohmann::json::exception& error) {
    throw_error(error_code::data_corrupted, "\"{}\" is malformed: {}", path.native(), error.what());
  }
}

std::filesystem::path get_site_file_path(const std::filesystem::path& directory, SiteId site) {
  return directory / fmt::format("site{}.pages", site);
}

SiteFile::SiteFile(const std::filesystem::path& directory, SiteId site, int flags)
    : file_(get_site_file_path(directory, site), flags) {}

void SiteFile::append_page(const proto::BackupPage& page) {
  const std::string encoded = storage::encode_checksummed(page);
  const PageSize size(encoded.size());
  file_.write_at(offset_, {reinterpret_cast<const char*>(size.data()), sizeof size});
  file_.write_at(offset_ + sizeof size, encoded);
  offset_ += sizeof size + encoded.size();
  checksum_.process_bytes(encoded.data(), encoded.size());
}

std::optional<proto::BackupPage> SiteFile::read_page() {
  const std::string header = file_.read_at(offset_, sizeof(PageSize));
  if (header.empty()) return std::nullopt;
  PageSize size(0);
  header.copy(reinterpret_cast<char*>(size.data()), sizeof size);
  const std::string encoded =
      file_.read_at(offset_ + sizeof size, std::min<std::uint64_t>(size.value(), file_.get_size()));
  proto::BackupPage page;
  try {
    storage::decode_checksummed(encoded, get_path().native(), page);
  } catch (const Error&) {  // Its advice is for a data directory.
    throw_error(error_code::data_corrupted, "backup file \"{}\" is corrupt at byte {}",
                get_path().native(), offset_);
  }
  offset_ += sizeof size + encoded.size();
  checksum_.process_bytes(encoded.data(), encoded.size());
  return page;
}

}  // namespace interlock::cli
