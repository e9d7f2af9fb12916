#pragma once

#include <optional>
#include <vector>

#include "sql/logical/node_builder.h"

// A cursor's query must not see the later writes of its transaction, but its VOLATILE routines
// must, and its side effects happen only for the rows that are fetched. Such expressions are
// *lazy*. They run above a buffer (cursor_buffer.h), and the query's own reads below it.
namespace interlock::sql {

// Who reads the tables, system tables and common tables of a tree.
struct ReadKinds {
  bool has_query_read = false;    // The query itself or a STABLE routine, or it locks rows.
  bool has_routine_read = false;  // A VOLATILE routine.
};

ReadKinds classify_reads(const LogicalPlan& plan, const LogicalNode& tree);
ReadKinds classify_reads(const LogicalPlan& plan, const Expression& expression);

// Adjacent Filter, Project and Limit nodes, from `top` down to the lowest one with a lazy
// expression. Their query reads have no side effects, and use no column that these nodes compute.
struct LazyPipeline {
  const LogicalNode* top = nullptr;
  const LogicalNode* bottom = nullptr;
};

// Returns nullopt if no lazy expression of `plan` can be above all of its query reads.
std::optional<LazyPipeline> find_lazy_pipeline(const LogicalPlan& plan);

// Removes from `conditions`, those of a Filter above `input`, the ones that can be tested below the
// buffer, and returns them.
Conditions take_early_conditions(const LogicalPlan& plan, Conditions& conditions,
                                 const LogicalNode& input);

// Visits the outermost subqueries of `expression` that make a query read themselves, and tells
// whether its evaluation may skip them.
void visit_query_reads(const LogicalPlan& plan, Expression& expression, bool is_conditional,
                       absl::FunctionRef<void(Expression&, bool is_conditional)> visitor);

}  // namespace interlock::sql
