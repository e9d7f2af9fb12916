#include "sql/logical/node_builder.h"

#include <algorithm>
#include <iterator>

#include "base/stack_guard.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

void add_columns(const Expression& expression, ColumnSet& columns) {
  visit_nodes(expression, [&](const Expression& node) {
    if (node.kind == ExpressionKind::column) columns.insert(node.index);
  });
}

}  // namespace

LogicalNode make_single_row() { return make_logical_node(logical::Values{.rows = {{}}}); }

bool is_single_row(const LogicalNode& node) {
  const auto* values = node.get_if<logical::Values>();
  return values != nullptr && values->columns.empty() && values->rows.size() == 1;
}

LogicalNode make_join(logical::JoinKind kind, LogicalNode left, LogicalNode right,
                      Conditions conditions) {
  return make_logical_node(logical::Join{kind, std::move(conditions)}, std::move(left),
                           std::move(right));
}

LogicalNode make_filter(LogicalNode input, Conditions conditions) {
  if (conditions.empty()) return input;
  auto* filter = input.get_if<logical::Filter>();
  if (filter == nullptr) {
    return make_logical_node(logical::Filter{std::move(conditions)}, std::move(input));
  }
  std::ranges::move(conditions, std::back_inserter(filter->conditions));
  return input;
}

LogicalNode make_project(LogicalNode input, std::vector<ComputedColumn> columns) {
  if (columns.empty()) return input;
  auto* project = input.get_if<logical::Project>();
  if (project == nullptr) {
    return make_logical_node(logical::Project{std::move(columns)}, std::move(input));
  }
  std::ranges::move(columns, std::back_inserter(project->columns));
  return input;
}

LogicalNode make_gate(LogicalNode input, Conditions conditions) {
  if (conditions.empty()) return input;
  Expression count =
      make_case(make_list(make_and(std::move(conditions)), make_constant({}, TypeId::bigint),
                          make_constant(Value(0), TypeId::bigint)));
  return make_logical_node(logical::Limit{std::move(count)}, std::move(input));
}

void append_conjuncts(Expression condition, Conditions& conjuncts) {
  if (condition.kind != ExpressionKind::logical_and) {
    return conjuncts.push_back(std::move(condition));
  }
  for (Expression& operand : condition.arguments) append_conjuncts(std::move(operand), conjuncts);
}

void visit_tree(LogicalNode& node, absl::FunctionRef<void(LogicalNode&)> visitor) {
  check_stack_depth();
  visitor(node);
  for (LogicalNode& input : node.inputs) visit_tree(input, visitor);
}

void visit_tree(const LogicalNode& node, absl::FunctionRef<void(const LogicalNode&)> visitor) {
  check_stack_depth();
  visitor(node);
  for (const LogicalNode& input : node.inputs) visit_tree(input, visitor);
}

void rewrite_expressions(LogicalNode& node, absl::FunctionRef<void(Expression&)> rewriter) {
  visit_tree(node, [&](LogicalNode& member) {
    visit_expressions(member, [&](Expression& root) { rewrite_nodes(root, rewriter); });
  });
}

bool has_volatile_expression(const LogicalNode& node) {
  const auto* call = node.get_if<logical::Call>();
  bool is_found = call != nullptr && call->is_volatile;
  visit_expressions(node,
                    [&](const Expression& root) { is_found = is_found || is_volatile(root); });
  return is_found || std::ranges::any_of(node.inputs, has_volatile_expression);
}

ColumnSet find_columns(const Expression& expression) {
  ColumnSet columns;
  add_columns(expression, columns);
  return columns;
}

bool uses_any(const Expression& expression, const ColumnSet& columns) {
  return std::ranges::any_of(find_columns(expression),
                             [&](ColumnId id) { return columns.contains(id); });
}

ColumnSet get_output_set(const LogicalNode& node) {
  const ColumnIds ids = get_output_columns(node);
  return {ids.begin(), ids.end()};
}

ColumnSet find_free_columns(const LogicalNode& node) {
  ColumnSet columns;
  visit_tree(node, [&](const LogicalNode& member) {
    visit_expressions(member, [&](const Expression& root) { add_columns(root, columns); });
  });
  visit_tree(node, [&](const LogicalNode& member) {
    visit_defined_columns(member, [&](ColumnId id) { columns.erase(id); });
  });
  return columns;
}

std::size_t count_nodes(const Expression& expression) {
  std::size_t count = 0;
  visit_nodes(expression, [&](const Expression&) { ++count; });
  return count;
}

int compute_depth(const Expression& expression) {
  int depth = 0;
  for (const Expression& argument : expression.arguments) {
    depth = std::max(depth, compute_depth(argument));
  }
  return depth + 1;
}

void move_columns(Expression& expression, const TableColumns& table, ColumnId first_column) {
  rewrite_nodes(expression, [&](Expression& node) {
    if (node.kind == ExpressionKind::column && table.contains(node.index)) {
      node.index = node.index - table.first_column + first_column;
    }
  });
}

void replace_columns(Expression& expression, const ColumnValues& values) {
  rewrite_nodes(expression, [&](Expression& node) {
    if (node.kind != ExpressionKind::column && node.kind != ExpressionKind::parameter) return;
    if (const auto entry = values.find(node.index); entry != values.end()) node = entry->second;
  });
}

}  // namespace interlock::sql
