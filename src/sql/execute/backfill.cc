#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/execute/program_run.h"
#include "sql/execute/shadow_writer.h"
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

void validate_row(ProgramRun& run, const PendingCheck& pending, const Row& row) {
  try {
    const Value outcome = evaluate_expression(pending.check.condition, run.make_context(row));
    if (outcome.is_null() || outcome.is_true()) return;
    Error error(
        pending.column_name.empty() ? error_code::check_violation : error_code::not_null_violation,
        pending.violation_message);
    error.column_name = pending.column_name;
    error.constraint_name = pending.check.name;
    throw std::move(error);
  } catch (Error& error) {
    add_row_detail(error, run.table, row, get_used_columns(pending.check.condition),
                   run.arguments.environment.time_zone);
    throw;
  }
}

void backfill_rows(ProgramRun& run, std::span<const Index> indexes,
                   std::span<const PendingCheck> checks, std::span<const KeyValue> rows) {
  if (indexes.empty() && checks.empty()) return;
  TableWriter writer(run);
  Row row(run.table.columns.size());
  for (const auto& [key, encoded_row] : rows) {
    run.codec.decode_row(key, encoded_row, row);
    for (const PendingCheck& check : checks) validate_row(run, check, row);
    for (const Index& index : indexes) writer.add_index_entries(index, key, row, true);
  }
}

void apply_pending_change(ProgramRun& run, const kv::KeyRange& range,
                          std::span<const KeyValue> rows) {
  if (!run.table.pending) throw_malformed_encoding();
  const PendingChange& pending = *run.table.pending;
  backfill_rows(run, std::span(run.table.indexes).subspan(pending.index_count), pending.checks,
                rows);
  if (const ShadowTable* shadow = find_shadow_table(run.table, /*moves_rows=*/false))
    ShadowWriter(run, *shadow).copy_rows(range, rows);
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

  if (run.definition.index_position == 0) {
    apply_pending_change(run, {span.begin, end}, chunk);
  } else {
    backfill_rows(run, {&run.table.indexes.at(run.definition.index_position), 1}, {}, chunk);
  }
  run.result.set_row_count(chunk.size());
  // A run that lacks its range lock has no rows. Wide rows make the search too long.
  if (end != span.end && !chunk.empty() && byte_count <= max_chunk_bytes &&
      run.arguments.series.count_numbers() > 0) {
    split_remainder(run, span.end);
  }
}

}  // namespace interlock::sql
