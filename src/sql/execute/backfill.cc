#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/execute/program_run.h"
#include "sql/execute/table_writer.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_chunk_bytes = std::size_t{8} << 20;

}  // namespace

// The result's data is the key at which the next chunk starts, or empty after the last.
void run_backfill(ProgramRun& run) {
  const KeySpan& span = run.arguments.spans.at(0);
  // Only the chunk is locked, so writers elsewhere in the table continue.
  const std::string end = run.view.find_split_key({span.begin, span.end}, run.arguments.limit);
  if (end != span.end) run.result.set_data(end);

  std::vector<KeyValue> chunk;
  std::size_t byte_count = 0;
  run.view.scan_rows({span.begin, end}, kv::Access::shared, kv::ScanOrder::ascending,
                     [&](std::string_view key, std::string_view row) {
                       if (byte_count > max_chunk_bytes) {
                         run.result.set_data(std::string(key));
                         return false;
                       }
                       byte_count += key.size() + row.size();
                       chunk.push_back({std::string(key), std::string(row)});
                       return true;
                     });

  const Index& index = run.table.indexes.at(run.definition.index_position);
  TableWriter writer(run);
  Row row(run.table.columns.size());
  for (const auto& [key, encoded_row] : chunk) {
    run.codec.decode_row(key, encoded_row, row);
    if (!writer.add_index_entry(index, key, row)) writer.throw_unique_violation(index, row, true);
  }
  run.result.set_row_count(chunk.size());
}

}  // namespace interlock::sql
