// The methods of LockTable that tell which transactions wait for which.

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/sort_unique.h"
#include "lock/lock_table.h"
#include "lock/queue_rules.h"

namespace interlock::lock {
namespace {

// Bounds the work of find_cycle(). Timeouts break the cycles that it misses.
constexpr std::size_t max_searched_edge_count = 512;

// Returns false only if no transaction waits for `transaction`, which waits itself.
bool may_block_waiter(const TransactionLocks& transaction) {
  const auto has_other_waiter = [&](const LockEntry* entry) {
    return entry->key_space.range_count > 0 ||
           (!entry->waiters.empty() && &entry->waiters.back() != &*transaction.waiter) ||
           (entry->waiters.size() > 1 && entry->holders.contains(transaction.waiter->transaction));
  };
  return transaction.held_entries.size() > max_searched_edge_count ||
         has_other_waiter(transaction.waiting_entry) ||
         std::ranges::any_of(transaction.held_entries, has_other_waiter);
}

}  // namespace

std::vector<TransactionId> LockTable::get_blocking_holders(TransactionId waiter) const {
  std::vector<TransactionId> blockers;
  const TransactionLocks* transaction = find_transaction(waiter);
  if (!transaction || !transaction->waiting_entry) return blockers;
  const LockMode mode = transaction->waiter->mode;
  const auto collect_holders = [&](const LockEntry& entry, auto is_blocked_by) {
    entry.holders.has_holder([&](TransactionId id, const LockMode& held) {
      if (id != waiter && (mode.*is_blocked_by)(held)) blockers.push_back(id);
      return false;
    });
  };
  visit_overlapping_entries(*transaction->waiting_entry, [&](const LockEntry& entry) {
    if (entry.holders.has_conflict(waiter, mode)) collect_holders(entry, &LockMode::conflicts_with);
  });
  if (transaction->waiter->reservation && blockers.empty() &&
      get_blocking_waiters(waiter).empty()) {
    collect_holders(*transaction->waiting_entry, &LockMode::competes_with);
  }
  sort_unique(blockers);
  return blockers;
}

std::vector<TransactionId> LockTable::get_blocking_waiters(TransactionId waiter) const {
  std::vector<TransactionId> blockers;
  const TransactionLocks* transaction = find_transaction(waiter);
  if (!transaction || !transaction->waiting_entry) return blockers;
  visit_overlapping_entries(*transaction->waiting_entry, [&](const LockEntry& entry) {
    has_blocking_waiter(entry, *transaction->waiter, *transaction, [&](const Waiter& other) {
      blockers.push_back(other.transaction);
      return false;
    });
  });
  sort_unique(blockers);
  return blockers;
}

bool LockTable::may_hold_awaited_lock(TransactionId id) const {
  const TransactionLocks* transaction = find_transaction(id);
  if (!transaction) return false;
  if (transaction->held_entries.size() > max_searched_edge_count) return true;
  bool is_awaited = false;
  for (LockEntry* held : transaction->held_entries) {
    visit_overlapping_entries(*held, [&](const LockEntry& entry) {
      is_awaited = is_awaited || std::ranges::any_of(entry.waiters, [id](const auto& waiter) {
                     return waiter.transaction != id;
                   });
    });
  }
  return is_awaited;
}

// Searches breadth first, so the cycle is a shortest one.
std::vector<TransactionId> LockTable::find_cycle(TransactionId waiter) const {
  const TransactionLocks* transaction = find_transaction(waiter);
  if (!transaction || !transaction->waiting_entry || !may_block_waiter(*transaction)) {
    return {};
  }
  std::vector<TransactionId> queue = {waiter};
  absl::flat_hash_map<TransactionId, TransactionId> predecessors;
  std::size_t edge_count = 0;
  for (std::size_t index = 0; index < queue.size() && edge_count < max_searched_edge_count;
       ++index) {
    const TransactionId current = queue[index];
    for (const auto& blockers : {get_blocking_holders(current), get_blocking_waiters(current)}) {
      edge_count += blockers.size();
      for (const TransactionId blocker : blockers) {
        if (blocker != waiter) {
          if (predecessors.try_emplace(blocker, current).second) queue.push_back(blocker);
          continue;
        }
        std::vector<TransactionId> cycle = {current};
        while (cycle.back() != waiter) cycle.push_back(predecessors.at(cycle.back()));
        std::ranges::reverse(cycle);
        return cycle;
      }
    }
  }
  return {};
}

}  // namespace interlock::lock
