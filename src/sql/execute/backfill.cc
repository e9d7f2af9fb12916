#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/execute/program_run.h"
#include "sql/execute/table_writer.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_chunk_bytes = std::size_t{8} << 20;

// Replaces the result's key by a list of the keys that begin the following chunks.
void split_remainder(ProgramRun& run, const std::string& end) {
  std::string key = run.result.data();
  std::string list(1, split_key_list_tag);
  append_bytes(list, key);
  for (std::uint64_t count = run.arguments.series.count_numbers(); count > 0; --count) {
    key = run.view.find_split_key({key, end}, run.arguments.limit);
    if (key == end) break;
    append_bytes(list, key);
  }
  run.result.set_data(std::move(list));
}

}  // namespace

void run_backfill(ProgramRun& run) {
  const KeySpan& span = run.arguments.spans.at(0);
  // Only the chunk is locked, so writers elsewhere in the table continue.
  const std::string end =
      run.arguments.limit == no_row_limit
          ? span.end
          : run.view.find_split_key({span.begin, span.end}, run.arguments.limit);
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
  // A run that lacks its range lock has no rows. Wide rows make the search too long.
  if (end != span.end && !chunk.empty() && byte_count <= max_chunk_bytes &&
      run.arguments.series.count_numbers() > 0) {
    split_remainder(run, span.end);
  }
}

}  // namespace interlock::sql
