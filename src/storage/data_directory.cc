#include "storage/data_directory.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <utility>

#include "storage/io/callback_queue.h"
#include "storage/io/checksummed_message.h"
#include "storage/io/failure.h"
#include "storage/log/segmented_log_store.h"
#include "storage/position_file.h"
#include "storage/rows/rocksdb_row_store.h"

namespace interlock::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view identity_name = "identity";
constexpr std::string_view log_name = "log";
constexpr std::string_view rows_name = "rows";
constexpr std::string_view mirrors_name = "mirrors";
constexpr std::string_view topology_name = "topology";
constexpr std::string_view inode_name = "inode";
constexpr std::string_view incomplete_marker_name = "incomplete";
constexpr std::string_view removed_marker_name = "removed";
constexpr std::string_view version_prefix = "format_version=";

bool has_node_data(const fs::path& path) { return fs::exists(path / identity_name); }

std::string format_identity(const NodeIdentity& identity) {
  return fmt::format("cluster_id={} site={} node={}\n", identity.cluster_id, identity.address.site,
                     identity.address.node);
}

bool is_complete_line(std::string_view text) {
  return text.ends_with('\n') &&
         absl::c_all_of(text.substr(0, text.size() - 1), absl::ascii_isprint);
}

void check_identity(const fs::path& directory, const NodeIdentity& expected) {
  const fs::path path = directory / identity_name;
  const std::string content = read_file(path);
  const std::size_t line_end = content.find('\n');
  std::uint32_t version = 0;
  if (line_end == std::string::npos || !content.starts_with(version_prefix) ||
      !absl::SimpleAtoi(content.substr(0, line_end).substr(version_prefix.size()), &version)) {
    throw make_corruption_error(fmt::format("\"{}\" is malformed", path.native()));
  }
  check_format_version(version, fmt::format("data directory \"{}\"", directory.native()));
  const std::string actual = content.substr(line_end + 1);
  if (!is_complete_line(actual)) {
    throw make_corruption_error(fmt::format("\"{}\" is malformed", path.native()));
  }
  if (actual != format_identity(expected)) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "data directory \"{}\" belongs to {}, but this node is {}. Check the "
                "options --config, --site, --node and --data-dir",
                directory.native(), absl::StrReplaceAll(actual, {{"\n", ""}}),
                absl::StrReplaceAll(format_identity(expected), {{"\n", ""}}));
  }
}

std::string format_topology(SiteId site_count, NodeId node_count) {
  return fmt::format("site_count={} node_count={}", site_count, node_count);
}

// It is a file of its own so that release 0.2.0, which has none, can still open the directory.
void check_topology(const fs::path& directory, const NodeIdentity& identity, bool allows_growth) {
  const fs::path path = directory / topology_name;
  const std::string expected = format_topology(identity.site_count, identity.node_count);
  if (fs::exists(path)) {
    const std::string content = read_file(path);
    const std::string actual(absl::StripAsciiWhitespace(content));
    if (actual == expected) return;
    if (!actual.starts_with("site_count=") || !is_complete_line(content)) {
      throw make_corruption_error(fmt::format("\"{}\" is malformed", path.native()));
    }
    const bool is_growth = actual == format_topology(identity.site_count, 1);
    if (!is_growth || !allows_growth) {
      throw_error(error_code::object_not_in_prerequisite_state,
                  "data directory \"{}\" was created with {}, but the cluster file has {} for site "
                  "{}. Use the original cluster file. {}",
                  directory.native(), actual, expected, identity.address.site,
                  is_growth
                      ? "To add nodes to this site of one node, start them with empty data "
                        "directories, and this node once with --force-recovery"
                      : "To change a site's nodes, run `interlock topology change-nodes`; the "
                        "number of sites is fixed");
    }
  }
  replace_file(path, expected + "\n");
}

bool is_only_voter(const NodeIdentity& identity, const kv::Checkpoint& checkpoint) {
  return raft::decode_configuration(checkpoint.state, NodeSet::from_count(identity.node_count))
             .configuration.voters == NodeSet{identity.address.node};
}

// Returns the index of the store's checkpoint.
LogIndex install_snapshot(const fs::path& rows_path, const InitialSnapshot& snapshot,
                          std::optional<NodeSet> voters) {
  CallbackQueue callbacks;
  const auto store = open_row_store(rows_path, {}, callbacks.get_post_function());
  const auto writer = store->receive_snapshot();
  snapshot.read_chunks([&](std::string chunk) {
    callbacks.wait_for_callback(
        [&](auto on_written) { writer->write_chunk(std::move(chunk), std::move(on_written)); });
  });
  callbacks.wait_for_callback([&](auto on_installed) { writer->install(std::move(on_installed)); });
  const auto save_checkpoint = [&](const kv::Checkpoint& checkpoint) {
    callbacks.wait_for_callback(
        [&](auto on_durable) { store->save_checkpoint(checkpoint, std::move(on_durable)); });
  };
  kv::Checkpoint checkpoint =
      snapshot.complete_rows(*store, [&] { save_checkpoint(store->get_checkpoint()); });
  if (voters) {
    checkpoint.encode_state();
    checkpoint.state.insert(
        0, raft::encode_configuration({.voters = *voters, .index = checkpoint.index}));
  }
  save_checkpoint(checkpoint);
  return store->get_checkpoint().index;
}

