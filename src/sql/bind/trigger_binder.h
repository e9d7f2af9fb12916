#pragma once

#include "sql/bind/bind_context.h"

namespace interlock::sql {

// Returns `write`, an Insert or a Modify, with the calls of its table's row triggers. The result
// has the rows and columns of `write`. An Insert must have no identity_columns. Throws Error.
//
// A BEFORE trigger is joined to the write's input, and an AFTER trigger is an input of
// logical::Triggers. A BEFORE trigger that only assigns to NEW becomes part of the write's
// expressions instead, and so adds no round.
LogicalNode add_triggers(BindContext& context, LogicalNode write);

}  // namespace interlock::sql
