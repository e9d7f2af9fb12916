#include "lock/lock_table.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/id_map.h"
#include "base/prefetch.h"
#include "lock/entry_index.h"

namespace interlock::lock {
namespace {

using EntryList = absl::InlinedVector<LockEntry*, 12>;

constexpr std::ptrdiff_t max_prefetched_entry_count = 32;
// Bounds the work of find_cycle(). Timeouts break the cycles that it misses.
constexpr std::size_t max_searched_edge_count = 512;

struct Transaction {
  Priority priority = no_priority;
  EntryList held_entries;           // In order of first acquisition.
  bool may_assign_blindly = false;  // If false, each lock reads every column that it may assign.
  LockEntry* waiting_entry = nullptr;
  std::list<Waiter>::iterator waiter;                    // Valid with waiting_entry.
  std::unique_ptr<kv::Reservation> waiting_reservation;  // What waiter->reservation points to.
};

bool is_empty_range(const LockRequest& request) {
  return !request.end_key.empty() && request.end_key <= request.key;
}

// True if a holder of `held` that makes `request` precedes the waiters of its priority in the queue
// of `entry`. They may be waiting for it, directly or not. One that only adds other columns to its
// lock queues as usual, or a stream of such transactions would starve a reader of those columns.
// Later arrivals do not count, because nothing re-examines the queue for them.
bool is_upgrade(const LockEntry& entry, const LockMode& held, const Waiter& request) {
  const LockMode& mode = request.mode;
  if (held.empty()) return false;
  if (held.covers(mode) || held.conflicts_with(mode) || held.competes_with(mode)) return true;
  return entry.waiter_modes.count_conflicts(held) > 0 &&
         std::ranges::any_of(entry.waiters, [&](const Waiter& other) {
           return other.arrival < request.arrival && other.mode.conflicts_with(held);
         });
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
    Transaction& transaction = find_or_create_transaction(id);
    CHECK(!transaction.waiting_entry);
    transaction.priority = priority;
  }

  LockStatus acquire_entry(std::string_view key, std::string_view end_key, Waiter request) {
    Transaction& transaction = find_or_create_transaction(request.transaction);
    CHECK(!transaction.waiting_entry);
    LockEntry& entry = index_.find_or_create_entry(key, end_key);
    const LockMode held = entry.holders.get_holder(request.transaction).mode;
    request.is_holder = !held.empty();
    request.arrival = ++last_sequence_;
    request.sequence = is_upgrade(entry, held, request) ? 0 : request.arrival;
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
    add_holder(entry, request, find_or_create_transaction(request.transaction));
    if (!request.reservation) return;
    if (!entry.escrow) entry.escrow = std::make_unique_for_overwrite<Escrow>();
    entry.escrow->restore_deltas(request.transaction, request.reservation->deltas);
  }

  std::vector<Wakeup> revoke_reservation(TransactionId id, std::string_view key) {
    LockEntry& entry = index_.find_or_create_entry(key, {});
    CHECK(entry.escrow != nullptr);
    entry.escrow->revoke_reservation(id);
    return grant_waiters({&entry});
  }

  std::vector<Wakeup> release_assignments(TransactionId id, const LockRequest& request,
                                          LockPredicate may_release) {
    LockEntry& entry = index_.find_or_create_entry(request.key, request.end_key);
    EntryList changed_entries;
    visit_overlapping_entries(entry, [&](LockEntry& other) {
      Holder holder = other.holders.get_holder(id);
      if (holder.mode.assigns.empty() ||
          !may_release({other.get_key(), other.get_end_key(), holder.mode}))
        return;
      holder.mode.assigns = {};
      other.holders.exchange_holder(id, holder);
      changed_entries.push_back(&other);
    });
    index_.erase_if_unused(entry);
    return grant_waiters(changed_entries);
  }

  kv::ColumnMask get_columns_assigned_by_others(TransactionId id, std::string_view key) {
    LockEntry& entry = index_.find_or_create_entry(key, {});
    kv::ColumnMask columns;
    visit_overlapping_entries(
        entry, [&](const LockEntry& other) { columns |= other.holders.get_assigned_columns(id); });
    index_.erase_if_unused(entry);
    return columns;
  }

