#include "txn/router/statement_history.h"

#include <algorithm>
#include <cstddef>

#include "base/hash.h"
#include "txn/protocol.h"

namespace interlock::txn {
namespace {

constexpr std::size_t max_entry_count = 16384;
constexpr int initial_write_score = 8;
constexpr Duration min_suspension = 500ms;
constexpr Duration max_suspension = 16s;
// A failure within this time after a suspension doubles the next one.
constexpr Duration suspension_memory = 2s;
constexpr Duration failure_memory = 60s;
// A client's attempts may take turns on several nodes. So a suspension can last, and is remembered
// for, this many times the duration of the failed attempt.
constexpr int attempts_per_suspension = 8;
constexpr int max_snapshot_failure_count = 3;

// Forgetting everything now and then costs a few wrong predictions, and needs no timer.
void limit_size(auto& entries) {
  if (entries.size() >= max_entry_count) entries.clear();
}

}  // namespace

bool StatementHistory::precede_write(std::span<const Fingerprint> reads) const {
  const std::lock_guard lock(mutex_);
  return !reads.empty() && std::ranges::all_of(reads, [this](const Fingerprint& read) {
    return write_scores_.contains(read.program_hash);
  });
}

void StatementHistory::record_write(std::span<const Fingerprint> reads) {
  const std::lock_guard lock(mutex_);
  limit_size(write_scores_);
  for (const Fingerprint& read : reads) write_scores_[read.program_hash] = initial_write_score;
}

void StatementHistory::record_read_only_end(std::span<const Fingerprint> reads) {
  const std::lock_guard lock(mutex_);
  for (const Fingerprint& read : reads) {
    const auto found = write_scores_.find(read.program_hash);
    if (found != write_scores_.end() && --found->second == 0) write_scores_.erase(found);
  }
}

std::optional<kv::RoundTripCause> StatementHistory::predict_failure(
    std::span<const Fingerprint> operations, TimePoint now) const {
  const std::lock_guard lock(mutex_);
  for (const Fingerprint& operation : operations) {
    if (locker_counts_.contains(operation.row_hash)) return kv::RoundTripCause::pending_change;
    const auto found = suspensions_.find(operation.row_hash);
    if (found != suspensions_.end() && now < found->second.expiry)
      return kv::RoundTripCause::failed_validation;
  }
  return std::nullopt;
}

std::shared_ptr<void> StatementHistory::record_locker(const Fingerprint& operation, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const auto failure = failure_times_.find(operation.program_hash);
  if (failure == failure_times_.end() || now >= failure->second + failure_memory) return nullptr;
  ++locker_counts_[operation.row_hash];
  return {this, [row_hash = operation.row_hash](StatementHistory* history) {
            const std::lock_guard release_lock(history->mutex_);
            if (--history->locker_counts_[row_hash] == 0) history->locker_counts_.erase(row_hash);
          }};
}

void StatementHistory::record_failed_validation(const Fingerprint& operation,
                                                bool has_used_snapshot, TimePoint start_time,
                                                TimePoint now) {
  const std::lock_guard lock(mutex_);
  limit_size(failure_times_);
  failure_times_[operation.program_hash] = now;
  limit_size(suspensions_);
  auto& [expiry, duration, snapshot_failure_count] = suspensions_[operation.row_hash];
  if (now < expiry) return;  // The operation speculated before this suspension.
  const Duration retry_period = attempts_per_suspension * (now - start_time);
  const Duration memory =
      std::max(has_used_snapshot ? retry_timeout : suspension_memory, retry_period);
  if (now >= expiry + memory) {
    duration = {};
    snapshot_failure_count = 0;
  }
  duration = std::clamp(2 * duration, min_suspension, std::max(max_suspension, retry_period));
  snapshot_failure_count += has_used_snapshot ? 1 : 0;
  expiry = now + duration;
}

bool StatementHistory::predict_snapshot_failure(std::span<const Fingerprint> reads,
                                                TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(reads, [&](const Fingerprint& read) {
    const auto found = suspensions_.find(read.row_hash);
    return found != suspensions_.end() && now < found->second.expiry &&
           found->second.snapshot_failure_count >= max_snapshot_failure_count;
  });
}

void StatementHistory::record_unlocked_abort(const OperationHashes& operations,
                                             TimePoint start_time, TimePoint now) {
  const std::lock_guard lock(mutex_);
  starvation_.record_abort(operations, /*transaction=*/0, start_time, now);
}

void StatementHistory::record_completion(const OperationHashes& operations, TimePoint now) {
  const std::lock_guard lock(mutex_);
  starvation_.record_completion(operations, now);
}

bool StatementHistory::is_starving(const OperationHashes& operations, std::size_t first_index,
                                   TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return starvation_.find_age(operations, first_index, now).has_value();
}

void StatementHistory::expect_retry(std::uint32_t session_id, const Fingerprint& first,
                                    const ValidationFailures& failures, TimePoint now) {
  const std::lock_guard lock(mutex_);
  limit_size(retries_);
  for (const std::uint64_t key : {combine_hashes(first.program_hash, session_id), first.row_hash}) {
    retries_[key] = {now + retry_timeout, failures};
  }
}

std::optional<ValidationFailures> StatementHistory::take_expected_retry(std::uint32_t session_id,
                                                                        const Fingerprint& first,
                                                                        TimePoint now) {
  const std::lock_guard lock(mutex_);
  std::optional<ValidationFailures> failures;
  for (const std::uint64_t key : {combine_hashes(first.program_hash, session_id), first.row_hash}) {
    const auto retry = retries_.extract(key);
    if (retry.empty() || now >= retry.mapped().expiry) continue;
    failures = failures.value_or(retry.mapped().failures);
  }
  return failures;
}

}  // namespace interlock::txn
