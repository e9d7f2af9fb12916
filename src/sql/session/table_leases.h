#pragma once

#include <memory>
#include <vector>

#include "base/task.h"
#include "sql/catalog/descriptors.h"

// The weak LOCK TABLE of a read-only transaction. Such a transaction can outlast its locks'
// deadline and a change of leader, so it holds a shared advisory lock for the table at its home
// site: a table lease. A schema change waits for the leases before it requests any lock, so its
// wait delays only new leases without NOWAIT. It then fails with stale_catalog if one was acquired
// meanwhile.
namespace interlock::sql {

class Session;

// False if the session's transaction must use the lock table instead.
bool uses_table_leases(Session& session);

// Throws Error.
Task<> acquire_table_lease(Session& session, std::shared_ptr<const Table> table,
                           bool refuses_waits);

// Returns once no other session has a lease on one of `tables`. Throws Error.
Task<> wait_for_table_leases(Session& session, std::vector<std::shared_ptr<const Table>> tables);

}  // namespace interlock::sql
