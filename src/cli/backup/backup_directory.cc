#include "cli/backup/backup_directory.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <boost/endian/buffers.hpp>
#include <nlohmann/json.hpp>
#include <string>

#include "base/error.h"
#include "base/serialization.h"
#include "cli/backup/manifest_fields.h"
#include "storage/io/checksummed_message.h"

namespace interlock::cli {
namespace {

using PageSize = boost::endian::little_uint32_buf_t;

constexpr std::uint32_t backup_format_version = 1;
constexpr std::uint32_t topology_backup_format_version = 2;  // Once the sites have changed.
constexpr const char* manifest_name = "manifest.json";

}  // namespace

void write_manifest(const std::filesystem::path& directory,
                    const std::vector<SiteFileSummary>& sites, const kv::Topology& topology) {
  nlohmann::ordered_json manifest = {{"format_version", backup_format_version}};
  if (!topology.has_founding_sites()) {
    manifest["format_version"] = topology_backup_format_version;
    manifest["topology"] = absl::Base64Escape(serialize_message(kv::encode_topology(topology, 0)));
  }
  for (const SiteFileSummary& site : sites) {
    manifest["sites"].push_back({{"byte_count", site.byte_count}, {"crc32", site.checksum}});
  }
  storage::sync_directory(directory);  // A durable manifest implies durable site files.
  storage::replace_file(directory / manifest_name, manifest.dump(2) + "\n");
}

std::vector<SiteFileSummary> read_manifest(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / manifest_name;
  if (!std::filesystem::exists(path)) {
    throw_error(error_code::data_corrupted, "\"{}\" is not a complete backup: it has no {}",
                directory.native(), manifest_name);
  }
  try {
    const auto manifest = nlohmann::json::parse(storage::read_file(path));
    if (manifest.at("format_version") != backup_format_version &&
        manifest.at("format_version") != topology_backup_format_version) {
      throw_error(error_code::feature_not_supported,
                  "\"{}\" has format_version={}, but this build reads only up to {}", path.native(),
                  manifest.at("format_version").dump(), topology_backup_format_version);
    }
    std::vector<SiteFileSummary> sites;
    for (const auto& site : manifest.at("sites")) {
      sites.push_back({get_integer_field<std::uint64_t>(site, "byte_count", path),
                       get_integer_field<std::uint32_t>(site, "crc32", path)});
    }
    return sites;
  } catch (const nlohmann::json::exception& error) {
    throw_error(error_code::data_corrupted, "\"{}\" is malformed: {}", path.native(), error.what());
  }
}

kv::Topology read_backup_topology(const std::filesystem::path& directory) {
  const std::size_t site_count = read_manifest(directory).size();
  const auto manifest = nlohmann::json::parse(storage::read_file(directory / manifest_name));
  if (manifest.at("format_version") == backup_format_version)
    return kv::Topology::make_founding(std::vector<NodeId>(site_count, 1));
  if (std::string bytes; manifest.contains("topology") && manifest["topology"].is_string() &&
                         absl::Base64Unescape(manifest["topology"].get<std::string>(), &bytes)) {
    kv::Topology topology = kv::decode_topology(kv::parse_topology(bytes));
    if (topology.sites.size() == site_count) return topology;
  }
  throw_error(error_code::data_corrupted, "\"{}\" has no valid topology",
              (directory / manifest_name).native());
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
