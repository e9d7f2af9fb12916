#include "sql/rewrite/pushdown.h"

#include <algorithm>
#include <iterator>

#include "base/stack_guard.h"
#include "sql/expression/expression_builder.h"
#include "sql/rewrite/decorrelation.h"
#include "sql/rewrite/effects.h"
#include "sql/rewrite/join_order.h"

namespace interlock::sql {
namespace {

using logical::JoinKind;

constexpr int max_substituted_depth = 12;

// Removes the conditions that satisfy `predicate` from `conditions`, and returns them.
Conditions take_conditions(Conditions& conditions,
                           absl::FunctionRef<bool(const Expression&)> predicate) {
  Conditions taken;
  Conditions others;
  for (Expression& condition : conditions) {
    (predicate(condition) ? taken : others).push_back(std::move(condition));
  }
  conditions = std::move(others);
  return taken;
}

// True if two equal values of `type` can differ, as 2.5 and 2.50 do.
bool has_distinguishable_equals(Type type) {
  if (type.is_array()) return has_distinguishable_equals(type.get_element());
  if (type.id == TypeId::numeric || type.id == TypeId::character) return !type.has_modifier();
  return type.id == TypeId::real || type.id == TypeId::double_precision ||
         type.id == TypeId::interval || type.id == TypeId::jsonb || type.id == TypeId::numrange ||
         type.id == TypeId::citext;
}

// True if `expression` may have different results for rows whose columns are equal.
bool distinguishes_equal_rows(const Expression& expression) {
  if (expression.kind == ExpressionKind::column) return has_distinguishable_equals(expression.type);
  const bool only_compares =
      expression.kind == ExpressionKind::is_null ||
      (expression.kind >= ExpressionKind::in_list && expression.kind <= ExpressionKind::in_array);
  return std::ranges::any_of(expression.arguments, [&](const Expression& operand) {
    return !(only_compares && operand.kind == ExpressionKind::column) &&
           distinguishes_equal_rows(operand);
  });
}

// How a condition above a node is expressed in the columns of that node's input.
struct Passage {
  void add_computed(const ComputedColumn& column) {
    Expression value = column.value;
    replace_columns(value, values);
    if (is_volatile(value) || has_subquery(value) || uses_any(value, blocked) ||
        count_nodes(value) > max_inlined_node_count) {
      blocked.insert(column.id);
    } else {
      values[column.id] = std::move(value);
    }
  }

  // Removes the conditions that can pass from `conditions`, and returns them as seen below.
  Conditions take_passing(Conditions& conditions) const {
    Conditions passing = take_conditions(conditions, [&](const Expression& condition) {
      return !is_volatile(condition) && !uses_any(condition, blocked) &&
             !(merges_equal_rows && distinguishes_equal_rows(condition));
    });
    Conditions conjuncts;
    for (Expression& condition : passing) {
      Expression replaced = condition;
      replace_columns(replaced, values);
      // A condition must not keep growing on its way through many nodes.
      if (compute_depth(replaced) > std::max(compute_depth(condition), max_substituted_depth) ||
          count_nodes(replaced) > count_nodes(condition) + max_inlined_node_count) {
        conditions.push_back(std::move(condition));
      } else {
        append_conjuncts(std::move(replaced), conjuncts);
      }
    }
    return conjuncts;
  }

