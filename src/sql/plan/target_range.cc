#include "sql/plan/target_range.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/logical/node_builder.h"
#include "sql/parse/nodes.h"

namespace interlock::sql {
namespace {

void check_range_table(const Table& table, const TargetRange& range) {
  if (table.id == range.table_id) return;
  throw_error(error_code::undefined_table,
              "the statement's table name has come to mean another table, \"{}\"", table.name);
}

LogicalNode& find_modified_scan(LogicalNode& write, const TargetRange& range) {
  const logical::Modify& modify = *write.get_if<logical::Modify>();
  const Table& table = *modify.table;
  check_range_table(table, range);
  for (const Assignment& assignment : modify.assignments) {
    refuse_if(std::ranges::count(table.get_primary_key().columns, assignment.column) != 0,
              fmt::format("a partitioned UPDATE that may change the key column \"{}\"",
                          table.columns[assignment.column].name));
  }
  LogicalNode* target = nullptr;
  visit_tree(write, [&](LogicalNode& node) {
    const auto* scan = node.get_if<logical::Scan>();
    if (scan != nullptr && scan->first_column == modify.first_column) target = &node;
  });
  return *target;
}

// True if the rows of `node` are the union of its rows for each part of its first input.
bool is_distributive(const LogicalNode& node) {
  if (const auto* join = node.get_if<logical::Join>()) return join->kind != logical::JoinKind::full;
  return node.get_if<logical::Filter>() != nullptr || node.get_if<logical::Project>() != nullptr ||
         node.get_if<logical::Sort>() != nullptr;
}

LogicalNode& find_inserted_scan(LogicalNode& write, const TargetRange& range) {
  // A later range would find the rows that an earlier one has inserted.
  refuse_if(write.get_if<logical::Insert>()->table->id == range.table_id,
            "a partitioned INSERT into the first table of its FROM clause");
  LogicalNode* source = &write.inputs.at(0);
  while (is_distributive(*source)) source = &source->inputs.at(0);
  refuse_if(
      source->get_if<logical::Scan>() == nullptr,
      "an aggregate, a window function, DISTINCT, LIMIT, WITH or a full join in a partitioned "
      "INSERT");
  check_range_table(*source->get_if<logical::Scan>()->table, range);
  return *source;
}

}  // namespace

void restrict_target(LogicalNode& root, const TargetRange& range) {
  LogicalNode* write = &root;
  while (write->get_if<logical::Modify>() == nullptr && write->get_if<logical::Insert>() == nullptr)
    write = &write->inputs.at(0);
  LogicalNode& scan = write->get_if<logical::Modify>() != nullptr
                          ? find_modified_scan(*write, range)
                          : find_inserted_scan(*write, range);
  Expression condition = range.condition;
  rewrite_nodes(condition, [&](Expression& node) {
    if (node.kind == ExpressionKind::column)
      node.index += scan.get_if<logical::Scan>()->first_column;
  });
  Conditions conditions;
  append_conjuncts(std::move(condition), conditions);
  scan = make_filter(std::move(scan), std::move(conditions));
}

}  // namespace interlock::sql
