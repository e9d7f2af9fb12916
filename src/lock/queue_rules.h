#pragma once

#include <algorithm>
#include <ranges>

#include "lock/entry_index.h"

// Which earlier waiters a request may overtake; see docs/locks.md.
namespace interlock::lock {

// True if a holder of `held` that makes `request` precedes the waiters of its priority in the queue
// of `entry`. They may be waiting for it, directly or not. One that only adds other columns to its
// lock queues as usual, or a stream of such transactions would starve a reader of those columns.
// Later arrivals do not count, because nothing re-examines the queue for them.
inline bool is_upgrade(const LockEntry& entry, const LockMode& held, const Waiter& request) {
  const LockMode& mode = request.mode;
  if (held.empty()) return false;
  if (held.covers(mode) || held.conflicts_with(mode) || held.competes_with(mode)) return true;
  return entry.waiter_modes.count_conflicts(held) > 0 &&
         std::ranges::any_of(entry.waiters, [&](const Waiter& other) {
           return other.arrival < request.arrival && other.mode.conflicts_with(held);
         });
}

// Returns the union of the transaction's locks that overlap `entry`.
inline LockMode get_overlapping_mode(const LockEntry& entry, TransactionId id,
                                     const TransactionLocks& transaction) {
  if (entry.key_space.range_count == 0) return entry.holders.get_holder(id).mode;
  LockMode mode;
  // Recent locks are the most likely to be near the entry.
  for (const LockEntry* held : std::views::reverse(transaction.held_entries)) {
    if (!held->get_interval().overlaps(entry.get_interval())) continue;
    mode |= held->holders.get_holder(id).mode;
    if (mode.covers(LockMode::exclusive)) break;
  }
  return mode;
}

// Tests the waiters of `entry` that `request` may not overtake, until `predicate` is true.
template <typename Predicate>
bool has_blocking_waiter(const LockEntry& entry, const Waiter& request,
                         const TransactionLocks& transaction, const Predicate& predicate) {
  if (entry.waiters.empty()) return false;
  const bool is_outranked = entry.waiters.front().priority < request.priority;
  if (!is_outranked && entry.waiter_modes.count_conflicts(request.mode) == 0) return false;
  // To queue behind a waiter that waits for this transaction would deadlock.
  const LockMode held = get_overlapping_mode(entry, request.transaction, transaction);
  const bool skips_queue = is_upgrade(entry, held, request);
  for (const Waiter& other : entry.waiters) {
    if (!other.precedes(request)) break;
    if (other.priority == request.priority) {
      if (skips_queue) break;
      if (other.mode.conflicts_with(request.mode) && predicate(other)) return true;
      continue;
    }
    // A later reservation could take the amount that a waiting one needs.
    const auto delays_other = [&](const LockMode& mode) {
      return mode.conflicts_with(other.mode) || mode.competes_with(other.mode);
    };
    if (delays_other(request.mode) && !delays_other(held) && predicate(other)) return true;
  }
  return false;
}

}  // namespace interlock::lock
