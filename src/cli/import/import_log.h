#pragma once

#include <string>
#include <vector>

#include "cli/common/sql_connection.h"
#include "cli/import/chunk_planner.h"

namespace interlock::cli {

// The chunks of one file that have been imported into one table. They are rows of the table
// import_progress, each written by the transaction that imports the chunk. A
// second row of each chunk has its conversion_hash, in the column first_record_hash.
class ImportLog {
 public:
  // Creates the table of the log, if it is missing.
  ImportLog(SqlConnection& connection, const std::string& table_name, std::string file_path);

  std::vector<Chunk> read_chunks(SqlConnection& connection) const;
  // Returns false if `chunk` is already recorded. Call it inside the chunk's transaction.
  bool record_chunk(SqlConnection& connection, const Chunk& chunk) const;
  void clear_file(SqlConnection& connection) const;
  // Forgets the chunks of every file if their rows were deleted.
  void clear_if_table_is_empty(SqlConnection& connection,
                               const std::string& quoted_table_name) const;

  // A site that loses its log can lose a chunk's rows without its record, or the reverse. Without
  // `is_resumed`, this records the last such loss. With it, this throws Error after a later one.
  // It does nothing if the user may not read interlock_recovery_report.
  void check_site_losses(SqlConnection& connection, bool is_resumed) const;

  // Commits a row with a random id, which only connections to the same cluster can find.
  void record_run(SqlConnection& connection);
  // Throws Error if record_run() was called, and `connection` does not find that row.
  void check_run(SqlConnection& connection) const;
  // Deletes that row. It ignores errors, because no other run reads the row.
  void clear_run(SqlConnection& connection) const;

  // Returns the file's logs that a release before 0.3.1 wrote for a table that no longer has its
  // key.
  std::vector<ImportLog> list_orphaned_logs(SqlConnection& connection) const;
  // Returns the statement that copies the chunks of `orphan` to this log.
  std::string format_adoption(const ImportLog& orphan) const;

 private:
  void set_table_key(std::string key);
  // Also false if the user may not read the log `quoted_name`.
  bool has_chunks(SqlConnection& connection, const std::string& quoted_name) const;

  std::string quoted_log_name_;
  std::vector<std::string> searched_log_names_;  // Those that an earlier run may have used.
  // Identifies the table's contents: it survives a rename and a rewrite, and changes when the table
  // is truncated or created again.
  std::string table_key_;
  std::string conversion_key_;  // Replaces table_key_ in the second rows.
  std::string file_path_;
  std::string run_key_;  // Replaces table_key_ in the row of record_run(). Empty without that row.
};

}  // namespace interlock::cli
