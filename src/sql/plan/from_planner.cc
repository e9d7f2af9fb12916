#include "sql/plan/from_planner.h"

#include "sql/expression/expression_builder.h"
#include "sql/plan/join_node.h"
#include "sql/plan/planner.h"
#include "sql/plan/row_sources.h"
#include "sql/plan/row_stages.h"
#include "sql/plan/table_access.h"

namespace interlock::sql {
namespace {

using Conditions = std::vector<Expression>;

// True if `expression` can be evaluated once for each row of `item` alone.
bool is_local_to(const Expression& expression, const FromItem& item) {
  bool is_local = !is_volatile(expression);
  visit_nodes(expression, [&](const Expression& node) {
    is_local &=
        node.kind != ExpressionKind::column || node.index - item.first_column < item.column_count;
  });
  return is_local;
}

// Renumbers the columns of `expressions` from the first column of `item`.
Conditions localize_columns(Conditions expressions, const FromItem& item) {
  for (Expression& expression : expressions) {
    rewrite_nodes(expression, [&](Expression& node) {
      if (node.kind == ExpressionKind::column) node.index -= item.first_column;
    });
  }
  return expressions;
}

void move_local_conditions(Conditions& from, const FromItem& item, Conditions& to) {
  const auto local = std::ranges::stable_partition(
      from, [&](const Expression& condition) { return !is_local_to(condition, item); });
  std::ranges::move(local, std::back_inserter(to));
  from.erase(local.begin(), local.end());
}

// One input of a join.
struct JoinInput {
  FromItem item;
  Conditions conditions;
  Conditions keys;  // With localized columns.
};

// Returns the path by which `input` would be read alone, or by the keys of `outer` if not null.
// Returns nullopt unless `input` is a table.
std::optional<AccessPath> find_path(const JoinInput& input, const JoinInput* outer) {
  const auto* table = std::get_if<BoundTable>(&input.item.source);
  if (table == nullptr) return std::nullopt;
  AccessRequest request{table->table, localize_columns(input.conditions, input.item)};
  for (std::size_t index = 0; outer != nullptr && index < input.keys.size(); ++index) {
    if (auto condition =
            make_key_condition(input.keys[index], ExpressionKind::equal, {outer->keys[index]})) {
      request.lookup_conditions.push_back(std::move(*condition));
    }
  }
  return choose_access_path(std::move(request));
}

// Returns the path of a look-up into `inner`, if that reads less than a scan does.
std::optional<AccessPath> find_lookup_path(const JoinInput& inner, const JoinInput& outer) {
  std::optional<AccessPath> path = find_path(inner, &outer);
  if (path && path->score <= find_path(inner, nullptr)->score) path.reset();
  return path;
}

// True if an inner join should read `right` first, and look up its matches in `left`.
bool should_start_with_right(const JoinInput& left, const JoinInput& right) {
  if (!find_lookup_path(left, right)) return false;
  const std::optional<AccessPath> right_path = find_path(right, nullptr);
  if (!right_path) return true;
  return std::pair(right_path->score, !right.conditions.empty()) >
             std::pair(find_path(left, nullptr)->score, !left.conditions.empty()) ||
         (left.conditions.empty() && !find_lookup_path(right, left));
}

class FromPlanner {
 public:
  explicit FromPlanner(const std::vector<bool>& is_used) : is_used_(is_used) {}

  PlanPointer plan_item(FromItem item, Conditions conditions) const {
    if (std::holds_alternative<BoundJoin>(item.source)) {
      return plan_join(std::move(item), std::move(conditions));
    }
    conditions = localize_columns(std::move(conditions), item);
    if (const auto* table = std::get_if<BoundTable>(&item.source)) {
      return plan_table(item, choose_access_path({table->table, std::move(conditions)}));
    }
    PlanPointer source;
    if (auto* series = std::get_if<BoundSeries>(&item.source)) {
      source = plan_series(std::move(*series));
    } else if (const auto* table = std::get_if<const VirtualTable*>(&item.source)) {
      source = plan_virtual_table(**table);
    } else {
      source = plan_statement(*std::get<BoundStatementPointer>(item.source));
    }
    return add_filter(std::move(source), std::move(conditions));
  }

 private:
  std::unique_ptr<const TableAccess> plan_table(const FromItem& item, AccessPath path) const {
    const auto& source = std::get<BoundTable>(item.source);
    ProgramDefinition definition{.is_for_update = source.is_for_update};
    for (std::uint32_t column = 0; column < item.column_count; ++column) {
      const Type type = source.table->columns[column].type;
      definition.outputs.push_back(is_used_[item.first_column + column] ? make_column(column, type)
                                                                        : make_constant({}, type));
    }
    return std::make_unique<TableAccess>(std::move(path), std::move(definition));
  }

  PlanPointer plan_join(FromItem item, Conditions conditions) const {
    auto& join = std::get<BoundJoin>(item.source);
    JoinInput outer{std::move(join.inputs[0])};
    JoinInput inner{std::move(join.inputs[1])};
    // In a left join, ON cannot remove a left row, and WHERE sees the rows that NULLs complete.
    if (join.is_left_join) {
      move_local_conditions(conditions, outer.item, outer.conditions);
    } else {
      std::ranges::move(std::exchange(conditions, {}), std::back_inserter(join.conditions));
      move_local_conditions(join.conditions, outer.item, outer.conditions);
    }
    move_local_conditions(join.conditions, inner.item, inner.conditions);
    extract_keys(join.conditions, outer, inner);

    JoinPlan plan{.conditions = localize_columns(std::move(join.conditions), item),
                  .is_left_join = join.is_left_join,
                  .is_outer_right = !join.is_left_join && should_start_with_right(outer, inner)};
    if (plan.is_outer_right) std::swap(outer, inner);
    plan.inner_column_count = inner.item.column_count;
    if (std::optional<AccessPath> path = find_lookup_path(inner, outer)) {
      plan.inner_lookup = plan_table(inner.item, std::move(*path));
    } else {
      plan.inner = plan_item(std::move(inner.item), std::move(inner.conditions));
    }
    plan.outer = plan_item(std::move(outer.item), std::move(outer.conditions));
    plan.outer_keys = std::move(outer.keys);
    plan.inner_keys = std::move(inner.keys);
    return add_filter(make_join_node(std::move(plan)),
                      localize_columns(std::move(conditions), item));
  }

  // Moves the equalities between the two inputs from `conditions` to their keys.
  static void extract_keys(Conditions& conditions, JoinInput& left, JoinInput& right) {
    std::erase_if(conditions, [&](const Expression& condition) {
      for (std::size_t side = 0; condition.kind == ExpressionKind::equal && side < 2; ++side) {
        if (is_local_to(condition.arguments[side], left.item) &&
            is_local_to(condition.arguments[1 - side], right.item)) {
          left.keys.push_back(condition.arguments[side]);
          right.keys.push_back(condition.arguments[1 - side]);
          return true;
        }
      }
      return false;
    });
    left.keys = localize_columns(std::move(left.keys), left.item);
    right.keys = localize_columns(std::move(right.keys), right.item);
  }

  const std::vector<bool>& is_used_;
};

}  // namespace

PlanPointer plan_from(FromItem item, std::vector<Expression> conditions,
                      const std::vector<bool>& is_used) {
  return FromPlanner(is_used).plan_item(std::move(item), std::move(conditions));
}

}  // namespace interlock::sql