File lock_directory(const fs::path& path) {
  create_durable_directory(path);
  File lock_file(path / "lock", O_RDWR | O_CREAT);
  if (!lock_file.try_lock()) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "data directory \"{}\" is in use by another process", path.native());
  }
  return lock_file;
}

void check_no_stores(const fs::path& path) {
  if (!fs::exists(path / log_name) && !fs::exists(path / rows_name)) return;
  throw make_corruption_error(fmt::format("\"{}\" is missing", (path / identity_name).native()));
}

void write_identity(const fs::path& path, const NodeIdentity& identity) {
  fs::permissions(path, fs::perms::owner_all);
  fs::remove_all(path / mirrors_name);  // They may be of another cluster's logs.
  fs::remove(path / inode_name);
  replace_file(path / topology_name,
               format_topology(identity.site_count, identity.node_count) + "\n");
  replace_file(path / identity_name,
               fmt::format("{}{}\n{}", version_prefix, format_version, format_identity(identity)));
}

}  // namespace

void initialize_data_directory(const fs::path& path, const NodeIdentity& identity,
                               const std::optional<InitialSnapshot>& snapshot) {
  const File lock_file = lock_directory(path);
  const fs::path marker_path = path / incomplete_marker_name;
  if (fs::exists(marker_path)) {
    for (const std::string_view name : {log_name, rows_name}) fs::remove_all(path / name);
  } else if (has_node_data(path)) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "data directory \"{}\" already holds a node's data", path.native());
  }
  check_no_stores(path);
  replace_file(marker_path, "");
  const LogIndex index =
      snapshot ? install_snapshot(path / rows_name, *snapshot, identity.restored_voters)
               : LogIndex{0};
  create_initialized_log(path / log_name, index + 1,
                         snapshot.value_or(InitialSnapshot()).hard_state);
  write_identity(path, identity);
  PositionFile::erase_file(identity);
  fs::remove(marker_path);
  sync_directory(path);
}

void mark_node_removed(const fs::path& path) { replace_file(path / removed_marker_name, ""); }

bool is_node_marked_removed(const fs::path& path) { return fs::exists(path / removed_marker_name); }

DataDirectory::DataDirectory(fs::path path, const NodeIdentity& identity, bool allows_growth)
    : path_(std::move(path)), identity_(identity), lock_file_(lock_directory(path_)) {
  if (fs::exists(path_ / incomplete_marker_name)) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "the restore or bootstrap of data directory \"{}\" did not finish. Run it again",
                path_.native());
  }
  if (has_node_data(path_)) {
    check_identity(path_, identity);
    check_topology(path_, identity, allows_growth);
  } else {
    check_no_stores(path_);
    write_identity(path_, identity);
  }
  copy_mark_.emplace(path_ / inode_name, path_ / identity_name);
}

std::unique_ptr<raft::LogStore> DataDirectory::open_log(bool allows_lost_end,
                                                        PostFunction post) const {
  const fs::path log_path = get_log_path();
  const fs::path rows_path = get_rows_path();
  const std::optional<kv::Checkpoint> checkpoint = read_checkpoint(rows_path);
  const LogIndex checkpoint_index = checkpoint ? checkpoint->index : LogIndex{0};
  // A node creates its log's directory before its rows, and writes its log before a checkpoint.
  const bool is_log_missing =
      checkpoint_index > 0 ? !has_log_files(log_path) : checkpoint && !fs::exists(log_path);
  if (is_log_missing && !allows_lost_end) {
    throw make_lost_log_error(fmt::format("\"{}\" is missing or empty", log_path.native()));
  }
  // raft::Log discards a log that does not continue the checkpoint. That is right only after a
  // crash between the installation of a snapshot and the log's reset.
  const auto check_recovered_log = [&](const raft::RecoveredLog& log) {
    // A snapshot can precede the log only after a forced recovery, and then has a later term.
    const bool is_superseded =
        checkpoint && !log.terms.empty() && checkpoint->term > log.terms.back();
    if (log.first_index > checkpoint_index + 1 && !is_superseded) {
      throw make_corruption_error(fmt::format(
          "the log in \"{}\" starts at index={}, but \"{}\" {}. If files were moved or a volume is "
          "not mounted, put them back and restart the node",
          log_path.native(), log.first_index, rows_path.native(),
          checkpoint ? fmt::format("has its checkpoint at index={}", checkpoint_index)
                     : "is missing or empty"));
    }
    // A site's only node receives no snapshot once it has started, which raises its term.
    const LogIndex next_index = log.first_index + log.terms.size();
    if (next_index <= checkpoint_index && is_only_voter(identity_, *checkpoint) &&
        log.hard_state.term != 0 && !allows_lost_end) {
      throw make_lost_log_error(
          fmt::format("the log in \"{}\" ends before index={}, but the checkpoint has index={}",
                      log_path.native(), next_index, checkpoint_index));
    }
  };
  return open_log_store(
      log_path, {.allows_lost_end = allows_lost_end, .check_recovered_log = check_recovered_log},
      std::move(post));
}

fs::path DataDirectory::get_log_path() const { return path_ / log_name; }
fs::path DataDirectory::get_rows_path() const { return path_ / rows_name; }
fs::path DataDirectory::get_mirrors_path() const { return path_ / mirrors_name; }

}  // namespace interlock::storage
