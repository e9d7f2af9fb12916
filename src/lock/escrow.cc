#include "lock/escrow.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace interlock::lock {
namespace {

// Coefficients can come from parameters, so the number of expressions has no other limit.
constexpr std::size_t max_expression_count = 64;

void count_limit(auto& limits, kv::CounterSum value, int sign) {
  const auto position = limits.try_emplace(value, 0).first;
  position->second += sign;
  if (position->second == 0) limits.erase(position);
}

}  // namespace

Escrow::ChangeRange Escrow::Holder::compute_range(const kv::LinearExpression& expression) const {
  ChangeRange range;
  for (const kv::CounterDeltas& reserved : deltas) {
    range.total += kv::compute_change(expression, reserved);
    range.lowest = std::min(range.lowest, range.total);
    range.highest = std::max(range.highest, range.total);
  }
  return range;
}

LockStatus Escrow::add_reservation(TransactionId id, std::string_view key,
                                   const kv::Reservation& reservation,
                                   const CounterReader& read_counter) {
  const Holder* previous = holders_.find(id);
  const bool is_holder = previous != nullptr;
  Holder holder = is_holder ? *previous : Holder();
  for (const kv::CounterBound& bound : reservation.bounds) {
    const std::optional<std::size_t> index = track_expression(bound.expression, holder);
    if (!index) return LockStatus::refused;
    // The reservation sees the earlier deltas of its own transaction, so its bounds shift by them.
    const Sum own_change = holder.compute_range(bound.expression).total;
    const Claim added{*index, bound.min_value - own_change, bound.max_value - own_change};
    Claim* claim = std::ranges::find(holder.claims, *index, &Claim::expression_index);
    if (claim == holder.claims.end()) claim = &holder.claims.emplace_back(added);
    claim->min_value = std::max(claim->min_value, added.min_value);
    claim->max_value = std::min(claim->max_value, added.max_value);
  }
  holder.deltas.push_back(reservation.deltas);

  if (is_holder) count_holder(*previous, -1);
  count_holder(holder, 1);
  const LockStatus status = test_claims(holder, key, read_counter);
  if (status == LockStatus::granted) {
    holders_[id] = std::move(holder);
  } else {
    count_holder(holder, -1);
    if (is_holder) count_holder(*previous, 1);
  }
  return status;
}

LockStatus Escrow::test_claims(const Holder& holder, std::string_view key,
                               const CounterReader& read_counter) const {
  LockStatus status = LockStatus::granted;
  for (std::size_t index = 0; index < expressions_.size(); ++index) {
    const TrackedExpression& tracked = expressions_[index];
    const ChangeRange own = holder.compute_range(tracked.expression);
    const Claim* claim = std::ranges::find(holder.claims, index, &Claim::expression_index);
    const bool has_claim = claim != holder.claims.end();
    if (tracked.floors.empty() || (!has_claim && own.lowest == own.highest)) continue;
    const std::optional<Sum> committed = kv::compute_value(
        tracked.expression, [&](std::uint32_t column) { return read_counter(key, column); });
    if (!committed) return LockStatus::refused;
    const Sum lowest = *committed + tracked.lowest_change;
    const Sum highest = *committed + tracked.highest_change;
    if (has_claim && std::max(lowest - own.lowest, claim->min_value) >
                         std::min(highest - own.highest, claim->max_value)) {
      return LockStatus::refused;
    }
    if (lowest < tracked.floors.rbegin()->first || highest > tracked.ceilings.begin()->first) {
      status = LockStatus::waiting;
    }
  }
  return status;
}

void Escrow::restore_deltas(TransactionId id, const kv::CounterDeltas& deltas) {
  Holder& holder = holders_[id];
  count_holder(holder, -1);
  holder.deltas.push_back(deltas);
  count_holder(holder, 1);
}

void Escrow::revoke_reservation(TransactionId id) {
  Holder& holder = holders_.at(id);
  CHECK(!holder.deltas.empty());
  count_holder(holder, -1);
  holder.deltas.pop_back();
  count_holder(holder, 1);
}

// The transaction has its timestamp, and every later reservation follows it, so its bounds end.
void Escrow::invert_deltas(TransactionId id) {
  Holder& holder = holders_.at(id);
  count_holder(holder, -1);
  holder.claims.clear();
  std::ranges::reverse(holder.deltas);
  for (kv::CounterDeltas& reserved : holder.deltas) {
    for (kv::CounterDelta& change : reserved) change.delta = -std::max(change.delta, -INT64_MAX);
  }
  count_holder(holder, 1);
}

void Escrow::remove_holder(TransactionId id) {
  count_holder(holders_.at(id), -1);
  holders_.erase(id);
}

std::optional<std::size_t> Escrow::track_expression(const kv::LinearExpression& expression,
                                                    const Holder& requester) {
  auto* tracked = std::ranges::find(expressions_, expression, &TrackedExpression::expression);
  if (tracked != expressions_.end()) return tracked - expressions_.begin();
  if (expressions_.size() < max_expression_count) {
    tracked = &expressions_.emplace_back();
  } else {
    tracked = std::ranges::find_if(expressions_, [&](const TrackedExpression& other) {
      const std::size_t index = &other - expressions_.data();
      return other.floors.empty() &&
             std::ranges::count(requester.claims, index, &Claim::expression_index) == 0;
    });
    if (tracked == expressions_.end()) return std::nullopt;
    tracked->lowest_change = tracked->highest_change = 0;
  }
  tracked->expression = expression;
  for (const auto& [id, holder] : holders_) {
    const ChangeRange range = holder.compute_range(expression);
    tracked->lowest_change += range.lowest;
    tracked->highest_change += range.highest;
  }
  return tracked - expressions_.begin();
}

void Escrow::count_holder(const Holder& holder, int sign) {
  for (std::size_t index = 0; index < expressions_.size(); ++index) {
    TrackedExpression& tracked = expressions_[index];
    const ChangeRange range = holder.compute_range(tracked.expression);
    tracked.lowest_change += sign * range.lowest;
    tracked.highest_change += sign * range.highest;
    const Claim* claim = std::ranges::find(holder.claims, index, &Claim::expression_index);
    if (claim == holder.claims.end()) continue;
    // The sums include the holder's own deltas, which its claim does not see.
    count_limit(tracked.floors, claim->min_value + range.lowest, sign);
    count_limit(tracked.ceilings, claim->max_value + range.highest, sign);
  }
}

}  // namespace interlock::lock
