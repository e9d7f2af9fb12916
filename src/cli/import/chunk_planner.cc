#include "cli/import/chunk_planner.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace interlock::cli {
namespace {

constexpr std::size_t max_chunk_bytes = 2 << 20;

// By first_record_hash.
using ChunkIndex = absl::btree_multimap<std::int64_t, Chunk>;

// The hashes are stored in the database, so they must never change.
std::int64_t hash_record(const CsvRecord& record, std::int64_t previous_hash = 0) {
  return static_cast<std::int64_t>(XXH64(record.text.data(), record.text.size(), previous_hash));
}

// `reader` follows the first record of `chunk`. Returns it advanced past the others, if they match.
std::optional<CsvReader> match_chunk(const Chunk& chunk, CsvReader reader) {
  CsvRecord record;
  std::int64_t hash = chunk.first_record_hash;
  for (std::size_t row = 1; row < chunk.row_count && reader.read_record(record); ++row) {
    hash = hash_record(record, hash);
  }
  return hash == chunk.content_hash ? std::optional(reader) : std::nullopt;
}

// The key of a chunk in the import log: its line and content_hash.
using ChunkKeys = absl::btree_set<std::pair<std::size_t, std::int64_t>>;

ChunkKeys find_unmoved_chunks(CsvReader reader, const ChunkIndex& chunks) {
  ChunkKeys keys;
  for (CsvRecord record; !chunks.empty() && reader.read_record(record);) {
    const auto [begin, end] = chunks.equal_range(hash_record(record));
    for (auto entry = begin; entry != end; ++entry) {
      const Chunk& chunk = entry->second;
      if (chunk.position.line == record.position.line && match_chunk(chunk, reader))
        keys.emplace(chunk.position.line, chunk.content_hash);
    }
  }
  return keys;
}

// If one of `chunks` starts with `first_record`, removes and returns it, and advances `reader` past
// its end. An unmoved chunk matches only at its own line. Otherwise the records there would form a
// new chunk with its key, which the log would take as imported.
std::optional<Chunk> skip_imported_chunk(const CsvRecord& first_record, CsvReader& reader,
                                         ChunkIndex& chunks, const ChunkKeys& unmoved_keys) {
  if (chunks.empty()) return std::nullopt;
  const auto [begin, end] = chunks.equal_range(hash_record(first_record));
  for (const bool is_moved : {false, true}) {
    for (auto entry = begin; entry != end; ++entry) {
      const std::size_t line = entry->second.position.line;
      if (is_moved ? unmoved_keys.contains({line, entry->second.content_hash})
                   : line != first_record.position.line) {
        continue;
      }
      const std::optional<CsvReader> advanced_reader = match_chunk(entry->second, reader);
      if (!advanced_reader) continue;
      reader = *advanced_reader;
      Chunk chunk = chunks.extract(entry).mapped();
      chunk.position = first_record.position;
      return chunk;
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<Chunk> plan_chunks(CsvReader reader, const std::vector<Chunk>& imported_chunks,
                               std::size_t max_row_count,
                               absl::FunctionRef<void(const Chunk&)> check_imported_chunk) {
  ChunkIndex unseen_chunks;
  for (const Chunk& chunk : imported_chunks) unseen_chunks.emplace(chunk.first_record_hash, chunk);
  const ChunkKeys unmoved_keys = find_unmoved_chunks(reader, unseen_chunks);

  std::vector<Chunk> chunks;
  bool is_chunk_open = false;
  for (CsvRecord record; reader.read_record(record);) {
    if (const auto imported = skip_imported_chunk(record, reader, unseen_chunks, unmoved_keys)) {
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
