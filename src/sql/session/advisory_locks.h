#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/task.h"
#include "sql/types/value.h"

namespace interlock::sql {

class AdvisoryLease;
class Session;
struct SessionFunctionDefinition;

// The advisory locks of one session (sql/execute/advisory_lock.h). Each has a task in the engine,
// which acquires, renews and releases it, and so outlives the session. The tasks here throw Error.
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

  bool is_empty() const { return locks_.empty() && releases_.empty(); }

  // Returns false if `should_wait` is false and another session has the lock.
  Task<bool> acquire_lock(Session& session, Row key, Mode mode, bool should_wait);
  // These only start the release. The first returns false if the session has no such lock.
  bool release_lock(const Row& key, Mode mode);
  void release_locks(bool ends_with_transaction);
  // Returns once other sessions can acquire the released locks, or their sites have failed to
  // answer.
  Task<> wait_for_releases();

  bool has_valid_leases() const;
  // Throws Error if a lock may have expired. COMMIT calls it, so that no write relies on such a
  // lock.
  void check_leases() const;

 private:
  struct Lock {
    std::string name;
    Mode mode;
    std::shared_ptr<AdvisoryLease> lease;
  };

  void release_lock_at(std::size_t index);

  std::uint64_t session_id_ = 0;
  std::vector<Lock> locks_;
  std::vector<std::shared_ptr<AdvisoryLease>> releases_;
};

// pg_advisory_lock() and its variants.
std::span<const SessionFunctionDefinition> get_advisory_lock_functions();

}  // namespace interlock::sql
