#include "cli/backup/restore.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/error.h"
#include "cli/backup/backup_directory.h"
#include "cli/common/parallel.h"
#include "site/lineage_guard.h"
#include "storage/data_directory.h"
#include "storage/io/failure.h"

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
  try {
    visit_chunks(backup_directory, site_count, site, [](const std::string& /*chunk*/) {});
  } catch (const storage::StorageError& error) {
    throw_error(error.code, "cannot read the backup: {}", error.cause);
  }
}

// Every site's file contains the backup's id, so no two backups have the same manifest.
std::uint64_t compute_fingerprint(const std::vector<SiteFileSummary>& manifest) {
  std::string text;
  for (const SiteFileSummary& site : manifest) {
    text += fmt::format("{} {} ", site.byte_count, site.checksum);
  }
  boost::crc_32_type checksum;
  checksum.process_bytes(text.data(), text.size());
  return checksum.checksum();
}

}  // namespace

void verify_backup(const std::filesystem::path& backup_directory, SiteId site_count) {
  run_in_parallel(site_count,
                  [&](std::size_t index) { verify_site(backup_directory, site_count, index + 1); });
}

std::optional<RecoveryTarget> RecoveryOptions::find_target(SiteId site_count) const {
  if (!archive_directory) return std::nullopt;
  const WallTime requested_time = parse_recovery_time(time);
  RecoveryTarget target = find_recovery_target(*archive_directory, site_count, requested_time);
  fmt::print("Restoring the state of {}.\n", format_recovery_time(target.time));
  if (requested_time != WallTime::max() && requested_time > target.time + 1s) {
    fmt::print(stderr,
               "warning: that is {} s before --to-time. The archive has no later state that is "
               "consistent and certain to lack all commits after --to-time.\n",
               (requested_time - target.time) / 1s);
  }
  for (SiteId site = 1; site <= site_count; ++site) {
    if (const Duration step = target.backward_clock_steps[site - 1]; step >= 1s) {
      fmt::print(stderr,
                 "warning: the clock of site {} went back by {} s, from after --to-time to before "
                 "it. Check that the restored state is the expected one.\n",
                 site, step / 1s);
    }
  }
  return target;
}

void restore_node(const std::filesystem::path& backup_directory, const node::NodeOptions& options,
                  const std::optional<RecoveryTarget>& target) {
  const storage::NodeIdentity identity = node::make_identity(options);
  const SiteId site = options.address.site;
  verify_site(backup_directory, identity.site_count, site);
  // Nodes that were restored to different times must refuse each other.
  const std::uint64_t fingerprint = compute_fingerprint(read_manifest(backup_directory)) ^
                                    (target ? target->timestamp.get_value() << 2 : 0);
  const storage::InitialSnapshot snapshot{
      [&](const storage::ChunkConsumer& consume_chunk) {
        visit_chunks(backup_directory, identity.site_count, site, consume_chunk);
      },
      [&](kv::RowStore& rows, const std::function<void()>& wait_for_flush) {
        kv::Checkpoint checkpoint =
            target ? replay_archive(*target, site, rows, wait_for_flush) : rows.get_checkpoint();
        checkpoint.state = site::reset_lineage(checkpoint.state, fingerprint);
        return checkpoint;
      }};
  try {
    storage::initialize_data_directory(options.data_directory, identity, snapshot);
  } catch (const storage::StorageError& error) {
    throw_error(error.code, "the restore failed, and can be repeated: {}", error.cause);
  }
}

}  // namespace interlock::cli
