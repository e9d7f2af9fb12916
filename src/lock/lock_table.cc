#include "lock/lock_table.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"
#include "lock/entry_index.h"

namespace interlock::lock {
namespace {

using EntryList = absl::InlinedVector<LockEntry*, 8>;

// Bounds the work of find_cycle(). Timeouts break the cycles that it misses.
constexpr std::size_t max_searched_edge_count = 512;

struct Transaction {
  Priority priority = no_priority;
  EntryList held_entries;  // In order of first acquisition.
  LockEntry* waiting_entry = nullptr;
  std::list<Waiter>::iterator waiter;                       // Valid with waiting_entry.
  std::unique_ptr<proto::Reservation> waiting_reservation;  // What waiter->reservation points to.
};

bool is_empty_range(const LockRequest& request) {
  return !request.end_key.empty() && request.end_key <= request.key;
}

bool has_conflicting_holder(const LockEntry& entry, const Waiter& request) {
  const int conflict_count = entry.holder_counts.count_conflicts(request.mode);
  if (conflict_count == 0) return false;
  const Holder* own = entry.holders.find(request.transaction);
  return !own || conflict_count > own->modes.count_conflicts(request.mode);
}

void sort_unique(std::vector<TransactionId>& transactions) {
  std::ranges::sort(transactions);
  transactions.erase(std::ranges::unique(transactions).begin(), transactions.end());
}

}  // namespace

class LockTable::Implementation {
 public:
  explicit Implementation(CounterReader read_counter) : read_counter_(std::move(read_counter)) {}

  void set_priority(TransactionId id, Priority priority) {
    Transaction& transaction = transactions_[id];
    CHECK(!transaction.waiting_entry);
    transaction.priority = priority;
  }

  LockStatus acquire_entry(std::string_view key, std::string_view end_key, Waiter request) {
    Transaction& transaction = transactions_[request.transaction];
    CHECK(!transaction.waiting_entry);
    LockEntry& entry = index_.find_or_create_entry(key, end_key);
    const bool is_upgrade = entry.holders.find(request.transaction) != nullptr;
    request.sequence = is_upgrade ? 0 : ++last_sequence_;
    request.priority = transaction.priority;

    const LockStatus status = try_grant(entry, request, transaction);
    if (status == LockStatus::waiting) {
      enqueue_waiter(entry, request, transaction);
    } else if (status != LockStatus::granted) {
      index_.erase_if_unused(entry);
    }
    return status;
  }

  void restore_entry(std::string_view key, std::string_view end_key, const Waiter& request) {
    LockEntry& entry = index_.find_or_create_entry(key, end_key);
    Holder& holder = add_holder(entry, request, transactions_[request.transaction]);
    if (!request.reservation) return;
    if (!entry.escrow) entry.escrow = std::make_unique<Escrow>();
    entry.escrow->restore_changes(*holder.claims, *request.reservation, read_counter_);
  }

  std::vector<Wakeup> revoke_reservation(TransactionId id, const proto::Reservation& reservation) {
    LockEntry& entry = index_.find_or_create_entry(reservation.key(), {});
    Holder* holder = entry.holders.find(id);
    CHECK(holder != nullptr && holder->claims != nullptr);
    entry.escrow->revoke_changes(*holder->claims, reservation);
    return grant_waiters({&entry});
  }

  std::vector<Wakeup> release_locks(TransactionId id, bool is_committed) {
    auto node = transactions_.extract(id);
    if (!node) return {};
    Transaction& transaction = node.mapped();
    EntryList& entries = transaction.held_entries;
    total_lock_count_ -= entries.size();
    LockEntry* waiting_entry = transaction.waiting_entry;
    if (waiting_entry) {
      if (!waiting_entry->holders.find(id)) entries.push_back(waiting_entry);
      dequeue_waiter(transaction);
    }
    // The entries were last used a round trip ago. Requesting them together overlaps the misses.
    for (const LockEntry* entry : entries) prefetch_object(*entry);
    for (LockEntry* entry : entries) remove_holder(*entry, id, is_committed);
    return grant_waiters(entries);
  }

