#include "sql/bind/statement_binder.h"

#include "sql/bind/expression_binder.h"
#include "sql/bind/query_binder.h"
#include "sql/bind/routine_binder.h"
#include "sql/bind/trigger_binder.h"
#include "sql/bind/write_binder.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/parser.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

std::vector<std::uint32_t> resolve_copied_columns(const Table& table,
                                                  const PgQuery__CopyStmt& copy) {
  std::vector<std::uint32_t> positions =
      resolve_columns(table, get_strings({copy.attlist, copy.n_attlist}));
  if (std::erase_if(positions,
                    [&](std::uint32_t position) {
                      return table.columns[position].generated_value.has_value();
                    }) != 0 &&
      copy.n_attlist != 0) {
    throw_error(error_code::invalid_column_reference, "generated columns cannot be used in COPY");
  }
  return positions;
}

// The call is a condition, so that the statement has no result column.
BoundQuery bind_notify(BindContext& context, const PgQuery__NotifyStmt& notify) {
  const std::vector<ParsedStatement> query =
      parse_query(fmt::format("SELECT WHERE pg_catalog.pg_notify({}, {}) IS NULL",
                              quote_literal(notify.conditionname), quote_literal(notify.payload)));
  return bind_query(context, *query.front().node->select_stmt, true);
}

}  // namespace

BoundQuery bind_statement(BindContext& context, const Node& node) {
  context.budget.count_statement();
  if (node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT) {
    return bind_query(context, *node.select_stmt, true);
  }
  if (node.node_case == PG_QUERY__NODE__NODE_NOTIFY_STMT)
    return bind_notify(context, *node.notify_stmt);
  if (node.node_case == PG_QUERY__NODE__NODE_DO_STMT)
    return bind_anonymous_block(context, *node.do_stmt);
  if (node.node_case != PG_QUERY__NODE__NODE_CALL_STMT) return bind_write(context, node, true);
  const Scope scope;
  return ExpressionBinder(context, scope, {"CALL arguments", true})
      .bind_procedure_call(*node.call_stmt->funccall);
}

BoundQuery bind_write(BindContext& context, const Node& node, bool is_top_level) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return bind_with_clause(context, node.insert_stmt->with_clause, is_top_level,
                              [&] { return bind_insert(context, *node.insert_stmt); });
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      return bind_with_clause(context, node.update_stmt->with_clause, is_top_level,
                              [&] { return bind_update(context, *node.update_stmt); });
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      return bind_with_clause(context, node.delete_stmt->with_clause, is_top_level,
                              [&] { return bind_delete(context, *node.delete_stmt); });
    default:
      throw_unsupported(describe_node(node));
  }
}

BoundQuery bind_copy_from(BindContext& context, const PgQuery__CopyStmt& copy) {
  logical::Insert insert{context.allocate_columns(context.get_table(*copy.relation))};
  const std::vector<std::uint32_t> targets = resolve_copied_columns(*insert.table, copy);
  context.require_columns(*insert.table, privilege::insert, targets);
  BoundQuery query;
  logical::ExternalScan source;
  std::vector<std::optional<Expression>> values;
  for (const std::uint32_t position : targets) {
    const Column& column = insert.table->columns[position];
    const ColumnId id = source.columns.emplace_back(context.get_plan().allocate_columns());
    values.emplace_back(
        make_cast(make_column(id, column.type.id), column.type, CastContext::assignment));
    query.outputs.push_back(make_column(id, column.type));
    query.names.push_back(column.name);
  }
  if (targets.empty()) source.columns.push_back(context.get_plan().allocate_columns());
  insert.templates.push_back(make_row_template(context, *insert.table, targets, std::move(values)));
  context.shared->is_write = true;
  query.node = add_triggers(
      context, make_logical_node(std::move(insert), make_logical_node(std::move(source))));
  return query;
}

BoundQuery bind_copy_to(BindContext& context, const PgQuery__CopyStmt& copy) {
  BoundQuery query;
  if (copy.query != nullptr) {
    query = bind_statement(context, *copy.query);
    refuse_if(query.outputs.empty() && copy.query->node_case != PG_QUERY__NODE__NODE_SELECT_STMT,
              "COPY of a query without result columns");
    return query;
  }
  const logical::Scan scan{context.allocate_columns(context.get_table(*copy.relation))};
  const std::vector<std::uint32_t> positions = resolve_copied_columns(*scan.table, copy);
  context.require_columns(*scan.table, privilege::select, positions);
  for (const std::uint32_t position : positions) {
    const Column& column = scan.table->columns[position];
    query.outputs.push_back(make_column(scan.first_column + position, column.type));
    query.names.push_back(column.name);
  }
  query.node = make_logical_node(scan);
  return query;
}

}  // namespace interlock::sql
