#include "sql/ddl/trigger_condition.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "sql/bind/expression_binder.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

// Every column is ambiguous without OLD or NEW, so a single name is a row.
bool is_whole_row(const Node* node) {
  if (node == nullptr) return false;
  if (node->node_case == PG_QUERY__NODE__NODE_ROW_EXPR)
    return std::ranges::any_of(NodeList(node->row_expr->args, node->row_expr->n_args),
                               is_whole_row);
  if (node->node_case != PG_QUERY__NODE__NODE_COLUMN_REF) return false;
  const NodeList fields(node->column_ref->fields, node->column_ref->n_fields);
  return fields.size() == 1 || fields.back()->node_case == PG_QUERY__NODE__NODE_A_STAR;
}

bool has_whole_row_operand(const Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_A_EXPR)
    return is_whole_row(node.a_expr->lexpr) || is_whole_row(node.a_expr->rexpr);
  if (node.node_case == PG_QUERY__NODE__NODE_NULL_TEST) return is_whole_row(node.null_test->arg);
  return node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL &&
         std::ranges::any_of(NodeList(node.func_call->args, node.func_call->n_args), is_whole_row);
}

// Replaces each operation on a whole row in `condition`, which is bound to `table`. Only those
// parts of the text are bound again, because the meaning of its literals may have changed.
void replace_row_operations(SchemaContext& context, const Table& table, StoredExpression& condition,
                            absl::FunctionRef<Expression(const Node&)> make_replacement) {
  ParsedStatement parsed;
  std::vector<std::pair<Expression, const Node*>> operations;
  try {
    parsed = parse_stored_text(condition.text);
    visit_messages(parsed.node->base, [&](const ProtobufCMessage& message) {
      if (message.descriptor != &pg_query__node__descriptor) return;
      const auto& node = reinterpret_cast<const Node&>(message);
      if (has_whole_row_operand(node))
        operations.emplace_back(bind_trigger_expression(context, table, node), &node);
    });
  } catch (const Error&) {
    return;  // Release 0.3.0 could store invalid text, which must not block changes of the table.
  }
  rewrite_nodes(condition.value, [&](Expression& node) {
    const auto match = std::ranges::find_if(
        operations, [&](const auto& operation) { return operation.first == node; });
    if (match != operations.end()) node = make_replacement(*match->second);
  });
}

}  // namespace

Expression bind_trigger_expression(SchemaContext& context, const Table& table, const Node& node) {
  Scope scope = make_scope(make_table_range(table, "old"));
  scope.append(make_scope(make_table_range(table, "new", first_expression_column)));
  scope.ranges.back().first_column = first_expression_column;
  return convert_literals(
      ExpressionBinder(context.get_bind_context(), scope, {"WHEN"}).bind_expression(node),
      context.get_session().get_environment());
}

bool depends_on_column(SchemaContext& context, const Table& table, Trigger trigger,
                       std::uint32_t column) {
  if (trigger.condition)
    replace_row_operations(context, table, *trigger.condition,
                           [](const Node&) { return make_constant({}, TypeId::unknown); });
  return trigger.uses_column(column);
}

void update_row_references(SchemaContext& context, const Table& original, Table& table) {
  for (Trigger& trigger : table.triggers) {
    if (!trigger.condition) continue;
    replace_row_operations(context, original, *trigger.condition, [&](const Node& node) {
      return bind_trigger_expression(context, table, node);
    });
  }
}

}  // namespace interlock::sql
