#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/time.h"

namespace interlock::txn {

// One for each operation of an attempt, in order: see make_operation_hash().
using OperationHashes = absl::InlinedVector<std::uint64_t, 12>;
inline constexpr std::size_t max_hashed_operation_count = 256;

// An age that is only guessed grows during attempts, and for this long after each. If it grew while
// nobody retries, a new transaction would later outrank those that have really waited.
inline constexpr Duration max_counted_backoff = 700ms;

// The high half identifies the statement, and the whole also its keys.
constexpr std::uint64_t make_operation_hash(std::uint64_t program_hash, std::uint64_t row_hash) {
  return program_hash << 32 | row_hash >> 32;
}

// Finds starving work without knowing which attempt retries which. It keeps an age for each
// *pattern* of an aborted attempt: a statement with or without its keys, alone or after the
// statements before it. Only an attempt that has the pattern and is not aborted ends that age, so a
// similar transaction that fails cannot take it away. Hence either a retry has a pattern whose age
// grows without bound, or attempts that equal it in every pattern commit.
// Not thread-safe. Reads no clock.
class StarvationTracker {
 public:
  using Operations = std::span<const std::uint64_t>;

  // A pattern starves after `min_abort_count` aborts, if those also span a minimum time.
  explicit StarvationTracker(std::uint32_t min_abort_count) : min_abort_count_(min_abort_count) {}

  // For a retryable abort of an attempt of `transaction`, which only remove_transaction() uses.
  void record_abort(Operations operations, std::uint64_t transaction, TimePoint start_time,
                    TimePoint now);
  // For every other end of an attempt.
  void record_completion(Operations operations, TimePoint now);
  // Ends the ages that began with an abort of `transaction`, which keeps its age elsewhere.
  void remove_transaction(Operations operations, std::uint64_t transaction);

  // Returns the age, at `start_time`, of the oldest starving pattern that ends at `first_index` or
  // later.
  std::optional<Duration> find_age(Operations operations, std::size_t first_index,
                                   TimePoint start_time) const;

 private:
  struct Pattern {
    Duration get_age(TimePoint time) const;
    // True if the next attempt is so overdue at `time` that its client has presumably finished.
    bool is_abandoned(TimePoint time) const;

    std::uint64_t first_transaction = 0;
    TimePoint abort_time;    // The latest.
    Duration age{};          // At `abort_time`.
    Duration max_backoff{};  // The longest time from an abort to the next attempt.
    std::uint32_t abort_count = 0;
  };

  bool is_starving(const Pattern& pattern, TimePoint now) const;
  void remove_old_patterns(TimePoint now);

  const std::uint32_t min_abort_count_;
  absl::flat_hash_map<std::uint64_t, Pattern> patterns_;
  TimePoint starvation_end_time_;  // No pattern starves from then on.
  TimePoint next_sweep_time_;
};

}  // namespace interlock::txn
