#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <utility>

#include "base/time.h"
#include "proto/gateway.pb.h"
#include "txn/coordinator/backoff_queue.h"
#include "txn/coordinator/common_first_rounds.h"
#include "txn/coordinator/remembered_locks.h"
#include "txn/protocol.h"
#include "txn/starvation_tracker.h"

namespace interlock::txn {

// What identifies an attempt to the RetryTracker.
struct AttemptSignature {
  std::uint64_t session_hash = 0;
  std::uint64_t program_hash = 0;    // Of its first operation.
  std::uint64_t operation_hash = 0;  // Of its first operation's program and keys.
  // Element N covers the keys of the rounds 0 to N.
  absl::InlinedVector<std::uint64_t, 4> round_hashes;
};

// One attempt, and what is known of the earlier attempts of its transaction.
struct Attempt {
  Duration get_retry_age() const { return start_time - first_start_time - idle_time; }

  // An attempt with other keys may be the next transaction of a client that never retries.
  bool is_retry() const { return retry_count > 0 && !has_diverged; }

  // For statistics: when the first of its attempts with these keys started.
  TimePoint get_reported_start_time() const {
    return is_retry() ? same_keys_start_time : start_time;
  }

  TimePoint start_time;
  LogicalTime serial_time{};  // The logical time of its start. Unique at this site.
  TimePoint first_start_time;
  LogicalTime first_serial_time{};
  std::uint32_t retry_count = 0;  // Of earlier attempts.
  TimePoint same_keys_start_time;
  TimePoint previous_end_time;  // Of the attempt before, if any.
  Duration idle_time{};  // Of the backoffs before changes of session, beyond max_counted_backoff.
  bool has_diverged = false;         // It named other keys than the attempt that it repeats.
  bool has_requested_locks = false;  // The remembered ones.
  bool has_client = false;           // False for the nodes' own transactions.
  AttemptSignature signature;
  OperationHashes operation_hashes;
  std::size_t checked_operation_count = 0;  // By RetryTracker::find_age().
};

// Of the transactions that were aborted and have not ended yet.
struct RetrySummary {
  std::size_t retrying_count = 0;
  Duration oldest_age{};  // As by Attempt::get_reported_start_time().
  Duration total_age{};
};

// Recognizes the retries of a site's aborted transactions; docs/contention.md has the rules. A
// client does not say that it retries, so every match is a guess, and a better match takes a
// transaction over from a worse one. A retry that it misses gets its age from a StarvationTracker.
// Not thread-safe. Reads no clock.
class RetryTracker {
 public:
  // Call it for an attempt's first round, and record_round() for each later one.
  Attempt begin_attempt(const proto::GatewayAddress& gateway, const proto::RoundRequest& round,
                        TimePoint now, LogicalTime clock);
  void record_round(Attempt& attempt, const proto::RoundRequest& round, TimePoint now);
  // Makes `attempt` a first attempt if a better match has taken its transaction over.
  void verify_claim(Attempt& attempt);

  // Call it before each round. Returns the age at which `attempt` started: that of the transaction
  // that it retries, or of the starving work that its new operations repeat, if there is either.
  std::optional<Duration> find_age(Attempt& attempt);

  // Returns null unless `attempt` has so far named the same keys as the attempt that it repeats.
  RememberedLocks* find_remembered_locks(const Attempt& attempt);
  // As find_remembered_locks(), but at most once for an attempt, and only if they are likely to
  // help it.
  const RememberedLocks* take_remembered_locks(Attempt& attempt);
  // Returns the delay before the first round of `attempt`.
  Backoff get_backoff(const Attempt& attempt) const;

