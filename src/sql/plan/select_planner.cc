#include "sql/plan/select_planner.h"

#include "sql/expression/expression_builder.h"
#include "sql/plan/correlated_subqueries.h"
#include "sql/plan/from_planner.h"
#include "sql/plan/row_sources.h"
#include "sql/plan/row_stages.h"
#include "sql/plan/table_access.h"

namespace interlock::sql {
namespace {

void mark_columns(std::span<const Expression> expressions, std::vector<bool>& is_used) {
  for (const Expression& expression : expressions) {
    visit_nodes(expression, [&](const Expression& node) {
      if (node.kind == ExpressionKind::column) is_used[node.index] = true;
    });
  }
}

void mark_join_columns(const FromItem& item, std::vector<bool>& is_used) {
  if (const auto* join = std::get_if<BoundJoin>(&item.source)) {
    mark_columns(join->conditions, is_used);
    for (const FromItem& input : join->inputs) mark_join_columns(input, is_used);
  }
}

bool uses_column_from(const Expression& expression, std::uint32_t first_column) {
  if (expression.kind == ExpressionKind::column) return expression.index >= first_column;
  return std::ranges::any_of(expression.arguments, [&](const Expression& argument) {
    return uses_column_from(argument, first_column);
  });
}

std::size_t count_input_columns(const BoundSelect& select) {
  return (select.from ? select.from->column_count : 0) + select.correlated.subqueries.size();
}

std::vector<bool> find_used_columns(const BoundSelect& select) {
  std::vector<bool> is_used(count_input_columns(select));
  mark_join_columns(*select.from, is_used);
  mark_columns(select.conditions, is_used);
  mark_columns(select.is_aggregate ? select.group_keys : select.outputs, is_used);
  for (const Aggregate& aggregate : select.aggregates) {
    mark_columns({&aggregate.argument, 1}, is_used);
  }
  for (const CorrelatedSubquery& subquery : select.correlated.subqueries) {
    for (const OuterReference& outer : subquery.outer_references) is_used[outer.column] = true;
    if (subquery.test) mark_columns({&*subquery.test, 1}, is_used);
  }
  return is_used;
}

// Plans the rows that FROM and WHERE produce.
PlanPointer plan_input_rows(BoundSelect& select) {
  if (!select.from) return add_filter(plan_values({.rows = {{}}}), std::move(select.conditions));
  const std::vector<bool> is_used = find_used_columns(select);
  std::vector<Expression> from_conditions;
  std::vector<Expression> correlated_conditions;
  for (Expression& condition : select.conditions) {
    const bool is_correlated = uses_column_from(condition, select.from->column_count);
    (is_correlated ? correlated_conditions : from_conditions).push_back(std::move(condition));
  }
  PlanPointer plan = plan_from(std::move(*select.from), std::move(from_conditions), is_used);
  plan = add_correlated_subqueries(std::move(plan), std::move(select.correlated.subqueries));
  return add_filter(std::move(plan), std::move(correlated_conditions));
}

// Returns the sort keys as columns of the table, or nothing if one of them is computed.
std::vector<SortKey> get_column_order(const BoundSelect& select) {
  std::vector<SortKey> order = select.sort_keys;
  for (SortKey& key : order) {
    if (select.outputs[key.column].kind != ExpressionKind::column) return {};
    key.column = select.outputs[key.column].index;
  }
  return order;
}

bool is_stable(const std::optional<Expression>& expression) {
  return !expression || !is_volatile(*expression);
}

// Each site filters and computes the outputs. With a LIMIT it also sorts, or reads an index in
// order.
PlanPointer plan_outputs_at_sites(BoundSelect& select, const BoundTable& source) {
  const bool has_site_limit = select.limit.count && !select.is_distinct &&
                              is_stable(select.limit.count) && is_stable(select.limit.offset);
  AccessRequest request{source.table, std::move(select.conditions)};
  if (has_site_limit) request.order = get_column_order(select);
  AccessPath path = choose_access_path(std::move(request));

  ProgramDefinition definition{.is_for_update = source.is_for_update, .outputs = select.outputs};
  if (path.is_ordered) {
    definition.is_descending = select.sort_keys.back().is_descending;
  } else if (has_site_limit) {
    definition.sort_keys = select.sort_keys;
  }
  return std::make_unique<TableAccess>(std::move(path), std::move(definition),
                                       has_site_limit ? select.limit : RowLimit{});
}

PlanPointer plan_groups(BoundSelect& select, const BoundTable* source) {
  const bool is_partial =
      source != nullptr && std::ranges::none_of(select.aggregates, &Aggregate::is_distinct);
  PlanPointer input = is_partial
                          ? std::make_unique<TableAccess>(
                                choose_access_path({source->table, std::move(select.conditions)}),
                                ProgramDefinition{.outputs = select.group_keys,
                                                  .is_aggregate = true,
                                                  .aggregates = select.aggregates})
                          : plan_input_rows(select);
  return add_filter(
      add_aggregation(std::move(input), select.group_keys, select.aggregates, is_partial),
      std::move(select.having));
}

// SELECT DISTINCT is GROUP BY on every output, which the sites can compute.
void convert_distinct_to_grouping(BoundSelect& select) {
  select.is_distinct = false;
  select.is_aggregate = true;
  for (std::uint32_t index = 0; index < select.outputs.size(); ++index) {
    Expression column = make_column(index, select.outputs[index].type);
    select.group_keys.push_back(std::exchange(select.outputs[index], std::move(column)));
  }
}

PlanPointer plan_outputs(BoundSelect& select) {
  const bool can_run_at_sites = select.from && select.correlated.subqueries.empty();
  const BoundTable* source =
      can_run_at_sites ? std::get_if<BoundTable>(&select.from->source) : nullptr;
  if (select.is_distinct && !select.is_aggregate) convert_distinct_to_grouping(select);
  if (select.is_aggregate) {
    return add_projection(plan_groups(select, source),
                          select.group_keys.size() + select.aggregates.size(), select.outputs);
  }
  if (source != nullptr) return plan_outputs_at_sites(select, *source);
  if (!select.from && select.conditions.empty()) return plan_values({.rows = {select.outputs}});
  const std::size_t input_column_count = count_input_columns(select);
  return add_projection(plan_input_rows(select), input_column_count, select.outputs);
}

// True if there are correlated subqueries, and only the rows that LIMIT keeps need them.
bool can_limit_before_subqueries(const BoundSelect& select) {
  if (select.correlated.subqueries.empty() || !select.limit.count || select.is_aggregate ||
      select.is_distinct) {
    return false;
  }
  const auto must_precede_limit = [&](const Expression& expression) {
    return uses_column_from(expression, select.from->column_count) || is_volatile(expression);
  };
  return std::ranges::none_of(select.conditions, must_precede_limit) &&
         std::ranges::none_of(select.sort_keys, [&](const SortKey& key) {
           return must_precede_limit(select.outputs[key.column]);
         });
}

PlanPointer plan_limit_before_subqueries(BoundSelect select, std::size_t column_count) {
  const std::size_t from_column_count = select.from->column_count;
  const std::vector<bool> is_used = find_used_columns(select);
  std::vector<CorrelatedSubquery> subqueries = std::exchange(select.correlated.subqueries, {});
  std::vector<Expression> outputs = std::exchange(select.outputs, {});
  // These values are only passed on, so their types do not matter.
  for (std::uint32_t column = 0; column < from_column_count; ++column) {
    select.outputs.push_back(is_used[column] ? make_column(column, {}) : make_constant({}, {}));
  }
  for (SortKey& key : select.sort_keys) {
    select.outputs.push_back(outputs[key.column]);
    key.column = select.outputs.size() - 1;
  }
  outputs.resize(column_count);
  PlanPointer plan = add_correlated_subqueries(plan_select(std::move(select), from_column_count),
                                               std::move(subqueries));
  return add_projection(std::move(plan), is_used.size(), std::move(outputs));
}

}  // namespace

PlanPointer plan_select(BoundSelect select, std::size_t column_count) {
  if (can_limit_before_subqueries(select))
    return plan_limit_before_subqueries(std::move(select), column_count);
  PlanPointer plan = plan_outputs(select);
  if (select.is_distinct) plan = add_distinct(std::move(plan));
  plan = add_limit(add_sort(std::move(plan), std::move(select.sort_keys)), std::move(select.limit));
  std::vector<Expression> result_columns;
  result_columns.reserve(column_count);
  for (std::uint32_t index = 0; index < column_count; ++index) {
    result_columns.push_back(make_column(index, select.outputs[index].type));
  }
  return add_projection(std::move(plan), select.outputs.size(), std::move(result_columns));
}

}  // namespace interlock::sql
