#include "cli/import/import_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <random>
#include <span>
#include <utility>

#include "base/error.h"
#include "sql/parse/quoting.h"

namespace interlock::cli {
namespace {

// Returns no rows if the user lacks a privilege for `query`.
SqlConnection::Rows query_if_permitted(SqlConnection& connection, const std::string& query,
                                       std::span<const std::string> parameters) {
  try {
    return connection.execute(query, parameters);
  } catch (const Error& error) {
    if (error.code != error_code::insufficient_privilege) throw;
    return {};
  }
}

}  // namespace

ImportLog::ImportLog(SqlConnection& connection, const std::string& table_name,
                     std::string file_path)
    : file_path_(std::move(file_path)) {
  const SqlConnection::Rows tables = connection.execute(
      "SELECT relfilenode, nspname, has_schema_privilege(nspname, 'CREATE') FROM pg_class "
      "JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = to_regclass($1)",
      std::array{SqlConnection::quote_identifier(table_name)});
  const std::string& schema = tables.at(0)[1];
  set_table_key("relfilenode " + tables[0][0]);
  // An earlier run may have had another search path.
  bool has_own_log = false;
  for (const auto& row : connection.execute(
           "SELECT nspname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace "
           "WHERE relname = 'import_progress' AND (nspname IN ($1, 'public') OR "
           "pg_table_is_visible(pg_class.oid) OR pg_get_userbyid(relowner) = current_user) "
           "ORDER BY nspname <> $1, nspname",
           std::array{schema})) {
    has_own_log = has_own_log || row[0] == schema;
    quoted_log_name_ = SqlConnection::quote_identifier(row[0]) + ".import_progress";
    searched_log_names_.push_back(quoted_log_name_);
    if (has_chunks(connection, quoted_log_name_)) return;
  }
  quoted_log_name_ = has_own_log || tables[0][2] == "t"
                         ? SqlConnection::quote_identifier(schema) + ".import_progress"
                         : "import_progress";
  if (connection.execute("SELECT to_regclass($1)", std::array{quoted_log_name_})[0][0].empty()) {
    connection.execute(fmt::format(
        "CREATE TABLE IF NOT EXISTS {} (table_name text, file_path text, line bigint, "
        "content_hash bigint, first_record_hash bigint NOT NULL, row_count bigint NOT NULL, "
        "PRIMARY KEY (table_name, file_path, line, content_hash))",
        quoted_log_name_));
  } else if (schema == "public") {
    // Version 0.2.0 recorded chunks under the table's name.
    connection.execute(
        fmt::format("UPDATE {} SET table_name = $1 WHERE table_name = $2", quoted_log_name_),
        std::array{table_key_, table_name});
  }
}

void ImportLog::set_table_key(std::string key) {
  table_key_ = std::move(key);
  conversion_key_ = "conversion of " + table_key_;
}

bool ImportLog::has_chunks(SqlConnection& connection, const std::string& quoted_name) const {
  return !query_if_permitted(
              connection,
              fmt::format("SELECT 1 FROM {} WHERE table_name = $1 AND file_path = $2 LIMIT 1",
                          quoted_name),
              std::array{table_key_, file_path_})
              .empty();
}

std::vector<ImportLog> ImportLog::list_orphaned_logs(SqlConnection& connection) const {
  std::vector<ImportLog> logs;
  for (const std::string& name : searched_log_names_) {
    const std::string query = fmt::format(
        "SELECT DISTINCT table_name FROM {0} WHERE file_path = $1 AND table_name LIKE 'relfilenode "
        "%' "
        "EXCEPT SELECT replace(table_name, 'conversion of ', '') FROM {0} WHERE file_path = $1 AND "
        "table_name LIKE 'conversion of %' ORDER BY 1",
        name);
    for (const auto& row : query_if_permitted(connection, query, std::array{file_path_})) {
      if (!connection
               .execute("SELECT 1 FROM pg_class WHERE 'relfilenode ' || relfilenode::text = $1",
                        row)
               .empty())
        continue;
      ImportLog& log = logs.emplace_back(*this);
      log.quoted_log_name_ = name;
      log.set_table_key(row[0]);
    }
  }
  return logs;
}

std::string ImportLog::format_adoption(const ImportLog& orphan) const {
  return fmt::format(
      "INSERT INTO {} SELECT '{}', file_path, line, content_hash, first_record_hash, row_count "
      "FROM {} WHERE table_name = {} AND file_path = {} ON CONFLICT DO NOTHING",
      quoted_log_name_, table_key_, orphan.quoted_log_name_, sql::quote_literal(orphan.table_key_),
      sql::quote_literal(file_path_));
}

std::vector<Chunk> ImportLog::read_chunks(SqlConnection& connection) const {
  const SqlConnection::Rows rows = connection.execute(
      fmt::format("SELECT line, row_count, max(first_record_hash) FILTER (WHERE table_name = $1), "
                  "content_hash, max(first_record_hash) FILTER (WHERE table_name = $2) FROM {} "
                  "WHERE table_name IN ($1, $2) AND file_path = $3 "
                  "GROUP BY line, content_hash, row_count HAVING bool_or(table_name = $1)",
                  quoted_log_name_),
      std::array{table_key_, conversion_key_, file_path_});
  std::vector<Chunk> chunks;
  chunks.reserve(rows.size());
  for (const std::vector<std::string>& row : rows) {
    chunks.push_back({{.line = std::stoull(row[0])},
                      std::stoull(row[1]),
                      std::stoll(row[2]),
                      std::stoll(row[3])});
    if (!row[4].empty()) chunks.back().conversion_hash = std::stoll(row[4]);
  }
  return chunks;
}

bool ImportLog::record_chunk(SqlConnection& connection, const Chunk& chunk) const {
  const std::array parameters = {table_key_,
                                 file_path_,
                                 std::to_string(chunk.position.line),
                                 std::to_string(chunk.content_hash),
                                 std::to_string(chunk.first_record_hash),
                                 std::to_string(chunk.row_count),
                                 conversion_key_,
                                 std::to_string(chunk.conversion_hash.value())};
  const SqlConnection::Rows keys = connection.execute(
      fmt::format("INSERT INTO {} VALUES ($1, $2, $3, $4, $5, $6), ($7, $2, $3, $4, $8, $6) "
                  "ON CONFLICT DO NOTHING RETURNING table_name",
                  quoted_log_name_),
      parameters);
  return std::ranges::count(keys, std::vector{table_key_}) != 0;
}

void ImportLog::check_site_losses(SqlConnection& connection, bool is_resumed) const {
  const SqlConnection::Rows losses =
      query_if_permitted(connection,
                         "SELECT recovery_number FROM interlock_recovery_report "
                         "WHERE kind = 'lost_log' ORDER BY 1 DESC LIMIT 1",
                         {});
  if (losses.empty()) return;
  const std::string key = fmt::format("recovery {} before {}", losses[0][0], table_key_);
  const std::string record =
      fmt::format("INSERT INTO {} VALUES ('{}', {}, 0, 0, 0, 0) ON CONFLICT DO NOTHING",
                  quoted_log_name_, key, sql::quote_literal(file_path_));
  if (!is_resumed) {
    connection.execute(record);
    return;
  }
  const std::string search =
      fmt::format("SELECT 1 FROM {} WHERE table_name = $1 AND file_path = $2", quoted_log_name_);
  if (!connection.execute(search, std::array{key, file_path_}).empty()) return;
  throw_error(error_code::object_not_in_prerequisite_state,
              "a site has lost commits since an earlier run imported this file "
              "(recovery_number={}), so {} may not match the table; delete the file's rows from "
              "the table and pass --restart, or, if none of that run's commits was lost, first "
              "run: {}",
              losses[0][0], quoted_log_name_, record);
}

void ImportLog::record_run(SqlConnection& connection) {
  std::random_device device;
  run_key_ = fmt::format("run {:08x}{:08x}{:08x}", device(), device(), device());
  connection.execute(fmt::format("INSERT INTO {} VALUES ($1, $2, 0, 0, 0, 0)", quoted_log_name_),
                     std::array{run_key_, file_path_});
}

void ImportLog::check_run(SqlConnection& connection) const {
  if (run_key_.empty()) return;
  bool is_found = false;
  try {
    connection.execute("BEGIN");
    connection.execute("SET LOCAL interlock.max_staleness = 0");
    is_found =
        !connection
             .execute(fmt::format("SELECT 1 FROM {} WHERE table_name = $1", quoted_log_name_),
                      std::array{run_key_})
             .empty();
    connection.execute("COMMIT");
  } catch (const Error& error) {
    if (error.code != error_code::undefined_table) throw;
  }
  if (!is_found) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "a connection does not find this run's row in {}: the --url options name different "
                "clusters, or that row has been deleted",
                quoted_log_name_);
  }
}

void ImportLog::clear_run(SqlConnection& connection) const {
  if (run_key_.empty()) return;
  try {
    connection.execute(fmt::format("DELETE FROM {} WHERE table_name = $1", quoted_log_name_),
                       std::array{run_key_});
  } catch (const Error&) {
    return;
  }
}

void ImportLog::clear_file(SqlConnection& connection) const {
  connection.execute(fmt::format("DELETE FROM {} WHERE table_name IN ($1, $2) AND file_path = $3",
                                 quoted_log_name_),
                     std::array{table_key_, conversion_key_, file_path_});
}

void ImportLog::clear_if_table_is_empty(SqlConnection& connection,
                                        const std::string& quoted_table_name) const {
  // This read takes no lock, so only an import into an empty table can delay other imports.
  if (!connection.execute("SELECT 1 FROM " + quoted_table_name + " LIMIT 1").empty()) return;
  // The DELETE checks again, because another import may have committed a chunk meanwhile.
  connection.execute(
      fmt::format("DELETE FROM {} WHERE table_name IN ($1, $2) AND NOT EXISTS (SELECT FROM {})",
                  quoted_log_name_, quoted_table_name),
      std::array{table_key_, conversion_key_});
}

}  // namespace interlock::cli
