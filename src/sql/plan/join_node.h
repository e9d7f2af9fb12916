#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "sql/plan/plan_node.h"
#include "sql/plan/table_access.h"

namespace interlock::sql {

// A hash join on the gateway. Its rows have the left input's columns, then the right input's.
struct JoinPlan {
  PlanPointer outer;
  // Exactly one of these. A look-up reads only the keys that the outer rows name, in a later round.
  PlanPointer inner;
  std::unique_ptr<const TableAccess> inner_lookup;

  // Pairs that must be equal, each over the row of its own input.
  std::vector<Expression> outer_keys;
  std::vector<Expression> inner_keys;
  std::vector<Expression> conditions;  // Over the joined row.
  std::uint32_t inner_column_count = 0;
  bool is_left_join = false;
  bool is_outer_right = false;  // The outer input is the right one. Not for a left join.
};

PlanPointer make_join_node(JoinPlan plan);

}  // namespace interlock::sql
