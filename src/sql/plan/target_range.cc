#include "sql/plan/target_range.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/logical/node_builder.h"
#include "sql/parse/nodes.h"

namespace interlock::sql {

void restrict_target(LogicalNode& root, const TargetRange& range) {
  LogicalNode* write = &root;
  while (write->get_if<logical::Modify>() == nullptr) write = &write->inputs.at(0);
  const logical::Modify& modify = *write->get_if<logical::Modify>();
  const Table& table = *modify.table;
  if (table.id != range.table_id) {
    throw_error(error_code::undefined_table,
                "the statement's table name has come to mean another table, \"{}\"", table.name);
  }
  for (const Assignment& assignment : modify.assignments) {
    refuse_if(std::ranges::count(table.get_primary_key().columns, assignment.column) != 0,
              fmt::format("a partitioned UPDATE that may change the key column \"{}\"",
                          table.columns[assignment.column].name));
  }
  LogicalNode* target = nullptr;
  visit_tree(*write, [&](LogicalNode& node) {
    const auto* scan = node.get_if<logical::Scan>();
    if (scan != nullptr && scan->first_column == modify.first_column) target = &node;
  });
  Expression condition = range.condition;
  rewrite_nodes(condition, [&](Expression& node) {
    if (node.kind == ExpressionKind::column) node.index += modify.first_column;
  });
  Conditions conditions;
  append_conjuncts(std::move(condition), conditions);
  *target = make_filter(std::move(*target), std::move(conditions));
}

}  // namespace interlock::sql
