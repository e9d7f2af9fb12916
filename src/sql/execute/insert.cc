#include <absl/container/flat_hash_set.h>

#include <optional>
#include <utility>

#include "base/error.h"
#include "sql/execute/program_run.h"
#include "sql/execute/table_writer.h"
#include "sql/expression/builtin_function.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

class Inserter {
 public:
  explicit Inserter(ProgramRun& run) : run_(run), writer_(run) {
    if (run.arguments.spans.empty()) return;
    const KeySpan& span = run.arguments.spans.front();
    unused_range_ = {span.begin, span.end};
    run.view.scan_rows({span.begin, span.end}, kv::Access::exclusive, kv::ScanOrder::ascending,
                       [&](std::string_view first_key, std::string_view) {
                         unused_range_.end = first_key;
                         return false;
                       });
  }

  void insert_row(Row& row) {
    writer_.compute_generated_columns(row);
    writer_.check_row(row);
    const Index& primary_key = run_.table.get_primary_key();
    encode_key(primary_key, row, key_);
    const bool is_key_used = !unused_range_.contains(key_) && read_unique_key(key_);

    const ConflictAction action = run_.definition.conflict_action;
    if (action != ConflictAction::fail) {
      if (const std::optional<std::string> conflict_key = find_conflict(row, is_key_used)) {
        if (action == ConflictAction::do_update) update_conflicting_row(*conflict_key, row);
        return;
      }
    }
    if (is_key_used) writer_.throw_unique_violation(primary_key, row);
    writer_.insert_row(key_, row);
    writer_.report_change({}, row);
    note_written_key(key_);
    run_.add_result_row(row);
  }

 private:
  // With ON CONFLICT, a key that exists is no error, and must not exclude the row's other users.
  bool read_unique_key(std::string_view key) {
    const bool allows_conflict = run_.definition.conflict_action != ConflictAction::fail;
    return run_.view.read_row(key, allows_conflict ? kv::Access::existence : kv::Access::exclusive,
                              buffer_);
  }

  // Returns the primary key of a row with which ON CONFLICT applies to `row`.
  std::optional<std::string> find_conflict(const Row& row, bool is_key_used) {
    if (is_key_used && is_arbiter(run_.table, run_.definition, 0)) return key_;
    std::string entry_key;
    for (std::uint32_t position = 1; position < run_.table.indexes.size(); ++position) {
      const Index& index = run_.table.indexes[position];
      if (index.is_exclusion && is_arbiter(run_.table, run_.definition, position)) {
        if (auto other_key = writer_.find_exclusion_conflict(index, row)) return other_key;
      }
      if (index.is_unique && is_arbiter(run_.table, run_.definition, position) &&
          has_index_entry(index, row) && encode_key(index, row, entry_key) &&
          read_unique_key(entry_key)) {
        return get_primary_key_of_entry(run_.table, buffer_);
      }
    }
    return std::nullopt;
  }

  void update_conflicting_row(const std::string& key, const Row& excluded_row) {
    if (written_keys_.contains(key)) throw_repeated_upsert();
    // The row can be absent only in a run that lacks a lock, and is discarded.
    if (!run_.view.read_row(key, run_.update_plan->get_initial_access(), buffer_)) return;
    Row row(excluded_row.size());
    run_.codec.decode_row(key, buffer_, row);
    row.insert(row.end(), excluded_row.begin(), excluded_row.end());
    if (const std::string* new_key = writer_.filter_and_update_row(key, buffer_, row)) {
      note_written_key(*new_key);
    } else if (run_.definition.reports_rejected_rows) {
      writer_.report_change({}, {});
    }
  }

  void note_written_key(const std::string& key) {
    if (unused_range_.contains(key)) unused_range_.begin.assign(key).push_back('\0');
    if (run_.definition.conflict_action == ConflictAction::do_update) written_keys_.insert(key);
  }

  ProgramRun& run_;
  TableWriter writer_;
  // Known to have no rows, so rows in ascending key order need no point reads.
  kv::KeyRange unused_range_;
  absl::flat_hash_set<std::string> written_keys_;
  std::string key_;
  std::string buffer_;
};

void insert_series(ProgramRun& run, Inserter& inserter) {
  const std::vector<Expression>& columns = run.definition.series_columns;
  Value number;
  const EvaluationContext context = run.make_context({&number, 1});
  Row row;
  row.reserve(columns.size());
  for (const Expression& column : columns) row.push_back(column.value);
  const std::uint64_t number_count = run.arguments.series.count_numbers();
  for (std::uint64_t index = 0; index < number_count; ++index) {
    number.set_integer(run.arguments.series.get_number(index));
    if (!run.passes_filter(context)) continue;
    for (std::size_t column = 0; column < columns.size(); ++column) {
      if (columns[column].kind == ExpressionKind::constant) continue;
      row[column] = evaluate_expression(columns[column], context);
    }
    inserter.insert_row(row);
  }
}

}  // namespace

void run_insert(ProgramRun& run) {
  Inserter inserter(run);
  if (run.definition.kind == ProgramKind::insert_series) return insert_series(run, inserter);
  Row row;
  for (std::string_view rows = run.arguments.rows; !rows.empty();) {
    consume_row(rows, row);
    if (row.size() != run.table.columns.size()) throw_malformed_encoding();
    inserter.insert_row(row);
  }
}

}  // namespace interlock::sql
