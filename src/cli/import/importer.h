#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/import/row_converter.h"

namespace interlock::cli {

struct ImportOptions {
  std::vector<std::string> connection_strings;  // Jobs are spread over them.
  std::string table_name;
  std::vector<std::string> skipped_column_names;
  std::string encoding = "UTF-8";
  SpellingOptions spelling;
  unsigned job_count = 32;
  std::optional<std::size_t> chunk_row_count;  // By default it depends on the table.
  bool is_restarted = false;                   // Forget which rows of the file were imported.
};

struct ImportResult {
  std::size_t new_row_count = 0;
  std::size_t earlier_row_count = 0;  // Imported by an earlier run, and skipped by this one.
};

// Imports the records of a CSV file that no earlier call imported. Each chunk is one transaction,
// so a failure, which is thrown, leaves whole chunks that the next call skips.
ImportResult import_file(const std::filesystem::path& path, const ImportOptions& options);

}  // namespace interlock::cli
