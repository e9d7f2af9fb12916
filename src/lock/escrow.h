#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/numeric/int128.h>

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <cstdint>

#include "lock/lock_table.h"
#include "proto/operation.pb.h"

namespace interlock::lock {

// Everything that one transaction has reserved on one column. Sums use 128 bits, so that no
// combination of 64-bit deltas and bounds overflows.
struct Claim {
  std::uint32_t column = 0;
  absl::int128 delta = 0;
  // The value before the transaction's first change must be in [min_value, max_value].
  absl::int128 min_value = INT64_MIN;
  absl::int128 max_value = INT64_MAX;
};

using Claims = absl::InlinedVector<Claim, 1>;

// The outstanding reservations of one key. Each operation takes time linear in the number of
// distinct conditions, which is usually one, however many transactions hold reservations.
class Escrow {
 public:
  // Adds `reservation` to its transaction's `claims` and returns granted, or changes nothing and
  // returns waiting or refused.
  LockStatus reserve_changes(Claims& claims, const proto::Reservation& reservation,
                             const CounterReader& read_counter);
  // Adds `reservation` to `claims` without testing any condition.
  void restore_changes(Claims& claims, const proto::Reservation& reservation,
                       const CounterReader& read_counter);
  // Removes the deltas of a revocable `reservation`, the newest in `claims`. Its conditions remain,
  // because its transaction has seen that they were true.
  void revoke_changes(Claims& claims, const proto::Reservation& reservation);
  void release_claims(const Claims& claims, bool is_committed);

 private:
  // A multiset: the number of claims for each value.
  using Bounds = boost::container::small_flat_map<absl::int128, int, 1>;

  struct Counter {
    std::uint32_t column = 0;
    // False if the CounterReader refused the row when a claim was restored, as it does once other
    // commits have made the row too large. `committed` then means nothing, and grants nothing.
    bool is_known = true;
    absl::int128 committed = 0;
    // The value if only the negative, or only the positive, outstanding deltas commit.
    absl::int128 get_lowest() const { return committed + negative_sum; }
    absl::int128 get_highest() const { return committed + positive_sum; }
    absl::int128 negative_sum = 0;
    absl::int128 positive_sum = 0;
    // Every claim's condition is certain while get_lowest() is at least each floor and
    // get_highest() is at most each ceiling.
    Bounds floors;
    Bounds ceilings;
  };

  Counter* find_counter(std::uint32_t column);
  // Adds (`sign` = 1) or removes (`sign` = -1) `claims` in the sums and bounds.
  void count_claims(const Claims& claims, int sign);
  // `claims` must be counted.
  bool is_certain(const Claims& claims);
  // `claims` must not be counted.
  bool is_impossible(const Claims& claims);

  absl::InlinedVector<Counter, 1> counters_;
};

}  // namespace interlock::lock
