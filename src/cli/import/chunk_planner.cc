#include "cli/import/chunk_planner.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

namespace interlock::cli {
namespace {

constexpr std::size_t max_chunk_bytes = 2 << 20;

// By first_record_hash.
using ChunkIndex = absl::btree_multimap<std::int64_t, Chunk>;

// The hashes are stored in the database, so they must never change.
std::int64_t hash_record(const CsvRecord& record, std::int64_t previous_hash = 0) {
  return static_cast<std::int64_t>(XXH64(record.text.data(), record.text.size(), previous_hash));
}

// If one of `chunks` starts with `first_record`, removes and returns it, and advances `reader` past
// its end.
std::optional<Chunk> skip_imported_chunk(const CsvRecord& first_record, CsvReader& reader,
                                         ChunkIndex& chunks) {
  if (chunks.empty()) return std::nullopt;
  const auto [begin, end] = chunks.equal_range(hash_record(first_record));
  for (auto entry = begin; entry != end; ++entry) {
    CsvReader lookahead = reader;
    CsvRecord record;
    std::int64_t hash = entry->first;
    for (std::size_t row = 1; row < entry->second.row_count && lookahead.read_record(record);
         ++row) {
      hash = hash_record(record, hash);
    }
    if (hash != entry->second.content_hash) continue;
    reader = lookahead;
    Chunk chunk = chunks.extract(entry).mapped();
    chunk.position = first_record.position;
    return chunk;
  }
  return std::nullopt;
}

}  // namespace

std::vector<Chunk> plan_chunks(CsvReader reader, const std::vector<Chunk>& imported_chunks,
                               std::size_t max_row_count,
                               absl::FunctionRef<void(const Chunk&)> check_imported_chunk) {
  ChunkIndex unseen_chunks;
  for (const Chunk& chunk : imported_chunks) unseen_chunks.emplace(chunk.first_record_hash, chunk);

  std::vector<Chunk> chunks;
  bool is_chunk_open = false;
  for (CsvRecord record; reader.read_record(record);) {
    if (const auto imported = skip_imported_chunk(record, reader, unseen_chunks)) {
      check_imported_chunk(*imported);
      is_chunk_open = false;
      continue;
    }
    if (!is_chunk_open) chunks.push_back({record.position, 0, hash_record(record)});
    Chunk& chunk = chunks.back();
    chunk.content_hash = hash_record(record, chunk.content_hash);
    is_chunk_open = ++chunk.row_count < max_row_count &&
                    reader.get_position().offset - chunk.position.offset < max_chunk_bytes;
  }
  if (unseen_chunks.empty()) return chunks;

  const Chunk changed = std::ranges::min_element(unseen_chunks, {}, [](const auto& entry) {
                          return entry.second.position.line;
                        })->second;
  throw CsvError(changed.position.line, "",
                 fmt::format("the {} rows from here were imported earlier and have changed since; "
                             "restore them, or pass --restart to import every row as new",
                             changed.row_count));
}

}  // namespace interlock::cli
