#pragma once

#include <span>

#include "sql/rewrite/join_graph.h"

namespace interlock::sql {

// Replaces conditions of the forms EXISTS, NOT EXISTS and IN with semi and anti joins.
// `reference_counts` has the number of expressions that refer to each subquery of `plan`.
void convert_subqueries_to_joins(LogicalPlan& plan, std::span<const int> reference_counts,
                                 JoinGraph& graph);

// Turns a semi join into an inner join with the distinct keys of its right input, if looking up
// those keys in another input costs less than reading that input.
void convert_semi_joins(LogicalPlan& plan, JoinGraph& graph);

}  // namespace interlock::sql
