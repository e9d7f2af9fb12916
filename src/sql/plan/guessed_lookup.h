#pragma once

#include "sql/execute/access_path.h"
#include "sql/operators/operator.h"

namespace interlock::sql {

// A read of the row that has one value of a global key.
struct GuessedLookupPlan {
  AccessPath entry_path;         // Selects the value's entry.
  ColumnId site_column;          // The operator stores its guess there.
  OperatorPointer guessed_read;  // Reads only that site.
  OperatorPointer routed_read;   // Asks the entry for the site first.
  ColumnIds columns;             // The outputs of both.
};

// If the entry is at another site, this first reads the site that the entry's mirror names, or else
// the home site. No other site can have the value of a row that it finds there. So a wrong guess
// costs time, and never changes the result.
OperatorPointer make_guessed_lookup(GuessedLookupPlan plan);

}  // namespace interlock::sql
