#include "cli/backup/restore.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/error.h"
#include "cli/backup/archive_directory.h"
#include "cli/backup/backup_directory.h"
#include "cli/backup/restored_topology.h"
#include "cli/common/parallel.h"
#include "proto/storage.pb.h"
#include "site/lineage_guard.h"
#include "site/replicated_state.h"
#include "site/site_restore.h"
#include "storage/data_directory.h"
#include "storage/io/checksummed_message.h"
#include "storage/io/failure.h"
#include "storage/rows/rocksdb_row_store.h"

namespace interlock::cli {
namespace {

void visit_chunks(const std::filesystem::path& backup_directory, SiteId site,
                  const storage::ChunkConsumer& consume_chunk) {
  const std::vector<SiteFileSummary> manifest = read_manifest(backup_directory);
  if (!read_backup_topology(backup_directory).get_data_sites().contains(site))
    throw_error(error_code::invalid_parameter_value, "the backup has no site {}", site);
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

void verify_site(
    const std::filesystem::path& backup_directory, SiteId site,
    const storage::ChunkConsumer& consume_chunk = [](const std::string&) {}) {
  try {
    visit_chunks(backup_directory, site, consume_chunk);
  } catch (const storage::StorageError& error) {
    throw_error(error.code, "cannot read the backup: {}", error.cause);
  }
}

void install_backup(const std::filesystem::path& backup_directory, const node::NodeOptions& options,
                    storage::InitialSnapshot&& snapshot) {
  const storage::NodeIdentity identity = node::make_identity(options);
  const SiteId site = options.address.site;
  verify_site(backup_directory, site);
  snapshot.read_chunks = [&](const storage::ChunkConsumer& consume_chunk) {
    visit_chunks(backup_directory, site, consume_chunk);
  };
  try {
    storage::initialize_data_directory(options.data_directory, identity, std::move(snapshot));
  } catch (const storage::StorageError& error) {
    throw_error(error.code, "the restore failed, and can be repeated: {}", error.cause);
  }
}

std::uint64_t count_later_commits(const RecoveryTarget& target, SiteId site) {
  std::uint64_t commit_count = 0;
  visit_readable_pages(target.archive_directory, site, [&](const proto::LogPage& page) {
    if (page.closed_timestamp() != 0 && page.closed_timestamp() <= target.timestamp) return;
    for (const proto::LogPage::Entry& entry : page.entries()) {
      if (entry.payload().empty()) continue;
      google::protobuf::Arena arena;
      for (const proto::Record& record :
           site::ReplicatedState::parse_entry(entry.payload(), arena)->records()) {
        if (record.commit().timestamp() > target.timestamp) ++commit_count;
      }
    }
  });
  return commit_count;
}

// `description` completes the sentence "... discards".
void print_discarded_commits(std::string_view description, SiteSet sites) {
  fmt::print("Restoring the whole cluster discards {}.\n", description);
  if (sites.size() == 1) return;
  fmt::print(
      "If only some sites are lost, `interlock restore-site` (or `interlock local restore-site`) "
      "rebuilds those, and the others keep all their rows.\n");
}

std::string describe_later_commits(const RecoveryTarget& target, SiteSet sites) {
  std::vector<std::uint64_t> commit_counts(sites.get_max());
  run_at_sites(sites, [&](SiteId site, const std::stop_token&) {
    commit_counts[site - 1] = count_later_commits(target, site);
  });
  std::string text = "every later transaction, at all sites. The archive has";
  for (const SiteId site : sites)
    text += fmt::format("{} {} of site {}", site == sites.get_min() ? "" : ",",
                        commit_counts[site - 1], site);
  return text + ", and the sites' disks may have more";
}

}  // namespace

// Every site's file contains the backup's id, so no two backups have the same manifest.
std::uint64_t read_backup_fingerprint(const std::filesystem::path& backup_directory) {
  std::string text;
  for (const SiteFileSummary& site : read_manifest(backup_directory)) {
    text += fmt::format("{} {} ", site.byte_count, site.checksum);
  }
  boost::crc_32_type checksum;
  checksum.process_bytes(text.data(), text.size());
  return checksum.checksum();
}

kv::Checkpoint read_backup_checkpoint(const std::filesystem::path& backup_directory, SiteId site) {
  std::string encoded;
  verify_site(backup_directory, site, [&](const std::string& encoded_chunk) {
    proto::SnapshotFileChunk chunk;
    storage::decode_checksummed(encoded_chunk, "a chunk of the backup", chunk);
    if (chunk.file_name() == storage::manifest_name) encoded += chunk.data();
  });
  proto::RowStoreManifest manifest;
  storage::decode_checksummed(encoded, "the backup's checkpoint", manifest);
  return {manifest.index(), manifest.term(), manifest.state()};
}

void verify_backup(const std::filesystem::path& backup_directory) {
  run_at_sites(read_backup_topology(backup_directory).get_data_sites(),
               [&](SiteId site, const std::stop_token&) { verify_site(backup_directory, site); });
}

std::optional<RecoveryTarget> RecoveryOptions::find_target(SiteSet sites) const {
  if (!archive_directory) {
    print_discarded_commits("every transaction after the backup, at all sites", sites);
    return std::nullopt;
  }
  const WallTime requested_time = parse_recovery_time(time);
  RecoveryTarget target = find_recovery_target(*archive_directory, sites, requested_time);
  // For any other time, an archive that ends earlier is an error.
  for (const SiteId site : requested_time == WallTime::max() ? sites : SiteSet())
    check_archive_end(*archive_directory, site);
  fmt::print("Restoring the state of {}.\n", format_recovery_time(target.time));
  print_discarded_commits(describe_later_commits(target, sites), sites);
  if (requested_time != WallTime::max() && requested_time > target.time + 1s) {
    fmt::print(stderr,
               "warning: that is {} s before --to-time. The archive has no later state that is "
               "consistent and certain to lack all commits after --to-time.\n",
               (requested_time - target.time) / 1s);
  }
  for (const SiteId site : sites) {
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
  check_backup_sites(backup_directory, options.config.topology);
  // Nodes that were restored to different times must refuse each other.
  const std::uint64_t fingerprint =
      read_backup_fingerprint(backup_directory) ^ (target ? target->timestamp.get_value() << 2 : 0);
  const auto complete_rows = [&](kv::RowStore& rows, const std::function<void()>& wait_for_flush) {
    kv::Checkpoint checkpoint =
        target ? replay_archive(*target, options.address.site, rows, wait_for_flush)
               : rows.get_checkpoint();
    if (target) check_replayed_sites(rows, options.config.topology);
    checkpoint.state = site::reset_lineage(checkpoint.state, fingerprint);
    return checkpoint;
  };
  install_backup(backup_directory, options, {.complete_rows = complete_rows});
}

void restore_planned_node(const RestoreSources& sources, const proto::RestorePlan& plan,
                          const node::NodeOptions& options) {
  const SiteId site = options.address.site;
  const proto::RestorePlan::Site& planned = site::get_planned_site(plan, site);
  if (read_backup_fingerprint(sources.backup_directory) != plan.backup_fingerprint()) {
    throw_error(error_code::invalid_parameter_value, "\"{}\" is not the backup of the plan",
                sources.backup_directory.native());
  }
  const NodeSet voters = options.config.topology.get_site(site).get_restored_voters();
  if (voters.get_mask() != planned.voters()) {
    throw_error(error_code::invalid_parameter_value,
                "the cluster file has nodes [{}] at site {}, but the plan has [{}]: copy the "
                "cluster file that `interlock restore-site` was given to this node",
                fmt::join(voters, ", "), site,
                fmt::join(NodeSet::from_mask(planned.voters()), ", "));
  }
  const auto complete_rows = [&](kv::RowStore& rows, const std::function<void()>& wait_for_flush) {
    kv::Checkpoint checkpoint = sources.archive_directory && planned.last_time_us() != 0
                                    ? replay_site_log(*sources.archive_directory, site,
                                                      planned.last_index(), rows, wait_for_flush)
                                    : rows.get_checkpoint();
    if (checkpoint.index != planned.last_index() || checkpoint.term != planned.last_term()) {
      throw_error(
          error_code::invalid_parameter_value,
          "the plan restores site {} to index={} of term={}, but this node's files end at "
          "index={} of term={}. Give --archive the whole archive that the plan was made from",
          site, planned.last_index(), planned.last_term(), checkpoint.index, checkpoint.term);
    }
    checkpoint.state = site::make_restored_state(checkpoint.state, plan, site);
    return checkpoint;
  };
  install_backup(
      sources.backup_directory, options,
      {.complete_rows = complete_rows, .hard_state = site::make_restored_hard_state(plan)});
}

}  // namespace interlock::cli
