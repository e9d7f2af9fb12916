#pragma once

#include <cstddef>
#include <functional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace interlock::cli {

struct CsvPosition {
  std::size_t offset = 0;
  std::size_t line = 1;
};

struct CsvField {
  std::string_view text;  // Without the enclosing quotes. Inner quotes are still doubled.
  bool is_quoted = false;
};

struct CsvRecord {
  CsvPosition position;
  std::string_view text;  // Without the line ending.
  std::vector<CsvField> fields;
};

// An error at one position in a CSV file.
class CsvError : public std::runtime_error {
 public:
  // `column` is a name or a number, or empty if the error concerns the whole record.
  CsvError(std::size_t line, std::string_view column, std::string_view message);
};

// Splits RFC 4180 text into records. Lines end with LF, CRLF or CR. Records whose fields are all
// blank are skipped, unless `keeps_blank_record` is true for them. A copy reads on independently.
class CsvReader {
 public:
  // `text` must outlive the reader and its records.
  CsvReader(std::string_view text, char delimiter, CsvPosition position = {},
            std::function<bool(const CsvRecord&)> keeps_blank_record = nullptr)
      : text_(text),
        delimiter_(delimiter),
        position_(position),
        keeps_blank_record_(std::move(keeps_blank_record)) {}

  // Returns false at the end of the text. Throws CsvError if quotes do not match.
  bool read_record(CsvRecord& record);
  CsvPosition get_position() const { return position_; }

 private:
  CsvField read_field(std::size_t column_number);
  CsvField read_quoted_field(std::size_t column_number);
  bool is_field_end(std::size_t offset) const;
  bool skip_character(char character);

  std::string_view text_;
  char delimiter_;
  CsvPosition position_;
  std::function<bool(const CsvRecord&)> keeps_blank_record_;
};

// True if each field of `record` is empty or has only whitespace, with or without quotes.
bool is_blank_record(const CsvRecord& record);

// Returns `text` without leading and trailing ASCII whitespace and no-break spaces.
std::string_view trim_cell_text(std::string_view text);

// Returns the value of `field`, with single quotes.
std::string unescape_field(const CsvField& field);

}  // namespace interlock::cli
