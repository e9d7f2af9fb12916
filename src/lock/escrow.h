#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <optional>
#include <string_view>

#include "base/id_map.h"
#include "kv/reservation.h"
#include "lock/lock_table.h"

namespace interlock::lock {

// The outstanding reservations of one key. For each linear expression that one of them bounds, it
// tracks how far all their deltas may still move it. Tracking columns instead would not do: deltas
// on x and on y can each be safe alone, and together break a bound on x + y.
//
// Invariant: every holder's bounds are true under every outcome of the other holders. An operation
// takes time linear in the number of distinct bounds, which is usually one, however many
// transactions hold reservations.
class Escrow {
 public:
  // Adds `reservation` to those of `id` and returns granted, or else returns waiting or refused.
  LockStatus add_reservation(TransactionId id, std::string_view key,
                             const kv::Reservation& reservation, const CounterReader& read_counter);
  // Adds `deltas` without any bound.
  void restore_deltas(TransactionId id, const kv::CounterDeltas& deltas);
  // Removes the deltas of the newest reservation of `id`. Its bounds remain, because the
  // transaction has seen that they were true.
  void revoke_reservation(TransactionId id);
  // The CounterReader now includes the deltas of `id`, although its commit may still be lost.
  void invert_deltas(TransactionId id);
  void remove_holder(TransactionId id);

  bool empty() const { return holders_.empty(); }
  std::size_t get_holder_count() const { return holders_.size(); }

 private:
  using Sum = kv::CounterSum;
  // A multiset: the number of claims for each value.
  using Limits = boost::container::small_flat_map<Sum, int, 1>;

  struct TrackedExpression {
    kv::LinearExpression expression;
    // The sums of ChangeRange::lowest and highest over all holders.
    Sum lowest_change = 0;
    Sum highest_change = 0;
    // Every claim is certain while the committed value plus `lowest_change` is at least each floor,
    // and plus `highest_change` is at most each ceiling.
    Limits floors;
    Limits ceilings;
  };

  // Without any delta of its holder, the expression must be in [min_value, max_value].
  struct Claim {
    std::size_t expression_index;
    Sum min_value;
    Sum max_value;
  };

  struct ChangeRange {
    Sum lowest = 0;
    Sum highest = 0;
    Sum total = 0;
  };

  struct Holder {
    // ROLLBACK TO can revoke the newest reservations, so any prefix of them may commit.
    ChangeRange compute_range(const kv::LinearExpression& expression) const;

    absl::InlinedVector<kv::CounterDeltas, 1> deltas;  // Of each reservation, oldest first.
    absl::InlinedVector<Claim, 1> claims;
  };

  // Returns the index of `expression`, or nullopt if too many others are in use. Those at the
  // indexes of `requester.claims` count as in use.
  std::optional<std::size_t> track_expression(const kv::LinearExpression& expression,
                                              const Holder& requester);
  // Adds (`sign` = 1) or removes (`sign` = -1) `holder` in the sums and limits.
  void count_holder(const Holder& holder, int sign);
  // `holder` must be counted.
  LockStatus test_claims(const Holder& holder, std::string_view key,
                         const CounterReader& read_counter) const;

  absl::InlinedVector<TrackedExpression, 1> expressions_;
  IdMap<Holder> holders_;
};

}  // namespace interlock::lock
