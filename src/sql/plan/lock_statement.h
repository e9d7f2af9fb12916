#pragma once

#include <memory>

#include "sql/bind/bind_context.h"

namespace interlock::sql {

class Statement;

// LOCK TABLE. SHARE and the stronger modes lock all keys of the tables at every site. The weaker
// modes only keep their definitions from changing. Throws Error.
std::shared_ptr<const Statement> prepare_lock_statement(BindContext& context,
                                                        const PgQuery__LockStmt& node);

}  // namespace interlock::sql
