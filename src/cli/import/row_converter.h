#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/import/csv_header.h"
#include "cli/import/value_normalizer.h"

namespace interlock::cli {

struct SpellingOptions {
  std::optional<DecimalMark> decimal_mark;
  std::optional<DateOrder> date_order;
};

// Converts CSV records to the values of a table's columns. Thread-safe.
class RowConverter {
 public:
  using Value = std::optional<std::string>;  // Empty for NULL.

  // Reads every record of `text` to determine the file's one decimal mark and date order. Throws
  // CsvError if its cells contradict each other or `spelling`, or leave a cell with two readings.
  RowConverter(std::string_view text, CsvLayout layout, SpellingOptions spelling);

  const CsvLayout& get_layout() const { return layout_; }
  // The columns that the file has, in its order.
  const std::vector<ColumnDescription>& get_columns() const { return columns_; }

  // Returns a reader of the rows of `text` from `position`. This object must outlive it.
  CsvReader make_reader(std::string_view text, CsvPosition position) const;
  // Replaces `values` with one value for each of get_columns(). Throws CsvError.
  void convert_record(const CsvRecord& record, std::vector<Value>& values) const;
  // Returns a hash of all that determines the values of the `row_count` records of `text` from
  // `position`, besides their own text and the columns' types. It is stored, so it must never
  // change.
  std::int64_t hash_conversion(std::string_view text, CsvPosition position,
                               std::size_t row_count) const;

 private:
  bool has_unquoted_field(std::string_view text) const;
  void detect_conventions(std::string_view text, SpellingOptions spelling);
  // True if the blank `record` has all columns, and a quoted string that is a value and not NULL.
  bool has_quoted_string(const CsvRecord& record) const;
  Value convert_field(const CsvField& field, const ColumnDescription& column) const;

  CsvLayout layout_;
  bool is_every_field_quoted_;  // The writer then has no other spelling of NULL than "".
  // Indexes into Readings.
  std::size_t decimal_mark_index_ = 0;
  std::size_t date_order_index_ = 0;
  std::vector<ColumnDescription> columns_;
};

// Appends `values` to `output` as one line of COPY's text format.
void append_copy_line(const std::vector<RowConverter::Value>& values, std::string& output);

}  // namespace interlock::cli
