#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "kv/access.h"

namespace interlock::proto {
class Reservation;
}

namespace interlock::kv {

class OperationExecutor;

// Holds any sum of linear expressions: values and deltas have 64 bits, and coefficients 32.
using CounterSum = __int128;

struct CounterDelta {
  std::uint32_t column = 0;
  std::int64_t delta = 0;
};
using CounterDeltas = absl::InlinedVector<CounterDelta, 1>;

struct LinearTerm {
  bool operator==(const LinearTerm&) const = default;

  std::uint32_t column = 0;
  std::int32_t coefficient = 1;
};
// A sum of one row's counters, in ascending order of columns.
using LinearExpression = absl::InlinedVector<LinearTerm, 2>;

// Before the reservation's deltas, `expression` must be in [min_value, max_value].
struct CounterBound {
  LinearExpression expression;
  std::int64_t min_value = INT64_MIN;
  std::int64_t max_value = INT64_MAX;
};

// Adds to counters of one row without reading them, provided that all `bounds` hold. The bounds
// combine CHECK constraints, WHERE conditions and the types' ranges, so each column of `deltas` has
// one of its own.
struct Reservation {
  Access get_access() const;
  // Returns the deltas as an update (kv/column_update.h).
  std::string encode_update() const;
  // Takes the fields of a proto::CounterChange.
  void add_change(std::uint32_t column, std::int64_t delta, std::int64_t min_value,
                  std::int64_t max_value);

  CounterDeltas deltas;
  absl::InlinedVector<CounterBound, 1> bounds;
};

Reservation decode_reservation(const proto::Reservation& encoded);
// Returns the reservations of a proto::LoggedLocks as a write batch with one update for each key.
// Only records from before cluster version 3 have any. Throws Error.
std::string convert_reservations(std::string_view encoded_locks);

// Returns the deltas of `update`.
CounterDeltas list_deltas(std::string_view update);
// Returns how much `deltas` add to `expression`.
CounterSum compute_change(const LinearExpression& expression, std::span<const CounterDelta> deltas);
// Returns nullopt if `get_counter` does for any column.
std::optional<CounterSum> compute_value(
    const LinearExpression& expression,
    absl::FunctionRef<std::optional<std::int64_t>(std::uint32_t column)> get_counter);

enum class ReservationOutcome : std::uint8_t { granted, refused, uncertain };

// Tests the bounds of `reservation` on `row` after any subset of `pending_updates`. The result is
// granted if they hold after every subset, and refused if one of them holds after none.
ReservationOutcome evaluate_reservation(const Reservation& reservation, std::string_view row,
                                        std::span<const std::string_view> pending_updates,
                                        const OperationExecutor& executor);

}  // namespace interlock::kv
