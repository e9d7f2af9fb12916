#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "kv/access.h"
#include "kv/reservation.h"

namespace interlock::lock {

using LockMode = kv::Access;
inline const char* get_mode_name(const LockMode& mode) { return kv::get_access_name(mode); }

enum class LockStatus : std::uint8_t {
  granted,
  // The request is queued. A later call yields a Wakeup for it, unless it is cancelled first.
  waiting,
  // Reservations only, and nothing was acquired: a bound is false under every outcome of the
  // outstanding reservations, a counter is absent, or the transaction may have assigned one. The
  // caller reads and assigns the counters instead.
  refused,
};

// A waiter with a smaller value outranks one with a larger value, and precedes it in every queue.
enum class Priority : std::uint64_t {};
inline constexpr Priority no_priority{~std::uint64_t{0}};

struct LockRequest {
  std::string_view key;
  // If not empty, the lock covers [key, end_key), which must lie within one key space.
  std::string_view end_key;
  LockMode mode = LockMode::shared;
  // A shared lock that is logged with the prepare: release_unlogged_locks() keeps it.
  bool is_logged = false;
};

// The end of a wait. `status` is granted or refused.
struct Wakeup {
  TransactionId transaction;
  LockStatus status;
  bool operator==(const Wakeup&) const = default;
};

// Returns the committed value of an exact numeric column, or nullopt if the row is absent or the
// value is NULL. The value must include the writes of every transaction already released as
// committed, or passed to begin_commit(). The reader must not call the lock table.
using CounterReader =
    std::function<std::optional<std::int64_t>(std::string_view key, std::uint32_t column)>;

// The locks of one site; docs/locks.md states the grant rules. A transaction has at most one
// waiting request. Not thread-safe. Performs no I/O and reads no clock: the caller owns the timers.
// Returned string_views are valid until the next non-const call.
class LockTable {
 public:
  explicit LockTable(CounterReader read_counter);
  ~LockTable();

  // Applies to the transaction's later requests. It must not be waiting.
  void set_priority(TransactionId transaction, Priority priority);

  // request.mode has no reservation. Requesting a held lock again is granted at once.
  [[nodiscard]] LockStatus acquire_lock(TransactionId transaction, const LockRequest& request);

  // Grants `reservation` if its conditions, and those of the key's other holders, are true under
  // every outcome of the outstanding reservations. Each grant adds to the transaction's earlier
  // deltas on the key, which are certain to it.
  [[nodiscard]] LockStatus acquire_reservation(TransactionId transaction, std::string_view key,
                                               const kv::Reservation& reservation);

  // Undoes the deltas of the transaction's newest reservation on `key`. The transaction keeps its
  // lock and the reservation's bounds.
  [[nodiscard]] std::vector<Wakeup> revoke_reservation(TransactionId transaction,
                                                       std::string_view key);

  // Reinstate a prepared transaction's logged locks on a new leader, without checking for
  // conflicts. Like reads, bounds are not restored: they last only as long as the lease.
  void restore_lock(TransactionId transaction, const LockRequest& request);
  void restore_deltas(TransactionId transaction, std::string_view key,
                      const kv::CounterDeltas& deltas);

  // The transaction's deltas have become visible to the CounterReader, but it keeps its locks until
  // its commit is durable.
  void begin_commit(TransactionId transaction);

  // Must end every transaction that made a request, even a refused one.
  // Cancels the transaction's wait and releases all its locks. If it has committed, its writes must
  // already be visible to the CounterReader. An unknown transaction is ignored.
  [[nodiscard]] std::vector<Wakeup> release_locks(TransactionId transaction);

  // Releases the transaction's reads, except those that were requested with is_logged, and those
  // that its writes depend on: the existence of their rows, and all of a row that is locked as by
  // FOR UPDATE. The transaction must not be waiting.
  [[nodiscard]] std::vector<Wakeup> release_unlogged_locks(TransactionId transaction);

  // Keeps the transaction's locks only on `keys`, which are sorted: a range becomes a lock of the
  // same mode on each of them that it contains. Logged locks and reservations stay as they are. The
  // transaction must not be waiting.
  [[nodiscard]] std::vector<Wakeup> restrict_locks(TransactionId transaction,
                                                   std::span<const std::string_view> keys);

  // Gives up the right to assign from each lock of the transaction that overlaps `request`, and for
  // which `may_release` returns true.
  using LockPredicate = absl::FunctionRef<bool(const LockRequest& held)>;
  [[nodiscard]] std::vector<Wakeup> release_assignments(TransactionId transaction,
                                                        const LockRequest& request,
                                                        LockPredicate may_release);

  // Turns the transaction's exclusive lock on the single `key`, if any, into a logged shared lock.
  [[nodiscard]] std::vector<Wakeup> downgrade_lock(TransactionId transaction, std::string_view key);

  // Removes the transaction's waiting request, if any. It keeps the locks that it holds.
  [[nodiscard]] std::vector<Wakeup> cancel_wait(TransactionId transaction);

  // Returns the holders that `waiter` waits for, in id order. For a reservation whose answer
  // depends on outstanding reservations, these are the key's other reservation holders. The result
  // is empty if only earlier waiters are in the way.
  std::vector<TransactionId> get_blocking_holders(TransactionId waiter) const;
  // Returns the earlier waiters that `waiter` may not overtake, in id order.
  std::vector<TransactionId> get_blocking_waiters(TransactionId waiter) const;
  // Returns transactions of which each waits for the next, and the last for the first, which is
  // `waiter`. The result is empty if a search of bounded length finds no such cycle.
  std::vector<TransactionId> find_cycle(TransactionId waiter) const;

  // Returns the columns of `key` that other transactions than `transaction` may assign.
  kv::ColumnMask get_columns_assigned_by_others(TransactionId transaction, std::string_view key);
  // Visits the other transactions that may assign a column of a row that `transaction` may assign,
  // with repetitions, until `visitor` returns false. Returns false if `transaction` reads every
  // column that it may assign, which excludes other assigners for as long as it keeps its reads.
  bool visit_concurrent_assigners(TransactionId transaction,
                                  absl::FunctionRef<bool(TransactionId)> visitor) const;

  // These load memory for later calls; see base/prefetch.h. The first two depths of
  // prefetch_locks() are the transaction's own state, and the next two are its locks.
  void prefetch_key(std::string_view key) const;
  void prefetch_locks(TransactionId id, int depth) const;

  std::optional<LockRequest> get_waiting_request(TransactionId transaction) const;
  // Returns one element for each key or range, in order of first acquisition.
  std::vector<LockRequest> get_held_locks(TransactionId transaction) const;
  // Returns the number of keys and ranges that the transaction holds in any mode.
  std::size_t get_lock_count(TransactionId transaction) const;
  // Returns the sum of get_lock_count() over all transactions.
  std::size_t get_total_lock_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace interlock::lock
