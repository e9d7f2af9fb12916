#pragma once

#include <filesystem>

#include "node/node.h"

namespace interlock::cli {

// Throws Error unless `backup_directory` is a complete and intact backup of `site_count` sites.
void verify_backup(const std::filesystem::path& backup_directory, SiteId site_count);

// As node::initialize_data_directory(), but the node starts with its site's part of the backup.
void restore_node(const std::filesystem::path& backup_directory, const node::NodeOptions& options);

}  // namespace interlock::cli
