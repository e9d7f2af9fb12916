#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <memory>

#include "base/error.h"
#include "base/task.h"
#include "base/time.h"
#include "sql/session/schema_starvation_tracker.h"

namespace interlock::sql {

class Session;

// Returns a transaction that shares the schema lock, or null if it gets none. Throws Error for a
// cancel and, if `has_deadline`, at the session's deadline.
Task<std::shared_ptr<void>> share_schema_lock(Session& session, bool has_deadline);

// Keeps schema changes from starving a session's transaction. A statement is planned before it has
// any lock, so priority cannot keep its plan current. A starving transaction therefore shares the
// schema lock, which every change needs, from its first statement to its end.
//
// The lock belongs to a transaction of its own, so it outlasts the repetition of a statement. No
// result depends on it: the sites check each plan all the same. See docs/contention.md.
class SchemaGuard {
 public:
  // Call it before each planned statement. Returns true if acquire_lock() must follow.
  bool begin_statement(Session& session);
  // The transaction continues without the lock if it gets none. Throws Error for a cancel or the
  // deadline.
  Task<> acquire_lock(Session& session);
  void release_lock() { lock_holder_.reset(); }
  // Returns 0 unless the transaction starves.
  Duration get_age() const { return starvation_.age; }

  // Call it for each error, also if the statement will be repeated.
  void record_error(Session& session, const Error& error);
  void end_transaction(bool is_committed);

 private:
  SchemaStarvationTracker* tracker_ = nullptr;  // Null before the first statement.
  // Both are of the first statement, without its constants. A pool retries on another session.
  std::uint64_t shared_key_ = 0;
  std::uint64_t session_key_ = 0;
  SchemaStarvationTracker* statement_tracker_ = nullptr;
  // Those of its statements in `statement_tracker_`, while that is not empty.
  absl::flat_hash_set<std::uint64_t> statement_keys_;
  std::uint64_t first_catalog_version_ = 0;  // Of the gateway, at the first statement.
  std::uint64_t query_id_ = 0;               // Of the latest statement.
  // True if it has run the statement that last failed under `shared_key_`. Otherwise it may only
  // begin like the starving transaction, so its commit does not count.
  bool has_run_failed_query_ = false;
  bool expects_retry_ = false;
  bool has_requested_lock_ = false;
  SchemaStarvationTracker::Starvation starvation_;
  std::shared_ptr<void> lock_holder_;
};

}  // namespace interlock::sql
