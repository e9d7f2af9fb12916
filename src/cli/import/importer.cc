#include "cli/import/importer.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <functional>
#include <optional>
#include <thread>
#include <utility>

#include "base/error.h"
#include "cli/common/parallel.h"
#include "cli/import/chunk_loader.h"
#include "cli/import/input_file.h"
#include "cli/import/progress_bar.h"

namespace interlock::cli {
namespace {

// Follows SQL: a name is folded to lower case unless it is in double quotes.
std::string resolve_table_name(const std::string& name) {
  const bool is_quoted = name.size() > 2 && name.starts_with('"') && name.ends_with('"');
  return is_quoted ? name.substr(1, name.size() - 2) : absl::AsciiStrToLower(name);
}

std::vector<ColumnDescription> describe_columns(SqlConnection& connection,
                                                const std::string& quoted_table_name) {
  std::vector<ColumnDescription> columns =
      connection.describe_result("SELECT * FROM " + quoted_table_name);
  for (const auto& row : connection.execute(
           "SELECT attname, attnum FROM pg_attribute WHERE attrelid = to_regclass($1)",
           std::array{quoted_table_name})) {
    const auto column = std::ranges::find(columns, row[0], &ColumnDescription::name);
    if (column != columns.end()) column->number = std::stoi(row[1]);
  }
  for (const auto& row :
       connection.execute("SELECT enumtypid, enumlabel FROM pg_enum ORDER BY oid")) {
    for (ColumnDescription& column : columns) {
      if (column.type == std::stoul(row[0])) column.labels.push_back(row[1]);
    }
  }
  return columns;
}

bool references_itself(SqlConnection& connection, const std::string& quoted_table_name) {
  return !connection
              .execute(
                  "SELECT 1 FROM pg_constraint WHERE conrelid = to_regclass($1) AND "
                  "confrelid = conrelid",
                  std::array{quoted_table_name})
              .empty();
}

// A row's trigger may run many statements, and a large transaction makes a round trip for each. The
// choice must be the same for concurrent imports of one file, which recognize only equal chunks.
std::size_t choose_chunk_row_count(SqlConnection& connection,
                                   const std::string& quoted_table_name) {
  const SqlConnection::Rows triggers = connection.execute(
      "SELECT 1 FROM pg_trigger WHERE tgrelid = to_regclass($1) AND NOT tgisinternal",
      std::array{quoted_table_name});
  return triggers.empty() ? 10'000 : 1000;
}

void check_conversion(const ImportSource& source, const Chunk& imported) {
  if (!imported.conversion_hash ||
      imported.conversion_hash ==
          source.converter.hash_conversion(source.text, imported.position, imported.row_count)) {
    return;
  }
  throw CsvError(imported.position.line, "",
                 fmt::format("the {} rows from here were imported earlier with another header, "
                             "--skip-column, decimal mark or date order; restore that, or delete "
                             "them from the table and pass --restart",
                             imported.row_count));
}

std::size_t count_rows(const std::vector<Chunk>& chunks) {
  std::size_t row_count = 0;
  for (const Chunk& chunk : chunks) row_count += chunk.row_count;
  return row_count;
}

std::vector<Chunk> read_imported_chunks(SqlConnection& connection, const ImportSource& source,
                                        bool is_restarted) {
  source.log.clear_if_table_is_empty(connection, source.quoted_table_name);
  if (is_restarted) source.log.clear_file(connection);
  std::vector<Chunk> chunks = source.log.read_chunks(connection);
  source.log.check_site_losses(connection, /*is_resumed=*/!chunks.empty());
  if (!chunks.empty()) return chunks;
  // Release 0.3.0 gave a rewritten table a new relfilenode, so only the operator knows whether its
  // chunks of an unknown table are in the target, or were truncated or dropped.
  for (const ImportLog& orphan : source.log.list_orphaned_logs(connection)) {
    if (is_restarted) {
      orphan.clear_file(connection);
    } else if (!connection.execute("SELECT 1 FROM " + source.quoted_table_name + " LIMIT 1")
                    .empty() &&
               source.log.read_chunks(connection).empty()) {
      throw std::runtime_error(
          "an earlier release imported this file into a table that has since been rewritten, "
          "truncated or dropped; pass --restart to import every row as new, or, if this table was "
          "only rewritten, first run: " +
          source.log.format_adoption(orphan));
    }
  }
  return chunks;
}

// Returns the result of `run`, which must be repeatable. Concurrent imports can abort it.
template <typename Function>
auto retry_aborts(const Function& run) {
  const auto deadline = std::chrono::steady_clock::now() + retry_timeout;
  for (;; std::this_thread::sleep_for(retry_interval)) {
    try {
      return run();
    } catch (const Error& error) {
      if (!error.is_retryable() || std::chrono::steady_clock::now() > deadline) throw;
    }
  }
}

void load_chunks(const InputFile& file, const ImportSource& source,
                 const std::vector<Chunk>& chunks, const ImportOptions& options) {
  ProgressBar progress(count_rows(chunks));
  std::atomic<std::size_t> next_index = 0;
  run_in_parallel(std::min<std::size_t>(options.job_count, chunks.size()), [&](std::size_t job) {
    // A job ends only when no chunk is left or it has failed, which must stop the others.
    const absl::Cleanup stop_others = [&] { next_index = chunks.size(); };
    ChunkLoader loader(source, options.connection_strings, job);
    for (std::size_t index = next_index++; index < chunks.size(); index = next_index++) {
      file.check_unchanged();
      loader.load_chunk(chunks[index]);
      progress.add_rows(chunks[index].row_count);
    }
  });
}

// Otherwise a later INSERT would be given an id that the file had.
void advance_sequences(SqlConnection& connection, const std::string& quoted_table_name,
                       const CsvLayout& layout) {
  for (const CsvColumn& column : layout.columns) {
    if (!column.target) continue;
    const std::string sequence = connection.execute(
        "SELECT pg_get_serial_sequence($1, $2)", {{quoted_table_name, column.target->name}})[0][0];
    if (sequence.empty()) continue;
    const SqlConnection::Rows bounds = connection.execute(
        fmt::format("SELECT min({0})::bigint, max({0})::bigint FROM {1}",
                    SqlConnection::quote_identifier(column.target->name), quoted_table_name));
    // One of the two has no effect, depending on the sequence's direction.
    for (const std::string& bound : bounds[0]) {
      if (!bound.empty())
        connection.execute("SELECT interlock_advance_sequence($1, $2)", {{sequence, bound}});
    }
  }
}

void advance_sequences_with_retries(const ImportSource& source, const CsvLayout& layout,
                                    const ImportOptions& options) {
  constexpr std::size_t max_attempt_count = 10;
  for (std::size_t attempt_count = 1;; ++attempt_count) {
    try {
      std::size_t connection_index = attempt_count;
      SqlConnection connection =
          connect_to_log(source.log, options.connection_strings, connection_index);
      advance_sequences(connection, source.quoted_table_name, layout);
      return source.log.clear_run(connection);
    } catch (const Error& error) {
      if (attempt_count < max_attempt_count) {
        std::this_thread::sleep_for(std::chrono::milliseconds(300));
        continue;
      }
      throw_error(
          error.code,
          "the rows are imported, but the table's sequences were not advanced ({}); run the import "
          "again",
          error.message);
    }
  }
}

struct ImportPlan {
  ImportSource source;
  std::vector<Chunk> imported_chunks;
  std::vector<Chunk> chunks;
  ImportOptions load_options;
};

// It loads no row, so it is repeatable.
ImportPlan plan_import(const std::filesystem::path& path, const InputFile& file,
                       const ImportOptions& options) {
  std::size_t connection_index = 0;
  SqlConnection connection = connect_to_any(options.connection_strings, connection_index);
  const std::string table_name = resolve_table_name(options.table_name);
  const std::string quoted_name = SqlConnection::quote_identifier(table_name);
  const CsvLayout layout = read_header(file.get_text(), describe_columns(connection, quoted_name),
                                       options.skipped_column_names);
  ImportSource source{file.get_text(), RowConverter(file.get_text(), layout, options.spelling),
                      quoted_name, retry_aborts([&] {
                        return ImportLog(connection, table_name, std::filesystem::canonical(path));
                      })};

  std::vector<Chunk> imported_chunks =
      retry_aborts([&] { return read_imported_chunks(connection, source, options.is_restarted); });
  std::vector<Chunk> chunks =
      plan_chunks(source.converter.make_reader(source.text, layout.first_record), imported_chunks,
                  options.chunk_row_count.value_or(choose_chunk_row_count(connection, quoted_name)),
                  std::bind_front(check_conversion, std::cref(source)));
  ImportOptions load_options = options;
  // A chunk may then refer to the rows of any earlier one.
  if (references_itself(connection, quoted_name)) load_options.job_count = 1;
  if (options.connection_strings.size() > 1)
    retry_aborts([&] { source.log.record_run(connection); });
  return {std::move(source), std::move(imported_chunks), std::move(chunks),
          std::move(load_options)};
}

}  // namespace

ImportResult import_file(const std::filesystem::path& path, const ImportOptions& options) {
  const InputFile file(path, options.encoding);
  std::optional<ImportPlan> plan;
  retry_initial_requests([&] { plan.emplace(plan_import(path, file, options)); });
  const auto& [source, imported_chunks, chunks, load_options] = plan.value();
  load_chunks(file, source, chunks, load_options);
  advance_sequences_with_retries(source, source.converter.get_layout(), options);
  return {count_rows(chunks), count_rows(imported_chunks)};
}

}  // namespace interlock::cli
