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

 private:
  // Also false if the user may not read the log `quoted_name`.
  bool has_chunks(SqlConnection& connection, const std::string& quoted_name) const;

  std::string quoted_log_name_;
  // Identifies the table's contents: it survives a rename and a rewrite, and changes when the table
  // is truncated or created again.
  std::string table_key_;
  std::string conversion_key_;  // Replaces table_key_ in the second rows.
  std::string file_path_;
};

}  // namespace interlock::cli