  std::vector<Wakeup> release_unlogged_locks(TransactionId id) {
    Transaction* transaction = find_transaction(id);
    if (!transaction) return {};
    CHECK(!transaction->waiting_entry);
    EntryList changed_entries;
    EntryList kept_entries;
    for (LockEntry* entry : transaction->held_entries) {
      Holder& holder = *entry->holders.find(id);
      if (holder.modes[LockMode::shared] && !holder.is_logged) {
        holder.modes[LockMode::shared] = false;
        --entry->holder_counts[LockMode::shared];
        changed_entries.push_back(entry);
      }
      if (holder.modes == ByMode<bool>()) {
        entry->holders.erase(id);
        --total_lock_count_;
      } else {
        kept_entries.push_back(entry);
      }
    }
    transaction->held_entries = std::move(kept_entries);
    return grant_waiters(changed_entries);
  }

  std::vector<Wakeup> downgrade_lock(TransactionId id, std::string_view key) {
    Transaction* transaction = find_transaction(id);
    if (!transaction) return {};
    for (LockEntry* entry : transaction->held_entries) {
      if (entry->is_range || entry->get_key() != key) continue;
      if (!std::exchange(entry->holders.find(id)->modes[LockMode::exclusive], false)) break;
      --entry->holder_counts[LockMode::exclusive];
      add_holder(*entry, {id, LockMode::shared, true}, *transaction);
      return grant_waiters({entry});
    }
    return {};
  }

  std::vector<Wakeup> cancel_wait(TransactionId id) {
    Transaction* transaction = find_transaction(id);
    if (!transaction || !transaction->waiting_entry) return {};
    LockEntry* entry = transaction->waiting_entry;
    dequeue_waiter(*transaction);
    return grant_waiters({entry});
  }

  Transaction* find_transaction(TransactionId id) {
    const auto position = transactions_.find(id);
    return position == transactions_.end() ? nullptr : &position->second;
  }

  // Tests the waiters of `entry` that `request` may not overtake, until `predicate` is true.
  template <typename Predicate>
  static bool has_blocking_waiter(const LockEntry& entry, const Waiter& request,
                                  const Transaction& transaction, const Predicate& predicate) {
    if (entry.waiters.empty()) return false;
    const bool is_outranked = entry.waiters.front().priority < request.priority;
    if (!is_outranked && entry.waiter_counts.count_conflicts(request.mode) == 0) return false;
    // To queue behind a waiter that waits for this transaction would deadlock.
    const ByMode<bool> held_modes = get_overlapping_modes(entry, request.transaction, transaction);
    for (const Waiter& other : entry.waiters) {
      if (!other.precedes(request)) break;
      if (other.priority == request.priority) {
        if (held_modes != ByMode<bool>()) break;
        if (is_conflict(other.mode, request.mode) && predicate(other)) return true;
        continue;
      }
      // A later reservation could take the amount that a waiting one needs.
      const bool is_blocked_by_own_lock =
          held_modes.count_conflicts(other.mode) > 0 || held_modes[LockMode::reservation];
      const bool are_both_shared = other.mode == LockMode::shared && request.mode == other.mode;
      if (!is_blocked_by_own_lock && !are_both_shared && predicate(other)) return true;
    }
    return false;
  }

  // Returns false only if no transaction waits for `transaction`, which waits itself.
  static bool may_block_waiter(const Transaction& transaction) {
    const auto has_other_waiter = [&](const LockEntry* entry) {
      return entry->key_space.range_count > 0 ||
             (!entry->waiters.empty() && &entry->waiters.back() != &*transaction.waiter) ||
             (entry->waiters.size() > 1 && entry->holders.find(transaction.waiter->transaction));
    };
    return transaction.held_entries.size() > max_searched_edge_count ||
           has_other_waiter(transaction.waiting_entry) ||
           std::ranges::any_of(transaction.held_entries, has_other_waiter);
  }

  std::size_t get_total_lock_count() const { return total_lock_count_; }

