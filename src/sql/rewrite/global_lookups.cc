#include "sql/rewrite/global_lookups.h"

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "sql/catalog/global_keys.h"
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
      if (condition.arguments[side] == column && !contains_kind(value, ExpressionKind::column) &&
          !is_volatile(value))
        return &value;
    }
  }
  return nullptr;
}

std::optional<Subquery> make_site_lookup(LogicalPlan& plan, const logical::Scan& scan,
                                         const Index& index, const Conditions& conditions) {
  if (!index.is_global() || index.state != IndexState::ready || !index.covers_rows(conditions))
    return std::nullopt;
  std::vector<Expression> values = {make_constant(Value(index.global_site_count), TypeId::integer)};
  for (const Expression& key : index.list_keys(*scan.table)) {
    const Expression* value = find_equal_value(conditions, key);
    if (value == nullptr || has_subquery(*value)) return std::nullopt;
    values.push_back(*value);
  }
  values.front() = make_call(key_site_function_name, values);

  const std::shared_ptr<const Table> table = get_entry_table(*plan.catalog, index);
  const logical::Scan entries{{table, plan.allocate_columns(table->columns.size())}};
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
                  .result = make_column(entries.first_column + values.size(), TypeId::integer)};
}

// Returns the one of `conditions` that is `column IN (...)` or `column = ANY (...)`, or null.
const Expression* find_value_list(const Conditions& conditions, const Expression& column) {
  const auto found = std::ranges::find_if(conditions, [&](const Expression& condition) {
    return (condition.kind == ExpressionKind::in_list ||
            condition.kind == ExpressionKind::in_array) &&
           condition.arguments.front() == column && !is_volatile(condition) &&
           !has_subquery(condition) &&
           std::ranges::none_of(condition.arguments | std::views::drop(1),
                                [](const Expression& value) {
                                  return contains_kind(value, ExpressionKind::column);
                                });
  });
  return found == conditions.end() ? nullptr : &*found;
}

// Returns a subquery for the site of all rows in a list of keys. Its value is NULL unless that is
// one site, and `home_site` has all their entries, as it does for the identity values that it has
// handed out. Asking other sites for entries would take as long as asking them for the rows.
std::optional<Subquery> make_list_lookup(LogicalPlan& plan, const logical::Scan& scan,
                                         const Index& index, const Conditions& conditions,
                                         Expression home_site) {
  if (!index.is_global() || index.global_site_count == 1 || index.state != IndexState::ready ||
      !index.is_plain() || index.columns.size() != 1 ||
      scan.table->columns[index.columns.front()].identity == Identity::none) {
    return std::nullopt;
  }
  const Expression* list = find_value_list(conditions, index.list_keys(*scan.table).front());
  if (list == nullptr) return std::nullopt;

  // The columns of an entry are its own site, the key, and the site of the row.
  const std::shared_ptr<const Table> table = get_entry_table(*plan.catalog, index);
  const logical::Scan entries{{table, plan.allocate_columns(table->columns.size())}};
  const auto get_entry_column = [&](std::uint32_t position) {
    return make_column(entries.first_column + position, table->columns[position].type);
  };
  Conditions filter = {make_call("=", get_entry_column(0), std::move(home_site)), *list};
  filter.back().arguments.front() = get_entry_column(1);

  logical::Group group;
  const auto add_aggregate = [&](std::string_view name) {
    group.aggregates.push_back(make_aggregate(name, {get_entry_column(2)}));
    return make_column(group.results.emplace_back(plan.allocate_columns()),
                       group.aggregates.back().type);
  };
  const Expression entry_count = add_aggregate("count");
  const Expression first_site = add_aggregate("min");
  const Expression last_site = add_aggregate("max");
  const Expression key_count =
      list->kind == ExpressionKind::in_array
          ? make_call("cardinality", {list->arguments.back()})
          : make_constant(Value(list->arguments.size() - 1), TypeId::bigint);
  return Subquery{.query = make_logical_node(
                      std::move(group), make_filter(make_logical_node(entries), std::move(filter))),
                  .result = make_case({make_and({make_call("=", entry_count, key_count),
                                                 make_call("=", first_site, last_site)}),
                                       first_site, make_constant(Value(), first_site.type)})};
}

}  // namespace

void route_by_global_keys(LogicalPlan& plan, const SessionFunction* home_site_function) {
  std::vector<Subquery> lookups;
  const auto refer_to_next_lookup = [&] {
    return Expression{ExpressionKind::subquery, TypeId::integer,
                      static_cast<std::uint32_t>(plan.subqueries.size() + lookups.size())};
  };
  std::vector<LogicalNode*> filters;
  std::size_t scan_count = 0;
  visit_tree_and_subqueries(plan, plan.root, [&](LogicalNode& node) {
    scan_count += node.get_if<logical::Scan>() != nullptr ? 1 : 0;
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
    const std::size_t condition_count = conditions.size();
    for (const Index& index : scan.table->indexes) {
      std::optional<Subquery> lookup = make_site_lookup(plan, scan, index, local_conditions);
      if (!lookup) continue;
      conditions.push_back(make_call("=", site, refer_to_next_lookup()));
      lookups.push_back(std::move(*lookup));
      break;
    }
    // Only the gateway knows the home site, so the lookup would keep a join from running at a site.
    if (conditions.size() > condition_count || scan_count > 1 || home_site_function == nullptr)
      continue;
    for (const Index& index : scan.table->indexes) {
      std::optional<Subquery> lookup =
          make_list_lookup(plan, scan, index, local_conditions, refer_to_next_lookup());
      if (!lookup) continue;
      lookups.push_back(
          {.use = SubqueryUse::session_function, .function = home_site_function, .is_call = true});
      conditions.push_back(make_call("=", site, make_coalesce({refer_to_next_lookup(), site})));
      lookups.push_back(std::move(*lookup));
      break;
    }
  }
  std::ranges::move(lookups, std::back_inserter(plan.subqueries));
}

}  // namespace interlock::sql
