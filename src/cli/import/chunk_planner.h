#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "cli/import/csv_reader.h"

namespace interlock::cli {

// Consecutive records that one transaction imports.
struct Chunk {
  CsvPosition position;
  std::size_t row_count = 0;
  std::int64_t first_record_hash = 0;
  std::int64_t content_hash = 0;
  // Of RowConverter::hash_conversion(). Releases before 0.3.1 recorded none.
  std::optional<std::int64_t> conversion_hash;
};

// Divides the records of `reader` into chunks, and returns those still to be imported.
//
// `imported_chunks` are recognized by their content, not their position, so other records may have
// been corrected, added or removed since. Throws CsvError if one of them is no longer in the file.
// Calls `check_imported_chunk` for each of them, with its current position.
std::vector<Chunk> plan_chunks(const CsvReader& reader, const std::vector<Chunk>& imported_chunks,
                               std::size_t max_row_count,
                               absl::FunctionRef<void(const Chunk&)> check_imported_chunk);

}  // namespace interlock::cli
