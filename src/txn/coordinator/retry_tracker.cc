#include "txn/coordinator/retry_tracker.h"

#include <algorithm>

#include "base/hash.h"

namespace interlock::txn {
namespace {

// A retry with the same keys is recognized this long after the abort, to outlast a client's own
// backoff. A weaker match has less time, because it may be another transaction.
constexpr Duration retry_timeout = 10s;
constexpr Duration partial_match_timeout = 2s;
// An attempt on another session starts no sooner after the abort, so that the aborted session's own
// retry can take the transaction over first. Many clients may run identical transactions.
constexpr Duration own_session_lead = 25ms;
// A retry on another session is recognized within this many rounds.
constexpr std::size_t max_indexed_round_count = 3;
// The remembered locks are requested in the first round instead of the second from this retry on,
// or if they are at few sites and several transactions are being retried.
constexpr std::uint32_t min_urgent_retry_count = 3;
constexpr std::size_t max_urgent_site_count = 2;
constexpr std::size_t min_urgent_transaction_count = 4;
// After this many retries on its own session, no other session can take a transaction over.
constexpr std::uint32_t min_own_retry_count = 2;
constexpr std::uint32_t min_common_count = 3;
constexpr std::uint32_t max_common_count = 64;
constexpr std::size_t max_compared_round_count = 32;
constexpr std::size_t max_transaction_count = 65536;
// Bounds a lookup when very many transactions are identical.
constexpr int max_candidate_count = 64;

std::uint64_t get_session_program_hash(const AttemptSignature& signature) {
  return combine_hashes(signature.session_hash, signature.program_hash);
}

absl::InlinedVector<std::uint64_t, 8> list_index_hashes(const AttemptSignature& signature) {
  absl::InlinedVector<std::uint64_t, 8> hashes = {
      get_session_program_hash(signature), signature.operation_hash,
      combine_hashes(signature.session_hash, signature.round_hashes.front())};
  const std::size_t round_count = std::min(signature.round_hashes.size(), max_indexed_round_count);
  hashes.insert(hashes.end(), signature.round_hashes.begin(),
                signature.round_hashes.begin() + round_count);
  return hashes;
}

}  // namespace

Attempt RetryTracker::begin_attempt(const proto::GatewayAddress& gateway,
                                    const proto::RoundRequest& round, TimePoint now,
                                    LogicalTime clock) {
  last_serial_time_ = std::max<LogicalTime>(clock, last_serial_time_ + 1);
  Attempt attempt{now, last_serial_time_, now, last_serial_time_};
  attempt.has_client = round.session_id() != 0;
  AttemptSignature& signature = attempt.signature;
  signature.session_hash = combine_hashes(gateway.incarnation(), round.session_id());
  signature.program_hash = round.program_hash();
  signature.operation_hash = round.operation_hash();
  signature.round_hashes = {round.key_hash()};
  claim_by_first_round(attempt, now);
  for (const std::uint64_t key_hash : round.later_key_hashes()) record_key_hash(attempt, key_hash);
  return attempt;
}

void RetryTracker::claim_by_first_round(Attempt& attempt, TimePoint now) {
  const AttemptSignature& signature = attempt.signature;
  const std::uint64_t key_hash = signature.round_hashes.front();
  if (transactions_.empty() || key_hash == 0) return;  // A round without operations has no hashes.

  const std::uint64_t own_hash = combine_hashes(signature.session_hash, key_hash);
  if (claim_transaction(attempt, own_hash, Match::session_and_keys, {}) || claim_by_keys(attempt)) {
    return;
  }
  const TimePoint min_abort_time = now - partial_match_timeout;
  attempt.has_diverged =
      claim_transaction(attempt, get_session_program_hash(signature), Match::partial,
                        min_abort_time) ||
      claim_transaction(attempt, signature.operation_hash, Match::partial, min_abort_time);
}

void RetryTracker::record_round(Attempt& attempt, const proto::RoundRequest& round) {
  // The gateway's own rounds differ between attempts.
  if (round.program_hash() == 0) return;
  record_key_hash(attempt, round.key_hash());
  for (const std::uint64_t key_hash : round.later_key_hashes()) record_key_hash(attempt, key_hash);
}

void RetryTracker::record_key_hash(Attempt& attempt, std::uint64_t key_hash) {
  auto& hashes = attempt.signature.round_hashes;
  if (hashes.size() == max_compared_round_count) return;
  hashes.push_back(combine_hashes(hashes.back(), key_hash));
  if (Transaction* transaction = find_claimed_transaction(attempt)) {
    const auto& expected_hashes = transaction->signature.round_hashes;
    const bool is_expected = hashes.size() > expected_hashes.size() ||
                             hashes.back() == expected_hashes[hashes.size() - 1];
    if (is_expected && !attempt.has_diverged) {
      // A retry with a common first round may have been aborted in it, and recorded a second time.
      // The next round identifies the earlier record, which has its real age.
      if (transaction->match == Match::keys && hashes.size() > expected_hashes.size() &&
          hashes.size() <= max_indexed_round_count) {
        const auto oldest = index_.lower_bound({hashes.back(), LogicalTime{}});
        if (oldest != index_.end() &&
            *oldest < std::pair(hashes.back(), attempt.first_serial_time)) {
          claim_by_keys(attempt);
        }
      }
      return;
    }
    if (!std::exchange(attempt.has_diverged, true)) transaction->min_round_count = hashes.size();
    transaction->match = Match::partial;
  }
  if (hashes.size() <= max_indexed_round_count) claim_by_keys(attempt);
}

void RetryTracker::verify_claim(Attempt& attempt) {
  if (attempt.retry_count == 0 || find_claimed_transaction(attempt) != nullptr) return;
  attempt.first_start_time = attempt.start_time;
  attempt.first_serial_time = attempt.serial_time;
  attempt.retry_count = 0;
  attempt.has_diverged = false;
}

bool RetryTracker::has_common_first_round(const Attempt& attempt) const {
  const std::uint64_t hash = attempt.signature.round_hashes.front();
  const HashCount& entry = first_round_counts_[hash % first_round_counts_.size()];
  return entry.hash == hash && entry.count >= min_common_count;
}

bool RetryTracker::claim_by_keys(Attempt& attempt) {
  return claim_transaction(attempt, attempt.signature.round_hashes.back(), Match::keys, {});
}

bool RetryTracker::claim_transaction(Attempt& attempt, std::uint64_t hash, Match match,
                                     TimePoint min_abort_time) {
  auto entry = index_.lower_bound({hash, LogicalTime{}});
  for (int count = 0; count < max_candidate_count && entry != index_.end() && entry->first == hash;
       ++count, ++entry) {
    Transaction& transaction = transactions_.at(entry->second);
    if (transaction.match >= match || transaction.abort_time < min_abort_time) continue;
    const bool is_own = transaction.signature.session_hash == attempt.signature.session_hash;
    const std::size_t round_count = attempt.signature.round_hashes.size();
    // A first statement that many transactions share, such as the read of a tariff, identifies
    // none.
    const bool is_ambiguous = round_count == 1 && transaction.signature.round_hashes.size() > 1 &&
                              has_common_first_round(attempt);
    if (!is_own && (is_ambiguous || transaction.own_retry_count >= min_own_retry_count)) continue;
    if (round_count < transaction.min_round_count) continue;
    if (Transaction* mistaken = find_claimed_transaction(attempt)) {
      mistaken->match = Match::none;
      mistaken->running_attempt = {};
    }
    transaction.match = match;
    transaction.running_attempt = attempt.serial_time;
    attempt.first_start_time = transaction.first_start_time;
    attempt.first_serial_time = entry->second;
    attempt.retry_count = transaction.abort_count;
    attempt.previous_end_time = transaction.abort_time;
    attempt.has_diverged = false;
    return true;
  }
  return false;
}

RetryTracker::Transaction* RetryTracker::find_claimed_transaction(const Attempt& attempt) {
  if (attempt.retry_count == 0) return nullptr;
  const auto found = transactions_.find(attempt.first_serial_time);
  const bool is_claimed =
      found != transactions_.end() && found->second.running_attempt == attempt.serial_time;
  return is_claimed ? &found->second : nullptr;
}

RememberedLocks* RetryTracker::find_remembered_locks(const Attempt& attempt) {
  Transaction* transaction = find_claimed_transaction(attempt);
  return transaction == nullptr || attempt.has_diverged ? nullptr : &transaction->locks;
}

const RememberedLocks* RetryTracker::take_remembered_locks(Attempt& attempt) {
  const Transaction* transaction = find_claimed_transaction(attempt);
  if (transaction == nullptr || attempt.has_diverged || attempt.has_requested_locks) return nullptr;
  // A first statement that is common to many transactions says little about the rest, and locks at
  // many sites are rarely all free at once. See journal/progress.md.
  const bool is_urgent = transaction->match == Match::session_and_keys &&
                         (attempt.retry_count >= min_urgent_retry_count ||
                          (transaction->locks.get_parts().size() <= max_urgent_site_count &&
                           transactions_.size() >= min_urgent_transaction_count));
  if (attempt.signature.round_hashes.size() == 1 && !is_urgent) return nullptr;
  attempt.has_requested_locks = true;
  return &transaction->locks;
}

Backoff RetryTracker::get_backoff(const Attempt& attempt) const {
  if (attempt.retry_count == 0) return {};
  const Transaction& transaction = transactions_.at(attempt.first_serial_time);
  const bool is_own_session = transaction.signature.session_hash == attempt.signature.session_hash;
  const Duration delay =
      std::max(transaction.backoff.delay, is_own_session ? 0us : own_session_lead);
  return {std::max(transaction.abort_time + delay - attempt.start_time, Duration{}),
          transaction.backoff.is_serial};
}

RememberedLocks* RetryTracker::record_abort(const Attempt& attempt, TimePoint now,
                                            Backoff backoff) {
  Transaction* transaction = find_claimed_transaction(attempt);
  if (transaction == nullptr) {
    if (transactions_.size() == max_transaction_count) return nullptr;
    transaction = &transactions_[attempt.serial_time];
    transaction->first_start_time = attempt.start_time;
    transaction->signature = attempt.signature;
    add_to_index(attempt.serial_time, attempt.signature);
  } else {
    const bool is_own = transaction->signature.session_hash == attempt.signature.session_hash;
    transaction->own_retry_count = is_own ? transaction->own_retry_count + 1 : 0;
    remove_from_index(attempt.first_serial_time, transaction->signature);
    auto earlier_hashes = std::exchange(transaction->signature, attempt.signature).round_hashes;
    // The remembered locks are those of the attempt that got furthest.
    if (!attempt.has_diverged && earlier_hashes.size() > attempt.signature.round_hashes.size()) {
      transaction->signature.round_hashes = std::move(earlier_hashes);
    }
    add_to_index(attempt.first_serial_time, transaction->signature);
    if (attempt.has_diverged) transaction->locks = {};
    transaction->is_unpredictable |= attempt.has_diverged && attempt.has_requested_locks;
  }
  transaction->abort_time = now;
  transaction->backoff = backoff;
  ++transaction->abort_count;
  transaction->min_round_count = 1;
  transaction->match = Match::none;
  transaction->running_attempt = {};
  if (!transaction->is_unpredictable) return &transaction->locks;
  transaction->locks = {};
  return nullptr;
}

// After an uncertain match the transaction stays for a while, in case its real retry follows.
void RetryTracker::record_completion(const Attempt& attempt) {
  if (attempt.retry_count == 0 && attempt.signature.round_hashes.size() > 1) {
    const std::uint64_t hash = attempt.signature.round_hashes.front();
    HashCount& entry = first_round_counts_[hash % first_round_counts_.size()];
    if (entry.count == 0) entry.hash = hash;
    entry.count =
        entry.hash == hash ? std::min(entry.count + 1, max_common_count) : entry.count - 1;
  }
  Transaction* transaction = find_claimed_transaction(attempt);
  if (transaction == nullptr) return;
  transaction->running_attempt = {};
  if (transaction->match != Match::session_and_keys) return;
  remove_from_index(attempt.first_serial_time, transaction->signature);
  transactions_.erase(attempt.first_serial_time);
}

void RetryTracker::add_to_index(LogicalTime first_serial_time, const AttemptSignature& signature) {
  for (const std::uint64_t hash : list_index_hashes(signature)) {
    index_.emplace(hash, first_serial_time);
  }
}

void RetryTracker::remove_from_index(LogicalTime first_serial_time,
                                     const AttemptSignature& signature) {
  for (const std::uint64_t hash : list_index_hashes(signature)) {
    index_.erase({hash, first_serial_time});
  }
}

void RetryTracker::remove_expired_transactions(TimePoint now) {
  absl::erase_if(transactions_, [&](const auto& entry) {
    const auto& [first_serial_time, transaction] = entry;
    const Duration timeout =
        transaction.match == Match::none ? retry_timeout : partial_match_timeout;
    if (transaction.running_attempt != LogicalTime{} || now < transaction.abort_time + timeout) {
      return false;
    }
    remove_from_index(first_serial_time, transaction.signature);
    return true;
  });
}

RetrySummary RetryTracker::get_summary(TimePoint now) const {
  RetrySummary summary;
  for (const auto& [first_serial_time, transaction] : transactions_) {
    const bool is_awaited =
        transaction.match == Match::none && now < transaction.abort_time + partial_match_timeout;
    if (!is_awaited && transaction.running_attempt == LogicalTime{}) continue;
    const Duration age = now - transaction.first_start_time;
    ++summary.retrying_count;
    summary.oldest_age = std::max(summary.oldest_age, age);
    summary.total_age += age;
  }
  return summary;
}

}  // namespace interlock::txn
