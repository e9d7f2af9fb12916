#include "txn/speculation/list_replay.h"

#include <algorithm>

#include "txn/result_digest.h"

namespace interlock::txn {

using kv::RoundTripCause;

void add_tables(const kv::Operation& operation, TableSet& tables) {
  const kv::OperationView view = operation.make_view();
  for (const kv::VersionCheckView& check : view.version_checks) tables.emplace(check.key);
}

bool ListReplay::uses_unknown_table(const kv::OperationView& operation) const {
  return !unknown_tables_.empty() &&
         std::ranges::any_of(operation.version_checks, [this](const kv::VersionCheckView& check) {
           return unknown_tables_.contains(check.key);
         });
}

void ListReplay::apply_savepoints(std::uint64_t rollback_savepoint, std::uint64_t savepoint) {
  while (rollback_savepoint != 0 && !savepoint_marks_.empty() &&
         savepoint_marks_.back().first >= rollback_savepoint) {
    writes_.undo_changes(savepoint_marks_.back().second);
    savepoint_marks_.pop_back();
  }
  if (savepoint == 0) {
    savepoint_marks_.clear();
    writes_.clear_undo_log();
  } else if (savepoint_marks_.empty() || savepoint_marks_.back().first < savepoint) {
    savepoint_marks_.emplace_back(savepoint, writes_.get_mark());
  }
}

ListReplay::Verdict ListReplay::replay_operation(const ListedOperation& listed, bool must_compare,
                                                 const RowSource& source, RunContext& context) {
  ++next_index_;
  apply_savepoints(listed.rollback_savepoint, listed.savepoint);
  if (!must_compare && !listed.may_write) return Verdict::unknown;

  const kv::OperationView operation = listed.operation.make_view();
  LocalRun run{RoundTripCause::not_mirrored};
  if (listed.is_replayable && !uses_unknown_table(operation)) {
    // The outcome need only be true at the timestamp. But a later operation that reads the writes
    // must not miss a pending change to their inputs, so those count as unknown if one matters.
    const RunOptions at_timestamp{false, listed.has_run_at_site, listed.exact_locks.get()};
    const RunOptions with_later_changes{true, listed.has_run_at_site, listed.exact_locks.get()};
    run = run_locally(operation, source, listed.may_write ? with_later_changes : at_timestamp,
                      writes_, context);
    if (listed.may_write && run.refusal == RoundTripCause::pending_change) {
      const std::size_t mark = writes_.get_mark();
      run = run_locally(operation, source, at_timestamp, writes_, context);
      for (const auto& [key, row] : writes_.copy_changed_rows(mark)) {
        writes_.change_row(key, operation.statement_number).uncertain = kv::ColumnMask::all;
      }
    }
  }
  if (!run.refusal && listed.error_code == run.outcome.error_code &&
      listed.expected_result == encode_expected_result(run.outcome.result)) {
    return Verdict::same;
  }
  if (listed.may_write) add_tables(listed.operation, unknown_tables_);
  return run.refusal ? Verdict::unknown : Verdict::different;
}

std::optional<RoundTripCause> ListReplay::run_part(const kv::Part& part, const RowSource& source,
                                                   RunContext& context, proto::PartResult& result) {
  apply_savepoints(part.rollback_savepoint, part.savepoint);
  part_mark_ = writes_.get_mark();
  result.Clear();
  for (const kv::Operation& encoded : part.operations) {
    const kv::OperationView operation = encoded.make_view();
    if (uses_unknown_table(operation)) return RoundTripCause::not_mirrored;
    LocalRun run = run_locally(operation, source, {}, writes_, context);
    if (run.refusal) return run.refusal;
    // The client will roll back, so no commit would validate the error.
    if (!run.outcome.error_code.empty()) return RoundTripCause::error_or_no_write;
    *result.add_results() = std::move(run.outcome.result);
  }
  return std::nullopt;
}

bool ListReplay::keep_part(const kv::Part& part) {
  next_index_ += part.operations.size();
  return writes_.get_mark() != part_mark_;
}

}  // namespace interlock::txn
