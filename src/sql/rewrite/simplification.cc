#include "sql/rewrite/simplification.h"

#include <algorithm>

#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"
#include "sql/rewrite/effects.h"

namespace interlock::sql {
namespace {

using Kind = ExpressionKind;

// Comparing the conjuncts of an OR's alternatives takes quadratic time.
constexpr std::size_t max_factored_conjunct_count = 32;

std::optional<Kind> find_opposite(Kind kind) {
  constexpr std::pair<Kind, Kind> opposites[] = {{Kind::equal, Kind::not_equal},
                                                 {Kind::less, Kind::greater_or_equal},
                                                 {Kind::greater, Kind::less_or_equal},
                                                 {Kind::logical_and, Kind::logical_or}};
  for (const auto& [first, second] : opposites) {
    if (kind == first || kind == second) return kind == first ? second : first;
  }
  return std::nullopt;
}

Expression negate_condition(Expression condition) {
  if (condition.kind == Kind::logical_not) return std::move(condition.arguments.front());
  const std::optional<Kind> opposite = find_opposite(condition.kind);
  if (!opposite) return make_not(std::move(condition));
  condition.kind = *opposite;
  if (condition.kind == Kind::logical_and || condition.kind == Kind::logical_or) {
    for (Expression& operand : condition.arguments) operand = negate_condition(std::move(operand));
  }
  return condition;
}

void simplify_node(Expression& node) {
  const bool is_strict = (node.kind == Kind::call && node.function->is_strict) ||
                         (node.kind >= Kind::equal && node.kind <= Kind::greater_or_equal);
  const auto is_null = [](const Expression& operand) {
    return operand.kind == Kind::constant && operand.value.is_null();
  };
  if (is_strict && std::ranges::any_of(node.arguments, is_null)) {
    node = make_constant({}, node.type);
  } else if (node.kind == Kind::logical_and || node.kind == Kind::logical_or) {
    const bool deciding_value = node.kind == Kind::logical_or;
    const auto decides_result = [&](const Expression& operand) {
      return operand.kind == Kind::constant && !operand.value.is_null() &&
             operand.value.is_true() == deciding_value;
    };
    if (std::ranges::any_of(node.arguments, decides_result))
      node = make_constant(Value(deciding_value), node.type);
  } else if (node.kind == Kind::cast && is_interval_output(node.arguments[0].type, node.type)) {
    // A statement's cast follows IntervalStyle, as concat_ws() does. That of an index or generated
    // column must not, and is not part of the plan.
    const Expression empty = make_constant(Value(std::string()), TypeId::text);
    Expression text = make_call("concat_ws", empty, std::move(node.arguments[0]));
    node.arguments[0] = make_call("nullif", std::move(text), empty);
    if (node.type.is_array()) {
      node.arguments[0] =
          make_cast(std::move(node.arguments[0]), TypeId::text_array, CastContext::explicit_cast);
    }
  } else if (node.kind == Kind::logical_not) {
    node = negate_condition(std::move(node.arguments.front()));
  }
}

// Appends (a AND b) OR (a AND c) as a and b OR c.
void append_factored(Expression condition, Conditions& conjuncts) {
  if (condition.kind != Kind::logical_or || condition.arguments.size() < 2 ||
      is_volatile(condition)) {
    return conjuncts.push_back(std::move(condition));
  }
  std::vector<Conditions> alternatives;
  for (const Expression& operand : condition.arguments) {
    append_conjuncts(operand, alternatives.emplace_back());
  }
  Conditions common = alternatives.front();
  common.resize(std::min(common.size(), max_factored_conjunct_count));
  std::erase_if(common, [&](const Expression& conjunct) {
    return std::ranges::any_of(alternatives, [&](const Conditions& alternative) {
      return std::ranges::count(alternative, conjunct) == 0;
    });
  });
  if (common.empty()) return conjuncts.push_back(std::move(condition));
  conjuncts.insert(conjuncts.end(), common.begin(), common.end());
  condition.arguments.clear();
  for (Conditions& alternative : alternatives) {
    for (const Expression& conjunct : common) std::erase(alternative, conjunct);
    if (alternative.empty()) return;
    condition.arguments.push_back(make_and(std::move(alternative)));
  }
  conjuncts.push_back(std::move(condition));
}

void factor_conditions(Conditions& conditions) {
  Conditions conjuncts;
  for (Expression& condition : std::exchange(conditions, {})) {
    append_conjuncts(std::move(condition), conjuncts);
  }
  for (Expression& conjunct : conjuncts) append_factored(std::move(conjunct), conditions);
}

// True if an index returns the rows that `conditions` select in the order of `column`.
bool has_ordered_index(const logical::Scan& scan, const Conditions& conditions, ColumnId column) {
  const auto is_fixed = [&](std::uint32_t position) {
    const auto is_column = [&](const Expression& operand) {
      return operand.kind == Kind::column && operand.index == scan.first_column + position;
    };
    return (scan.table->fixed_site == SiteId{} &&
            position == scan.table->get_primary_key().columns.front()) ||
           std::ranges::any_of(conditions, [&](const Expression& condition) {
             return condition.kind == Kind::equal &&
                    std::ranges::any_of(condition.arguments, is_column);
           });
  };
  return std::ranges::any_of(scan.table->indexes, [&](const Index& index) {
    const auto position = std::ranges::find(index.columns, column - scan.first_column);
    return index.state != IndexState::building && !index.predicate &&
           position != index.columns.end() &&
           std::all_of(index.columns.begin(), position, is_fixed);
  });
}

// Returns a Group with the aggregate at `index` of `group`, over its own copy of the scan.
LogicalNode read_extreme(LogicalPlan& plan, const logical::Group& group, std::size_t index,
                         logical::Scan scan, Conditions conditions) {
  Aggregate aggregate = group.aggregates[index];
  if (!scan.table->columns[aggregate.argument.index - scan.first_column].is_not_null) {
    conditions.push_back(make_not(make_is_null(aggregate.argument)));
  }
  const TableColumns original = scan;
  scan.first_column = plan.allocate_columns(scan.table->columns.size());
  for (Expression& condition : conditions) move_columns(condition, original, scan.first_column);
  move_columns(aggregate.argument, original, scan.first_column);
  // The default positions of NULL are those of a default index.
  const bool is_descending = aggregate.kind == AggregateKind::max;
  LogicalNode rows =
      make_logical_node(logical::Sort{{{aggregate.argument.index, is_descending, is_descending}}},
                        make_filter(make_logical_node(scan), std::move(conditions)));
  rows =
      make_logical_node(logical::Limit{make_constant(Value(1), TypeId::bigint)}, std::move(rows));
  return make_logical_node(logical::Group{{}, {std::move(aggregate)}, {group.results[index]}},
                           std::move(rows));
}

void limit_group(LogicalPlan& plan, LogicalNode& node) {
  const auto* group = node.get_if<logical::Group>();
  if (group == nullptr || !group->keys.empty() || group->aggregates.empty()) return;
  const LogicalNode& input = node.inputs.front();
  const auto* filter = input.get_if<logical::Filter>();
  const auto* scan = (filter != nullptr ? input.inputs.front() : input).get_if<logical::Scan>();
  const Conditions conditions = filter != nullptr ? filter->conditions : Conditions();
  const auto is_indexed_extreme = [&](const Aggregate& aggregate) {
    return (aggregate.kind == AggregateKind::min || aggregate.kind == AggregateKind::max) &&
           aggregate.argument.kind == Kind::column && scan->contains(aggregate.argument.index) &&
           has_ordered_index(*scan, conditions, aggregate.argument.index);
  };
  if (scan == nullptr || scan->is_for_update || scan->lock_wait != LockWait::wait ||
      has_volatile_expression(input) ||
      (group->aggregates.size() > 1 && std::ranges::any_of(conditions, has_subquery)) ||
      !std::ranges::all_of(group->aggregates, is_indexed_extreme)) {
    return;
  }
  LogicalNode result = read_extreme(plan, *group, 0, *scan, conditions);
  for (std::size_t index = 1; index < group->aggregates.size(); ++index) {
    result = make_join(logical::JoinKind::inner, std::move(result),
                       read_extreme(plan, *group, index, *scan, conditions));
  }
  node = std::move(result);
}

}  // namespace

void simplify_expressions(LogicalPlan& plan) {
  visit_tree_and_subqueries(plan, plan.root, [](LogicalNode& node) {
    visit_expressions(node, [](Expression& root) { rewrite_nodes(root, simplify_node); });
  });
  const auto factor_node = [](LogicalNode& node) {
    if (auto* filter = node.get_if<logical::Filter>()) factor_conditions(filter->conditions);
    if (auto* join = node.get_if<logical::Join>()) factor_conditions(join->conditions);
  };
  visit_tree(plan.root, factor_node);
  for (Subquery& subquery : plan.subqueries) visit_tree(subquery.query, factor_node);
}

Expression simplify_expression(Expression expression) {
  rewrite_nodes(expression, simplify_node);
  return expression;
}

void limit_extreme_aggregates(LogicalPlan& plan) {
  visit_tree_and_subqueries(plan, plan.root, [&](LogicalNode& node) { limit_group(plan, node); });
}

}  // namespace interlock::sql
