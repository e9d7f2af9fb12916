#include "txn/coordinator/retry_tracker.h"

#include <algorithm>

#include "base/hash.h"
#include "txn/protocol.h"

namespace interlock::txn {
namespace {

// A weaker match than by keys has less than retry_timeout, because it may be another transaction.
constexpr Duration partial_match_timeout = 2s;
// Its attempts may be aborted for this long in rounds that do not tell it from other transactions.
constexpr Duration max_unidentified_time = 60s;
// An attempt on another session starts no sooner after the abort, so that the aborted session's own
// retry can take the transaction over first. Many clients may run identical transactions.
constexpr Duration own_session_lead = 25ms;
// The remembered locks are requested in the first round instead of the second from this retry on,
// or if they are at few sites and several transactions are being retried.
constexpr std::uint32_t min_urgent_retry_count = 3;
constexpr std::size_t max_urgent_site_count = 2;
constexpr std::size_t min_urgent_transaction_count = 4;
// After this many retries on its own session, no other session can take a transaction over.
constexpr std::uint32_t min_own_retry_count = 2;
constexpr std::size_t max_transaction_count = 65536;
// Bounds a lookup when very many transactions are identical.
constexpr std::size_t max_candidate_count = 64;

std::uint64_t get_session_program_hash(const AttemptSignature& signature) {
  return combine_hashes(signature.session_hash, signature.program_hash);
}

absl::InlinedVector<std::uint64_t, 8> list_index_hashes(const AttemptSignature& signature) {
  absl::InlinedVector<std::uint64_t, 8> hashes = {
      get_session_program_hash(signature), signature.operation_hash,
      combine_hashes(signature.session_hash, signature.round_hashes.front())};
  if (signature.round_hashes.size() > 1) {
    hashes.push_back(combine_hashes(signature.session_hash, signature.round_hashes[1]));
  }
  hashes.insert(hashes.end(), signature.round_hashes.begin(), signature.round_hashes.end());
  return hashes;
}

}  // namespace

Attempt RetryTracker::begin_attempt(const proto::GatewayAddress& gateway,
                                    const proto::RoundRequest& round, TimePoint now,
                                    LogicalTime clock) {
  last_serial_time_ = std::max<LogicalTime>(clock, last_serial_time_ + 1);
  Attempt attempt{now, last_serial_time_, now, last_serial_time_};
  attempt.has_client = round.session_id() != 0;
  attempt.signature.session_hash = combine_hashes(gateway.incarnation(), round.session_id());
  attempt.signature.round_hashes = {0};
  record_round(attempt, round, now);
  return attempt;
}

void RetryTracker::claim_by_first_round(Attempt& attempt, TimePoint now) {
  const AttemptSignature& signature = attempt.signature;
  const std::uint64_t key_hash = signature.round_hashes.front();
  if (transactions_.empty()) return;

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

void RetryTracker::record_round(Attempt& attempt, const proto::RoundRequest& round, TimePoint now) {
  // The gateway's own rounds differ between attempts. Those before the first operation have no
  // hashes.
  if (round.program_hash() == 0) return;
  OperationHashes& operations = attempt.operation_hashes;
  operations.insert(operations.end(), round.operation_hashes().begin(),
                    round.operation_hashes().end());
  AttemptSignature& signature = attempt.signature;
  if (signature.program_hash == 0) {
    signature.program_hash = round.program_hash();
    signature.operation_hash = round.operation_hash();
    signature.round_hashes = {round.key_hash()};
    claim_by_first_round(attempt, now);
  } else {
    record_key_hash(attempt, round.key_hash());
  }
  for (const std::uint64_t key_hash : round.later_key_hashes()) record_key_hash(attempt, key_hash);
}

void RetryTracker::record_key_hash(Attempt& attempt, std::uint64_t key_hash) {
  auto& hashes = attempt.signature.round_hashes;
  if (hashes.size() == max_compared_round_count) return;
  hashes.push_back(combine_hashes(hashes.back(), key_hash));
  if (hashes.size() > 2) return revise_claim(attempt);
  // If the first round was ambiguous, the session's own transaction precedes older ones.
  claim_transaction(attempt, combine_hashes(attempt.signature.session_hash, hashes.back()),
                    Match::session_and_keys, {}, attempt.first_serial_time);
  revise_claim(attempt);
  const Transaction* transaction = find_claimed_transaction(attempt);
  if (transaction == nullptr || transaction->signature.round_hashes.size() == 1) return;
  const bool is_own = transaction->has_session_of(attempt);
  if (is_own || !attempt.has_diverged) first_rounds_.record_retry(hashes.front(), is_own);
}

void RetryTracker::revise_claim(Attempt& attempt) {
  const auto& hashes = attempt.signature.round_hashes;
  if (Transaction* transaction = find_claimed_transaction(attempt)) {
    const auto& expected_hashes = transaction->signature.round_hashes;
    const bool is_expected = hashes.size() > expected_hashes.size() ||
                             hashes.back() == expected_hashes[hashes.size() - 1];
    if (is_expected && !attempt.has_diverged) {
      // A retry with a common first round may have been aborted in it, and recorded a second time.
      // The next round identifies the earlier record, which has its real age.
      if (transaction->match == Match::keys) {
        claim_transaction(attempt, hashes.back(), Match::keys, {}, attempt.first_serial_time);
      }
      return;
    }
    if (!std::exchange(attempt.has_diverged, true)) transaction->min_round_count = hashes.size();
    transaction->match = Match::partial;
  }
  claim_by_keys(attempt);
}

void RetryTracker::verify_claim(Attempt& attempt) {
  if (attempt.retry_count == 0 || find_claimed_transaction(attempt) != nullptr) return;
  attempt.first_start_time = attempt.start_time;
  attempt.first_serial_time = attempt.serial_time;
  attempt.retry_count = 0;
  attempt.idle_time = {};
  attempt.has_diverged = false;
}

absl::InlinedVector<LogicalTime, 8> RetryTracker::list_candidates(std::uint64_t hash) const {
  absl::InlinedVector<LogicalTime, 8> candidates;
  for (auto entry = index_.lower_bound({hash, LogicalTime{}});
       entry != index_.end() && entry->first == hash && candidates.size() < max_candidate_count;
       ++entry) {
    candidates.push_back(entry->second);
  }
  return candidates;
}

bool RetryTracker::claim_by_keys(Attempt& attempt) {
  return claim_transaction(attempt, attempt.signature.round_hashes.back(), Match::keys, {});
}

bool RetryTracker::claim_transaction(Attempt& attempt, std::uint64_t hash, Match match,
                                     TimePoint min_abort_time, LogicalTime end_serial_time) {
  for (const LogicalTime first_serial_time : list_candidates(hash)) {
    if (first_serial_time >= end_serial_time) break;
    Transaction& transaction = transactions_.at(first_serial_time);
    if (transaction.match >= match || transaction.abort_time < min_abort_time) continue;
    const bool is_own = transaction.has_session_of(attempt);
    const std::size_t round_count = attempt.signature.round_hashes.size();
    // A first statement that many transactions share, such as the read of a tariff, identifies
    // none.
    if (round_count == 1 && transaction.signature.round_hashes.size() > 1 &&
        first_rounds_.is_ambiguous(attempt.signature.round_hashes.front(), is_own)) {
      continue;
    }
    if (!is_own && transaction.own_retry_count >= min_own_retry_count) continue;
    if (round_count < transaction.min_round_count) continue;
    if (Transaction* mistaken = find_claimed_transaction(attempt)) {
      mistaken->match = Match::none;
      mistaken->running_attempt = {};
    }
    transaction.match = match;
    transaction.running_attempt = attempt.serial_time;
    attempt.first_start_time = transaction.first_start_time;
    attempt.same_keys_start_time = transaction.same_keys_start_time;
    attempt.first_serial_time = first_serial_time;
    attempt.retry_count = transaction.abort_count;
    attempt.previous_end_time = transaction.abort_time;
    attempt.idle_time = transaction.idle_time;
    if (!is_own) {
      attempt.idle_time +=
          std::max(attempt.start_time - transaction.abort_time - max_counted_backoff, Duration{});
    }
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

bool RetryTracker::is_own_retry(const Attempt& attempt) {
  const Transaction* transaction = find_claimed_transaction(attempt);
  return transaction != nullptr &&
         (transaction->match == Match::session_and_keys ||
          (transaction->has_session_of(attempt) && transaction->own_retry_count > 0));
}

std::optional<Duration> RetryTracker::find_age(Attempt& attempt) {
  std::optional<Duration> age;
  if (is_own_retry(attempt)) {
    // Otherwise every new transaction with the same statements would share its age.
    starvation_.remove_transaction(attempt.operation_hashes, attempt.first_serial_time);
  } else {
    const std::size_t first_index =
        std::exchange(attempt.checked_operation_count, attempt.operation_hashes.size());
    age = starvation_.find_age(attempt.operation_hashes, first_index, attempt.start_time);
  }
  if (attempt.retry_count == 0) return age;
  return std::max(age.value_or(0us), attempt.get_retry_age());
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
  const bool is_own_session = transaction.has_session_of(attempt);
  const Duration delay =
      std::max(transaction.backoff.delay, is_own_session ? 0us : own_session_lead);
  return {std::max(transaction.abort_time + delay - attempt.start_time, Duration{}),
          transaction.backoff.is_serial};
}

void RetryTracker::Transaction::await_retry(TimePoint now, Backoff retry_backoff) {
  abort_time = now;
  expiry_time = now + retry_timeout;
  backoff = retry_backoff;
  ++abort_count;
  min_round_count = 1;
  match = Match::none;
  running_attempt = {};
}

RememberedLocks* RetryTracker::record_abort(const Attempt& attempt, TimePoint now,
                                            Backoff backoff) {
  record_first_attempt(attempt);
  if (!is_own_retry(attempt)) {
    const Duration age = attempt.has_diverged ? 0us : attempt.get_retry_age();
    starvation_.record_abort(attempt.operation_hashes, attempt.first_serial_time,
                             attempt.start_time - age, now);
  }
  postpone_expiries(attempt, now);
  Transaction* transaction = find_claimed_transaction(attempt);
  if (transaction != nullptr && attempt.has_diverged && !transaction->follows_session(attempt)) {
    // Either the real retry is still to come, or this is a retry whose later keys vary. Both find
    // the age under the old keys.
    std::exchange(transaction, nullptr)->await_retry(now, backoff);
  }
  if (transaction == nullptr) {
    if (transactions_.size() == max_transaction_count) return nullptr;
    transaction = &transactions_[attempt.serial_time];
    transaction->first_start_time = attempt.start_time;
    transaction->signature = attempt.signature;
    add_to_index(attempt.serial_time, attempt.signature);
  } else {
    const bool is_own = transaction->has_session_of(attempt);
    transaction->own_retry_count = is_own ? transaction->own_retry_count + 1 : 0;
    transaction->has_changed_session = !is_own;
    transaction->idle_time = attempt.idle_time;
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
  transaction->same_keys_start_time = attempt.get_reported_start_time();
  transaction->await_retry(now, backoff);
  if (!transaction->is_unpredictable) return &transaction->locks;
  transaction->locks = {};
  return nullptr;
}

// `attempt` may be the retry of any transaction that begins with its keys and still waits for one.
void RetryTracker::postpone_expiries(const Attempt& attempt, TimePoint now) {
  for (const LogicalTime candidate : list_candidates(attempt.signature.round_hashes.back())) {
    Transaction& transaction = transactions_.at(candidate);
    if (transaction.match >= Match::keys) continue;
    transaction.expiry_time =
        std::min(now + retry_timeout, transaction.abort_time + max_unidentified_time);
  }
}

void RetryTracker::record_first_attempt(const Attempt& attempt) {
  if (attempt.retry_count == 0 && attempt.signature.round_hashes.size() > 1) {
    first_rounds_.record_first_attempt(attempt.signature.round_hashes.front());
  }
}

void RetryTracker::record_missed_deadline(const Attempt& attempt, TimePoint now) {
  missed_deadlines_.record_abort(attempt.operation_hashes, attempt.first_serial_time,
                                 attempt.start_time, now);
}

bool RetryTracker::follows_missed_deadlines(const Attempt& attempt, Duration min_duration) const {
  return missed_deadlines_.find_age(attempt.operation_hashes, 0, attempt.start_time) >=
         min_duration;
}

// After an uncertain match the transaction stays for a while, in case its real retry follows.
void RetryTracker::record_completion(const Attempt& attempt, TimePoint now) {
  record_first_attempt(attempt);
  forget_missed_deadlines(attempt, now);
  if (!is_own_retry(attempt)) {
    starvation_.record_completion(attempt.operation_hashes, now);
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
    const TimePoint expiry_time = transaction.match == Match::keys
                                      ? transaction.abort_time + partial_match_timeout
                                      : transaction.expiry_time;
    if (transaction.running_attempt != LogicalTime{} || now < expiry_time) return false;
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
    // After a partial match, the running attempt is another transaction or a retry with other keys.
    if (transaction.match == Match::partial) continue;
    const Duration age = now - transaction.same_keys_start_time;
    ++summary.retrying_count;
    summary.oldest_age = std::max(summary.oldest_age, age);
    summary.total_age += age;
  }
  return summary;
}

}  // namespace interlock::txn
