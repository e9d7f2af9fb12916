#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/time.h"
#include "cli/common/sql_connection.h"
#include "cli/import/import_log.h"
#include "cli/import/row_converter.h"

namespace interlock::cli {

constexpr Duration retry_timeout = 120s;
constexpr Duration retry_interval = 200ms;
// A node that runs answers every statement within its transaction's deadline, a commit included.
constexpr Duration import_response_timeout = 35s;

// True if `error` says that a value is invalid for its type.
bool is_value_error(const Error& error);

// Connects with the first of `connection_strings` that works, from `index`, which it advances to
// that one. Throws the last Error if none does.
SqlConnection connect_to_any(std::span<const std::string> connection_strings, std::size_t& index);

// What all the threads of one import share.
struct ImportSource {
  std::string_view text;
  RowConverter converter;
  std::string quoted_table_name;
  ImportLog log;
};

// Like connect_to_any(), but also throws Error if the node is not in the cluster of `log`.
SqlConnection connect_to_log(const ImportLog& log, std::span<const std::string> connection_strings,
                             std::size_t& index);

// Imports chunks through one connection. Not thread-safe.
class ChunkLoader {
 public:
  // `source` and `connection_strings` must outlive the loader. It starts with the string at
  // `connection_index`, and takes the next one after a lost connection.
  ChunkLoader(const ImportSource& source, std::span<const std::string> connection_strings,
              std::size_t connection_index);

  // Imports `chunk` exactly once, in one transaction. Retries after an abort or a lost connection,
  // up to a timeout. Throws CsvError if a record is invalid, and Error otherwise.
  void load_chunk(Chunk chunk);

 private:
  // COPY's text for the records of a chunk.
  struct CopyData {
    std::string text;
    std::vector<std::size_t> row_ends;
    std::vector<CsvPosition> row_positions;
  };

  CopyData convert_chunk(const Chunk& chunk) const;
  void commit_chunk(const Chunk& chunk, const CopyData& data);
  // Finds the first record of `data` that the server rejects, and the column at fault.
  CsvError locate_error(const CopyData& data, Error error);
  std::string find_invalid_column(CsvPosition position, const Error& error);
  // Runs COPY in a transaction that is then rolled back, and returns its data error, if any.
  std::optional<Error> try_copy(std::string_view text);

  const ImportSource& source_;
  std::span<const std::string> connection_strings_;
  std::size_t connection_index_;
  std::string copy_statement_;
  std::optional<SqlConnection> connection_;
};

}  // namespace interlock::cli