  std::vector<Wakeup> release_locks(TransactionId id) {
    const std::unique_ptr<Transaction> owner = transactions_.extract(id);
    if (!owner) return {};
    Transaction& transaction = *owner;
    EntryList& entries = transaction.held_entries;
    total_lock_count_ -= entries.size();
    LockEntry* waiting_entry = transaction.waiting_entry;
    if (waiting_entry) {
      if (!waiting_entry->holders.contains(id)) entries.push_back(waiting_entry);
      dequeue_waiter(transaction);
    }
    // The entries were last used a round trip ago. Requesting them together overlaps the misses.
    for (const LockEntry* entry : entries) prefetch_object(*entry);
    for (LockEntry* entry : entries) remove_holder(*entry, id);
    return grant_waiters(entries);
  }

  std::vector<Wakeup> release_unlogged_locks(TransactionId id) {
    Transaction* transaction = find_transaction(id);
    if (!transaction) return {};
    CHECK(!transaction->waiting_entry);
    EntryList changed_entries;
    EntryList kept_entries;
    transaction->may_assign_blindly = true;
    for (LockEntry* entry : transaction->held_entries) {
      if (Holder holder = entry->holders.get_holder(id);
          !holder.is_logged && !holder.mode.covers(LockMode::for_update)) {
        holder.mode.reads = kv::ColumnMask::existence;
        entry->holders.exchange_holder(id, holder.mode.is_read_only() ? Holder() : holder);
        changed_entries.push_back(entry);
      }
      if (!entry->holders.contains(id)) {
        --total_lock_count_;
      } else {
        kept_entries.push_back(entry);
      }
    }
    transaction->held_entries = std::move(kept_entries);
    return grant_waiters(changed_entries);
  }

  std::vector<Wakeup> restrict_locks(TransactionId id, std::span<const std::string_view> keys) {
    Transaction* transaction = find_transaction(id);
    if (!transaction) return {};
    CHECK(!transaction->waiting_entry);
    EntryList released_entries;
    for (LockEntry* entry : std::exchange(transaction->held_entries, {})) {
      const Holder holder = entry->holders.get_holder(id);
      const bool is_kept = holder.is_logged || !holder.mode.get_reserved_columns().empty() ||
                           (!entry->is_range && std::ranges::binary_search(keys, entry->get_key()));
      (is_kept ? transaction->held_entries : released_entries).push_back(entry);
    }
    total_lock_count_ -= released_entries.size();
    for (LockEntry* entry : released_entries) {
      const LockMode mode = entry->holders.exchange_holder(id, {}).mode;
      for (auto key = std::ranges::lower_bound(keys, entry->get_key());
           entry->is_range && key != keys.end() && *key < entry->get_end_key(); ++key) {
        add_holder(index_.find_or_create_entry(*key, {}), {id, mode}, *transaction);
      }
    }
    return grant_waiters(std::move(released_entries));
  }

