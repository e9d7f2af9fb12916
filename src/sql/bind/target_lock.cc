#include "sql/bind/target_lock.h"

#include <algorithm>
#include <utility>

#include "sql/execute/update_plan.h"
#include "sql/logical/node_builder.h"

namespace interlock::sql {
namespace {

kv::ColumnMask get_column_mask(const TableColumns& table, ColumnId column) {
  return table.contains(column) ? kv::ColumnMask::from_column(column - table.first_column)
                                : kv::ColumnMask();
}

bool can_run_at_site(const Expression& expression) {
  return !contains_kind(expression, ExpressionKind::subquery) && !is_volatile(expression);
}

// Without a join, the site that scans the table tests all conditions anyway.
void move_counter_conditions(LogicalNode& write) {
  auto& modify = *write.get_if<logical::Modify>();
  LogicalNode& input = write.inputs[0];
  auto* filter = input.get_if<logical::Filter>();
  if (filter == nullptr || input.inputs[0].get_if<logical::Join>() == nullptr ||
      !std::ranges::all_of(modify.assignments, can_run_at_site, &Assignment::value)) {
    return;
  }
  const kv::ColumnMask counters = estimate_update_access(modify).adds;
  const auto is_counter = [&](ColumnId column) {
    return counters.intersects(get_column_mask(modify, column));
  };
  std::vector<Expression> kept_conditions;
  for (Expression& condition : filter->conditions) {
    const bool is_moved =
        can_run_at_site(condition) && std::ranges::any_of(find_columns(condition), is_counter);
    (is_moved ? modify.conditions : kept_conditions).push_back(std::move(condition));
  }
  input = make_filter(std::move(input.inputs[0]), std::move(kept_conditions));
}

}  // namespace

void relax_target_lock(LogicalNode& write) {
  if (const kv::Access access = estimate_update_access(*write.get_if<logical::Modify>());
      access.conflicts_with(access))
    return;
  LogicalNode relaxed = write;
  move_counter_conditions(relaxed);
  const auto& modify = *relaxed.get_if<logical::Modify>();
  kv::Access access = estimate_update_access(modify);
  visit_tree(relaxed.inputs[0], [&](LogicalNode& node) {
    auto* scan = node.get_if<logical::Scan>();
    if (scan != nullptr && scan->first_column == modify.first_column) scan->is_for_update = false;
    visit_expressions(node, [&](Expression& expression) {
      for (const ColumnId column : find_columns(expression))
        access.reads |= get_column_mask(modify, column);
    });
  });
  if (!access.conflicts_with(access)) write = std::move(relaxed);
}

}  // namespace interlock::sql
