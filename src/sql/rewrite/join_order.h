#pragma once

#include "sql/rewrite/join_graph.h"

namespace interlock::sql {

// Returns the joins of `graph`, in an order that keeps the estimated numbers of rows small. Each
// condition is applied as soon as its columns are available.
LogicalNode order_joins(JoinGraph graph);

}  // namespace interlock::sql
