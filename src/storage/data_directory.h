#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "kv/row_store.h"
#include "raft/log_store.h"
#include "storage/copy_mark.h"
#include "storage/io/file.h"
#include "storage/io/post_function.h"

namespace interlock::storage {

struct NodeIdentity {
  std::string cluster_id;  // One line of text.
  NodeAddress address;
  // The founding counts. They never change, so a cluster file with others was edited by hand.
  SiteId site_count = 1;
  NodeId node_count = 1;  // Of the node's site.
  // The voters with which a restored site starts, if they are not the founding nodes.
  std::optional<NodeSet> restored_voters;
};

using ChunkConsumer = std::function<void(std::string chunk)>;

struct InitialSnapshot {
  // Passes the chunks of a kv::SnapshotReader to its argument, in order.
  std::function<void(const ChunkConsumer&)> read_chunks;
  // Returns the checkpoint with which the new node must start. It may write to the installed
  // `rows`, and call `wait_for_flush` to limit their memory.
  std::function<kv::Checkpoint(kv::RowStore& rows, const std::function<void()>& wait_for_flush)>
      complete_rows;
  raft::HardState hard_state{.is_initialized = true};
};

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
  // With `allows_growth`, a site that had one node may now have more.
  DataDirectory(std::filesystem::path path, const NodeIdentity& identity,
                bool allows_growth = false);

  // Call it before the row store opens. Throws Error, and changes no file, unless the log and the
  // rows' checkpoint together hold every entry. See LogStoreOptions for `allows_lost_end`.
  std::unique_ptr<raft::LogStore> open_log(bool allows_lost_end, PostFunction post) const;

  CopyMark& get_copy_mark() { return *copy_mark_; }

  std::filesystem::path get_log_path() const;
  std::filesystem::path get_rows_path() const;
  std::filesystem::path get_mirrors_path() const;

 private:
  std::filesystem::path path_;
  NodeIdentity identity_;
  File lock_file_;
  std::optional<CopyMark> copy_mark_;
};

}  // namespace interlock::storage
