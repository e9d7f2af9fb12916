#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "base/task.h"
#include "base/time.h"
#include "sql/catalog/database_id.h"
#include "sql/session/timer_queue.h"
#include "sql/types/value.h"

namespace interlock::sql {

class AdvisoryLease;
class Session;
struct AdvisoryLockRequest;
struct SessionFunctionDefinition;
struct Table;

// The advisory locks of one session (sql/execute/advisory_lock.h).
class AdvisoryLocks {
 public:
  struct Mode {
    bool operator==(const Mode&) const = default;

    bool is_exclusive = true;
    bool ends_with_transaction = false;
  };

  AdvisoryLocks() = default;
  AdvisoryLocks(const AdvisoryLocks&) = delete;
  AdvisoryLocks& operator=(const AdvisoryLocks&) = delete;
  ~AdvisoryLocks();

  bool is_empty() const { return locks_.empty() && releases_.empty() && !deadline_error_; }

  // Returns false if `should_wait` is false and another session has the lock. Throws Error.
  Task<bool> acquire_lock(Session& session, Row key, Mode mode, bool should_wait);
  // See sql/session/table_leases.h. It ends with the transaction. Throws Error.
  Task<> acquire_table_lease(Session& session, const Table& table, bool may_pass_waiters);
  // These only start the release.
  enum class Release { released, not_held, lapsed };  // Another session may have a lapsed lock.
  Release release_lock(DatabaseId database, const Row& key, Mode mode);
  void release_locks(bool ends_with_transaction);
  // Releases the locks that end with the transaction, and were acquired since `savepoint`.
  void roll_back_to_savepoint(std::uint64_t savepoint);
  // Returns once other sessions can acquire the released locks. If a site does not answer, it
  // returns after `timeout`, and the release continues. It does not throw.
  Task<> wait_for_releases(Session& session, Duration timeout = 3500ms);

  std::uint64_t get_acquisition_count() const { return acquisition_count_; }
  // True if the session still holds an exclusive lock from its first `count` acquisitions.
  bool holds_exclusive_lock_among(std::uint64_t count) const;

  bool has_valid_leases() const;
  // Throws Error if a lock may have expired, so that no write relies on such a lock. Otherwise the
  // locks last until the commit has ended, even past the transaction's deadline.
  void prepare_commit();

 private:
  struct Lock {
    std::string key;
    Mode mode;
    std::shared_ptr<AdvisoryLease> lease;
    std::uint64_t savepoint = 0;  // The last one before the acquisition.
    std::uint64_t acquisition_index = 0;
  };

  // `description` names the lock in errors.
  Task<bool> acquire_lease(Session& session, SiteId site, AdvisoryLockRequest request, Mode mode,
                           std::string description);
  void release_lock_at(std::size_t index);
  void enforce_deadline(Session& session);

  std::uint64_t session_id_ = 0;
  std::uint64_t acquisition_count_ = 0;
  std::vector<Lock> locks_;
  std::vector<std::shared_ptr<AdvisoryLease>> releases_;
  // These concern the locks that end with the running transaction.
  TimerQueue::Timer deadline_timer_;
  std::optional<Error> deadline_error_;  // The deadline has released them.
};

// pg_advisory_lock() and its variants.
std::span<const SessionFunctionDefinition> get_advisory_lock_functions();

}  // namespace interlock::sql
