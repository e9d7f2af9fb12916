#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>

#include "kv/mirror_store.h"
#include "storage/io/failure.h"
#include "storage/io/post_function.h"

namespace interlock::storage {

struct RunStoreOptions {
  // The total for unflushed writes and cached blocks. Allocated on demand.
  std::size_t memory_bytes = std::size_t{128} << 20;
  // The most threads that one scan_partitions() call uses.
  std::size_t scan_thread_count = 8;
  // Without compression. See MergeLimits.
  std::size_t partition_bytes = std::size_t{32} << 20;
  // Called on any thread. The failed read throws Error (40001), and the owner discards the store.
  FailureHandler on_failure = stop_process;
};

// Opens or creates a mirror's store in `directory`: recent writes in memory, above sorted runs in
// files; see docs/mirrors.md. Throws Error. It is destroyed on the thread that `post` serves.
std::unique_ptr<kv::MirrorStore> open_run_store(const std::filesystem::path& directory,
                                                const RunStoreOptions& options, PostFunction post);

}  // namespace interlock::storage
