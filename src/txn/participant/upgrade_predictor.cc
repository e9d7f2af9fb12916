#include "txn/participant/upgrade_predictor.h"

#include <algorithm>

#include "base/hash.h"
#include "kv/key_range.h"

namespace interlock::txn {
namespace {

constexpr std::size_t max_candidate_count = 32;
constexpr std::size_t max_step_count = 64;
constexpr std::size_t max_program_count = 4096;
constexpr double sample_weight = 1.0 / 8;
// An aborted transaction may not have reached its upgrade. It still counts, because some drivers
// end every transaction that only reads with ROLLBACK.
constexpr double aborted_sample_weight = sample_weight / 4;
constexpr double min_upgrade_ratio = 0.5;

// A request omits the columns that its transaction has assigned. After a predicted upgrade, those
// include the read that shows the prediction to be right.
lock::LockMode get_declared_mode(const kv::OperationView& operation,
                                 const lock::LockRequest& request) {
  const auto* const lock = std::ranges::find(operation.locks, request.key, &kv::LockView::key);
  return lock == operation.locks.end() ? request.mode : request.mode | lock->access;
}

// True if the gateway would have answered the assignment `mode`, had the read taken its lock.
bool saves_round_trip(const UpgradeCandidate& candidate, const lock::LockMode& mode) {
  return candidate.end_key.empty() && candidate.mode.is_read_only() && !mode.assigns.empty() &&
         mode.adds.empty() && candidate.mode.covers(lock::LockMode{mode.reads});
}

}  // namespace

void UpgradePredictor::revise_steps(Branch& branch, SiteId site) const {
  RoundProgress& round = *branch.round;
  std::vector<UpgradeCandidate>& candidates = branch.upgrade_candidates;
  const bool is_last_round = round.request.prepare();
  if ((is_last_round && candidates.empty()) || round.steps.size() > max_step_count) return;
  const bool is_remote = get_home_site(branch.id) != site;
  for (LockStep& step : round.steps) {
    lock::LockRequest& request = step.request;
    const kv::OperationView& operation = round.part->operations[step.operation_index];
    const std::string_view program = operation.program;
    // Only statements on tables have version checks. The catalog's version must not be upgraded:
    // its readers include its holder's own session, in other transactions.
    if (request.is_logged || program.empty() || operation.version_checks.empty()) continue;
    const std::pair origin(branch.round_number, step.operation_index);
    for (UpgradeCandidate& candidate : candidates) {
      if (candidate.origin == origin ||
          !kv::have_common_key(candidate.key, candidate.end_key, request.key, request.end_key)) {
        continue;
      }
      const lock::LockMode mode = get_declared_mode(operation, request);
      if ((candidate.mode.conflicts_with(mode) && !candidate.mode.covers(mode)) ||
          (is_remote && saves_round_trip(candidate, mode))) {
        candidate.upgrade |= mode;
      }
    }
    if (is_last_round || request.mode == lock::LockMode::exclusive ||
        candidates.size() == max_candidate_count) {
      continue;
    }
    const std::uint64_t program_hash = hash_bytes(program);
    candidates.push_back({program_hash, std::string(request.key), std::string(request.end_key),
                          request.mode, origin});
    const auto prediction = predictions_.find(program_hash);
    if (prediction != predictions_.end() && prediction->second.ratio > min_upgrade_ratio) {
      request.mode = (request.mode | prediction->second.upgrade).replace_reservation();
      step.reservation = nullptr;
    }
  }
}

void UpgradePredictor::record_upgrades(const Branch& branch) {
  for (const UpgradeCandidate& candidate : branch.upgrade_candidates) {
    if (!candidate.upgrade.empty()) {
      if (predictions_.size() > max_program_count) predictions_.clear();
      auto& [ratio, upgrade] = predictions_[candidate.program_hash];
      ratio += sample_weight * (1 - ratio);
      upgrade |= candidate.upgrade;
    } else if (const auto found = predictions_.find(candidate.program_hash);
               found != predictions_.end()) {
      found->second.ratio *= 1 - (branch.has_committed ? sample_weight : aborted_sample_weight);
    }
  }
}

}  // namespace interlock::txn
