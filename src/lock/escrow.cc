#include "lock/escrow.h"

#include <algorithm>

namespace interlock::lock {
namespace {

Claims add_changes(Claims claims, const proto::Reservation& reservation) {
  for (const proto::CounterChange& change : reservation.changes()) {
    auto claim = std::ranges::find(claims, change.column(), &Claim::column);
    if (claim == claims.end()) claim = &claims.emplace_back(Claim{.column = change.column()});
    // The change sees the earlier deltas of its own transaction, so its bounds shift by them.
    claim->min_value = std::max(claim->min_value, change.min_value() - claim->delta);
    claim->max_value = std::min(claim->max_value, change.max_value() - claim->delta);
    claim->delta += change.delta();
  }
  return claims;
}

// Other transactions are granted reservations on the strength of each claim's net delta. So a
// change that may be revoked must not shrink it, or revoking it could break their conditions.
bool shrinks_delta(const Claims& claims, const proto::Reservation& reservation) {
  return std::ranges::any_of(reservation.changes(), [&](const proto::CounterChange& change) {
    const auto* claim = std::ranges::find(claims, change.column(), &Claim::column);
    return claim != claims.end() &&
           ((claim->delta < 0 && change.delta() > 0) || (claim->delta > 0 && change.delta() < 0));
  });
}

void count_bound(auto& bounds, absl::int128 value, int sign) {
  const auto position = bounds.try_emplace(value, 0).first;
  position->second += sign;
  if (position->second == 0) bounds.erase(position);
}

}  // namespace

LockStatus Escrow::reserve_changes(Claims& claims, const proto::Reservation& reservation,
                                   const CounterReader& read_counter) {
  if (reservation.is_revocable() && shrinks_delta(claims, reservation)) return LockStatus::refused;
  for (const proto::CounterChange& change : reservation.changes()) {
    if (const Counter* counter = find_counter(change.column())) {
      if (!counter->is_known) return LockStatus::refused;
      continue;
    }
    const auto value = read_counter(reservation.key(), change.column());
    if (!value) return LockStatus::refused;
    counters_.push_back({.column = change.column(), .committed = *value});
  }

  Claims new_claims = add_changes(claims, reservation);
  count_claims(claims, -1);
  LockStatus status = LockStatus::refused;
  if (!is_impossible(new_claims)) {
    count_claims(new_claims, 1);
    if (is_certain(new_claims)) {
      claims = std::move(new_claims);
      return LockStatus::granted;
    }
    count_claims(new_claims, -1);
    status = LockStatus::waiting;
  }
  count_claims(claims, 1);
  return status;
}

void Escrow::restore_changes(Claims& claims, const proto::Reservation& reservation,
                             const CounterReader& read_counter) {
  for (const proto::CounterChange& change : reservation.changes()) {
    if (find_counter(change.column())) continue;
    const auto value = read_counter(reservation.key(), change.column());
    counters_.push_back(
        {.column = change.column(), .is_known = value.has_value(), .committed = value.value_or(0)});
  }
  count_claims(claims, -1);
  claims = add_changes(claims, reservation);
  count_claims(claims, 1);
}

void Escrow::revoke_changes(Claims& claims, const proto::Reservation& reservation) {
  count_claims(claims, -1);
  for (const proto::CounterChange& change : reservation.changes()) {
    std::ranges::find(claims, change.column(), &Claim::column)->delta -= change.delta();
  }
  count_claims(claims, 1);
}

void Escrow::release_claims(const Claims& claims, bool is_committed) {
  count_claims(claims, -1);
  if (!is_committed) return;
  for (const Claim& claim : claims) find_counter(claim.column)->committed += claim.delta;
}

Escrow::Counter* Escrow::find_counter(std::uint32_t column) {
  const auto position = std::ranges::find(counters_, column, &Counter::column);
  return position == counters_.end() ? nullptr : &*position;
}

void Escrow::count_claims(const Claims& claims, int sign) {
  for (const Claim& claim : claims) {
    Counter& counter = *find_counter(claim.column);
    const absl::int128 decrease = std::min<absl::int128>(claim.delta, 0);
    const absl::int128 increase = claim.delta - decrease;
    counter.negative_sum += sign * decrease;
    counter.positive_sum += sign * increase;
    // The sums include the claim's own delta, which its condition does not see.
    count_bound(counter.floors, claim.min_value + decrease, sign);
    count_bound(counter.ceilings, claim.max_value + increase, sign);
  }
}

bool Escrow::is_certain(const Claims& claims) {
  return std::ranges::all_of(claims, [this](const Claim& claim) {
    const Counter& counter = *find_counter(claim.column);
    return counter.get_lowest() >= counter.floors.rbegin()->first &&
           counter.get_highest() <= counter.ceilings.begin()->first;
  });
}

bool Escrow::is_impossible(const Claims& claims) {
  return std::ranges::any_of(claims, [this](const Claim& claim) {
    const Counter& counter = *find_counter(claim.column);
    return std::max(counter.get_lowest(), claim.min_value) >
           std::min(counter.get_highest(), claim.max_value);
  });
}

}  // namespace interlock::lock
