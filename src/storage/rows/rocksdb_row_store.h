#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>
#include <optional>

#include "kv/row_store.h"
#include "storage/io/post_function.h"

namespace interlock::storage {

// The file with a proto::RowStoreManifest, in a store's directory and in a snapshot.
inline constexpr std::string_view manifest_name = "checkpoint";

struct RowStoreOptions {
  // The total for unflushed writes, cached rows and cached blocks. Allocated on demand.
  std::size_t memory_bytes = std::size_t{768} << 20;
  // The most threads that one scan_partitions() call uses.
  std::size_t scan_thread_count = 8;
  // needs_prefetch() is true while uncached reads take more than this share of one thread.
  int prefetch_threshold_percent = 35;
};

// Opens or creates the store in `directory`. Throws Error. The store is destroyed on the replica
// thread, or after that thread has ended; its snapshot readers and writers are destroyed first.
std::unique_ptr<kv::RowStore> open_row_store(const std::filesystem::path& directory,
                                             const RowStoreOptions& options, PostFunction post);

// Returns the checkpoint of the store in `directory`, or nullopt if there is no store. Changes no
// file. Throws Error.
std::optional<kv::Checkpoint> read_checkpoint(const std::filesystem::path& directory);

}  // namespace interlock::storage
