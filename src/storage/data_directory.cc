#include "storage/data_directory.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <utility>

#include "storage/io/callback_queue.h"
#include "storage/io/checksummed_message.h"
#include "storage/io/failure.h"
#include "storage/log/segmented_log_store.h"
#include "storage/rows/rocksdb_row_store.h"

namespace interlock::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view identity_name = "identity";
constexpr std::string_view version_prefix = "format_version=";

bool has_node_data(const fs::path& path) { return fs::exists(path / identity_name); }

std::string format_identity(const NodeIdentity& identity) {
  return fmt::format("cluster_id={} site={} node={}\n", identity.cluster_id, identity.address.site,
                     identity.address.node);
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
  if (!absl::c_all_of(absl::StripTrailingAsciiWhitespace(actual), absl::ascii_isprint)) {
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

void install_snapshot(const fs::path& rows_path, const SnapshotSource& snapshot) {
  CallbackQueue callbacks;
  const auto store = open_row_store(rows_path, {}, callbacks.get_post_function());
  const auto writer = store->receive_snapshot();
  snapshot([&](std::string chunk) {
    callbacks.wait_for_callback(
        [&](auto on_written) { writer->write_chunk(std::move(chunk), std::move(on_written)); });
  });
  callbacks.wait_for_callback([&](auto on_installed) { writer->install(std::move(on_installed)); });
}

}  // namespace

void initialize_data_directory(const fs::path& path, const NodeIdentity& identity,
                               const SnapshotSource& snapshot) {
  if (has_node_data(path)) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "data directory \"{}\" already holds a node's data", path.native());
  }
  const DataDirectory directory(path, identity);
  if (snapshot) install_snapshot(directory.get_rows_path(), snapshot);
  create_initialized_log(directory.get_log_path());
}

DataDirectory::DataDirectory(fs::path path, const NodeIdentity& identity) : path_(std::move(path)) {
  create_durable_directory(path_);
  lock_file_ = File(path_ / "lock", O_RDWR | O_CREAT);
  if (!lock_file_.try_lock()) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "data directory \"{}\" is in use by another process", path_.native());
  }
  if (has_node_data(path_)) {
    check_identity(path_, identity);
    return;
  }
  if (fs::exists(get_log_path()) || fs::exists(get_rows_path())) {
    throw make_corruption_error(fmt::format("\"{}\" is missing", (path_ / identity_name).native()));
  }
  fs::permissions(path_, fs::perms::owner_all);
  replace_file(path_ / identity_name,
               fmt::format("{}{}\n{}", version_prefix, format_version, format_identity(identity)));
}

}  // namespace interlock::storage
