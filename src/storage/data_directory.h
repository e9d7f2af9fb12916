#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "base/ids.h"
#include "storage/io/file.h"

namespace interlock::storage {

struct NodeIdentity {
  std::string cluster_id;  // One line of text.
  NodeAddress address;
};

using ChunkConsumer = std::function<void(std::string chunk)>;
// Passes the chunks of a kv::SnapshotReader to its argument, in order.
using SnapshotSource = std::function<void(const ChunkConsumer&)>;

// Creates the data directory of a founding member of a new site. Only such a directory can
// bootstrap a site. It starts with `snapshot`, if given. Throws Error if `path` already holds a
// node's data.
void initialize_data_directory(const std::filesystem::path& path, const NodeIdentity& identity,
                               const SnapshotSource& snapshot = {});

// Exclusive use of one node's data directory, for the lifetime of the object. Files and
// directories other than the store's own (docs/formats.md) are left alone.
class DataDirectory {
 public:
  // A missing or empty `path` becomes the directory of a node that must catch up from its site.
  // Throws Error if another process uses `path`, or if it has another identity or format version.
  DataDirectory(std::filesystem::path path, const NodeIdentity& identity);

  std::filesystem::path get_log_path() const { return path_ / "log"; }
  std::filesystem::path get_rows_path() const { return path_ / "rows"; }

 private:
  std::filesystem::path path_;
  File lock_file_;
};

}  // namespace interlock::storage