 private:
  // Returns the modes of the transaction's locks that overlap `entry`.
  static ByMode<bool> get_overlapping_modes(const LockEntry& entry, TransactionId id,
                                            const Transaction& transaction) {
    ByMode<bool> modes;
    const auto add_modes = [&](const LockEntry& held) {
      const Holder* holder = held.holders.find(id);
      for (const LockMode mode : lock_modes) modes[mode] |= holder && holder->modes[mode];
    };
    if (entry.key_space.range_count == 0) {
      add_modes(entry);
      return modes;
    }
    // Recent locks are the most likely to be near the entry.
    for (const LockEntry* held : std::views::reverse(transaction.held_entries)) {
      if (held->get_interval().overlaps(entry.get_interval())) add_modes(*held);
      if (modes[LockMode::exclusive]) break;
    }
    return modes;
  }

  static bool holds_exclusive_lock(LockEntry& entry, TransactionId id) {
    return has_overlapping_entry(entry, [id](const LockEntry& other) {
      if (other.holder_counts[LockMode::exclusive] == 0) return false;
      const Holder* holder = other.holders.find(id);
      return holder && holder->modes[LockMode::exclusive];
    });
  }

  // Grants `request` if the rules allow it now. Does not queue or dequeue it.
  LockStatus try_grant(LockEntry& entry, const Waiter& request, Transaction& transaction) {
    if (request.reservation && holds_exclusive_lock(entry, request.transaction)) {
      return LockStatus::refused;
    }
    const bool is_blocked = has_overlapping_entry(entry, [&](const LockEntry& other) {
      return has_conflicting_holder(other, request) ||
             has_blocking_waiter(other, request, transaction, [](const Waiter&) { return true; });
    });
    if (is_blocked) return LockStatus::waiting;
    if (request.reservation) return try_reserve(entry, request, transaction);
    add_holder(entry, request, transaction);
    return LockStatus::granted;
  }

  LockStatus try_reserve(LockEntry& entry, const Waiter& request, Transaction& transaction) {
    if (!entry.escrow) entry.escrow = std::make_unique<Escrow>();
    const Holder* holder = entry.holders.find(request.transaction);
    Claims claims = holder && holder->claims ? *holder->claims : Claims();
    const LockStatus status =
        entry.escrow->reserve_changes(claims, *request.reservation, read_counter_);
    if (status == LockStatus::granted) {
      *add_holder(entry, request, transaction).claims = std::move(claims);
    } else if (entry.holder_counts[LockMode::reservation] == 0) {
      entry.escrow.reset();
    }
    return status;
  }

  Holder& add_holder(LockEntry& entry, const Waiter& request, Transaction& transaction) {
    Holder* existing = entry.holders.find(request.transaction);
    if (!existing) {
      transaction.held_entries.push_back(&entry);
      ++total_lock_count_;
    }
    Holder& holder = existing ? *existing : entry.holders.insert(request.transaction);
    if (!std::exchange(holder.modes[request.mode], true)) ++entry.holder_counts[request.mode];
    holder.is_logged |= request.is_logged;
    if (request.reservation && !holder.claims) holder.claims = std::make_unique<Claims>();
    return holder;
  }

  static void remove_holder(LockEntry& entry, TransactionId id, bool is_committed) {
    const Holder* holder = entry.holders.find(id);
    if (!holder) return;
    for (const LockMode mode : lock_modes) entry.holder_counts[mode] -= holder->modes[mode];
    if (entry.holder_counts[LockMode::reservation] == 0) {
      entry.escrow.reset();  // From now on a writer may change the committed values.
    } else if (holder->claims) {
      entry.escrow->release_claims(*holder->claims, is_committed);
    }
    entry.holders.erase(id);
  }

  static void enqueue_waiter(LockEntry& entry, Waiter request, Transaction& transaction) {
    if (request.reservation) {
      transaction.waiting_reservation = std::make_unique<proto::Reservation>(*request.reservation);
      request.reservation = transaction.waiting_reservation.get();
    }
    const auto position =
        std::find_if(entry.waiters.rbegin(), entry.waiters.rend(), [&](const Waiter& other) {
          return !request.precedes(other);
        }).base();
    entry.upgrade_count += request.sequence == 0;
    transaction.waiter = entry.waiters.insert(position, request);
    transaction.waiting_entry = &entry;
    ++entry.waiter_counts[request.mode];
  }

