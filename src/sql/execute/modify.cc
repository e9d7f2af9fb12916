#include <optional>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/execute/program_run.h"
#include "sql/execute/span_reader.h"
#include "sql/execute/table_writer.h"

namespace interlock::sql {
namespace {

// Returns the rows of the spans that pass `is_match`, or nullopt if the spans have more than
// `max_row_count`. Writes must follow the scan, because it must not see them.
std::optional<std::vector<KeyValue>> collect_rows(ProgramRun& run, kv::Access row_access,
                                                  kv::Access index_access,
                                                  std::uint64_t max_row_count,
                                                  kv::RowVisitor is_match) {
  std::vector<KeyValue> matches;
  std::uint64_t row_count = 0;
  std::size_t byte_count = 0;
  const auto visit_row = [&](std::string_view key, std::string_view encoded_row) {
    if (++row_count > max_row_count) return false;
    if (!is_match(key, encoded_row)) return true;
    byte_count += key.size() + encoded_row.size();
    check_byte_count(byte_count, "the set of rows to modify");
    matches.push_back({std::string(key), std::string(encoded_row)});
    return true;
  };
  const auto get_chunk_size = [] { return no_row_limit; };
  const ScanMethod method{.index_position = run.definition.index_position,
                          .access = row_access,
                          .index_access = index_access};
  SpanReader(run.view, run.table, method, visit_row, get_chunk_size)
      .visit_rows(run.arguments.spans);
  if (row_count > max_row_count) return std::nullopt;
  return matches;
}

// `row` is scratch space.
bool passes_filter(ProgramRun& run, std::string_view key, std::string_view encoded_row,
                   std::span<Value> row) {
  if (!run.definition.filter) return true;
  run.codec.decode_row(key, encoded_row, row);
  return run.passes_filter(run.make_context(row));
}

// Returns false, and writes nothing, if there are too many rows to lock by column.
bool update_rows(ProgramRun& run) {
  const UpdatePlan& plan = *run.update_plan;
  const bool reserves = plan.reserving && !run.is_bulk_update;
  const kv::Access access = run.is_bulk_update ? plan.get_bulk_access() : plan.get_initial_access();
  TableWriter writer(run);
  ScratchRow row(run.table.columns.size());
  if (const KeySpans& spans = run.arguments.spans;
      run.definition.index_position == 0 && spans.size() == 1 && spans.front().is_point()) {
    const std::string& key = spans.front().begin;
    std::string encoded_row;
    if (!run.view.read_row(key, access, encoded_row)) return true;
    run.codec.decode_row(key, encoded_row, row);
    if (reserves) {
      writer.filter_and_update_row(key, encoded_row, row);
    } else if (run.passes_filter(run.make_context(row))) {
      writer.update_row(key, encoded_row, row);
    }
    return true;
  }
  const auto matches = collect_rows(run, access, plan.get_index_access(access),
                                    run.is_bulk_update ? no_row_limit : max_column_locked_row_count,
                                    [&](std::string_view key, std::string_view encoded_row) {
                                      return reserves || passes_filter(run, key, encoded_row, row);
                                    });
  if (!matches) return false;
  for (const auto& [key, encoded_row] : *matches) {
    run.codec.decode_row(key, encoded_row, row);
    if (reserves) {
      writer.filter_and_update_row(key, encoded_row, row);
    } else {
      writer.update_row(key, encoded_row, row);
    }
  }
  return true;
}

}  // namespace

void run_update(ProgramRun& run) {
  run.is_bulk_update |= run.arguments.spans.size() > max_column_locked_row_count;
  if (update_rows(run)) return;
  run.is_bulk_update = true;
  update_rows(run);
}

void run_erase(ProgramRun& run) {
  TableWriter writer(run);
  Row row(run.table.columns.size());
  const auto matches = collect_rows(run, kv::Access::exclusive, kv::Access::exclusive, no_row_limit,
                                    [&](std::string_view key, std::string_view encoded_row) {
                                      return passes_filter(run, key, encoded_row, row);
                                    });
  for (const auto& [key, encoded_row] : *matches) {
    run.codec.decode_row(key, encoded_row, row);
    writer.erase_row(key, row);
    writer.report_change(row, {});
    run.add_result_row(row);
  }
}

}  // namespace interlock::sql
