#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>

#include "raft/log_store.h"
#include "storage/io/post_function.h"

namespace interlock::storage {

struct LogStoreOptions {
  // Segment sizes double from the first value to the second, so that a new node starts quickly.
  std::size_t initial_segment_bytes = std::size_t{1} << 20;
  std::size_t max_segment_bytes = std::size_t{16} << 20;
};

// Opens or creates the log in `directory`, discarding a torn tail. Throws Error if the log is
// corrupt. The store is destroyed on the replica thread, or after that thread has ended.
std::unique_ptr<raft::LogStore> open_log_store(const std::filesystem::path& directory,
                                               const LogStoreOptions& options, PostFunction post);

// Creates an empty log whose HardState::is_initialized is true. Throws Error.
void create_initialized_log(const std::filesystem::path& directory);

}  // namespace interlock::storage
