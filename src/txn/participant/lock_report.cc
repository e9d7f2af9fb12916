#include "txn/participant/lock_report.h"

#include "base/serialization.h"
#include "proto/lock_report.pb.h"
#include "txn/reported_lock.h"

namespace interlock::txn {
namespace {

using proto::ReportedLock;

// Every reply repeats the whole report, so it is for short transactions only.
constexpr std::size_t max_reported_lock_count = 48;
constexpr std::size_t max_report_bytes = std::size_t{16} << 10;

ReportedLock& add_lock(const lock::LockRequest& request, proto::LockReport& report) {
  ReportedLock& lock = *report.add_locks();
  lock.set_key(request.key.data(), request.key.size());
  if (!request.end_key.empty()) lock.set_end_key(request.end_key.data(), request.end_key.size());
  if (request.is_logged) lock.set_mode(ReportedLock::VERSION);
  if (!request.mode.adds.empty()) lock.set_mode(ReportedLock::RESERVATION);
  if (!request.mode.assigns.empty()) lock.set_mode(ReportedLock::EXCLUSIVE);
  if (get_access(lock) != request.mode) {
    lock.set_read_columns(request.mode.reads.get_bits());
    lock.set_assigned_columns(request.mode.assigns.get_bits());
    lock.set_added_columns(request.mode.adds.get_bits());
  }
  return lock;
}

// Adds the row that an operation of the transaction would read, unless it has only reserved it.
// Returns false if the row has more than `max_bytes`.
bool add_row(const WriteBuffer& writes, const CommittedRows& rows,
             const kv::OperationExecutor& executor, std::size_t max_bytes, ReportedLock& lock) {
  const kv::Access access = get_access(lock);
  if (!lock.end_key().empty() ||
      (!access.adds.empty() && access.reads == kv::ColumnMask::existence)) {
    return true;
  }
  std::string committed_row;
  const std::string* row = nullptr;
  if (const auto written = writes.get_rows().find(lock.key()); written != writes.get_rows().end()) {
    if (written->second) row = &*written->second;
  } else if (rows.read_row(lock.key(), committed_row)) {
    row = &committed_row;
    if (const auto update = writes.get_updates().find(lock.key());
        update != writes.get_updates().end()) {
      executor.apply_uncommitted_update(committed_row, update->second);
    }
  }
  if (row != nullptr && row->size() > max_bytes) return false;
  lock.set_row_state(row == nullptr ? ReportedLock::ABSENT : ReportedLock::PRESENT);
  if (row != nullptr) lock.set_row(*row);
  return true;
}

std::string encode_report(const proto::LockReport& report) {
  return report.ByteSizeLong() <= 2 * max_report_bytes ? serialize_message(report) : "";
}

}  // namespace

std::string report_held_locks(Branch& branch, const lock::LockTable& lock_table,
                              const CommittedRows* rows, const kv::OperationExecutor& executor) {
  if (lock_table.get_lock_count(branch.id) > max_reported_lock_count) return {};
  proto::LockReport report;
  std::size_t remaining_bytes = max_report_bytes;
  for (const lock::LockRequest& request : lock_table.get_held_locks(branch.id)) {
    ReportedLock& lock = add_lock(request, report);
    if (rows == nullptr || branch.has_large_rows) continue;
    // Otherwise large rows would be read again after every round, only to be left out.
    branch.has_large_rows =
        !add_row(branch.workspace->writes, *rows, executor, remaining_bytes, lock);
    remaining_bytes -= lock.row().size();
  }
  return encode_report(report);
}

std::string report_needed_locks(const Branch& branch, const lock::LockTable& lock_table) {
  if (!branch.round) return {};
  const RoundProgress& round = *branch.round;
  const std::size_t needed_count = round.steps.size() - round.next_step;
  const bool is_small =
      lock_table.get_lock_count(branch.id) + needed_count <= max_reported_lock_count;
  proto::LockReport report;
  if (round.has_stalled)
    add_lock(round.steps[round.next_step].request, report).set_is_stalled(true);
  // To request the locks of the last round earlier would save no round, and hold them longer.
  if (!is_small || round.request.prepare()) return encode_report(report);
  for (const lock::LockRequest& request : lock_table.get_held_locks(branch.id)) {
    add_lock(request, report);
  }
  for (std::size_t index = round.next_step; index < round.steps.size(); ++index) {
    add_lock(round.steps[index].request, report);
  }
  return encode_report(report);
}

}  // namespace interlock::txn
