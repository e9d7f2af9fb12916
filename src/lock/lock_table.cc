#include "lock/lock_table.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"
#include "lock/entry_index.h"
#include "lock/queue_rules.h"

namespace interlock::lock {
namespace {

bool is_empty_range(const LockRequest& request) {
  return !request.end_key.empty() && request.end_key <= request.key;
}

bool may_assign_counter(LockEntry& entry, const Waiter& request) {
  return has_overlapping_entry(entry, [&](const LockEntry& other) {
    const LockMode held = other.holders.get_holder(request.transaction).mode;
    return held.assigns.intersects(request.mode.get_reserved_columns());
  });
}

void remove_holder(LockEntry& entry, TransactionId id) {
  if (entry.holders.exchange_holder(id, {}).mode.get_reserved_columns().empty()) return;
  if (entry.escrow->get_holder_count() == 1) return entry.escrow.reset();
  entry.escrow->remove_holder(id);
}

void enqueue_waiter(LockEntry& entry, Waiter request, TransactionLocks& transaction) {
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

void dequeue_waiter(TransactionLocks& transaction) {
  LockEntry& entry = *std::exchange(transaction.waiting_entry, nullptr);
  entry.waiter_modes.remove_mode(transaction.waiter->mode);
  entry.waiting_holder_count -= transaction.waiter->is_holder;
  entry.waiters.erase(transaction.waiter);
  transaction.waiting_reservation.reset();
}

}  // namespace

LockTable::LockTable(CounterReader read_counter)
    : read_counter_(std::move(read_counter)), index_(std::make_unique<EntryIndex>()) {}

LockTable::~LockTable() = default;

void LockTable::set_priority(TransactionId id, Priority priority) {
  TransactionLocks& transaction = get_transaction(id);
  CHECK(!transaction.waiting_entry);
  transaction.priority = priority;
}

LockStatus LockTable::acquire_lock(TransactionId id, const LockRequest& request) {
  CHECK(!request.mode.empty() && request.mode.get_reserved_columns().empty());
  if (is_empty_range(request)) return LockStatus::granted;
  return acquire_entry(request.key, request.end_key, {id, request.mode, request.is_logged});
}

LockStatus LockTable::acquire_reservation(TransactionId id, std::string_view key,
                                          const kv::Reservation& reservation) {
  if (reservation.bounds.empty()) return LockStatus::refused;
  return acquire_entry(
      key, {}, {.transaction = id, .mode = reservation.get_access(), .reservation = &reservation});
}

std::vector<Wakeup> LockTable::revoke_reservation(TransactionId id, std::string_view key) {
  LockEntry& entry = index_->find_or_create_entry(key, {});
  CHECK(entry.escrow != nullptr);
  entry.escrow->revoke_reservation(id);
  return grant_waiters({&entry});
}

void LockTable::restore_lock(TransactionId id, const LockRequest& request) {
  CHECK(!request.mode.empty() && request.mode.get_reserved_columns().empty());
  if (is_empty_range(request)) return;
  restore_entry(request.key, request.end_key, {id, request.mode, true});
}

void LockTable::restore_deltas(TransactionId id, std::string_view key,
                               const kv::CounterDeltas& deltas) {
  if (deltas.empty()) return;
  const kv::Reservation reservation{deltas};
  restore_entry(key, {},
                {.transaction = id, .mode = reservation.get_access(), .reservation = &reservation});
}

void LockTable::begin_commit(TransactionId id) {
  const TransactionLocks* transaction = find_transaction(id);
  if (!transaction) return;
  for (const LockEntry* entry : transaction->held_entries) {
    if (entry->escrow && !entry->holders.get_holder(id).mode.adds.empty()) {
      entry->escrow->invert_deltas(id);
    }
  }
}

std::vector<Wakeup> LockTable::release_locks(TransactionId id) {
  const std::unique_ptr<TransactionLocks> removed = transactions_.extract(id);
  if (!removed) return {};
  TransactionLocks& transaction = *removed;
  EntryList& entries = transaction.held_entries;
  total_lock_count_ -= entries.size();
  LockEntry* waiting_entry = transaction.waiting_entry;
  if (waiting_entry) {
    if (!waiting_entry->holders.contains(id)) entries.push_back(waiting_entry);
    dequeue_waiter(transaction);
  }
  for (LockEntry* entry : entries) remove_holder(*entry, id);
  return grant_waiters(entries);
}

std::vector<Wakeup> LockTable::release_assignments(TransactionId id, const LockRequest& request,
                                                   LockPredicate may_release) {
  LockEntry& entry = index_->find_or_create_entry(request.key, request.end_key);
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
  index_->erase_if_unused(entry);
  return grant_waiters(changed_entries);
}

kv::ColumnMask LockTable::get_columns_assigned_by_others(TransactionId id, std::string_view key) {
  LockEntry& entry = index_->find_or_create_entry(key, {});
  kv::ColumnMask columns;
  visit_overlapping_entries(
      entry, [&](const LockEntry& other) { columns |= other.holders.get_assigned_columns(id); });
  index_->erase_if_unused(entry);
  return columns;
}

bool LockTable::visit_concurrent_assigners(TransactionId id,
                                           absl::FunctionRef<bool(TransactionId)> visitor) const {
  const TransactionLocks* transaction = find_transaction(id);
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

std::vector<Wakeup> LockTable::release_unlogged_locks(TransactionId id) {
  TransactionLocks* transaction = find_transaction(id);
  if (!transaction) return {};
  CHECK(!transaction->waiting_entry);
  transaction->may_assign_blindly = true;
  EntryList changed_entries;
  EntryList kept_entries;
  for (LockEntry* entry : transaction->held_entries) {
    if (Holder holder = entry->holders.get_holder(id);
        !holder.is_logged && !holder.mode.covers(LockMode::for_update)) {
      holder.mode.reads = kv::ColumnMask::existence;
      if (holder.mode.is_read_only()) {
        remove_holder(*entry, id);
      } else {
        entry->holders.exchange_holder(id, holder);
      }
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

std::vector<Wakeup> LockTable::downgrade_lock(TransactionId id, std::string_view key) {
  TransactionLocks* transaction = find_transaction(id);
  if (!transaction) return {};
  for (LockEntry* entry : transaction->held_entries) {
    if (entry->is_range || entry->get_key() != key) continue;
    if (!entry->holders.get_holder(id).mode.covers(LockMode::exclusive)) break;
    entry->holders.exchange_holder(id, {LockMode::shared, true});
    return grant_waiters({entry});
  }
  return {};
}

std::vector<Wakeup> LockTable::cancel_wait(TransactionId id) {
  TransactionLocks* transaction = find_transaction(id);
  if (!transaction || !transaction->waiting_entry) return {};
  LockEntry* entry = transaction->waiting_entry;
  dequeue_waiter(*transaction);
  return grant_waiters({entry});
}

std::optional<LockRequest> LockTable::get_waiting_request(TransactionId id) const {
  const TransactionLocks* transaction = find_transaction(id);
  if (!transaction || !transaction->waiting_entry) return std::nullopt;
  const LockEntry& entry = *transaction->waiting_entry;
  return LockRequest{entry.get_key(), entry.get_end_key(), transaction->waiter->mode,
                     transaction->waiter->is_logged};
}

std::vector<LockRequest> LockTable::get_held_locks(TransactionId id) const {
  std::vector<LockRequest> locks;
  const TransactionLocks* transaction = find_transaction(id);
  if (!transaction) return locks;
  locks.reserve(transaction->held_entries.size());
  for (const LockEntry* entry : transaction->held_entries) {
    const Holder holder = entry->holders.get_holder(id);
    locks.push_back({entry->get_key(), entry->get_end_key(), holder.mode, holder.is_logged});
  }
  return locks;
}

void LockTable::prefetch_request(TransactionId id, const LockRequest& request) const {
  if (request.end_key.empty()) index_->prefetch_request(id, request.key, request.is_logged);
}

void LockTable::prefetch_locks(TransactionId id, int depth) const {
  if (depth == 0) return transactions_.prefetch_slot(id);
  const TransactionLocks* transaction = find_transaction(id);
  if (transaction == nullptr) return;
  if (depth == 1) return prefetch_object(*transaction);
  for (const LockEntry* entry : transaction->held_entries | std::views::take(32)) {
    if (depth == 2) {
      prefetch_object(*entry);
      continue;
    }
    entry->holders.prefetch_holder(id);
    if (entry->escrow) prefetch_object(*entry->escrow);
    EntryIndex::prefetch_slot(*entry);
  }
}

std::size_t LockTable::get_lock_count(TransactionId id) const {
  const TransactionLocks* transaction = find_transaction(id);
  return transaction ? transaction->held_entries.size() : 0;
}

std::size_t LockTable::get_total_lock_count() const { return total_lock_count_; }

TransactionLocks* LockTable::find_transaction(TransactionId id) const {
  const auto* transaction = transactions_.find(id);
  return transaction == nullptr ? nullptr : transaction->get();
}

TransactionLocks& LockTable::get_transaction(TransactionId id) {
  std::unique_ptr<TransactionLocks>& transaction = transactions_[id];
  if (!transaction) transaction = std::make_unique<TransactionLocks>();
  return *transaction;
}

LockStatus LockTable::acquire_entry(std::string_view key, std::string_view end_key,
                                    Waiter request) {
  TransactionLocks& transaction = get_transaction(request.transaction);
  CHECK(!transaction.waiting_entry);
  LockEntry& entry = index_->find_or_create_entry(key, end_key);
  const LockMode held = entry.holders.get_holder(request.transaction).mode;
  request.is_holder = !held.empty();
  request.arrival = ++last_sequence_;
  request.sequence = is_upgrade(entry, held, request) ? 0 : request.arrival;
  request.priority = transaction.priority;

  LockStatus status = try_grant(entry, request, transaction);
  if (status == LockStatus::waiting && is_certain_refusal(entry, request)) {
    status = LockStatus::refused;
  }
  if (status == LockStatus::waiting) {
    enqueue_waiter(entry, request, transaction);
  } else if (status != LockStatus::granted) {
    index_->erase_if_unused(entry);
  }
  return status;
}

void LockTable::restore_entry(std::string_view key, std::string_view end_key,
                              const Waiter& request) {
  LockEntry& entry = index_->find_or_create_entry(key, end_key);
  add_holder(entry, request, get_transaction(request.transaction));
  if (!request.reservation) return;
  if (!entry.escrow) entry.escrow = std::make_unique<Escrow>();
  entry.escrow->restore_deltas(request.transaction, request.reservation->deltas);
}

// A refused reservation goes on to read its counters. On a sold-out row, the next one must not
// wait for that reader only to be refused too.
bool LockTable::is_certain_refusal(LockEntry& entry, const Waiter& request) const {
  return request.reservation != nullptr && !entry.escrow &&
         !has_overlapping_entry(entry,
                                [&](const LockEntry& other) {
                                  return other.holders.get_assigned_columns(request.transaction)
                                      .intersects(request.mode.get_reserved_columns());
                                }) &&
         Escrow().add_reservation(request.transaction, entry.get_key(), *request.reservation,
                                  read_counter_) == LockStatus::refused;
}

// Grants `request` if the rules allow it now. Does not queue or dequeue it.
LockStatus LockTable::try_grant(LockEntry& entry, const Waiter& request,
                                TransactionLocks& transaction) {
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

LockStatus LockTable::try_reserve(LockEntry& entry, const Waiter& request,
                                  TransactionLocks& transaction) {
  if (!entry.escrow) entry.escrow = std::make_unique<Escrow>();
  const LockStatus status = entry.escrow->add_reservation(request.transaction, entry.get_key(),
                                                          *request.reservation, read_counter_);
  if (status == LockStatus::granted) add_holder(entry, request, transaction);
  if (entry.escrow->empty()) entry.escrow.reset();
  return status;
}

void LockTable::add_holder(LockEntry& entry, const Waiter& request, TransactionLocks& transaction) {
  const Holder held = entry.holders.get_holder(request.transaction);
  if (held.mode.empty()) {
    transaction.held_entries.push_back(&entry);
    ++total_lock_count_;
  }
  transaction.may_assign_blindly |= !request.mode.reads.contains(request.mode.assigns);
  entry.holders.exchange_holder(request.transaction,
                                {held.mode | request.mode, held.is_logged || request.is_logged});
}

// Re-examines every queue that overlaps one of the distinct `changed_entries`, which lost a
// holder or a waiter, and erases the entries that become unused.
std::vector<Wakeup> LockTable::grant_waiters(EntryList changed_entries) {
  std::vector<Wakeup> wakeups;
  while (!changed_entries.empty()) {
    EntryList queued_entries;
    for (LockEntry* entry : changed_entries) {
      visit_overlapping_entries(*entry, [&](LockEntry& other) {
        if (!other.waiters.empty() && !std::exchange(other.is_marked, true)) {
          queued_entries.push_back(&other);
        }
      });
      index_->erase_if_unused(*entry);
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
bool LockTable::examine_queue(LockEntry& entry, std::vector<Wakeup>& wakeups) {
  bool has_woken_reservation = false;
  for (auto next = entry.waiters.begin(); next != entry.waiters.end();) {
    const Waiter& waiter = *next++;
    TransactionLocks& transaction = *transactions_.at(waiter.transaction);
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

}  // namespace interlock::lock
