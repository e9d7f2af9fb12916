#include "txn/participant/lock_refusal.h"

#include <algorithm>
#include <memory>

#include "kv/write_batch.h"

namespace interlock::txn {
namespace {

// These bound the work of collect_pending_rows(). A key that it misses only costs another run.
constexpr std::size_t max_recorded_claim_count = 16;
constexpr std::size_t max_skipped_key_count = 4096;
// An operation waits for the decision on a larger transaction instead of copying its rows.
constexpr std::size_t max_pending_write_bytes = std::size_t{16} << 10;
// A transaction that stays undecided for longer counts as holding its locks.
constexpr Duration decision_timeout = 1s;

bool may_be_acknowledged(const Branch* writer, const LeaderContext& context) {
  if (writer == nullptr || context.log.find_prepared_writes(writer->id) == nullptr) return false;
  if (writer->state == Branch::State::decided) return writer->has_committed;
  return writer->state == Branch::State::prepared && !writer->round &&
         context.failure_detector.get_health(get_home_site(writer->id)) == SiteHealth::healthy;
}

void add_pending_row(TransactionId writer, const kv::Write& write, const kv::RowReader& store,
                     const kv::OperationExecutor& executor, PendingRows& rows) {
  if (write.kind == kv::WriteKind::erase_range) return;
  const auto [entry, is_new] = rows.try_emplace(std::string(write.key), PendingRow{writer});
  std::optional<std::string>& row = entry->second.row;
  if (write.kind == kv::WriteKind::put) row = write.value;
  if (write.kind == kv::WriteKind::erase) row.reset();
  if (write.kind != kv::WriteKind::update) return;
  if (is_new && !store.read_row(write.key, row.emplace())) row.reset();
  if (row) executor.apply_uncommitted_update(*row, write.value);
}

}  // namespace

void await_writers(Branch& branch, const OperationRun& run, const BranchMap& branches,
                   const LeaderContext& context) {
  RoundProgress& round = *branch.round;
  if (run.awaited_writer) {
    std::erase(round.pending_writers->ids, *run.awaited_writer);
    round.pending_writers->awaited_ids.push_back(*run.awaited_writer);
    return;
  }
  branch.workspace->has_claimed_rows = true;
  round.pending_writers = std::make_unique<PendingWriters>();
  round.pending_writers->deadline = context.now + decision_timeout;
  const auto& checks = round.part->operations[round.operation_index].version_checks;
  std::vector<std::pair<TimePoint, TransactionId>> writers;
  for (const auto& [id, other] : branches) {
    if (may_be_acknowledged(other.get(), context) &&
        std::ranges::any_of(checks, [&keys = other->version_keys](const auto& check) {
          return std::count(keys.begin(), keys.end(), check.key) != 0;
        })) {
      writers.emplace_back(other->prepare_time, id);
    }
  }
  // One can overwrite the row of another whose decision is proposed, but not applied.
  std::ranges::sort(writers);
  for (const auto& [prepare_time, id] : writers) {
    const bool is_small =
        context.log.find_prepared_writes(id)->writes.size() <= max_pending_write_bytes;
    (is_small ? round.pending_writers->ids : round.pending_writers->awaited_ids).push_back(id);
  }
}

bool collect_pending_rows(Branch& branch, const BranchMap& branches, const LeaderContext& context,
                          const kv::RowReader& store, const kv::OperationExecutor& executor) {
  PendingWriters& writers = *branch.round->pending_writers;
  const auto is_pending = [&](TransactionId id) {
    return may_be_acknowledged(find_branch(branches, id), context);
  };
  if (context.now < writers.deadline && std::ranges::any_of(writers.awaited_ids, is_pending)) {
    return false;
  }
  writers.awaited_ids.clear();
  // The consumers of one queue hold its first rows, and would otherwise cost a run each.
  KeySet& skipped = branch.workspace->skipped_keys = {};
  for (const auto& [id, other] : branches) {
    if (id == branch.id || other->state == Branch::State::decided ||
        skipped.size() > max_skipped_key_count)
      continue;
    skipped.insert(other->claimed_keys.begin(), other->claimed_keys.end());
  }
  PendingRows& rows = branch.workspace->pending_rows.emplace();
  for (const TransactionId id : writers.ids) {
    if (!is_pending(id)) continue;
    kv::visit_writes(context.log.find_prepared_writes(id)->writes, [&](const kv::Write& write) {
      add_pending_row(id, write, store, executor, rows);
    });
  }
  return true;
}

void begin_claims(RoundProgress& round, OperationRun& run) {
  round.refuses_waits = run.refuses_waits;
  round.claimed_keys = std::move(run.claimed_keys);
  round.lock_groups = std::move(run.missing_lock_groups);
}

void end_claims(Branch& branch) {
  branch.round->refuses_waits = false;
  branch.round->claimed_keys.clear();
  branch.round->pending_writers.reset();
  branch.workspace->pending_rows.reset();
  branch.workspace->skipped_keys.clear();
  branch.workspace->skipped_locks.clear();
}

bool is_claim_step(const RoundProgress& round) {
  const lock::LockRequest& request = round.steps[round.next_step].request;
  return !round.claimed_keys.empty() && request.end_key.empty() &&
         round.claimed_keys.contains(request.key);
}

void record_claim(Branch& branch) {
  const lock::LockRequest& request = branch.round->steps[branch.round->next_step].request;
  if (branch.claimed_keys.size() < max_recorded_claim_count &&
      request.mode.covers(lock::LockMode::for_update)) {
    branch.claimed_keys.emplace_back(request.key);
  }
}

void skip_claim(Branch& branch, std::span<const TransactionId> holders, const BranchMap& branches) {
  RoundProgress& round = *branch.round;
  branch.workspace->skipped_keys.emplace(round.steps[round.next_step++].request.key);
  round.unvalidated_run.reset();
  if (++round.skipped_claim_count <= max_recorded_claim_count) return;
  // Under a limit, each further row of these holders would cost another run.
  for (const TransactionId id : holders) {
    const Branch* holder = find_branch(branches, id);
    if (holder != nullptr && holder->workspace)
      branch.workspace->skipped_locks.try_emplace(id, holder->workspace->locks);
  }
}

}  // namespace interlock::txn