  // For a retryable abort. The caller adds the attempt's locks to the result, unless it is null.
  RememberedLocks* record_abort(const Attempt& attempt, TimePoint now, Backoff backoff);
  // Call it in addition if `attempt` has reached its deadline.
  void record_missed_deadline(const Attempt& attempt, TimePoint now);
  // Call it in addition if `attempt` has failed for a reason that no abort of a holder would
  // remove.
  void forget_missed_deadlines(const Attempt& attempt, TimePoint now) {
    missed_deadlines_.record_completion(attempt.operation_hashes, now);
  }
  // True if `attempt` repeats others that have just reached their deadlines, and that took at least
  // `min_duration` together.
  bool follows_missed_deadlines(const Attempt& attempt, Duration min_duration) const;
  // For every other end of an attempt, which ends its transaction.
  void record_completion(const Attempt& attempt, TimePoint now);

  // Forgets the transactions that were not retried.
  void remove_expired_transactions(TimePoint now);
  RetrySummary get_summary(TimePoint now) const;

 private:
  // In order of confidence.
  enum class Match {
    none,
    partial,  // The same first statement on the same session, or with the same keys on any.
    keys,
    session_and_keys,
  };

  // A transaction with at least one aborted attempt.
  struct Transaction {
    bool has_session_of(const Attempt& attempt) const {
      return signature.session_hash == attempt.signature.session_hash;
    }
    // True if `attempt` is its retry whatever its keys. In a pool, the aborted session's next
    // attempt is another transaction.
    bool follows_session(const Attempt& attempt) const {
      return !has_changed_session && has_session_of(attempt);
    }
    void await_retry(TimePoint now, Backoff retry_backoff);

    TimePoint first_start_time;
    TimePoint same_keys_start_time;
    TimePoint abort_time;
    TimePoint expiry_time;
    Duration idle_time{};  // As in Attempt.
    Backoff backoff;
    std::uint32_t abort_count = 0;
    std::uint32_t own_retry_count = 0;  // Its latest consecutive retries on the same session.
    bool has_changed_session = false;   // With its latest retry.
    AttemptSignature signature;         // Of the last aborted attempt.
    RememberedLocks locks;
    bool is_unpredictable = false;  // Its remembered locks have been wrong.
    Match match = Match::none;      // Of the attempt that has claimed it since the last abort.
    LogicalTime running_attempt{};  // Attempt::serial_time of that attempt, until it ends.
    // Once an attempt has diverged from it, the next must match in this many rounds.
    std::size_t min_round_count = 1;
  };

  Transaction* find_claimed_transaction(const Attempt& attempt);
  // True if `attempt` follows an aborted one on its session, with the same keys or for the second
  // time, so that its age is not in doubt.
  bool is_own_retry(const Attempt& attempt);
  void claim_by_first_round(Attempt& attempt, TimePoint now);
  void record_first_attempt(const Attempt& attempt);
  void record_key_hash(Attempt& attempt, std::uint64_t key_hash);
  // Compares the attempt's latest round with its claim, and looks for a better one.
  void revise_claim(Attempt& attempt);
  bool claim_by_keys(Attempt& attempt);
  // Claims the oldest transaction that is indexed under `hash`, has no claim as good as `match`,
  // was aborted after `min_abort_time`, and began before `end_serial_time`.
  bool claim_transaction(Attempt& attempt, std::uint64_t hash, Match match,
                         TimePoint min_abort_time,
                         LogicalTime end_serial_time = std::numeric_limits<std::uint64_t>::max());
  // Returns the first keys of `transactions_` that are indexed under `hash`.
  absl::InlinedVector<LogicalTime, 8> list_candidates(std::uint64_t hash) const;
  void postpone_expiries(const Attempt& attempt, TimePoint now);
  void add_to_index(LogicalTime first_serial_time, const AttemptSignature& signature);
  void remove_from_index(LogicalTime first_serial_time, const AttemptSignature& signature);

  absl::btree_map<LogicalTime, Transaction> transactions_;  // By Attempt::first_serial_time.
  absl::btree_set<std::pair<std::uint64_t, LogicalTime>> index_;
  CommonFirstRounds first_rounds_;
  StarvationTracker starvation_{/*min_abort_count=*/2};  // For all but own retries.
  StarvationTracker missed_deadlines_{/*min_abort_count=*/1};
  LogicalTime last_serial_time_{};
};

}  // namespace interlock::txn
