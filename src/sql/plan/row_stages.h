#pragma once

#include <cstdint>
#include <vector>

#include "sql/bind/bound_statement.h"
#include "sql/plan/plan_node.h"

// The steps that transform rows on the gateway. A step with nothing to do returns `input`.
namespace interlock::sql {

PlanPointer add_filter(PlanPointer input, std::vector<Expression> conditions);
PlanPointer add_projection(PlanPointer input, std::size_t input_column_count,
                           std::vector<Expression> outputs);
// If `is_partial`, the input rows are the partial aggregates of sites.
PlanPointer add_aggregation(PlanPointer input, std::vector<Expression> group_keys,
                            std::vector<Aggregate> aggregates, bool is_partial);
PlanPointer add_distinct(PlanPointer input);
PlanPointer add_sort(PlanPointer input, std::vector<SortKey> sort_keys);
PlanPointer add_limit(PlanPointer input, RowLimit limit);

// The positions [begin, end) of the rows that a RowLimit keeps.
struct RowRange {
  std::uint64_t begin = 0;
  std::uint64_t end = no_row_limit;
};

// Throws Error for a negative count or offset.
RowRange evaluate_limit(const RowLimit& limit, const Execution& execution);

// Appends to `key` an encoding that is equal for rows whose values are not distinct.
void append_row_key(std::string& key, std::span<const Value> row);

}  // namespace interlock::sql
