#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "kv/row_store.h"
#include "storage/io/file.h"

namespace interlock::storage {

struct NodeIdentity {
  std::string cluster_id;  // One line of text.
  NodeAddress address;
  // They never change, so a cluster file with other counts was edited by hand.
  SiteId founding_site_count = 1;
  NodeId founding_node_count = 1;  // Of the node's site.
};

using ChunkConsumer = std::function<void(std::string chunk)>;

struct InitialSnapshot {
  // Passes the chunks of a kv::SnapshotReader to its argument, in order. Null for no rows.
  std::function<void(const ChunkConsumer&)> read_chunks;
  // Returns the checkpoint with which the new node must start. It may write to the installed
  // `rows`, and call `wait_for_flush` to limit their memory.
  std::function<kv::Checkpoint(kv::RowStore& rows, const std::function<void()>& wait_for_flush)>
      complete_rows;
};

// True if `path` has been initialized, or a node has run in it.
bool has_node_data(const std::filesystem::path& path);

// Creates the data directory of a founding member of a new site. Only such a directory can
// bootstrap a site. It starts with `snapshot`, if given. Throws Error if `path` already holds a
// node's data. If it fails or is interrupted, no node opens `path`, and it can be repeated.
void initialize_data_directory(const std::filesystem::path& path, const NodeIdentity& identity,
                               const std::optional<InitialSnapshot>& snapshot = {});

// Marks `path` as the directory of a removed node, which must never run again: its log names
// earlier voters, with which it could elect a leader if their disks are old or empty. Throws Error.
void mark_node_removed(const std::filesystem::path& path);
bool is_node_marked_removed(const std::filesystem::path& path);

// Exclusive use of one node's data directory, for the lifetime of the object. Files and
// directories other than the store's own (docs/formats.md) are left alone.
class DataDirectory {
 public:
  // A missing or empty `path` becomes the directory of a node that must catch up from its site.
  // Throws Error if another process uses `path`, or if it has another identity or format version.
  DataDirectory(std::filesystem::path path, const NodeIdentity& identity);

  std::filesystem::path get_log_path() const;
  std::filesystem::path get_rows_path() const;
  std::filesystem::path get_mirrors_path() const;

 private:
  std::filesystem::path path_;
  File lock_file_;
};

}  // namespace interlock::storage
