#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/time.h"
#include "kv/operation_executor.h"

namespace interlock::sql {

// An advisory lock outlives transactions, so it is not a lock of the lock table, but a row that
// lists its holders and waiters in the order of their arrival. Each has a lease, which it renews.
// The site measures leases with kv::LeaderTime, so no two clocks are compared.

inline constexpr Duration advisory_lease_duration = kv::max_lease_duration;

struct AdvisoryLockRequest {
  // `poll` neither locks nor changes the row. `inspect` reports the holders without a lock.
  // `exclude` fails with stale_catalog if there is one, and otherwise locks the row. `reserve`
  // reports them too, and then lists a waiter that is never granted and soon expires, so it needs
  // no release.
  enum class Action : std::uint8_t {
    acquire = 0,
    renew = 1,
    release = 2,
    poll = 3,
    inspect = 4,
    exclude = 5,
    reserve = 6,
  };

  Action action = Action::acquire;
  std::string key;
  std::uint64_t session_id = 0;  // The holders of one session do not conflict.
  std::uint64_t holder_id = 0;
  bool is_exclusive = true;
  bool should_wait = false;  // A refused `acquire` joins the waiters, or renews its lease there.
  bool may_pass_waiters = false;  // Only holders block its `acquire`.
};

struct AdvisoryLockResult {
  bool is_held = false;
  // The number of holders and earlier waiters that a listed waiter conflicts with. Otherwise 0.
  std::uint64_t blocker_count = 0;
  std::uint64_t blocker_session_id = 0;  // Of the first one. Only for `inspect` and `reserve`.
};

// The rows of make_lock_service_key(). With the first, each request fails with stale_catalog,
// because the site's locks have moved to its successor. With the second, the site has taken over
// from a lost one, whose leases may still be in use.
inline constexpr std::string_view moved_locks_row = "moved";
inline constexpr std::string_view lost_leases_row = "lost";

// Returns a lock's row for another site, whose clock starts the leases again. Throws Error.
std::string restart_leases(std::string_view row);

// The operation is idempotent.
proto::Operation make_advisory_lock_operation(const AdvisoryLockRequest& request);
// `action` is `inspect`, `exclude` or `reserve`. It ignores the leases of the session `process_id`.
proto::Operation make_table_lease_operation(AdvisoryLockRequest::Action action,
                                            std::uint64_t table_id, std::uint32_t process_id);
AdvisoryLockResult decode_advisory_lock_result(const proto::OperationResult& result);

// Throws Error.
proto::OperationResult run_advisory_lock_operation(std::string_view arguments,
                                                   kv::TransactionView& view);

}  // namespace interlock::sql