  static void dequeue_waiter(Transaction& transaction) {
    LockEntry& entry = *std::exchange(transaction.waiting_entry, nullptr);
    --entry.waiter_counts[transaction.waiter->mode];
    entry.upgrade_count -= transaction.waiter->sequence == 0;
    entry.waiters.erase(transaction.waiter);
    transaction.waiting_reservation.reset();
  }

  // Re-examines every queue that overlaps one of the distinct `changed_entries`, which lost a
  // holder or a waiter, and erases the entries that become unused.
  std::vector<Wakeup> grant_waiters(EntryList changed_entries) {
    std::vector<Wakeup> wakeups;
    while (!changed_entries.empty()) {
      EntryList queued_entries;
      for (LockEntry* entry : changed_entries) {
        visit_overlapping_entries(*entry, [&](LockEntry& other) {
          if (!other.waiters.empty() && !std::exchange(other.is_marked, true)) {
            queued_entries.push_back(&other);
          }
        });
        index_.erase_if_unused(*entry);
      }
      changed_entries.clear();
      for (LockEntry* entry : queued_entries) {
        entry->is_marked = false;
        if (examine_queue(*entry, wakeups)) changed_entries.push_back(entry);
      }
    }
    return wakeups;
  }

  // Returns whether a reservation ended its wait. Unlike other grants that can unblock a waiter
  // which was already examined, because it leaves the queue or changes the outstanding deltas.
  bool examine_queue(LockEntry& entry, std::vector<Wakeup>& wakeups) {
    bool has_woken_reservation = false;
    for (auto next = entry.waiters.begin(); next != entry.waiters.end();) {
      const Waiter& waiter = *next++;
      Transaction& transaction = transactions_.at(waiter.transaction);
      const LockStatus status = try_grant(entry, waiter, transaction);
      if (status != LockStatus::waiting) {
        wakeups.push_back({waiter.transaction, status});
        has_woken_reservation |= waiter.mode == LockMode::reservation;
        dequeue_waiter(transaction);
      } else if (waiter.mode == LockMode::exclusive && entry.upgrade_count == 0 &&
                 entry.key_space.range_count == 0) {
        break;  // It blocks everyone behind it.
      }
    }
    return has_woken_reservation;
  }

