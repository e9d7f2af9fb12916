#include "sql/rewrite/index_constants.h"

#include <algorithm>
#include <iterator>

#include "sql/expression/evaluator.h"
#include "sql/logical/logical_plan.h"
#include "sql/rewrite/effects.h"

namespace interlock::sql {
namespace {

// A key of an index, or a conjunct of its predicate.
struct IndexPattern {
  const Expression* expression;  // Over the positions of the table's columns.
  ColumnId first_column;         // Of a scan of that table.
};

const Expression& skip_casts(const Expression& expression) {
  return expression.kind == ExpressionKind::cast ? skip_casts(expression.arguments[0]) : expression;
}

// True if `expression` depends only on constants and on the first `parameter_count` parameters.
bool is_literal_expression(const Expression& expression, std::size_t parameter_count) {
  bool is_literal = !is_volatile(expression);
  visit_nodes(expression, [&](const Expression& node) {
    is_literal &= node.kind != ExpressionKind::column && node.kind != ExpressionKind::subquery &&
                  node.kind != ExpressionKind::bound_value &&
                  (node.kind != ExpressionKind::parameter || node.index < parameter_count);
  });
  return is_literal;
}

// True if `expression` equals `pattern`, apart from casts and from the constants of `pattern`,
// which `constants` receives. A false match costs only another cached plan.
bool match_index_pattern(const Expression& expression, IndexPattern pattern,
                         std::size_t parameter_count, std::vector<IndexConstant>& constants) {
  const Expression& expected = *pattern.expression;
  if (expected.kind == ExpressionKind::constant) {
    if (!is_literal_expression(expression, parameter_count)) return false;
    if (contains_kind(expression, ExpressionKind::parameter))
      constants.push_back({expression, expected.value});
    return true;
  }
  if (expected.kind == ExpressionKind::cast) {
    pattern.expression = expected.arguments.data();
    return match_index_pattern(skip_casts(expression), pattern, parameter_count, constants);
  }
  const Expression& actual = skip_casts(expression);
  if (actual.kind != expected.kind || actual.function != expected.function) return false;
  if (actual.kind == ExpressionKind::column)
    return actual.index == pattern.first_column + expected.index;
  return std::ranges::equal(actual.arguments, expected.arguments,
                            [&](const Expression& argument, const Expression& expected_argument) {
                              return match_index_pattern(argument,
                                                         {&expected_argument, pattern.first_column},
                                                         parameter_count, constants);
                            });
}

std::vector<IndexPattern> list_index_patterns(LogicalPlan& plan) {
  std::vector<IndexPattern> patterns;
  visit_tree_and_subqueries(plan, plan.root, [&](LogicalNode& node) {
    const auto* scan = node.get_if<logical::Scan>();
    if (scan == nullptr) return;
    const auto add_pattern = [&](const Expression& expression) {
      if (contains_kind(expression, ExpressionKind::constant) &&
          contains_kind(expression, ExpressionKind::column))
        patterns.push_back({&expression, scan->first_column});
    };
    for (const Index& index : scan->table->indexes) {
      for (const StoredExpression& key : index.expressions) add_pattern(key.value);
      if (!index.predicate) continue;
      for (const Expression* conjunct : split_conjuncts(index.predicate->value))
        add_pattern(*conjunct);
    }
  });
  return patterns;
}

}  // namespace

std::vector<IndexConstant> find_index_constants(LogicalPlan& plan, std::size_t parameter_count) {
  std::vector<IndexConstant> constants;
  if (parameter_count == 0) return constants;
  const std::vector<IndexPattern> patterns = list_index_patterns(plan);
  if (patterns.empty()) return constants;
  const auto match_node = [&](const Expression& expression) {
    if (expression.arguments.empty()) return;
    for (const IndexPattern& pattern : patterns) {
      std::vector<IndexConstant> matched;
      if (match_index_pattern(expression, pattern, parameter_count, matched))
        std::ranges::move(matched, std::back_inserter(constants));
    }
  };
  visit_tree_and_subqueries(plan, plan.root, [&](const LogicalNode& node) {
    if (node.get_if<logical::Filter>() == nullptr && node.get_if<logical::Join>() == nullptr)
      return;
    visit_expressions(node,
                      [&](const Expression& condition) { visit_nodes(condition, match_node); });
  });
  return constants;
}

std::vector<std::uint32_t> find_matching_parameters(std::span<const IndexConstant> constants,
                                                    std::span<const Value> parameters,
                                                    Environment& environment) {
  std::vector<std::uint32_t> indexes;
  for (const auto& [operand, value] : constants) {
    if (!are_identical(
            evaluate_expression(operand, {.parameters = parameters, .environment = environment}),
            value))
      continue;
    visit_nodes(operand, [&](const Expression& node) {
      if (node.kind == ExpressionKind::parameter) indexes.push_back(node.index);
    });
  }
  std::ranges::sort(indexes);
  return indexes;
}

}  // namespace interlock::sql
