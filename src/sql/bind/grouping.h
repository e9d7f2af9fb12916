#pragma once

#include <span>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/expression/aggregate.h"

namespace interlock::sql {

// A call of GROUPING().
struct GroupingCall {
  ColumnId result = 0;
  std::vector<Expression> arguments;
};

using GroupingSet = std::vector<std::size_t>;  // Indexes into Aggregation::keys.

// What one SELECT collects for its Group node. All expressions are over the columns of FROM.
struct Aggregation {
  // True if `expression` uses one of `results` or `grouping_calls`.
  bool is_used_by(const Expression& expression) const;

  std::vector<Aggregate> aggregates;
  ColumnIds results;  // One for each of `aggregates`.
  std::vector<GroupingCall> grouping_calls;
  std::vector<Expression> keys;
  std::vector<GroupingSet> sets;  // Empty without GROUP BY.
};

// Returns the grouping sets that the items of GROUP BY stand for. `bind_key` returns the index of
// an expression in Aggregation::keys. Throws Error.
std::vector<GroupingSet> expand_grouping_sets(NodeList items, bool is_distinct,
                                              absl::FunctionRef<std::size_t(const Node&)> bind_key);

// Groups the rows of `input`, and rewrites `expressions` to use the keys instead of the columns of
// `input`. A column of a table whose primary key is grouped becomes a key too. Throws Error for any
// other ungrouped column.
LogicalNode group_rows(BindContext& context, LogicalNode input, const Scope& scope,
                       Aggregation aggregation, std::span<Expression* const> expressions);

// Keeps one of each set of rows that are equal in `values`, which it replaces with new columns.
LogicalNode remove_duplicates(BindContext& context, LogicalNode input,
                              std::span<Expression> values);

}  // namespace interlock::sql