  std::vector<Wakeup> downgrade_lock(TransactionId id, std::string_view key) {
    Transaction* transaction = find_transaction(id);
    if (!transaction) return {};
    for (LockEntry* entry : transaction->held_entries) {
      if (entry->is_range || entry->get_key() != key) continue;
      if (!entry->holders.get_holder(id).mode.covers(LockMode::exclusive)) break;
      entry->holders.exchange_holder(id, {LockMode::shared, true});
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
    const std::unique_ptr<Transaction>* found = transactions_.find(id);
    return found == nullptr ? nullptr : found->get();
  }

  // Tests the waiters of `entry` that `request` may not overtake, until `predicate` is true.
  template <typename Predicate>
  static bool has_blocking_waiter(const LockEntry& entry, const Waiter& request,
                                  const Transaction& transaction, const Predicate& predicate) {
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

  // Returns false only if no transaction waits for `transaction`, which waits itself.
  static bool may_block_waiter(const Transaction& transaction) {
    const auto has_other_waiter = [&](const LockEntry* entry) {
      return entry->key_space.range_count > 0 ||
             (!entry->waiters.empty() && &entry->waiters.back() != &*transaction.waiter) ||
             (entry->waiters.size() > 1 &&
              entry->holders.contains(transaction.waiter->transaction));
    };
    return transaction.held_entries.size() > max_searched_edge_count ||
           has_other_waiter(transaction.waiting_entry) ||
           std::ranges::any_of(transaction.held_entries, has_other_waiter);
  }

  void prefetch_key(std::string_view key) const { index_.prefetch_key(key); }

  void prefetch_locks(TransactionId id, int depth) {
    if (depth == 0) return transactions_.prefetch_slot(id);
    const Transaction* transaction = find_transaction(id);
    if (transaction == nullptr) return;
    if (depth == 1) return prefetch_object(*transaction);
    for (const LockEntry* entry :
         transaction->held_entries | std::views::take(max_prefetched_entry_count)) {
      if (depth == 2) {
        prefetch_object(*entry);
        continue;
      }
      entry->holders.prefetch_holder(id);
      if (entry->escrow) prefetch_object(*entry->escrow);
      EntryIndex::prefetch_slot(*entry);
    }
  }

  std::size_t get_total_lock_count() const { return total_lock_count_; }

 private:
  Transaction& find_or_create_transaction(TransactionId id) {
    std::unique_ptr<Transaction>& transaction = transactions_[id];
    if (!transaction) transaction = std::make_unique<Transaction>();
    return *transaction;
  }

  // Returns the union of the transaction's locks that overlap `entry`.
  static LockMode get_overlapping_mode(const LockEntry& entry, TransactionId id,
                                       const Transaction& transaction) {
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

  static bool may_assign_counter(LockEntry& entry, const Waiter& request) {
    return has_overlapping_entry(entry, [&](const LockEntry& other) {
      const LockMode held = other.holders.get_holder(request.transaction).mode;
      return held.assigns.intersects(request.mode.get_reserved_columns());
    });
  }

  // Grants `request` if the rules allow it now. Does not queue or dequeue it.
  LockStatus try_grant(LockEntry& entry, const Waiter& request, Transaction& transaction) {
    if (request.reservation && may_assign_counter(entry, request)) {
      return LockStatus::refused;
    }
    const bool is_blocked = has_overlapping_entry(entry, [&](const LockEntry& other) {
      return other.holders.has_conflict(request.transaction, request.mode) ||
             has_blocking_waiter(other, request, transaction, [](const Waiter&) { return true; });
    });
    if (is_blocked) return LockStatus::waiting;
    if (request.reservation) return try_reserve(entry, request, transaction);
    add_holder(entry, request, transaction);
    return LockStatus::granted;
  }

  LockStatus try_reserve(LockEntry& entry, const Waiter& request, Transaction& transaction) {
    if (!entry.escrow) entry.escrow = std::make_unique_for_overwrite<Escrow>();
    const LockStatus status = entry.escrow->add_reservation(request.transaction, entry.get_key(),
                                                            *request.reservation, read_counter_);
    if (status == LockStatus::granted) add_holder(entry, request, transaction);
    if (entry.escrow->empty()) entry.escrow.reset();
    return status;
  }

  void add_holder(LockEntry& entry, const Waiter& request, Transaction& transaction) {
    const Holder held = entry.holders.get_holder(request.transaction);
    if (held.mode.empty()) {
      transaction.held_entries.push_back(&entry);
      ++total_lock_count_;
    }
    const LockMode mode = held.mode | request.mode;
    transaction.may_assign_blindly |= !mode.reads.contains(mode.assigns);
    entry.holders.exchange_holder(request.transaction, {mode, held.is_logged || request.is_logged});
  }

  static void remove_holder(LockEntry& entry, TransactionId id) {
    if (entry.holders.exchange_holder(id, {}).mode.get_reserved_columns().empty()) return;
    if (entry.escrow->get_holder_count() == 1) return entry.escrow.reset();
    entry.escrow->remove_holder(id);
  }

  static void enqueue_waiter(LockEntry& entry, Waiter request, Transaction& transaction) {
    if (request.reservation) {
      transaction.waiting_reservation = std::make_unique<kv::Reservation>(*request.reservation);
      request.reservation = transaction.waiting_reservation.get();
    }
    const auto position =
        std::find_if(entry.waiters.rbegin(), entry.waiters.rend(), [&](const Waiter& other) {
          return !request.precedes(other);
        }).base();
    entry.waiting_holder_count += request.is_holder;
    transaction.waiter = entry.waiters.insert(position, request);
    transaction.waiting_entry = &entry;
    entry.waiter_modes.add_mode(request.mode);
  }

  static void dequeue_waiter(Transaction& transaction) {
    LockEntry& entry = *std::exchange(transaction.waiting_entry, nullptr);
    entry.waiter_modes.remove_mode(transaction.waiter->mode);
    entry.waiting_holder_count -= transaction.waiter->is_holder;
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
      Transaction& transaction = *transactions_.at(waiter.transaction);
      const LockStatus status = try_grant(entry, waiter, transaction);
      if (status != LockStatus::waiting) {
        wakeups.push_back({waiter.transaction, status});
        has_woken_reservation |= waiter.reservation != nullptr;
        dequeue_waiter(transaction);
      } else if (entry.waiting_holder_count == 0 && entry.key_space.range_count == 0 &&
                 std::cmp_equal(entry.waiter_modes.count_conflicts(waiter.mode),
                                entry.waiters.size())) {
        break;  // It blocks everyone behind it.
      }
    }
    return has_woken_reservation;
  }

  CounterReader read_counter_;
  EntryIndex index_;
  IdMap<std::unique_ptr<Transaction>> transactions_;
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
  CHECK(!request.mode.empty() && request.mode.get_reserved_columns().empty());
  if (is_empty_range(request)) return LockStatus::granted;
  return implementation_->acquire_entry(request.key, request.end_key,
                                        {transaction, request.mode, request.is_logged});
}

LockStatus LockTable::acquire_reservation(TransactionId transaction, std::string_view key,
                                          const kv::Reservation& reservation) {
  if (reservation.deltas.empty()) return LockStatus::refused;
  return implementation_->acquire_entry(
      key, {},
      {.transaction = transaction, .mode = reservation.get_access(), .reservation = &reservation});
}

std::vector<Wakeup> LockTable::revoke_reservation(TransactionId transaction, std::string_view key) {
  return implementation_->revoke_reservation(transaction, key);
}

void LockTable::restore_lock(TransactionId transaction, const LockRequest& request) {
  CHECK(!request.mode.empty() && request.mode.get_reserved_columns().empty());
  if (is_empty_range(request)) return;
  implementation_->restore_entry(request.key, request.end_key, {transaction, request.mode, true});
}

void LockTable::restore_deltas(TransactionId transaction, std::string_view key,
                               const kv::CounterDeltas& deltas) {
  if (deltas.empty()) return;
  const kv::Reservation reservation{deltas};
  implementation_->restore_entry(
      key, {},
      {.transaction = transaction, .mode = reservation.get_access(), .reservation = &reservation});
}

void LockTable::begin_commit(TransactionId id) {
  const Transaction* transaction = implementation_->find_transaction(id);
  if (!transaction) return;
  for (const LockEntry* entry : transaction->held_entries) {
    if (entry->escrow && !entry->holders.get_holder(id).mode.adds.empty()) {
      entry->escrow->invert_deltas(id);
    }
  }
}

std::vector<Wakeup> LockTable::release_locks(TransactionId transaction) {
  return implementation_->release_locks(transaction);
}

std::vector<Wakeup> LockTable::release_assignments(TransactionId transaction,
                                                   const LockRequest& request,
                                                   LockPredicate may_release) {
  return implementation_->release_assignments(transaction, request, may_release);
}

kv::ColumnMask LockTable::get_columns_assigned_by_others(TransactionId transaction,
                                                         std::string_view key) {
  return implementation_->get_columns_assigned_by_others(transaction, key);
}

bool LockTable::visit_concurrent_assigners(TransactionId id,
                                           absl::FunctionRef<bool(TransactionId)> visitor) const {
  const Transaction* transaction = implementation_->find_transaction(id);
  if (!transaction || !transaction->may_assign_blindly) return false;
  bool has_blind_assignment = false;
  for (LockEntry* entry : transaction->held_entries) {
    const LockMode held = entry->holders.get_holder(id).mode;
    const kv::ColumnMask columns = held.assigns - held.reads;
    if (columns.empty()) continue;
    has_blind_assignment = true;
    const auto ends_visit = [&](TransactionId holder, const LockMode& mode) {
      return holder != id && mode.assigns.intersects(columns) && !visitor(holder);
    };
    if (has_overlapping_entry(
            *entry, [&](const LockEntry& other) { return other.holders.has_holder(ends_visit); })) {
      break;
    }
  }
  return has_blind_assignment;
}

std::vector<Wakeup> LockTable::release_unlogged_locks(TransactionId transaction) {
  return implementation_->release_unlogged_locks(transaction);
}

std::vector<Wakeup> LockTable::restrict_locks(TransactionId transaction,
                                              std::span<const std::string_view> keys) {
  return implementation_->restrict_locks(transaction, keys);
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

void LockTable::prefetch_key(std::string_view key) const { implementation_->prefetch_key(key); }

void LockTable::prefetch_locks(TransactionId id, int depth) const {
  implementation_->prefetch_locks(id, depth);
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
    const Holder holder = entry->holders.get_holder(id);
    locks.push_back({entry->get_key(), entry->get_end_key(), holder.mode, holder.is_logged});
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
