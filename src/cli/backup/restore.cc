#include "cli/backup/restore.h"

#include <fcntl.h>

#include "base/error.h"
#include "cli/backup/backup_directory.h"
#include "cli/common/parallel.h"
#include "storage/data_directory.h"

namespace interlock::cli {
namespace {

void visit_chunks(const std::filesystem::path& backup_directory, SiteId site_count, SiteId site,
                  const storage::ChunkConsumer& consume_chunk) {
  const std::vector<SiteFileSummary> manifest = read_manifest(backup_directory);
  if (manifest.size() != site_count) {
    throw_error(error_code::invalid_parameter_value,
                "the backup has {} sites, but the cluster has {}", manifest.size(), site_count);
  }
  SiteFile file(backup_directory, site, O_RDONLY);
  while (std::optional<proto::BackupPage> page = file.read_page()) {
    for (std::string& chunk : *page->mutable_chunks()) consume_chunk(std::move(chunk));
  }
  if (file.get_summary() != manifest[site - 1]) {
    throw_error(error_code::data_corrupted,
                "\"{}\" does not match the manifest: it is truncated, or from another "
                "site or backup",
                file.get_path().native());
  }
}

void verify_site(const std::filesystem::path& backup_directory, SiteId site_count, SiteId site) {
  visit_chunks(backup_directory, site_count, site, [](const std::string& /*chunk*/) {});
}

}  // namespace

void verify_backup(const std::filesystem::path& backup_directory, SiteId site_count) {
  run_in_parallel(site_count,
                  [&](std::size_t index) { verify_site(backup_directory, site_count, index + 1); });
}

void restore_node(const std::filesystem::path& backup_directory, const node::NodeOptions& options) {
  options.config.get_node(options.address);
  const SiteId site_count = options.config.sites.size();
  verify_site(backup_directory, site_count, options.address.site);
  storage::initialize_data_directory(
      options.data_directory, {options.config.cluster_id, options.address},
      [&](const storage::ChunkConsumer& consume_chunk) {
        visit_chunks(backup_directory, site_count, options.address.site, consume_chunk);
      });
}

}  // namespace interlock::cli
