#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "cli/backup/backup_directory.h"
#include "cli/backup/recovery_target.h"
#include "node/node.h"
#include "storage/data_directory.h"

namespace interlock::cli {

// The options --archive and --to-time.
struct RecoveryOptions {
  std::optional<std::string> archive_directory;
  std::string time;
};

// The state from which a new cluster starts: a backup, or a later time in an archive. Its methods
// are thread-safe, and throw Error.
class RestoreSource {
 public:
  // Prints the time that `recovery` selects, if any.
  RestoreSource(const std::filesystem::path& backup_directory, const RecoveryOptions& recovery);

  // Returns the topology that the original cluster had. See restored_topology.h.
  const kv::Topology& get_topology() const {
    return target_ ? target_->topology : manifest_.topology;
  }
  // Checks that every file of the backup is intact.
  void verify_backup() const;
  // As node::initialize_data_directory(), but the node starts with its site's part of the state.
  void restore_node(const node::NodeOptions& options) const;

 private:
  void visit_chunks(SiteId site, const storage::ChunkConsumer& consume_chunk) const;
  void verify_site(SiteId site) const;

  std::filesystem::path backup_directory_;
  BackupManifest manifest_;
  std::optional<RecoveryTarget> target_;
};

}  // namespace interlock::cli