  CounterReader read_counter_;
  EntryIndex index_;
  absl::node_hash_map<TransactionId, Transaction> transactions_;
  std::uint64_t last_sequence_ = 0;
  std::size_t total_lock_count_ = 0;
};

LockTable::LockTable(CounterReader read_counter)
    : implementation_(std::make_unique<Implementation>(std::move(read_counter))) {}

LockTable::~LockTable() = default;

void LockTable::set_priority(TransactionId transaction, Priority priority) {
  implementation_->set_priority(transaction, priority);
}

LockStatus LockTable::acquire_lock(TransactionId transaction, const LockRequest& request) {
  CHECK(request.mode != LockMode::reservation);
  if (is_empty_range(request)) return LockStatus::granted;
  return implementation_->acquire_entry(request.key, request.end_key,
                                        {transaction, request.mode, request.is_logged});
}

LockStatus LockTable::acquire_reservation(TransactionId transaction,
                                          const proto::Reservation& reservation) {
  return implementation_->acquire_entry(
      reservation.key(), {},
      {.transaction = transaction, .mode = LockMode::reservation, .reservation = &reservation});
}

std::vector<Wakeup> LockTable::revoke_reservation(TransactionId transaction,
                                                  const proto::Reservation& reservation) {
  return implementation_->revoke_reservation(transaction, reservation);
}

void LockTable::restore_lock(TransactionId transaction, const LockRequest& request) {
  CHECK(request.mode != LockMode::reservation);
  if (is_empty_range(request)) return;
  implementation_->restore_entry(request.key, request.end_key, {transaction, request.mode, true});
}

void LockTable::restore_reservation(TransactionId transaction,
                                    const proto::Reservation& reservation) {
  implementation_->restore_entry(
      reservation.key(), {},
      {.transaction = transaction, .mode = LockMode::reservation, .reservation = &reservation});
}

std::vector<Wakeup> LockTable::release_locks(TransactionId transaction, bool is_committed) {
  return implementation_->release_locks(transaction, is_committed);
}

std::vector<Wakeup> LockTable::release_unlogged_locks(TransactionId transaction) {
  return implementation_->release_unlogged_locks(transaction);
}

std::vector<Wakeup> LockTable::downgrade_lock(TransactionId transaction, std::string_view key) {
  return implementation_->downgrade_lock(transaction, key);
}

std::vector<Wakeup> LockTable::cancel_wait(TransactionId transaction) {
  return implementation_->cancel_wait(transaction);
}

std::vector<TransactionId> LockTable::get_blocking_holders(TransactionId waiter) const {
  std::vector<TransactionId> blockers;
  const Transaction* transaction = implementation_->find_transaction(waiter);
  if (!transaction || !transaction->waiting_entry) return blockers;
  const auto collect_holders = [&](const LockEntry& entry, LockMode mode) {
    if (entry.holder_counts.count_conflicts(mode) == 0) return;
    entry.holders.visit_holders([&](TransactionId id, const Holder& holder) {
      if (id != waiter && holder.modes.count_conflicts(mode) > 0) blockers.push_back(id);
    });
  };
  const LockMode mode = transaction->waiter->mode;
  visit_overlapping_entries(*transaction->waiting_entry,
                            [&](const LockEntry& entry) { collect_holders(entry, mode); });
  if (mode == LockMode::reservation && blockers.empty() && get_blocking_waiters(waiter).empty()) {
    collect_holders(*transaction->waiting_entry, LockMode::exclusive);
  }
  sort_unique(blockers);
  return blockers;
}

std::vector<TransactionId> LockTable::get_blocking_waiters(TransactionId waiter) const {
  std::vector<TransactionId> blockers;
  const Transaction* transaction = implementation_->find_transaction(waiter);
  if (!transaction || !transaction->waiting_entry) return blockers;
  visit_overlapping_entries(*transaction->waiting_entry, [&](const LockEntry& entry) {
    Implementation::has_blocking_waiter(entry, *transaction->waiter, *transaction,
                                        [&](const Waiter& other) {
                                          blockers.push_back(other.transaction);
                                          return false;
                                        });
  });
  sort_unique(blockers);
  return blockers;
}

// Searches breadth first, so the cycle is a shortest one.
std::vector<TransactionId> LockTable::find_cycle(TransactionId waiter) const {
  const Transaction* transaction = implementation_->find_transaction(waiter);
  if (!transaction || !transaction->waiting_entry ||
      !Implementation::may_block_waiter(*transaction)) {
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

std::optional<LockRequest> LockTable::get_waiting_request(TransactionId id) const {
  const Transaction* transaction = implementation_->find_transaction(id);
  if (!transaction || !transaction->waiting_entry) return std::nullopt;
  const LockEntry& entry = *transaction->waiting_entry;
  return LockRequest{entry.get_key(), entry.get_end_key(), transaction->waiter->mode,
                     transaction->waiter->is_logged};
}

std::vector<LockRequest> LockTable::get_held_locks(TransactionId id) const {
  std::vector<LockRequest> locks;
  const Transaction* transaction = implementation_->find_transaction(id);
  if (!transaction) return locks;
  locks.reserve(transaction->held_entries.size());
  for (const LockEntry* entry : transaction->held_entries) {
    const Holder& holder = *entry->holders.find(id);
    for (const LockMode mode : lock_modes) {
      const bool is_shared = mode == LockMode::shared;
      if (!holder.modes[mode] || (is_shared && holder.modes[LockMode::exclusive])) continue;
      locks.push_back(
          {entry->get_key(), entry->get_end_key(), mode, is_shared && holder.is_logged});
    }
  }
  return locks;
}

std::size_t LockTable::get_lock_count(TransactionId id) const {
  const Transaction* transaction = implementation_->find_transaction(id);
  return transaction ? transaction->held_entries.size() : 0;
}

std::size_t LockTable::get_total_lock_count() const {
  return implementation_->get_total_lock_count();
}

}  // namespace interlock::lock
