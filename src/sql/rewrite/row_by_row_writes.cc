#include "sql/rewrite/row_by_row_writes.h"

#include <algorithm>

#include "sql/expression/expression_builder.h"
#include "sql/rewrite/effects.h"

namespace interlock::sql {
namespace {

// Ignores conditions. Their results would depend on the order of the rows, and WHERE id = f() would
// have to visit every row.
bool has_call_that_reads(LogicalPlan& plan, LogicalNode& tree, const Table& table) {
  bool is_found = false;
  visit_tree(tree, [&](LogicalNode& node) {
    if (node.get_if<logical::Filter>() != nullptr) return;
    visit_subquery_expressions(node, [&](const Expression& expression) {
      Subquery& subquery = plan.subqueries[expression.index];
      is_found = is_found || (subquery.is_call && expression.value.is_true() &&
                              find_effects(plan, subquery.query).read_tables.contains(table.id));
    });
  });
  return is_found;
}

// Makes `rows` compute `value`, which becomes that column.
void move_value(LogicalPlan& plan, Expression& value, LogicalNode& rows) {
  const Expression column = make_column(plan.allocate_columns(), value.type);
  rows = make_project(std::move(rows), {{column.index, std::exchange(value, column)}});
}

// These return the rows to write, and leave `node` as the write of one of them.

std::optional<LogicalNode> split_insert(LogicalPlan& plan, LogicalNode& node) {
  std::vector<logical::RowTemplate>& templates = node.get_if<logical::Insert>()->templates;
  logical::RowTemplate row = templates.front();
  std::optional<LogicalNode> rows;
  if (!node.inputs.empty()) {
    rows = std::move(std::exchange(node.inputs, {}).front());
    for (Expression& value : row.columns) move_value(plan, value, *rows);
  } else if (templates.size() > 1 &&
             std::ranges::count(templates, row.identity_columns,
                                &logical::RowTemplate::identity_columns) == std::ssize(templates)) {
    logical::Values values;
    for (const logical::RowTemplate& source : templates) values.rows.push_back(source.columns);
    for (Expression& value : row.columns) {
      value = make_column(values.columns.emplace_back(plan.allocate_columns()), value.type);
    }
    rows = make_logical_node(std::move(values));
  }
  if (rows) templates = {std::move(row)};
  return rows;
}

std::optional<LogicalNode> split_modify(LogicalPlan& plan, LogicalNode& node) {
  auto& modify = *node.get_if<logical::Modify>();
  LogicalNode& input = node.inputs.front();
  auto* filter = input.get_if<logical::Filter>();
  // A join may produce a row twice.
  auto* scan = (filter != nullptr ? input.inputs.front() : input).get_if<logical::Scan>();
  if (scan == nullptr) return std::nullopt;
  const logical::Scan target = *scan;
  const ColumnId first_copy = scan->first_column =
      plan.allocate_columns(scan->table->columns.size());
  const auto use_copy = [&](Expression& value) { move_columns(value, target, first_copy); };
  if (filter != nullptr) std::ranges::for_each(filter->conditions, use_copy);

  Conditions key;
  for (const std::uint32_t position : target.table->get_primary_key().columns) {
    const Type type = target.table->columns[position].type;
    key.push_back(make_call("=", make_column(target.first_column + position, type),
                            make_column(first_copy + position, type)));
  }
  LogicalNode rows = std::exchange(input, make_filter(make_logical_node(target), std::move(key)));
  for (Assignment& assignment : modify.assignments) {
    use_copy(assignment.value);
    move_value(plan, assignment.value, rows);
  }
  return rows;
}

void rewrite_tree(LogicalPlan& plan, LogicalNode& node) {
  const bool has_returning = node.get_if<logical::Project>() != nullptr;
  LogicalNode& write = has_returning ? node.inputs.front() : node;
  const TableColumns* target = find_written_table(write);
  if (target == nullptr) {
    for (LogicalNode& input : node.inputs) rewrite_tree(plan, input);
    return;
  }
  LogicalNode returning = has_returning ? LogicalNode{node.operation} : make_single_row();
  if (!has_call_that_reads(plan, node, *target->table) &&
      !find_effects(plan, returning).reads_sequence_state) {
    return;
  }
  std::optional<LogicalNode> rows = write.get_if<logical::Insert>() != nullptr
                                        ? split_insert(plan, write)
                                        : split_modify(plan, write);
  if (!rows) return;
  // The gate makes the join lateral even if the write uses no column of `rows`. The Sort makes it
  // write every row even if its consumer needs only the first.
  Expression marker = make_constant(Value(true), TypeId::boolean);
  move_value(plan, marker, *rows);
  write =
      make_join(logical::JoinKind::inner, std::move(*rows), make_gate(std::move(write), {marker}));
  node = make_logical_node(logical::Sort{{{marker.index}}}, std::move(node));
}

}  // namespace

void write_row_by_row(LogicalPlan& plan) {
  for (Subquery& subquery : plan.subqueries) rewrite_tree(plan, subquery.query);
  if (!plan.subqueries.empty()) rewrite_tree(plan, plan.root);
}

}  // namespace interlock::sql
