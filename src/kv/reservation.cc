#include "kv/reservation.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/error.h"
#include "base/serialization.h"
#include "kv/column_update.h"
#include "kv/operation_executor.h"
#include "kv/write_batch.h"
#include "proto/records.pb.h"

namespace interlock::kv {
namespace {

ColumnMask get_columns(const LinearExpression& expression) {
  ColumnMask columns;
  for (const LinearTerm& term : expression) columns |= ColumnMask::from_column(term.column);
  return columns;
}

ReservationOutcome evaluate_bound(const CounterBound& bound, std::optional<CounterSum> value,
                                  std::span<const std::string_view> pending_updates) {
  CounterSum lowest = value.value_or(0);
  CounterSum highest = lowest;
  const ColumnMask columns = get_columns(bound.expression);
  for (const std::string_view update : pending_updates) {
    if (get_changed_columns(update).assigned.intersects(columns))
      return ReservationOutcome::uncertain;
    const CounterSum change = compute_change(bound.expression, list_deltas(update));
    (change < 0 ? lowest : highest) += change;
  }
  if (!value || highest < bound.min_value || lowest > bound.max_value)
    return ReservationOutcome::refused;
  return lowest >= bound.min_value && highest <= bound.max_value ? ReservationOutcome::granted
                                                                 : ReservationOutcome::uncertain;
}

}  // namespace

Access Reservation::get_access() const {
  Access access = Access::existence;
  for (const CounterDelta& change : deltas) access.adds |= ColumnMask::from_column(change.column);
  for (const CounterBound& bound : bounds) access.bounds |= get_columns(bound.expression);
  return access;
}

std::string Reservation::encode_update() const {
  std::string update;
  for (const auto& [column, delta] : deltas) {
    append_column_change(update, {ColumnChange::Kind::add, column, {}, delta});
  }
  return update;
}

void Reservation::add_change(std::uint32_t column, std::int64_t delta, std::int64_t min_value,
                             std::int64_t max_value) {
  CounterBound& bound =
      bounds.emplace_back(CounterBound{{{column & 0xffff}}, min_value, max_value});
  if (const std::uint32_t subtrahend = column >> 16; subtrahend != 0) {
    bound.expression.push_back({subtrahend, -1});
  } else {
    deltas.push_back({column, delta});
  }
}

Reservation decode_reservation(const proto::Reservation& encoded) {
  Reservation reservation;
  for (const proto::CounterChange& change : encoded.changes())
    reservation.add_change(change.column(), change.delta(), change.min_value(), change.max_value());
  return reservation;
}

std::string convert_reservations(std::string_view encoded_locks) {
  // Reservations are the first field, so most records need no parsing.
  constexpr char reservations_tag = proto::LoggedLocks::kReservationsFieldNumber << 3 | 2;
  if (!encoded_locks.starts_with(reservations_tag)) return {};
  proto::LoggedLocks locks;
  if (!parse_message(encoded_locks, locks)) {
    throw Error(error_code::data_corrupted, "the locks of a prepare record are malformed");
  }
  absl::btree_map<std::string_view, std::string> updates;
  for (const proto::Reservation& reservation : locks.reservations()) {
    updates[reservation.key()] += decode_reservation(reservation).encode_update();
  }
  std::string batch;
  for (const auto& [key, update] : updates) append_write(batch, {WriteKind::update, key, update});
  return batch;
}

CounterDeltas list_deltas(std::string_view update) {
  CounterDeltas deltas;
  visit_column_changes(update, [&](const ColumnChange& change) {
    if (change.kind == ColumnChange::Kind::add) deltas.push_back({change.column, change.delta});
  });
  return deltas;
}

CounterSum compute_change(const LinearExpression& expression,
                          std::span<const CounterDelta> deltas) {
  CounterSum sum = 0;
  for (const LinearTerm& term : expression) {
    for (const auto& [column, delta] : deltas) {
      if (column == term.column) sum += CounterSum{delta} * term.coefficient;
    }
  }
  return sum;
}

std::optional<CounterSum> compute_value(
    const LinearExpression& expression,
    absl::FunctionRef<std::optional<std::int64_t>(std::uint32_t column)> get_counter) {
  CounterSum sum = 0;
  for (const LinearTerm& term : expression) {
    const std::optional<std::int64_t> value = get_counter(term.column);
    if (!value) return std::nullopt;
    sum += CounterSum{*value} * term.coefficient;
  }
  return sum;
}

ReservationOutcome evaluate_reservation(const Reservation& reservation, std::string_view row,
                                        std::span<const std::string_view> pending_updates,
                                        const OperationExecutor& executor) {
  ReservationOutcome result = ReservationOutcome::granted;
  for (const CounterBound& bound : reservation.bounds) {
    const std::optional<CounterSum> value = compute_value(
        bound.expression, [&](std::uint32_t column) { return executor.get_counter(row, column); });
    const ReservationOutcome outcome = evaluate_bound(bound, value, pending_updates);
    if (outcome == ReservationOutcome::refused) return outcome;
    if (outcome == ReservationOutcome::uncertain) result = outcome;
  }
  return result;
}

}  // namespace interlock::kv
