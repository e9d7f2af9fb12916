#include "cli/import/chunk_loader.h"

#include <fmt/format.h>

#include <thread>

#include "base/ascii.h"

namespace interlock::cli {
namespace {

// Such an attempt has nearly reached the deadline of a transaction.
constexpr Duration min_reported_attempt_duration = 20s;

bool is_data_error(const Error& error) {
  return is_value_error(error) || error.code.starts_with("23");
}

// After these the outcome may be unknown. The import log settles it on the next attempt.
bool is_connection_error(const Error& error) {
  return error.code == error_code::connection_failure ||
         error.code == error_code::statement_completion_unknown ||
         error.code == error_code::admin_shutdown || error.code == error_code::cannot_connect_now;
}

}  // namespace

bool is_value_error(const Error& error) { return error.code.starts_with("22"); }

SqlConnection connect_to_any(std::span<const std::string> connection_strings, std::size_t& index) {
  for (std::size_t attempt_count = 1;; ++attempt_count, ++index) {
    try {
      return SqlConnection(connection_strings[index % connection_strings.size()],
                           import_response_timeout);
    } catch (const Error&) {
      if (attempt_count == connection_strings.size()) throw;
    }
  }
}

SqlConnection connect_to_log(const ImportLog& log, std::span<const std::string> connection_strings,
                             std::size_t& index) {
  SqlConnection connection = connect_to_any(connection_strings, index);
  log.check_run(connection);
  return connection;
}

ChunkLoader::ChunkLoader(const ImportSource& source,
                         std::span<const std::string> connection_strings,
                         std::size_t connection_index)
    : source_(source),
      connection_strings_(connection_strings),
      connection_index_(connection_index) {
  std::vector<std::string> names;
  for (const ColumnDescription& column : source.converter.get_columns()) {
    names.push_back(SqlConnection::quote_identifier(column.name));
  }
  copy_statement_ =
      fmt::format("COPY {} ({}) FROM STDIN", source.quoted_table_name, fmt::join(names, ", "));
}

void ChunkLoader::load_chunk(Chunk chunk) {
  const CopyData data = convert_chunk(chunk);
  chunk.conversion_hash =
      source_.converter.hash_conversion(source_.text, chunk.position, chunk.row_count);
  const auto deadline = std::chrono::steady_clock::now() + retry_timeout;
  for (;; std::this_thread::sleep_for(retry_interval)) {
    const auto start_time = std::chrono::steady_clock::now();
    try {
      return commit_chunk(chunk, data);
    } catch (const Error& error) {
      if (is_connection_error(error)) {
        connection_.reset();
        ++connection_index_;
      }
      const bool is_transient = error.is_retryable() || is_connection_error(error);
      const auto now = std::chrono::steady_clock::now();
      if (error.is_retryable() && now - start_time > min_reported_attempt_duration) {
        fmt::print(
            stderr,
            "The {} rows from line {} failed after {} s: {}. If that repeats, run the import "
            "again with a lower --chunk-rows.\n",
            chunk.row_count, chunk.position.line, (now - start_time) / 1s, error.message);
      }
      if (!is_transient || now > deadline) throw;
    }
  }
}

ChunkLoader::CopyData ChunkLoader::convert_chunk(const Chunk& chunk) const {
  CsvReader reader = source_.converter.make_reader(source_.text, chunk.position);
  CopyData data;
  CsvRecord record;
  std::vector<RowConverter::Value> values;
  while (data.row_ends.size() < chunk.row_count && reader.read_record(record)) {
    source_.converter.convert_record(record, values);
    append_copy_line(values, data.text);
    data.row_ends.push_back(data.text.size());
    data.row_positions.push_back(record.position);
  }
  return data;
}

void ChunkLoader::commit_chunk(const Chunk& chunk, const CopyData& data) {
  if (!connection_)
    connection_ = connect_to_log(source_.log, connection_strings_, connection_index_);
  connection_->roll_back();
  connection_->execute("BEGIN");
  if (!source_.log.record_chunk(*connection_, chunk)) return connection_->roll_back();
  try {
    connection_->copy_in(copy_statement_, data.text);
    connection_->execute("COMMIT");
  } catch (const Error& error) {
    if (!is_data_error(error)) throw;
    connection_->roll_back();
    throw locate_error(data, error);
  }
}

CsvError ChunkLoader::locate_error(const CopyData& data, Error error) {
  // Bisects over prefixes, because a duplicate key needs an earlier record to fail.
  std::size_t first_index = 0;
  std::size_t last_index = data.row_ends.size() - 1;
  while (first_index < last_index) {
    const std::size_t index = (first_index + last_index) / 2;
    if (auto prefix_error = try_copy(std::string_view(data.text).substr(0, data.row_ends[index]))) {
      error = std::move(*prefix_error);
      last_index = index;
    } else {
      first_index = index + 1;
    }
  }
  const CsvPosition position = data.row_positions[last_index];
  std::string message = error.message;
  // The server's position counts from the start of the chunk, not of the file.
  const std::string detail = error.detail.substr(0, error.detail.find("COPY line "));
  if (!detail.empty()) message += fmt::format(": {}", trim_whitespace(detail));
  if (error.code == error_code::character_not_in_repertoire) {
    message += "; pass the file's --encoding, for example WINDOWS-1252";
  }
  return {position.line, find_invalid_column(position, error), message};
}

std::string ChunkLoader::find_invalid_column(CsvPosition position, const Error& error) {
  if (!error.column_name.empty() || !is_value_error(error)) return error.column_name;
  CsvRecord record;
  source_.converter.make_reader(source_.text, position).read_record(record);
  std::vector<RowConverter::Value> values;
  source_.converter.convert_record(record, values);
  // The value at fault is the one that causes the same error when all others are NULL.
  for (std::size_t index = 0; index < values.size(); ++index) {
    std::vector<RowConverter::Value> probe(values.size());
    probe[index] = values[index];
    std::string line;
    append_copy_line(probe, line);
    const std::optional<Error> probe_error = try_copy(line);
    if (probe_error && probe_error->code == error.code) {
      return source_.converter.get_columns()[index].name;
    }
  }
  return "";
}

std::optional<Error> ChunkLoader::try_copy(std::string_view text) {
  std::optional<Error> data_error;
  connection_->execute("BEGIN");
  try {
    connection_->copy_in(copy_statement_, text);
  } catch (const Error& error) {
    if (!is_data_error(error)) throw;
    data_error = error;
  }
  connection_->roll_back();
  return data_error;
}

}  // namespace interlock::cli
