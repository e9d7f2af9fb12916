#include "txn/participant/lock_refusal.h"

#include <algorithm>

namespace interlock::txn {
namespace {

// These bound the work of skip_claim(). A key that it misses only costs another run.
constexpr std::size_t max_recorded_claim_count = 16;
constexpr std::size_t max_skipped_key_count = 4096;

}  // namespace

void begin_claims(RoundProgress& round, OperationRun& run) {
  round.refuses_waits = run.refuses_waits;
  round.claimed_keys = std::move(run.claimed_keys);
  if (round.claimed_keys.empty()) return;
  // Its other locks, such as index entries, may belong to a row that turns out to be locked.
  const auto is_other_lock = [&](const proto::Lock& lock) {
    return !lock.end_key().empty() || !round.claimed_keys.contains(lock.key());
  };
  if (std::ranges::all_of(run.missing_locks, is_other_lock)) return;
  if (std::erase_if(run.missing_locks, is_other_lock) != 0) run.can_be_validated = false;
}

void end_claims(Branch& branch) {
  branch.round->refuses_waits = false;
  branch.round->claimed_keys.clear();
  branch.workspace->skipped_keys.clear();
}

bool is_claim_step(const RoundProgress& round) {
  const lock::LockRequest& request = round.steps[round.next_step].request;
  return !round.claimed_keys.empty() && request.end_key.empty() &&
         round.claimed_keys.contains(request.key);
}

void record_claim(Branch& branch) {
  if (branch.claimed_keys.size() == max_recorded_claim_count) return;
  branch.claimed_keys.emplace_back(branch.round->steps[branch.round->next_step].request.key);
}

void skip_claim(Branch& branch, const BranchMap& branches) {
  RoundProgress& round = *branch.round;
  KeySet& skipped = branch.workspace->skipped_keys;
  const lock::LockRequest& request = round.steps[round.next_step++].request;
  // The consumers of one queue hold its first rows, and would otherwise cost a run each.
  if (skipped.empty() && request.mode == lock::LockMode::exclusive) {
    for (const auto& [id, other] : branches) {
      if (other->state == Branch::State::decided || skipped.size() > max_skipped_key_count)
        continue;
      skipped.insert(other->claimed_keys.begin(), other->claimed_keys.end());
    }
  }
  skipped.emplace(request.key);
  round.unvalidated_run.reset();
}

}  // namespace interlock::txn
