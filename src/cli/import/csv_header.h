#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "cli/common/sql_connection.h"
#include "cli/import/csv_reader.h"

namespace interlock::cli {

struct CsvColumn {
  std::optional<ColumnDescription> target;
  bool is_skipped =
      false;  // With no target and no skip, the header is blank and values are errors.
};

// What the header of a CSV file says about the records below it.
struct CsvLayout {
  char delimiter = ',';
  std::vector<CsvColumn> columns;
  bool is_header_quoted = false;
  bool has_space_after_delimiter = false;
  CsvPosition first_record;
};

// Finds the header and the delimiter (comma, semicolon, tab or '|'), and matches the header with
// `table_columns`, ignoring case, spaces and punctuation. Skips titles above the header, which are
// records with fewer values. Throws CsvError if a name is ambiguous, repeated, or
// unknown and not among `skipped_names`.
CsvLayout read_header(std::string_view text, std::span<const ColumnDescription> table_columns,
                      std::span<const std::string> skipped_names);

}  // namespace interlock::cli
