#include "txn/router/statement_history.h"

#include <algorithm>
#include <cstddef>

#include "base/hash.h"

namespace interlock::txn {
namespace {

constexpr std::size_t max_entry_count = 16384;
constexpr int initial_write_score = 8;
constexpr Duration min_suspension = 500ms;
constexpr Duration max_suspension = 16s;
// A failure within this time after a suspension doubles the next one.
constexpr Duration suspension_memory = 2s;
constexpr Duration retry_timeout = 10s;

// Forgetting everything now and then costs a few wrong predictions, and needs no timer.
void limit_size(auto& entries) {
  if (entries.size() >= max_entry_count) entries.clear();
}

}  // namespace

bool StatementHistory::precede_write(std::span<const Fingerprint> reads) const {
  return std::ranges::all_of(
      reads, [this](const Fingerprint& read) { return write_scores_.contains(read.program_hash); });
}

void StatementHistory::record_write(std::span<const Fingerprint> reads) {
  limit_size(write_scores_);
  for (const Fingerprint& read : reads) write_scores_[read.program_hash] = initial_write_score;
}

void StatementHistory::record_read_only_end(std::span<const Fingerprint> reads) {
  for (const Fingerprint& read : reads) {
    const auto found = write_scores_.find(read.program_hash);
    if (found != write_scores_.end() && --found->second == 0) write_scores_.erase(found);
  }
}

bool StatementHistory::has_just_failed(std::span<const Fingerprint> operations,
                                       TimePoint now) const {
  return std::ranges::any_of(operations, [&](const Fingerprint& operation) {
    const auto found = suspensions_.find(operation.row_hash);
    return found != suspensions_.end() && now < found->second.expiry;
  });
}

void StatementHistory::record_failed_validation(const Fingerprint& operation, TimePoint now) {
  limit_size(suspensions_);
  auto& [expiry, duration] = suspensions_[operation.row_hash];
  if (now < expiry) return;  // The operation speculated before this suspension.
  duration = now < expiry + suspension_memory
                 ? std::clamp(2 * duration, min_suspension, max_suspension)
                 : min_suspension;
  expiry = now + duration;
}

void StatementHistory::expect_retry(std::uint32_t session_id, const Fingerprint& first,
                                    int failure_count, TimePoint now) {
  limit_size(retries_);
  for (const std::uint64_t key : {combine_hashes(first.program_hash, session_id), first.row_hash}) {
    retries_[key] = {now + retry_timeout, failure_count};
  }
}

std::optional<int> StatementHistory::take_expected_retry(std::uint32_t session_id,
                                                         const Fingerprint& first, TimePoint now) {
  std::optional<int> failure_count;
  for (const std::uint64_t key : {combine_hashes(first.program_hash, session_id), first.row_hash}) {
    const auto retry = retries_.extract(key);
    if (retry.empty() || now >= retry.mapped().expiry) continue;
    failure_count = std::max(failure_count.value_or(0), retry.mapped().failure_count);
  }
  return failure_count;
}

}  // namespace interlock::txn
