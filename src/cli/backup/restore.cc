#include "cli/backup/restore.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/error.h"
#include "cli/backup/archive_replay.h"
#include "cli/backup/restored_topology.h"
#include "cli/common/parallel.h"
#include "site/lineage_guard.h"
#include "storage/data_directory.h"
#include "storage/io/failure.h"

namespace interlock::cli {
namespace {

// Every site's file contains the backup's id, so no two backups have the same manifest.
std::uint64_t compute_fingerprint(const BackupManifest& manifest) {
  std::string text;
  for (const auto& [site, file] : manifest.files) {
    text += fmt::format("{} {} ", file.byte_count, file.checksum);
  }
  boost::crc_32_type checksum;
  checksum.process_bytes(text.data(), text.size());
  return checksum.checksum();
}

}  // namespace

RestoreSource::RestoreSource(const std::filesystem::path& backup_directory,
                             const RecoveryOptions& recovery)
    : backup_directory_(backup_directory), manifest_(read_manifest(backup_directory)) {
  if (!recovery.archive_directory) return;
  const WallTime requested_time = parse_recovery_time(recovery.time);
  target_ = find_recovery_target(*recovery.archive_directory, manifest_.topology, requested_time);
  fmt::print("Restoring the state of {}.\n", format_recovery_time(target_->time));
  if (requested_time != WallTime::max() && requested_time > target_->time + 1s) {
    fmt::print(stderr,
               "warning: that is {} s before --to-time. The archive has no later state that is "
               "consistent and certain to lack all commits after --to-time.\n",
               (requested_time - target_->time) / 1s);
  }
}

void RestoreSource::visit_chunks(SiteId site, const storage::ChunkConsumer& consume_chunk) const {
  SiteFile file(backup_directory_, site, O_RDONLY);
  while (std::optional<proto::BackupPage> page = file.read_page()) {
    for (std::string& chunk : *page->mutable_chunks()) consume_chunk(std::move(chunk));
  }
  if (file.get_summary() != manifest_.files.at(site)) {
    throw_error(error_code::data_corrupted,
                "\"{}\" does not match the manifest: it is truncated, or from another "
                "site or backup",
                file.get_path().native());
  }
}

void RestoreSource::verify_site(SiteId site) const {
  try {
    visit_chunks(site, [](const std::string& /*chunk*/) {});
  } catch (const storage::StorageError& error) {
    throw_error(error.code, "cannot read the backup: {}", error.cause);
  }
}

void RestoreSource::verify_backup() const {
  run_for_each_site(
      manifest_.topology.get_catalog_sites(),
      [this](SiteId site, const std::stop_token& /*stop_token*/) { verify_site(site); });
}

void RestoreSource::restore_node(const node::NodeOptions& options) const {
  const kv::Topology topology = make_stored_topology(get_topology(), options.config.topology);
  const storage::NodeIdentity identity = node::make_identity(options);
  const SiteId site = options.address.site;
  // Nodes that were restored to different times must refuse each other.
  const std::uint64_t fingerprint =
      compute_fingerprint(manifest_) ^ (target_ ? target_->timestamp.get_value() << 2 : 0);
  storage::InitialSnapshot snapshot;
  if (manifest_.files.contains(site)) {
    verify_site(site);
    snapshot.read_chunks = std::bind_front(&RestoreSource::visit_chunks, this, site);
  }
  snapshot.complete_rows = [&](kv::RowStore& rows, const std::function<void()>& wait_for_flush) {
    kv::Checkpoint checkpoint =
        target_ ? replay_archive(*target_, site, rows, wait_for_flush) : rows.get_checkpoint();
    store_topology(topology, rows, checkpoint);
    checkpoint.state = site::reset_lineage(checkpoint.state, fingerprint);
    return checkpoint;
  };
  try {
    storage::initialize_data_directory(options.data_directory, identity, snapshot);
  } catch (const storage::StorageError& error) {
    throw_error(error.code, "the restore failed, and can be repeated: {}", error.cause);
  }
}

}  // namespace interlock::cli