  ColumnSet blocked;  // A condition that uses one of these stays above.
  ColumnValues values;
  bool merges_equal_rows = true;
};

// Returns nullopt if no condition can move below `node`, which has one input.
std::optional<Passage> find_passage(const LogicalNode& node) {
  Passage passage;
  const auto block_all_except = [&](const ColumnIds& columns) {
    passage.blocked = get_output_set(node);
    for (const ColumnId id : columns) passage.blocked.erase(id);
  };
  if (const auto* project = node.get_if<logical::Project>()) {
    for (const ComputedColumn& column : project->columns) passage.add_computed(column);
    passage.merges_equal_rows = false;
  } else if (const auto* group = node.get_if<logical::Group>()) {
    if (group->keys.empty()) return std::nullopt;
    for (const ComputedColumn& key : group->keys) passage.add_computed(key);
    passage.blocked.insert(group->results.begin(), group->results.end());
  } else if (const auto* window = node.get_if<logical::Window>()) {
    block_all_except(window->partition_columns);
  } else if (const auto* unique = node.get_if<logical::Unique>()) {
    block_all_except(unique->columns);
  } else if (node.get_if<logical::Sort>() != nullptr) {
    passage.merges_equal_rows = false;
  } else {
    return std::nullopt;
  }
  return passage;
}

// Makes the inputs of an Append below the Append `node` its own.
void flatten_append(LogicalNode& node) {
  auto& append = *node.get_if<logical::Append>();
  std::vector<LogicalNode> inputs = std::exchange(node.inputs, {});
  std::vector<ColumnIds> input_columns = std::exchange(append.input_columns, {});
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const auto* inner = inputs[index].get_if<logical::Append>();
    if (inner == nullptr || inner->columns != input_columns[index]) {
      node.inputs.push_back(std::move(inputs[index]));
      append.input_columns.push_back(std::move(input_columns[index]));
      continue;
    }
    flatten_append(inputs[index]);
    std::ranges::move(inputs[index].inputs, std::back_inserter(node.inputs));
    std::ranges::copy(inner->input_columns, std::back_inserter(append.input_columns));
  }
}

// Returns count + offset, or NULL for no limit if that might overflow.
Expression compute_needed_row_count(const logical::Limit& limit, const Expression& count) {
  if (!limit.offset) return count;
  const Expression bound = make_constant(Value(std::int64_t{1} << 62), TypeId::bigint);
  const Expression offset = make_coalesce({*limit.offset, make_constant(Value(0), TypeId::bigint)});
  return make_case({make_and({make_call("<", count, bound), make_call("<", offset, bound)}),
                    make_call("+", count, offset), make_constant({}, TypeId::bigint)});
}

// Limits the inputs of `node` that cannot contribute more than their first `count` rows in `order`.
void push_limit(LogicalNode& node, const Expression& count, const std::vector<SortKey>& order) {
  const auto limit_input = [&](LogicalNode& input, std::vector<SortKey> keys) {
    const ColumnSet columns = get_output_set(input);
    if (!std::ranges::all_of(keys, [&](SortKey key) { return columns.contains(key.column); }))
      return;
    if (node.get_if<logical::Project>() != nullptr) return push_limit(input, count, keys);
    push_limit(input, count, keys);
    if (!keys.empty()) input = make_logical_node(logical::Sort{std::move(keys)}, std::move(input));
    input = make_logical_node(logical::Limit{count}, std::move(input));
  };
  const auto* join = node.get_if<logical::Join>();
  if (const auto* append = node.get_if<logical::Append>()) {
    for (std::size_t index = 0; index < node.inputs.size(); ++index) {
      std::vector<SortKey> keys = order;
      for (SortKey& key : keys) {
        const auto position =
            std::ranges::find(append->columns, key.column) - append->columns.begin();
        key.column = append->input_columns[index][position];
      }
      limit_input(node.inputs[index], std::move(keys));
    }
  } else if (node.get_if<logical::Project>() != nullptr ||
             (join != nullptr && join->kind == JoinKind::left)) {
    limit_input(node.inputs.front(), order);
  }
}

class Pushdown {
 public:
  explicit Pushdown(LogicalPlan& plan) : plan_(plan), reference_counts_(plan.subqueries.size()) {
    if (plan.subqueries.empty()) return;
    visit_tree_and_subqueries(plan, plan.root, [&](LogicalNode& node) {
      visit_subquery_expressions(
          node, [&](const Expression& expression) { ++reference_counts_[expression.index]; });
    });
  }

  // Returns `node` under `conditions`.
  LogicalNode rewrite_node(LogicalNode node, Conditions conditions) {
    check_stack_depth();
    if (auto* filter = node.get_if<logical::Filter>()) {
      std::ranges::move(conditions, std::back_inserter(filter->conditions));
      return rewrite_graph(std::move(node.inputs.front()), std::move(filter->conditions));
    }
    if (is_reorderable(node)) return rewrite_graph(std::move(node), std::move(conditions));
    if (node.get_if<logical::Append>() != nullptr) {
      rewrite_append(node, conditions);
    } else if (node.get_if<logical::With>() != nullptr) {
      rewrite_input(node.inputs[0]);
      rewrite_input(node.inputs[1], std::exchange(conditions, {}));
    } else if (const auto passage = conditions.empty() ? std::nullopt : find_passage(node)) {
      rewrite_input(node.inputs.front(), passage->take_passing(conditions));
    } else {
      for (LogicalNode& input : node.inputs) rewrite_input(input);
    }
    if (const auto* limit = node.get_if<logical::Limit>()) push_limit_below(node, *limit);
    return make_filter(std::move(node), std::move(conditions));
  }

