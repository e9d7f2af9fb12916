#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "cli/backup/archive_replay.h"
#include "node/node.h"

namespace interlock::cli {

// Throws Error unless `backup_directory` is a complete and intact backup of `site_count` sites.
void verify_backup(const std::filesystem::path& backup_directory, SiteId site_count);

// As node::initialize_data_directory(), but the node starts with its site's part of the backup, or
// with the state at `target`.
void restore_node(const std::filesystem::path& backup_directory, const node::NodeOptions& options,
                  const std::optional<RecoveryTarget>& target);

// The options --archive and --to-time.
struct RecoveryOptions {
  // Prints the target that they select, if any. Throws Error.
  std::optional<RecoveryTarget> find_target(SiteId site_count) const;

  std::optional<std::string> archive_directory;
  std::string time;
};

}  // namespace interlock::cli
