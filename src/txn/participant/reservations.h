#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "lock/lock_table.h"
#include "txn/participant/branch.h"

// How a round takes and uses reservations.
//
// An operation that only adds to one row *declares* its reservation. The round takes those in key
// order with its other locks, before any operation runs. Every other program asks its view, which
// cannot reach the lock table. So the run assumes that its reservations are granted, and the round
// requests them afterwards. If one is refused, the run is repeated and reads that row's counters.
//
// The lock table tests a reservation after all earlier grants to its transaction on that key. The
// functions below revoke a grant as soon as that order can differ from the order of the operations.
// They append the waiters that this unblocks to `wakeups`.
namespace interlock::txn {

using Wakeups = std::vector<lock::Wakeup>;

// Returns true if the declared reservation of the round's next operation has taken effect, so that
// its program must not run.
bool apply_declared_reservation(Branch& branch, lock::LockTable& lock_table, Wakeups& wakeups);

// Sets the round's steps to the reservations of its `reserving_run`.
void plan_run_reservations(Branch& branch, lock::LockTable& lock_table, Wakeups& wakeups);
// Returns true if all those steps were granted. Otherwise the operation must run again.
bool confirm_run_reservations(Branch& branch, lock::LockTable& lock_table, Wakeups& wakeups);

// Revokes the newest reservation that has taken effect on `key`, for ROLLBACK TO.
void revoke_reservation(Branch& branch, std::string_view key, lock::LockTable& lock_table,
                        Wakeups& wakeups);
// Revokes the grants for the operations that a round has not finished, after an error.
void revoke_unused_reservations(Branch& branch, lock::LockTable& lock_table, Wakeups& wakeups);

}  // namespace interlock::txn
