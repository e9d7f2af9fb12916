#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <span>

#include "base/time.h"
#include "txn/router/fingerprint.h"

namespace interlock::txn {

// What one gateway has learned about its clients' statements. A wrong prediction costs time, never
// isolation. Not thread-safe. Reads no clock.
class StatementHistory {
 public:
  // True if each of `reads` has recently preceded a write. Such reads speculate, or wait for their
  // locks, because a snapshot would only delay their transaction's abort.
  bool precede_write(std::span<const Fingerprint> reads) const;
  // Each takes the reads of one transaction, with no program twice.
  void record_write(std::span<const Fingerprint> reads);
  void record_read_only_end(std::span<const Fingerprint> reads);

  // True if one of `operations` has just failed a validation, so that locking first is faster.
  bool has_just_failed(std::span<const Fingerprint> operations, TimePoint now) const;
  void record_failed_validation(const Fingerprint& operation, TimePoint now);

  // Notes that a writing transaction which began with `first` was aborted, after `failure_count`
  // failed validations in all of its attempts.
  void expect_retry(std::uint32_t session_id, const Fingerprint& first, int failure_count,
                    TimePoint now);
  // Returns that count, once, for a transaction that begins with the same statement on the same
  // session, or with the same keys on any.
  std::optional<int> take_expected_retry(std::uint32_t session_id, const Fingerprint& first,
                                         TimePoint now);

 private:
  // A suspension that soon follows another lasts longer.
  struct Suspension {
    TimePoint expiry;
    Duration duration{};
  };
  struct Retry {
    TimePoint expiry;
    int failure_count = 0;
  };

  // By program: the read-only transactions that it takes to forget the last write.
  absl::flat_hash_map<std::uint64_t, int> write_scores_;
  absl::flat_hash_map<std::uint64_t, Suspension> suspensions_;  // By Fingerprint::row_hash.
  absl::flat_hash_map<std::uint64_t, Retry> retries_;
};

}  // namespace interlock::txn
