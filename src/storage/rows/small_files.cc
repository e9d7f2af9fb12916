#include "storage/rows/small_files.h"

#include <absl/container/flat_hash_map.h>
#include <rocksdb/db.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <ranges>

namespace interlock::storage {
namespace {

constexpr std::size_t min_key_space_file_bytes = std::size_t{256} << 10;  // Without compression.
constexpr std::uint64_t max_small_file_bytes = std::uint64_t{1} << 20;
constexpr std::size_t min_merged_file_count = 16;

}  // namespace

absl::flat_hash_set<std::string_view> list_large_key_spaces(const RunList& runs) {
  const auto get_key_space = [](const kv::Write& write) {
    return write.key.substr(0, kv::key_space_size);
  };
  absl::flat_hash_map<std::string_view, std::size_t> byte_counts;
  absl::flat_hash_set<std::string_view> key_spaces;
  for (const auto& run : runs) {
    for (auto write = run->writes.begin(); write != run->writes.end();) {
      const std::string_view key_space = get_key_space(*write);
      const auto end =
          std::ranges::upper_bound(write, run->writes.end(), key_space, std::less(), get_key_space);
      std::size_t& byte_count = byte_counts[key_space];
      for (; write != end && byte_count < min_key_space_file_bytes; ++write)
        byte_count += write->key.size() + write->value.size();
      if (byte_count >= min_key_space_file_bytes) key_spaces.insert(key_space);
      write = end;
    }
  }
  return key_spaces;
}

std::optional<FileSeries> find_small_files(rocksdb::DB& database) {
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(&metadata);
  std::optional<FileSeries> series;
  std::size_t max_file_count = min_merged_file_count - 1;
  // The files of level 0 are not ordered by key, and their number starts a compaction by itself.
  for (const rocksdb::LevelMetaData& level : metadata.levels | std::views::drop(1)) {
    std::size_t first_index = 0;
    for (std::size_t index = 0; index < level.files.size(); ++index) {
      if (level.files[index].size > max_small_file_bytes) {
        first_index = index + 1;
      } else if (index + 1 - first_index > max_file_count) {
        max_file_count = index + 1 - first_index;
        series = {level.files[first_index].smallestkey, level.files[index].largestkey};
      }
    }
  }
  return series;
}

}  // namespace interlock::storage
