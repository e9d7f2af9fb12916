#pragma once

#include <string>
#include <utility>
#include <vector>

#include "cli/common/sql_connection.h"
#include "cli/import/chunk_planner.h"

namespace interlock::cli {

// The chunks of one file that have been imported into one table. They are rows of the table
// import_progress, each written by the transaction that imports the chunk.
class ImportLog {
 public:
  ImportLog(std::string table_name, std::string file_path)
      : table_name_(std::move(table_name)), file_path_(std::move(file_path)) {}

  // Creates the table of the log, if it is missing.
  std::vector<Chunk> read_chunks(SqlConnection& connection) const;
  // Returns false if `chunk` is already recorded. Call it inside the chunk's transaction.
  bool record_chunk(SqlConnection& connection, const Chunk& chunk) const;
  // Both require an earlier read_chunks().
  void clear_file(SqlConnection& connection) const;
  void clear_table(SqlConnection& connection) const;

 private:
  std::string table_name_;
  std::string file_path_;
};

}  // namespace interlock::cli
