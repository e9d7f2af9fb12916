#include "sql/plan/routine_cursor.h"

#include <absl/cleanup/cleanup.h>

#include "sql/plan/locked_row_check.h"

namespace interlock::sql {

void RoutineCursor::read_all_rows() {
  const LockedRowCheck* check = statement_.locked_rows.get();
  statement_.root->run(execution_, [&] {
    record_.clear();
    if (check != nullptr) execution_.save_columns(check->get_key_columns(), record_);
    execution_.save_columns(columns_, record_);
    rows_.add_record(record_);
    return true;
  });
  if (check != nullptr)
    execution_.numbered_statements.begin_statement(execution_, check->get_statement_index());
  reader_.emplace(rows_);
}

void RoutineCursor::defer_rows() {
  execution_.discard_coroutine(&statement_);
  for (const ColumnId parameter : statement_.parameters)
    parameters_.push_back(execution_.values[parameter]);
  if (statement_.index)
    execution_.numbered_statements.begin_statement(execution_, *statement_.index);
  write_count_ = execution_.get_write_count();
}

bool RoutineCursor::fetch_row(std::string_view& record) {
  if (reader_ && !statement_.locked_rows) return reader_->read_record(record);
  if (fetched_records_.empty()) {
    // As in PostgreSQL, a loop over a query fetches 10 rows, and then 50 at a time.
    std::size_t row_count = 1;
    if (statement_.prefetches_rows) row_count = std::exchange(has_fetched_, true) ? 50 : 10;
    reader_ ? fetch_unchanged_rows(row_count) : compute_rows(row_count);
    std::ranges::reverse(fetched_records_);
  }
  if (fetched_records_.empty()) return false;
  record = record_ = std::move(fetched_records_.back());
  fetched_records_.pop_back();
  return true;
}

void RoutineCursor::compute_remaining_rows() {
  if (reader_ || has_ended_) return;
  std::ranges::reverse(fetched_records_);
  compute_rows(no_row_limit);
  std::ranges::reverse(fetched_records_);
}

void RoutineCursor::close() {
  if (std::exchange(has_ended_, true)) return;
  if (statement_.locked_rows)
    execution_.numbered_statements.end_statement(statement_.locked_rows->get_statement_index());
  if (reader_) return;
  execution_.discard_coroutine(&statement_);
  if (statement_.index) execution_.numbered_statements.end_statement(*statement_.index);
}

void RoutineCursor::fetch_unchanged_rows(std::size_t row_count) {
  const LockedRowCheck& check = *statement_.locked_rows;
  std::vector<std::pair<std::string, LockedRowCheck::Reads>> candidates;
  do {
    candidates.clear();
    for (std::string_view record;
         fetched_records_.size() + candidates.size() < row_count && reader_->read_record(record);) {
      record = execution_.load_columns(check.get_key_columns(), record);
      candidates.emplace_back(record, check.submit_reads(execution_));
    }
    for (auto& [record, reads] : candidates) {
      if (LockedRowCheck::are_rows_unchanged(execution_, reads))
        fetched_records_.push_back(std::move(record));
    }
  } while (!candidates.empty());
}

void RoutineCursor::compute_rows(std::size_t row_count) {
  if (has_ended_) return;
  if (std::exchange(write_count_, execution_.get_write_count()) != execution_.get_write_count())
    execution_.clear_subquery_results(statement_.routine_subqueries);
  swap_parameters();
  const absl::Cleanup restore_variables = [this] { swap_parameters(); };
  const ScopedValue<std::uint64_t> fetching(execution_.routine_fetch_count, row_count);
  if (execution_.resume_coroutine(&statement_, [this] { run_lazily(); })) close();
}

void RoutineCursor::run_lazily() {
  statement_.root->start_and_run(execution_, [this] {
    execution_.save_columns(columns_, fetched_records_.emplace_back());
    if (--execution_.routine_fetch_count > 0) return true;
    execution_.wait_for_queue();  // An exception handler of the routine would discard the queue.
    execution_.yield_coroutine();
    return true;
  });
  execution_.wait_for_queue();
}

void RoutineCursor::swap_parameters() {
  for (std::size_t index = 0; index < parameters_.size(); ++index)
    std::swap(execution_.values[statement_.parameters[index]], parameters_[index]);
}

}  // namespace interlock::sql
