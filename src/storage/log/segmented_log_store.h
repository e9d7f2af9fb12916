#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <memory>

#include "raft/log_store.h"
#include "storage/io/post_function.h"

namespace interlock::storage {

struct LogStoreOptions {
  // Segment sizes double from the first value to the second, so that a new node starts quickly.
  std::size_t initial_segment_bytes = std::size_t{1} << 20;
  std::size_t max_segment_bytes = std::size_t{16} << 20;
  // Opens a log that has lost its newest frames, as the operator's forced recovery allows.
  bool allows_lost_end = false;
  // If set, it runs before any file changes, and throws Error to refuse the log.
  std::function<void(const raft::RecoveredLog&)> check_recovered_log;
};

// True if `directory` has any file of a log, other than a spare one.
bool has_log_files(const std::filesystem::path& directory);

// Opens or creates the log in `directory`, discarding a torn tail. Throws Error if the log is
// corrupt. The store is destroyed on the replica thread, or after that thread has ended.
std::unique_ptr<raft::LogStore> open_log_store(const std::filesystem::path& directory,
                                               const LogStoreOptions& options, PostFunction post);

// Creates an empty log whose first entry will have `next_index`. Throws Error.
void create_initialized_log(const std::filesystem::path& directory, LogIndex next_index,
                            const raft::HardState& hard_state);

}  // namespace interlock::storage
