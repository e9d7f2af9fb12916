#include "cli/import/chunk_planner.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <span>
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

struct ChunkMatch {
  CsvReader reader;  // Past the chunk's last record.
  // The rows of empty strings between its records, which releases before 0.3.1 did not import.
  std::vector<CsvRecord> omitted_records;
};

// `reader` follows the first record of `chunk`. Returns nullopt unless the others match.
std::optional<ChunkMatch> match_chunk(const Chunk& chunk, const CsvReader& reader) {
  ChunkMatch match{reader};
  CsvRecord record;
  std::int64_t hash = chunk.first_record_hash;
  for (std::size_t row = 1; row < chunk.row_count && match.reader.read_record(record);) {
    if (!chunk.conversion_hash && is_blank_record(record)) {
      match.omitted_records.push_back(record);
    } else {
      hash = hash_record(record, hash);
      ++row;
    }
  }
  return hash == chunk.content_hash ? std::optional(std::move(match)) : std::nullopt;
}

// The key of a chunk in the import log: its line and content_hash.
using ChunkKey = std::pair<std::size_t, std::int64_t>;
using ChunkKeys = absl::btree_set<ChunkKey>;

ChunkKey get_key(const Chunk& chunk) { return {chunk.position.line, chunk.content_hash}; }

ChunkKeys find_unmoved_chunks(CsvReader reader, const ChunkIndex& chunks) {
  ChunkKeys keys;
  for (CsvRecord record; !chunks.empty() && reader.read_record(record);) {
    const auto [begin, end] = chunks.equal_range(hash_record(record));
    for (auto entry = begin; entry != end; ++entry) {
      const Chunk& chunk = entry->second;
      if (chunk.position.line == record.position.line && match_chunk(chunk, reader))
        keys.insert(get_key(chunk));
    }
  }
  return keys;
}

// Equal records can match imported chunks in several ways, and a greedy choice can leave no match
// for a later chunk. These strategies are tried in order.
enum class MatchStrategy {
  // An unmoved chunk matches only at its own line, so concurrent imports plan the same new chunks.
  keep_lines,
  any_order,
  recorded_order,  // It finds every chunk if rows were only added or removed between them.
};

class ChunkMatcher {
 public:
  // `imported_chunks` are sorted by line.
  ChunkMatcher(const CsvReader& reader, std::span<const Chunk> imported_chunks,
               MatchStrategy strategy)
      : imported_chunks_(imported_chunks), strategy_(strategy) {
    for (const Chunk& chunk : imported_chunks)
      unseen_chunks_.emplace(chunk.first_record_hash, chunk);
    if (strategy == MatchStrategy::keep_lines)
      unmoved_keys_ = find_unmoved_chunks(reader, unseen_chunks_);
  }

  // Returns the chunks of the records that match no imported one.
  std::vector<Chunk> list_new_chunks(CsvReader reader, std::size_t max_row_count) {
    std::vector<Chunk> chunks;
    bool is_chunk_open = false;
    for (CsvRecord record; reader.read_record(record);) {
      if (const std::optional<ChunkMatch> match = match_unseen_chunk(record, reader)) {
        reader = match->reader;
        is_chunk_open = false;
        // Each is a chunk of its own, because the next record is imported.
        for (const CsvRecord& omitted : match->omitted_records) {
          if (!match_unseen_chunk(omitted, CsvReader("", ',')))
            chunks.push_back({omitted.position, 1, hash_record(omitted), hash_record(omitted)});
        }
        continue;
      }
      if (!is_chunk_open) chunks.push_back({record.position, 0, hash_record(record)});
      Chunk& chunk = chunks.back();
      chunk.content_hash = hash_record(record, chunk.content_hash);
      is_chunk_open = ++chunk.row_count < max_row_count &&
                      reader.get_position().offset - chunk.position.offset < max_chunk_bytes;
    }
    // The log would take a new chunk with a recorded key as imported. Its records equal those that
    // the recorded chunk matched, so those become the new chunk. No position is matched twice.
    for (Chunk& chunk : chunks) {
      while (matched_chunks_.contains(get_key(chunk)))
        chunk.position = matched_chunks_.at(get_key(chunk)).position;
    }
    return chunks;
  }

  // By their recorded key, with their current position.
  const absl::btree_map<ChunkKey, Chunk>& get_matched_chunks() const { return matched_chunks_; }

  // Returns the first imported chunk that matched no records.
  std::optional<Chunk> find_missing_chunk() const {
    const auto missing = std::ranges::find_if(imported_chunks_, [&](const Chunk& chunk) {
      return !matched_chunks_.contains(get_key(chunk));
    });
    return missing != imported_chunks_.end() ? std::optional(*missing) : std::nullopt;
  }

 private:
  bool may_move(const Chunk& chunk) const {
    return strategy_ == MatchStrategy::recorded_order
               ? get_key(chunk) == get_key(imported_chunks_[matched_chunks_.size()])
               : !unmoved_keys_.contains(get_key(chunk));
  }

  // Finds an unseen chunk that starts with `first_record`, which `reader` follows, and marks it
  // seen.
  std::optional<ChunkMatch> match_unseen_chunk(const CsvRecord& first_record,
                                               const CsvReader& reader) {
    if (unseen_chunks_.empty()) return std::nullopt;
    const auto [begin, end] = unseen_chunks_.equal_range(hash_record(first_record));
    for (const bool is_moved : {false, true}) {
      if (!is_moved && strategy_ != MatchStrategy::keep_lines) continue;
      for (auto entry = begin; entry != end; ++entry) {
        const Chunk& chunk = entry->second;
        if (is_moved ? !may_move(chunk) : chunk.position.line != first_record.position.line)
          continue;
        std::optional<ChunkMatch> match = match_chunk(chunk, reader);
        if (!match) continue;
        (matched_chunks_[get_key(chunk)] = chunk).position = first_record.position;
        unseen_chunks_.erase(entry);
        return match;
      }
    }
    return std::nullopt;
  }

  std::span<const Chunk> imported_chunks_;
  MatchStrategy strategy_;
  ChunkIndex unseen_chunks_;
  ChunkKeys unmoved_keys_;
  absl::btree_map<ChunkKey, Chunk> matched_chunks_;
};

}  // namespace

std::vector<Chunk> plan_chunks(const CsvReader& reader, const std::vector<Chunk>& imported_chunks,
                               std::size_t max_row_count,
                               absl::FunctionRef<void(const Chunk&)> check_imported_chunk) {
  std::vector<Chunk> sorted_chunks = imported_chunks;
  std::ranges::sort(sorted_chunks, {}, get_key);
  std::optional<Chunk> changed;
  for (const MatchStrategy strategy :
       {MatchStrategy::keep_lines, MatchStrategy::any_order, MatchStrategy::recorded_order}) {
    ChunkMatcher matcher(reader, sorted_chunks, strategy);
    std::vector<Chunk> chunks = matcher.list_new_chunks(reader, max_row_count);
    if (const std::optional<Chunk> missing = matcher.find_missing_chunk()) {
      if (!changed) changed = missing;
      continue;
    }
    for (const auto& [key, chunk] : matcher.get_matched_chunks()) check_imported_chunk(chunk);
    return chunks;
  }
  throw CsvError(changed.value().position.line, "",
                 fmt::format("the {} rows from here were imported earlier and have changed since; "
                             "restore them, or pass --restart to import every row as new",
                             changed.value().row_count));
}

}  // namespace interlock::cli
