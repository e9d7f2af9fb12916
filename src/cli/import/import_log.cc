#include "cli/import/import_log.h"

#include <array>
#include <utility>

#include "base/error.h"

namespace interlock::cli {

ImportLog::ImportLog(SqlConnection& connection, const std::string& table_name,
                     std::string file_path)
    : table_key_("relfilenode " +
                 connection
                     .execute("SELECT relfilenode FROM pg_class WHERE relname = $1",
                              std::array{table_name})
                     .at(0)
                     .at(0)),
      file_path_(std::move(file_path)) {
  try {
    // Version 0.2.0 recorded chunks under the table's name.
    connection.execute("UPDATE import_progress SET table_name = $1 WHERE table_name = $2",
                       std::array{table_key_, table_name});
  } catch (const Error& error) {
    if (error.code != error_code::undefined_table) throw;
    connection.execute(
        "CREATE TABLE IF NOT EXISTS import_progress (table_name text, file_path text, line bigint, "
        "content_hash bigint, first_record_hash bigint NOT NULL, row_count bigint NOT NULL, "
        "PRIMARY KEY (table_name, file_path, line, content_hash))");
  }
}

std::vector<Chunk> ImportLog::read_chunks(SqlConnection& connection) const {
  const SqlConnection::Rows rows = connection.execute(
      "SELECT line, row_count, first_record_hash, content_hash FROM import_progress "
      "WHERE table_name = $1 AND file_path = $2",
      std::array{table_key_, file_path_});
  std::vector<Chunk> chunks;
  chunks.reserve(rows.size());
  for (const std::vector<std::string>& row : rows) {
    chunks.push_back({{.line = std::stoull(row[0])},
                      std::stoull(row[1]),
                      std::stoll(row[2]),
                      std::stoll(row[3])});
  }
  return chunks;
}

bool ImportLog::record_chunk(SqlConnection& connection, const Chunk& chunk) const {
  const std::array parameters = {table_key_,
                                 file_path_,
                                 std::to_string(chunk.position.line),
                                 std::to_string(chunk.content_hash),
                                 std::to_string(chunk.first_record_hash),
                                 std::to_string(chunk.row_count)};
  return !connection
              .execute(
                  "INSERT INTO import_progress VALUES ($1, $2, $3, $4, $5, $6) "
                  "ON CONFLICT DO NOTHING RETURNING line",
                  parameters)
              .empty();
}

void ImportLog::clear_file(SqlConnection& connection) const {
  connection.execute("DELETE FROM import_progress WHERE table_name = $1 AND file_path = $2",
                     std::array{table_key_, file_path_});
}

void ImportLog::clear_table(SqlConnection& connection) const {
  connection.execute("DELETE FROM import_progress WHERE table_name = $1", std::array{table_key_});
}

}  // namespace interlock::cli
