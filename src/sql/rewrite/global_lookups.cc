#include "sql/rewrite/global_lookups.h"

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "sql/catalog/global_keys.h"
#include "sql/expression/equivalence.h"
#include "sql/expression/expression_builder.h"
#include "sql/expression/key_site.h"
#include "sql/logical/node_builder.h"
#include "sql/rewrite/effects.h"

namespace interlock::sql {
namespace {

// Returns what one of `conditions` equates `column` with, or null.
const Expression* find_equal_value(const Conditions& conditions, const Expression& column) {
  for (const Expression& condition : conditions) {
    for (std::size_t side = 0; condition.kind == ExpressionKind::equal && side < 2; ++side) {
      const Expression& value = condition.arguments[1 - side];
      if (are_equal_expressions(condition.arguments[side], column) &&
          !contains_kind(value, ExpressionKind::column) && !is_volatile(value))
        return &value;
    }
  }
  return nullptr;
}

std::optional<Subquery> make_site_lookup(LogicalPlan& plan, const logical::Scan& scan,
                                         const Index& index, const Conditions& conditions) {
  if (!index.is_global() || index.state != IndexState::ready || !index.is_searchable() ||
      !index.covers_rows(conditions))
    return std::nullopt;
  std::vector<Expression> values = {make_constant(Value(index.global_site_count), TypeId::integer)};
  for (const Expression& key : index.list_keys(*scan.table)) {
    const Expression* value = find_equal_value(conditions, key);
    if (value == nullptr || has_subquery(*value)) return std::nullopt;
    values.push_back(*value);
  }
  values.front() = make_call(key_site_function_name, values);

  const std::shared_ptr<const Table> table = get_entry_table(*plan.catalog, index);
  logical::Scan entries{{table, plan.allocate_columns(table->columns.size())}};
  entries.statement_index = scan.statement_index;
  entries.needs_later_writes = scan.needs_later_writes;
  Conditions equalities;
  for (Expression& value : values) {
    const std::size_t position = equalities.size();
    equalities.push_back(
        {.kind = ExpressionKind::equal,
         .type = TypeId::boolean,
         .arguments = {make_column(entries.first_column + position, table->columns[position].type),
                       std::move(value)}});
  }
  return Subquery{.query = make_filter(make_logical_node(entries), std::move(equalities)),
                  .result = make_column(entries.first_column + values.size(), TypeId::integer),
                  .is_site_lookup = true};
}

}  // namespace

void route_by_global_keys(LogicalPlan& plan) {
  std::vector<Subquery> lookups;
  std::vector<LogicalNode*> filters;
  visit_tree_and_subqueries(plan, plan.root, [&](LogicalNode& node) {
    auto* filter = node.get_if<logical::Filter>();
    const auto* scan = filter != nullptr && !node.inputs.empty()
                           ? node.inputs[0].get_if<logical::Scan>()
                           : nullptr;
    if (scan != nullptr && scan->lock_wait == LockWait::wait &&
        std::ranges::any_of(scan->table->indexes, &Index::is_global))
      filters.push_back(&node);
  });
  for (LogicalNode* node : filters) {
    const logical::Scan& scan = *node->inputs[0].get_if<logical::Scan>();
    Conditions& conditions = node->get_if<logical::Filter>()->conditions;
    Conditions local_conditions;
    for (const Expression& condition : conditions) {
      if (!std::ranges::all_of(find_columns(condition),
                               [&](ColumnId column) { return scan.contains(column); }))
        continue;
      move_columns(local_conditions.emplace_back(condition), scan, 0);
    }
    const std::uint32_t site_position = scan.table->get_primary_key().columns.front();
    const Expression site =
        make_column(scan.first_column + site_position, scan.table->columns[site_position].type);
    if (std::ranges::any_of(conditions, [&](const Expression& condition) {
          return uses_any(condition, {site.index});
        }))
      continue;
    for (const Index& index : scan.table->indexes) {
      std::optional<Subquery> lookup = make_site_lookup(plan, scan, index, local_conditions);
      if (!lookup) continue;
      conditions.push_back(
          make_call("=", site,
                    {ExpressionKind::subquery, TypeId::integer,
                     static_cast<std::uint32_t>(plan.subqueries.size() + lookups.size())}));
      lookups.push_back(std::move(*lookup));
      break;
    }
  }
  std::ranges::move(lookups, std::back_inserter(plan.subqueries));
}

}  // namespace interlock::sql
