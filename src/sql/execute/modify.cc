#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/execute/program_run.h"
#include "sql/execute/table_writer.h"

namespace interlock::sql {
namespace {

// Calls `modify_row` for each row that passes the filter. The scan ends before the first call,
// because it must not see the statement's own writes.
void modify_matching_rows(
    ProgramRun& run, absl::FunctionRef<void(std::string_view key, const Row& row)> modify_row) {
  Row row(run.table.columns.size());
  std::vector<KeyValue> matches;
  std::size_t byte_count = 0;
  run.visit_rows([&](std::string_view key, std::string_view encoded_row) {
    if (run.definition.filter) {
      run.codec.decode_row(key, encoded_row, row);
      if (!run.passes_filter(run.make_context(row))) return true;
    }
    byte_count += key.size() + encoded_row.size();
    check_byte_count(byte_count, "the set of rows to modify");
    matches.push_back({std::string(key), std::string(encoded_row)});
    return true;
  });
  for (const KeyValue& match : matches) {
    run.codec.decode_row(match.key, match.value, row);
    modify_row(match.key, row);
  }
}

}  // namespace

void run_update(ProgramRun& run) {
  TableWriter writer(run);
  modify_matching_rows(run,
                       [&](std::string_view key, const Row& row) { writer.update_row(key, row); });
}

void run_erase(ProgramRun& run) {
  TableWriter writer(run);
  modify_matching_rows(run, [&](std::string_view key, const Row& row) {
    writer.erase_row(key, row);
    run.add_result_row(row);
  });
}

}  // namespace interlock::sql
