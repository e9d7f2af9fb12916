#pragma once

#include "sql/catalog/catalog.h"
#include "sql/catalog/role_privileges.h"

// Schema changes that can hide data from a role, as a REVOKE does. A read that keeps the
// definitions of its snapshot must not use them to get around such a change.
namespace interlock::sql {

// True if `object` is a view or routine of both catalogs, and has another meaning in `after`.
// Renaming what it uses does not count.
bool is_replaced(const OwnedObject& object, const Catalog& before, const Catalog& after);

// True if `required` names a column of a table of `before` that is dropped in `after`.
bool uses_dropped_column(const RequiredPrivilege& required, const Catalog& before,
                         const Catalog& after);

// True if a table, column, view or routine of `before` is dropped in `after`, or a view or routine
// renamed or replaced.
bool has_narrowing_change(const Catalog& before, const Catalog& after);

}  // namespace interlock::sql
