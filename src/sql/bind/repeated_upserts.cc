#include "sql/bind/repeated_upserts.h"

#include <algorithm>

#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"
#include "sql/logical/node_builder.h"
#include "sql/logical/tree_summary.h"
#include "sql/parse/nodes.h"

namespace interlock::sql {
namespace {

LogicalNode& skip_returning(LogicalNode& node) {
  const bool follows_write = node.get_if<logical::Project>() != nullptr ||
                             node.get_if<logical::AfterTriggers>() != nullptr;
  return follows_write ? skip_returning(node.inputs.front()) : node;
}

// Makes the evaluation of `row` fail if it equals a row of `with` in the columns of `index`. The
// last columns of `with` are those of the index.
void add_check(LogicalPlan& plan, const logical::With& with, const Index& index,
               logical::RowTemplate& row) {
  logical::TableReference reference{with.table_index};
  while (reference.columns.size() < with.columns.size())
    reference.columns.push_back(plan.allocate_columns());
  Subquery subquery{.use = SubqueryUse::any};
  Expression is_written{.kind = ExpressionKind::subquery,
                        .type = TypeId::boolean,
                        .index = static_cast<std::uint32_t>(plan.subqueries.size())};
  Conditions equalities;
  for (const ColumnId column : std::span(reference.columns).last(index.columns.size())) {
    const Expression& key = row.columns[index.columns[subquery.operand_count++]];
    if (is_volatile(key)) return;  // It cannot be evaluated twice.
    is_written.arguments.push_back(key);
    subquery.inputs.push_back(plan.allocate_columns());
    equalities.push_back(make_call("=", make_parameter(subquery.inputs.back(), key.type),
                                   make_column(column, key.type)));
  }
  subquery.query = make_logical_node(std::move(reference));
  subquery.result = equalities.size() == 1 ? equalities.front() : make_and(equalities);
  plan.subqueries.push_back(std::move(subquery));
  Expression& value = row.columns.back();
  Expression check =
      make_and(make_list(std::move(is_written), make_call(repeated_upsert_function_name, {})));
  value = make_case(make_list(std::move(check), make_constant({}, value.type), value));
}

// `writers` are the With nodes above `node` whose queries write.
void visit_statement(LogicalPlan& plan, LogicalNode& statement,
                     std::vector<LogicalNode*>& writers) {
  LogicalNode& node = skip_returning(statement);
  if (const auto* with = node.get_if<logical::With>()) {
    if (with->is_eager) {
      visit_statement(plan, node.inputs[0], writers);
      // A WITH query that nothing reads runs last.
      if (summarize_tree(plan, node.inputs[1]).free_tables.contains(with->table_index))
        writers.push_back(&node);
    }
    return visit_statement(plan, node.inputs[1], writers);
  }
  auto* insert = node.get_if<logical::Insert>();
  if (insert == nullptr || insert->conflict_action != ConflictAction::do_update) return;
  const Index& index = insert->table->indexes[insert->conflict_index_position.value_or(0)];
  for (LogicalNode* writer : writers) {
    const LogicalNode& write = skip_returning(writer->inputs[0]);
    const auto* modify = write.get_if<logical::Modify>();
    const TableColumns* target = write.get_if<logical::Insert>();
    if (modify != nullptr && !modify->assignments.empty()) target = modify;
    if (target == nullptr || target->table->id != insert->table->id) continue;
    refuse_if(!index.is_plain(),
              "an upsert by a partial or expression index on a table that its WITH query writes");
    auto& with = *writer->get_if<logical::With>();
    for (const std::uint32_t position : index.columns)
      with.columns.push_back(target->first_column + position);
    for (logical::RowTemplate& row : insert->templates) add_check(plan, with, index, row);
  }
}

}  // namespace

void detect_repeated_upserts(LogicalPlan& plan, LogicalNode& statement) {
  std::vector<LogicalNode*> writers;
  visit_statement(plan, statement, writers);
}

}  // namespace interlock::sql
