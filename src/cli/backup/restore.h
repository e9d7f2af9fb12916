#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "cli/backup/archive_replay.h"
#include "node/node.h"
#include "proto/site_loss.pb.h"

namespace interlock::cli {

// Throws Error unless `backup_directory` is a complete and intact backup.
void verify_backup(const std::filesystem::path& backup_directory);

// As verify_backup(), for the file of `site`. Returns its checkpoint.
kv::Checkpoint read_backup_checkpoint(const std::filesystem::path& backup_directory, SiteId site);
std::uint64_t read_backup_fingerprint(const std::filesystem::path& backup_directory);

// As node::initialize_data_directory(), but the node starts with its site's part of the backup, or
// with the state at `target`.
void restore_node(const std::filesystem::path& backup_directory, const node::NodeOptions& options,
                  const std::optional<RecoveryTarget>& target);

// The files from which some sites are restored while the others run.
struct RestoreSources {
  std::filesystem::path backup_directory;
  std::optional<std::filesystem::path> archive_directory;
};

// As restore_node(), for a node of a site of `plan`.
void restore_planned_node(const RestoreSources& sources, const proto::RestorePlan& plan,
                          const node::NodeOptions& options);

// The options --archive and --to-time.
struct RecoveryOptions {
  // Prints the target that they select, if any, and what the restore discards. Throws Error.
  std::optional<RecoveryTarget> find_target(SiteSet sites) const;

  std::optional<std::string> archive_directory;
  std::string time;
};

}  // namespace interlock::cli