 private:
  void rewrite_input(LogicalNode& input, Conditions conditions = {}) {
    input = rewrite_node(std::move(input), std::move(conditions));
  }

  static void push_limit_below(LogicalNode& node, const logical::Limit& limit) {
    if (!limit.count || !limit.tie_columns.empty() || has_volatile_expression(node)) return;
    LogicalNode& input = node.inputs.front();
    const auto* sort = input.get_if<logical::Sort>();
    push_limit(sort != nullptr ? input.inputs.front() : input,
               compute_needed_row_count(limit, *limit.count),
               sort != nullptr ? sort->keys : std::vector<SortKey>());
  }

  void rewrite_append(LogicalNode& node, Conditions& conditions) {
    flatten_append(node);
    const auto& append = *node.get_if<logical::Append>();
    const Conditions shared = take_conditions(conditions, [](const Expression& condition) {
      return !is_volatile(condition) && !has_subquery(condition);
    });
    for (std::size_t index = 0; index < node.inputs.size(); ++index) {
      Conditions copies = shared;
      for (Expression& copy : copies) {
        rewrite_nodes(copy, [&](Expression& expression) {
          const auto column = std::ranges::find(append.columns, expression.index);
          if (expression.kind != ExpressionKind::column || column == append.columns.end()) return;
          expression.index = append.input_columns[index][column - append.columns.begin()];
        });
      }
      rewrite_input(node.inputs[index], std::move(copies));
    }
  }

  LogicalNode rewrite_graph(LogicalNode node, Conditions conditions) {
    // As in PostgreSQL, a condition that no row determines keeps volatile functions from running.
    const auto is_invariant = [](const Expression& condition) {
      return !contains_kind(condition, ExpressionKind::column) && !is_volatile(condition);
    };
    // A subquery is evaluated once, so it is not a volatile expression even if it writes.
    const auto has_effects = [&](const Expression& condition) {
      if (!has_subquery(condition)) return is_volatile(condition);
      LogicalNode use{logical::Filter{{condition}}};
      return is_volatile(condition) || find_effects(plan_, use).is_volatile();
    };
    Conditions gate;
    if (std::ranges::any_of(conditions, is_invariant) &&
        (has_volatile_expression(node) || std::ranges::any_of(conditions, has_effects))) {
      gate = take_conditions(conditions, is_invariant);
    }
    JoinGraph graph{.conditions = std::move(conditions)};
    add_to_graph(std::move(node), graph);
    convert_subqueries_to_joins(plan_, reference_counts_, graph);
    if (graph.inputs.size() > 1) derive_constants(plan_, graph);
    std::ranges::stable_partition(graph.conditions, std::not_fn(has_subquery));
    push_to_inputs(graph);
    convert_semi_joins(plan_, graph);
    return make_gate(order_joins(std::move(graph)), std::move(gate));
  }

  // Gives each input the conditions that need no other one.
  void push_to_inputs(JoinGraph& graph) {
    std::vector<ColumnSet> input_columns;
    ColumnSet all_columns;
    for (const JoinInput& input : graph.inputs) {
      input_columns.push_back(get_output_set(input.node));
      all_columns.insert(input_columns.back().begin(), input_columns.back().end());
    }
    for (std::size_t index = 0; index < graph.inputs.size(); ++index) {
      const auto is_local = [&](const Expression& condition) {
        ColumnSet columns = find_columns(condition);
        absl::erase_if(columns, [&](ColumnId id) { return !all_columns.contains(id); });
        return columns.empty() ? graph.inputs.size() == 1
                               : std::ranges::includes(input_columns[index], columns);
      };
      JoinInput& input = graph.inputs[index];
      rewrite_input(input.node, take_conditions(input.kind == JoinKind::inner ? graph.conditions
                                                                              : input.conditions,
                                                is_local));
    }
  }

  LogicalPlan& plan_;
  std::vector<int> reference_counts_;
};

}  // namespace

void push_conditions_and_limits(LogicalPlan& plan) {
  Pushdown pushdown(plan);
  plan.root = pushdown.rewrite_node(std::move(plan.root), {});
  // A subquery follows those that it contains, and may absorb them.
  for (auto subquery = plan.subqueries.rbegin(); subquery != plan.subqueries.rend(); ++subquery) {
    subquery->query = pushdown.rewrite_node(std::move(subquery->query), {});
  }
}

}  // namespace interlock::sql
