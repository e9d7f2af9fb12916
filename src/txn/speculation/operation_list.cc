#include "txn/speculation/operation_list.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/serialization.h"
#include "txn/result_digest.h"

namespace interlock::txn {
namespace {

using Verdict = ListReplay::Verdict;

constexpr std::size_t typical_operation_count = 6;

std::size_t estimate_bytes(const ListedOperation& listed) {
  constexpr std::size_t fixed_bytes = 512;
  constexpr std::size_t bytes_per_lock = 128;
  const kv::Operation& operation = listed.operation;
  return fixed_bytes + operation.get_byte_count() +
         bytes_per_lock * operation.get_summary().lock_count + listed.expected_result.size() +
         (listed.exact_locks ? listed.exact_locks->ByteSizeLong() : 0);
}

// These errors say nothing about the rows.
bool is_interruption(const std::string& code) {
  return code == error_code::query_canceled || code == error_code::lock_not_available;
}

}  // namespace

bool OperationList::has_unlocked_results() const {
  return std::ranges::any_of(get_unsent_operations(), [](const ListedOperation& listed) {
    return listed.depends_on_rows && listed.lock_timestamp == 0;
  });
}

bool OperationList::needs_request() const {
  return std::ranges::any_of(get_unsent_operations(), [](const ListedOperation& listed) {
    return listed.lock_timestamp == 0 || listed.may_write || listed.rollback_savepoint != 0;
  });
}

bool OperationList::has_unsent_error() const {
  return std::ranges::any_of(get_unsent_operations(), [](const ListedOperation& listed) {
    return !listed.error_code.empty();
  });
}

const kv::Operation& OperationList::get_unsent_operation(std::uint32_t number) const {
  for (const ListedOperation& listed : get_unsent_operations()) {
    if (!listed.operation.get_program().empty() && --number == 0) return listed.operation;
  }
  static const kv::Operation empty_operation;
  return empty_operation;
}

void OperationList::append_part(kv::Part& part, const proto::PartResult& result,
                                const ListedOperation& prototype) {
  const int count = std::min(static_cast<int>(part.operations.size()),
                             result.results_size() + (result.has_error() ? 1 : 0));
  // Only an operation can keep the rollback. A part without one belongs to a commit, which is sent.
  CHECK(count > 0 || part.rollback_savepoint == 0);
  if (operations_.empty()) operations_.reserve(typical_operation_count);
  for (int index = 0; index < count; ++index) {
    ListedOperation& listed = operations_.emplace_back(
        ListedOperation{.operation = std::move(part.operations[index]),
                        .savepoint = part.savepoint,
                        .rollback_savepoint = index == 0 ? part.rollback_savepoint : 0,
                        .lock_timestamp = prototype.lock_timestamp,
                        .may_write = prototype.may_write,
                        .has_run_at_site = prototype.has_run_at_site,
                        .is_replayable = prototype.is_replayable,
                        .depends_on_rows = prototype.depends_on_rows});
    if (index < result.results_size()) {
      listed.expected_result = encode_expected_result(result.results(index));
    } else if (is_interruption(result.error().code())) {
      listed.operation = {};  // Only its savepoints matter.
      listed.may_write = listed.depends_on_rows = false;
    } else {
      listed.error_code = result.error().code();
      listed.may_write = false;
    }
    byte_count_ += estimate_bytes(listed);
  }
  part.operations.erase(part.operations.begin(), part.operations.begin() + count);
}

void OperationList::mark_sent(LogicalTime lock_timestamp) {
  for (; sent_count_ < operations_.size(); ++sent_count_) {
    ListedOperation& listed = operations_[sent_count_];
    listed.has_run_at_site = true;
    if (listed.lock_timestamp == 0) listed.lock_timestamp = lock_timestamp;
    report_savepoint_ = listed.savepoint;
    max_statement_number_ = std::max(max_statement_number_, listed.operation.statement_number);
  }
  set_report(lock_timestamp, {});
}

void OperationList::set_report(LogicalTime lock_timestamp, const std::string& encoded_report) {
  if (!parse_message(encoded_report, report_)) report_.Clear();
  report_timestamp_ = lock_timestamp;
  report_replay_.emplace(sent_count_, TableSet());
}

void OperationList::append_sent_part(kv::Part& part, const proto::PartResult& result,
                                     ListedOperation prototype, bool is_needed) {
  CHECK(!has_unsent_operations());
  report_savepoint_ = part.savepoint;
  for (const kv::Operation& operation : part.operations)
    max_statement_number_ = std::max(max_statement_number_, operation.statement_number);
  if (!is_needed) {
    for (const kv::Operation& operation : part.operations) {
      if (prototype.may_write) add_tables(operation, dropped_written_tables_);
    }
    dropped_lock_timestamp_ = report_timestamp_;
    return drop_sent_operations();
  }
  prototype.lock_timestamp = report_timestamp_;
  prototype.has_run_at_site = true;
  append_part(part, result, prototype);
  if (has_unsent_operations() && prototype.may_write && !report_.locks().empty()) {
    operations_.back().exact_locks = std::make_unique<proto::LockReport>(report_);
    byte_count_ += report_.ByteSizeLong();
  }
  sent_count_ = operations_.size();
  report_replay_.emplace(sent_count_, TableSet());
}

void OperationList::mark_unsent(LogicalTime timestamp) {
  for (ListedOperation& listed : operations_) {
    CHECK(!listed.may_write);
    listed.has_run_at_site = false;
    listed.lock_timestamp = 0;
  }
  sent_count_ = 0;
  report_timestamp_ = 0;
  mark_proven(timestamp);
}

void OperationList::drop_sent_operations() {
  for (const ListedOperation& listed : std::span(operations_).first(sent_count_)) {
    if (listed.may_write) add_tables(listed.operation, dropped_written_tables_);
    dropped_lock_timestamp_ = std::max(dropped_lock_timestamp_, listed.lock_timestamp);
    byte_count_ -= estimate_bytes(listed);
  }
  operations_.erase(operations_.begin(),
                    operations_.begin() + static_cast<std::ptrdiff_t>(sent_count_));
  sent_count_ = proven_count_ = 0;
  snapshot_replay_.reset();
  report_replay_.emplace(0, TableSet());
}

bool OperationList::is_operation_proven(std::size_t index, const Candidate& candidate) const {
  return index < count_proven_operations(candidate) || !operations_[index].depends_on_rows ||
         candidate.is_locked_since(operations_[index].lock_timestamp);
}

bool OperationList::is_proven(const Candidate& candidate) const {
  for (std::size_t index = count_proven_operations(candidate); index < operations_.size();
       ++index) {
    if (!is_operation_proven(index, candidate)) return false;
  }
  return is_provable(candidate);
}

bool OperationList::is_provable(const Candidate& candidate) const {
  for (std::size_t index = count_proven_operations(candidate); index < operations_.size();
       ++index) {
    if (!operations_[index].is_replayable && !is_operation_proven(index, candidate)) return false;
  }
  return dropped_lock_timestamp_ == 0 || candidate.is_locked_since(dropped_lock_timestamp_);
}

void OperationList::mark_proven(LogicalTime timestamp) {
  proven_count_ = operations_.size();
  proven_timestamp_ = timestamp;
}

OperationList::Replayed OperationList::replay_on_snapshot(const Candidate& candidate,
                                                          RowSource snapshot, RunContext& context) {
  CHECK(snapshot.snapshot->get_read_point().timestamp <= candidate.timestamp);
  snapshot.timestamp = candidate.timestamp;
  snapshot.locks = &report_;
  if (!snapshot_replay_ || replay_timestamp_ != candidate.timestamp) {
    snapshot_replay_.emplace(0, dropped_written_tables_);
  }
  replay_timestamp_ = candidate.timestamp;
  // A replay that fails is discarded, so all that one has passed is true at its timestamp.
  for (std::size_t index = snapshot_replay_->get_next_index(); index < operations_.size();
       ++index) {
    const bool must_compare = !is_operation_proven(index, candidate);
    const Verdict verdict =
        snapshot_replay_->replay_operation(operations_[index], must_compare, snapshot, context);
    if ((must_compare && verdict != Verdict::same) || context.budget < kv::Work{}) {
      snapshot_replay_.reset();
      return {.differing_operation = verdict == Verdict::different ? &operations_[index] : nullptr};
    }
  }
  return {&*snapshot_replay_, snapshot};
}

OperationList::Replayed OperationList::replay_on_locked_rows(const Candidate& candidate,
                                                             std::uint64_t rollback_savepoint,
                                                             RunContext& context) {
  // The reported rows do not show what a rollback of sent operations would restore.
  const auto undoes_sent_operations = [this](std::uint64_t savepoint) {
    return savepoint != 0 && savepoint <= report_savepoint_;
  };
  if (report_.locks().empty() || !candidate.is_locked_since(report_timestamp_) ||
      undoes_sent_operations(rollback_savepoint)) {
    return {};
  }
  const RowSource source{.locks = &report_, .max_statement_number = max_statement_number_};
  for (std::size_t index = report_replay_->get_next_index(); index < operations_.size(); ++index) {
    if (undoes_sent_operations(operations_[index].rollback_savepoint)) return {};
    report_replay_->replay_operation(operations_[index], false, source, context);
    if (context.budget < kv::Work{}) {
      report_replay_.emplace(sent_count_, TableSet());
      return {};
    }
  }
  return {&*report_replay_, source};
}

}  // namespace interlock::txn
