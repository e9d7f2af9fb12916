#include "site/participant_log.h"

#include <absl/container/inlined_vector.h>

#include <cstdlib>

#include "base/prefetch.h"

namespace interlock::site {

void ParticipantLog::append_record(proto::Record record, std::function<void()> on_applied) {
  const TransactionId id{record.has_prepare() ? record.prepare().transaction_id()
                                              : record.decision().transaction_id()};
  unapplied_records_.push_back({record.body_case(), id, std::move(on_applied)});
  requests_.records.emplace_back().record = std::move(record);
}

void ParticipantLog::append_commit(LeaderLog::PendingRecord commit) {
  unapplied_records_.push_back({proto::Record::kCommit});
  requests_.records.push_back(std::move(commit));
}

void ParticipantLog::complete_records(std::span<SharedWrites> applied_writes,
                                      txn::Participant& participant) {
  absl::InlinedVector<TransactionId, 64> branch_ids;
  for (std::size_t index = 0; index < applied_writes.size(); ++index) {
    const UnappliedRecord& record = unapplied_records_[index];
    if (record.kind != proto::Record::kPrepare && record.kind != proto::Record::kDecision) continue;
    branch_ids.push_back(record.id);
    prepares_.prefetch_slot(record.id);
  }
  participant.prefetch_branches(branch_ids);
  participant.on_records_applied(applied_count_ + applied_writes.size());
  for (SharedWrites& writes : applied_writes) {
    const UnappliedRecord record = std::move(unapplied_records_.front());
    unapplied_records_.pop_front();
    ++applied_count_;
    if (writes) prepares_[record.id] = std::move(writes);
    // The caller frees the writes of a decided prepare.
    if (record.kind == proto::Record::kDecision) writes = prepares_.extract(record.id);
    if (record.on_applied) record.on_applied();
  }
}

const kv::SealedWrites* ParticipantLog::find_prepared_writes(TransactionId id) const {
  const SharedWrites* writes = prepares_.find(id);
  return writes == nullptr ? nullptr : writes->get();
}

void ParticipantLog::prefetch_prepare(TransactionId id, int depth) const {
  if (depth == 0) return prepares_.prefetch_slot(id);
  if (const kv::SealedWrites* writes = find_prepared_writes(id)) prefetch_object(*writes);
}

void ParticipantLog::append_acknowledgement(TransactionId /*id*/) { std::abort(); }
bool ParticipantLog::has_unapplied_commit(LogicalTime /*timestamp*/) const { std::abort(); }
void ParticipantLog::append_held_timestamp(LogicalTime /*timestamp*/) { std::abort(); }
proto::TransactionStatus ParticipantLog::get_logged_status(TransactionId /*id*/) const {
  std::abort();
}

}  // namespace interlock::site
