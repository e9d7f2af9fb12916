#include "txn/speculation/loss_tracker.h"

#include <algorithm>

#include "base/hash.h"

namespace interlock::txn {
namespace {

constexpr Duration min_suspension = 500ms;
constexpr Duration max_suspension = 16s;
// A failure within this time after a suspension doubles the next one.
constexpr Duration suspension_memory = 2s;
// A failure costs a round trip and a success saves one.
constexpr double max_failure_ratio = 0.5;
constexpr double sample_weight = 1.0 / 16;

std::string_view get_first_key(const proto::Operation& operation) {
  if (operation.has_reservation()) return operation.reservation().key();
  return operation.locks().empty() ? operation.arguments() : operation.locks(0).key();
}

}  // namespace

OperationSignature::OperationSignature(SiteId site, const proto::Operation& operation)
    : program_hash(hash_bytes(operation.program())),
      row_hash(combine_hashes(program_hash + site, hash_bytes(get_first_key(operation)))) {}

void LossTracker::Suspension::renew(TimePoint now) {
  if (now < end_time) return;  // The failed operation speculated before this suspension.
  duration = std::clamp(2 * duration, min_suspension, max_suspension);
  end_time = now + duration;
}

bool LossTracker::Suspension::has_expired(TimePoint now) const {
  return now >= end_time + suspension_memory;
}

bool LossTracker::is_losing(const OperationSignature& signature, TimePoint now) const {
  const auto program = programs_.find(signature.program_hash);
  if (program != programs_.end() && now < program->second.suspension.end_time) return true;
  const auto row = rows_.find(signature.row_hash);
  return row != rows_.end() && now < row->second.end_time;
}

void LossTracker::record_success(const OperationSignature& signature) {
  const auto program = programs_.find(signature.program_hash);
  if (program != programs_.end()) program->second.failure_ratio *= 1 - sample_weight;
}

void LossTracker::record_failure(const OperationSignature& signature, TimePoint now) {
  rows_[signature.row_hash].renew(now);
  Program& program = programs_[signature.program_hash];
  program.failure_ratio += sample_weight * (1 - program.failure_ratio);
  if (program.failure_ratio > max_failure_ratio) {
    program.suspension.renew(now);
  } else {
    program.suspension = {std::max(program.suspension.end_time, now)};
  }
}

void LossTracker::remove_expired_entries(TimePoint now) {
  absl::erase_if(rows_, [now](const auto& entry) { return entry.second.has_expired(now); });
  absl::erase_if(programs_,
                 [now](const auto& entry) { return entry.second.suspension.has_expired(now); });
}

}  // namespace interlock::txn
