#include "cli/import/orphaned_import.h"

#include <fmt/format.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <vector>

#include "sql/parse/quoting.h"

namespace interlock::cli {
namespace {

// They bound the statement that compares the rows.
constexpr std::size_t max_sample_value_count = 20'000;
constexpr std::size_t max_sample_bytes = 1 << 20;

struct RowSample {
  std::vector<std::string> rows;  // As items of VALUES.
  bool is_complete = true;
  bool is_file_changed = false;
};

// Returns the first rows of the `imported` chunks. If the file no longer has them all, any of its
// rows may have been imported, so this returns the first rows of the file.
RowSample read_sample(const ImportSource& source, const std::vector<Chunk>& imported) {
  const RowConverter& converter = source.converter;
  RowSample sample;
  std::size_t byte_count = 0;
  std::vector<RowConverter::Value> values;
  const auto add_rows = [&](const Chunk& chunk) {
    // As in the releases that recorded the chunk, this reader skips every blank record.
    CsvReader reader(source.text, converter.get_layout().delimiter, chunk.position);
    CsvRecord record;
    for (std::size_t row = 0; row < chunk.row_count && reader.read_record(record); ++row) {
      if (byte_count > max_sample_bytes ||
          sample.rows.size() * values.size() >= max_sample_value_count) {
        sample.is_complete = false;
        return;
      }
      converter.convert_record(record, values);
      std::vector<std::string> literals;
      literals.reserve(values.size());
      for (const RowConverter::Value& value : values)
        literals.push_back(value ? sql::quote_literal(*value) : "NULL");
      byte_count += sample.rows.emplace_back(fmt::format("({})", fmt::join(literals, ","))).size();
    }
  };
  try {
    plan_chunks(converter.make_reader(source.text, converter.get_layout().first_record), imported,
                SIZE_MAX, add_rows);
  } catch (const CsvError&) {
    sample = {.is_file_changed = true};
    byte_count = 0;
    add_rows({converter.get_layout().first_record, SIZE_MAX});
  }
  return sample;
}

// Returns how many rows of `sample` the table has. They are compared as text, because some types
// have no equality.
std::size_t count_stored_rows(SqlConnection& connection, const ImportSource& source,
                              const RowSample& sample) {
  std::vector<std::string> file_values;
  std::vector<std::string> table_values;
  for (const ColumnDescription& column : source.converter.get_columns()) {
    const SqlConnection::Rows types = connection.execute(
        "SELECT format_type($3::oid, atttypmod) FROM pg_attribute "
        "WHERE attrelid = to_regclass($1) AND attname = $2",
        std::array{source.quoted_table_name, column.name, std::to_string(column.type)});
    file_values.push_back(
        fmt::format("column{}::{}::text", file_values.size() + 1, types.at(0)[0]));
    table_values.push_back(SqlConnection::quote_identifier(column.name) + "::text");
  }
  try {
    return std::stoull(connection.execute(fmt::format(
        "WITH import_sample AS (SELECT ARRAY[{0}]::text AS content FROM (VALUES {1}) file) "
        "SELECT count(*) FROM (SELECT content FROM import_sample INTERSECT ALL "
        "SELECT ARRAY[{2}]::text FROM {3} "
        "WHERE ARRAY[{2}]::text IN (SELECT content FROM import_sample)) stored",
        fmt::join(file_values, ","), fmt::join(sample.rows, ","), fmt::join(table_values, ","),
        source.quoted_table_name))[0][0]);
  } catch (const Error& error) {
    // The invalid value of a changed file says nothing about its other rows.
    if (!is_value_error(error) || sample.is_file_changed) throw;
    return 0;  // The rows do not fit this table, which the import reports with their line.
  }
}

}  // namespace

void adopt_orphaned_import(SqlConnection& connection, const ImportSource& source) {
  for (const ImportLog& orphan : source.log.list_orphaned_logs(connection)) {
    if (connection.execute("SELECT 1 FROM " + source.quoted_table_name + " LIMIT 1").empty())
      return;
    const RowSample sample = read_sample(source, orphan.read_chunks(connection));
    const std::size_t count =
        sample.rows.empty() ? 0 : count_stored_rows(connection, source, sample);
    // The imported rows of a changed file may be beyond its sample.
    if (count == 0 && (sample.is_complete || !sample.is_file_changed)) continue;
    if (!source.log.read_chunks(connection).empty()) return;  // A concurrent import has begun.
    const std::string statement = source.log.format_adoption(orphan);
    if (count < sample.rows.size() || !sample.is_complete || sample.is_file_changed ||
        source.log.has_other_files(connection)) {
      throw std::runtime_error(fmt::format(
          "an earlier release imported this file into a table that has since been rewritten, "
          "truncated or dropped, and this table has {} of the first {} rows; pass --restart to "
          "import every row as new, or, if this table was only rewritten, first run: {}",
          count, sample.rows.size(), statement));
    }
    connection.execute(statement);
    return;
  }
}

}  // namespace interlock::cli
