#pragma once

#include <boost/crc.hpp>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "kv/topology.h"
#include "proto/records.pb.h"
#include "storage/io/file.h"

// The files of a backup; docs/backup.md has their format. Failures are thrown as Error.
namespace interlock::cli {

struct SiteFileSummary {
  std::uint64_t byte_count = 0;
  std::uint32_t checksum = 0;
  bool operator==(const SiteFileSummary&) const = default;
};

// The manifest is written last, so it also marks the backup as complete. `sites` is by site, and
// only Topology::get_data_sites() have a file.
void write_manifest(const std::filesystem::path& directory,
                    const std::vector<SiteFileSummary>& sites, const kv::Topology& topology);
// Only the sites of the result are meaningful, and not their nodes.
kv::Topology read_backup_topology(const std::filesystem::path& directory);
std::vector<SiteFileSummary> read_manifest(const std::filesystem::path& directory);

std::filesystem::path get_site_file_path(const std::filesystem::path& directory, SiteId site);

// One site's pages, written or read in order.
class SiteFile {
 public:
  // `flags` are those of open(2).
  SiteFile(const std::filesystem::path& directory, SiteId site, int flags);

  void append_page(const proto::BackupPage& page);
  void sync_pages() const { file_.sync_data(); }
  // Returns nullopt at the end of the file.
  std::optional<proto::BackupPage> read_page();

  // Covers the pages written or read so far.
  SiteFileSummary get_summary() const { return {offset_, checksum_.checksum()}; }
  const std::filesystem::path& get_path() const { return file_.get_path(); }

 private:
  storage::File file_;
  std::uint64_t offset_ = 0;
  boost::crc_32_type checksum_;
};

}  // namespace interlock::cli
