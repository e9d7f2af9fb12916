#include "sql/plan/routine_cursor.h"

#include <absl/cleanup/cleanup.h>

namespace interlock::sql {

void RoutineCursor::read_all_rows() {
  statement_.root->run(execution_, [&] {
    rows_.add_row(columns_);
    return true;
  });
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
  if (reader_) return reader_->read_record(record);
  if (has_ended_) return false;
  if (std::exchange(write_count_, execution_.get_write_count()) != execution_.get_write_count())
    execution_.clear_subquery_results(statement_.routine_subqueries);
  swap_parameters();
  const absl::Cleanup restore_variables = [this] { swap_parameters(); };
  const ScopedValue fetching(execution_.is_fetching_one_row, true);
  if (execution_.resume_coroutine(&statement_, [this] { run_lazily(); })) close();
  record = record_;
  return !has_ended_;
}

void RoutineCursor::close() {
  if (reader_ || std::exchange(has_ended_, true)) return;
  execution_.discard_coroutine(&statement_);
  if (statement_.index) execution_.numbered_statements.end_statement(*statement_.index);
}

void RoutineCursor::run_lazily() {
  statement_.root->start_and_run(execution_, [this] {
    record_.clear();
    execution_.save_columns(columns_, record_);
    execution_.wait_for_queue();  // An exception handler of the routine would discard the queue.
    execution_.yield_coroutine();
    return true;
  });
}

void RoutineCursor::swap_parameters() {
  for (std::size_t index = 0; index < parameters_.size(); ++index)
    std::swap(execution_.values[statement_.parameters[index]], parameters_[index]);
}

}  // namespace interlock::sql
