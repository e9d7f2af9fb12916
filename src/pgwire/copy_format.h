#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "pgwire/result_writer.h"
#include "sql/plan/statement.h"
#include "sql/types/environment.h"

// The text, CSV and binary formats of COPY.
namespace interlock::pgwire {

inline constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";

enum class CopyFormat { text, csv, binary };

struct CopyOptions {
  CopyFormat format = CopyFormat::text;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  bool has_header = false;
};

// Throws Error for an invalid or unsupported option, and for a file or program.
CopyOptions parse_copy_options(const PgQuery__CopyStmt& statement);

// Decodes the rows of COPY FROM. Lines may end in LF, CRLF or CR, and a leading UTF-8 byte order
// mark is ignored.
class CopyReader {
 public:
  // `columns` outlives the reader.
  CopyReader(CopyOptions options, std::span<const sql::ResultColumn> columns);

  // Takes input split at any offsets.
  void append_input(std::string_view bytes);
  std::size_t get_buffer_bytes() const { return input_.capacity() + field_.capacity(); }
  void end_input() { has_input_ended_ = true; }
  // Appends the next row's values to `values`, or returns false if no complete row is buffered.
  // Throws Error, with the line and column in its detail.
  bool read_row(sql::Row& values, const sql::Environment& environment);

 private:
  std::optional<std::string_view> read_line();
  // Removes one field from `line`. The result is nullopt for NULL, and valid until the next call.
  std::optional<std::string_view> read_field(std::string_view& line);
  // Remove one field from `line` into field_, and return false if it is NULL.
  bool read_text_field(std::string_view& line);
  bool read_csv_field(std::string_view& line);
  void parse_line(std::string_view line, sql::Row& values, const sql::Environment& environment);
  bool read_binary_row(sql::Row& values);

  CopyOptions options_;
  std::span<const sql::ResultColumn> columns_;
  // The characters that may end a line or a field, or change the meaning of others.
  const std::string line_specials_;
  const std::string field_specials_;
  std::string input_;
  std::size_t row_offset_ = 0;   // The start of the next row.
  std::size_t scan_offset_ = 0;  // No line ends in [row_offset_, scan_offset_).
  bool is_in_quotes_ = false;    // At scan_offset_.
  bool has_input_ended_ = false;
  bool has_end_marker_ = false;
  bool has_binary_header_ = false;
  std::uint64_t line_number_ = 0;
  std::size_t column_index_ = 0;
  std::string field_;
};

// Writes the CopyData messages of COPY TO.
void write_copy_rows(std::string& output, const CopyOptions& options,
                     std::span<const sql::ResultColumn> columns, RowSlice slice, bool is_last_page,
                     const sql::TimeZone& time_zone, bool has_iso_intervals);

inline constexpr std::string_view binary_copy_signature("PGCOPY\n\377\r\n\0", 11);

}  // namespace interlock::pgwire
