#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "base/time.h"
#include "kv/round_trips.h"
#include "txn/router/fingerprint.h"
#include "txn/starvation_tracker.h"

namespace interlock::txn {

// The failed validations of one transaction's attempts. "The first free seat" fails on another row
// each time, and priority does nothing without locks. So a statement that has failed twice locks
// whatever its row, and in the end every statement does. That comes late, because a long
// transaction would then hold its popular rows for dozens of round trips.
class ValidationFailures {
 public:
  static constexpr int max_count = 4;

  void add_failure(const Fingerprint& operation) {
    ++count_;
    twice_failed_programs_ |= failed_programs_ & get_program_bit(operation);
    failed_programs_ |= get_program_bit(operation);
  }
  void forbid_speculation() { count_ = max_count; }
  int get_count() const { return count_; }
  bool forbids_speculation(const Fingerprint& operation) const {
    return count_ >= max_count || (twice_failed_programs_ & get_program_bit(operation)) != 0;
  }

 private:
  static std::uint64_t get_program_bit(const Fingerprint& operation) {
    return std::uint64_t{1} << operation.program_hash % 64;
  }

  int count_ = 0;
  std::uint64_t failed_programs_ = 0;
  std::uint64_t twice_failed_programs_ = 0;
};

// What the gateways of one node have learned about their clients' statements. A wrong prediction
// costs time, never isolation. Thread-safe. Reads no clock.
class StatementHistory {
 public:
  // True if there are `reads`, and each has recently preceded a write. Such reads speculate, or
  // wait for their locks, because a snapshot would only delay their transaction's abort.
  bool precede_write(std::span<const Fingerprint> reads) const;
  // Each takes the reads of one transaction, with no program twice.
  void record_write(std::span<const Fingerprint> reads);
  void record_read_only_end(std::span<const Fingerprint> reads);

  // Returns why one of `operations` would probably fail its validation, so that locking first is
  // faster.
  std::optional<kv::RoundTripCause> predict_failure(std::span<const Fingerprint> operations,
                                                    TimePoint now) const;
  // Notes that `operation`, which writes or has a locking clause, is on its way to its site. A copy
  // shows the write only a round trip or two later. So if the statement's results have lately been
  // changing, that counts as a pending change for as long as the result, which may be null, exists.
  std::shared_ptr<void> record_locker(const Fingerprint& operation, TimePoint now);
  // The attempt began at `start_time`. `has_used_snapshot` is true if it gave up its read locks.
  void record_failed_validation(const Fingerprint& operation, bool has_used_snapshot,
                                TimePoint start_time, TimePoint now);
  // True if one of `reads` keeps failing its validation after its transaction moved to a snapshot.
  bool predict_snapshot_failure(std::span<const Fingerprint> reads, TimePoint now) const;

  // As in StarvationTracker, for the aborts that only locks can prevent. They serve the retries
  // that take_expected_retry() misses.
  void record_unlocked_abort(const OperationHashes& operations, TimePoint start_time,
                             TimePoint now);
  void record_completion(const OperationHashes& operations, TimePoint now);
  bool is_starving(const OperationHashes& operations, std::size_t first_index, TimePoint now) const;

  // Notes that a writing transaction which began with `first` was aborted.
  void expect_retry(std::uint32_t session_id, const Fingerprint& first,
                    const ValidationFailures& failures, TimePoint now);
  // Returns those failures, once, for a transaction that begins with the same statement on the same
  // session, or with the same keys on any.
  std::optional<ValidationFailures> take_expected_retry(std::uint32_t session_id,
                                                        const Fingerprint& first, TimePoint now);

 private:
  // A suspension that soon follows another lasts longer.
  struct Suspension {
    TimePoint expiry;
    Duration duration{};
    int snapshot_failure_count = 0;  // Among the suspensions that have led to `duration`.
  };
  struct Retry {
    TimePoint expiry;
    ValidationFailures failures;
  };

  mutable std::mutex mutex_;  // Guards the other members.
  // By program: the read-only transactions that it takes to forget the last write.
  absl::flat_hash_map<std::uint64_t, int> write_scores_;
  absl::flat_hash_map<std::uint64_t, Suspension> suspensions_;   // By Fingerprint::row_hash.
  absl::flat_hash_map<std::uint64_t, TimePoint> failure_times_;  // By program.
  absl::flat_hash_map<std::uint64_t, int> locker_counts_;        // By Fingerprint::row_hash.
  absl::flat_hash_map<std::uint64_t, Retry> retries_;
  StarvationTracker starvation_{ValidationFailures::max_count};
};

}  // namespace interlock::txn
