#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <string_view>

#include "storage/rows/sorted_run.h"

namespace rocksdb {
class DB;
}

// RocksDB keeps each of its files open, and never merges files that overlap no others. So a flush
// writes few small files, and adjacent ones are merged later.
namespace interlock::storage {

// Returns the key spaces for which `runs` have enough writes to fill a file of their own.
absl::flat_hash_set<std::string_view> list_large_key_spaces(const RunList& runs);

struct FileSeries {
  std::string smallest_key;
  std::string largest_key;
};

// Returns the longest series of adjacent small files in one level, if it is worth a compaction.
std::optional<FileSeries> find_small_files(rocksdb::DB& database);

}  // namespace interlock::storage
