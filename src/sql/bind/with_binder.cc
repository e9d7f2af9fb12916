// WITH clauses, and references to their queries.

#include <algorithm>

#include "sql/bind/query_binder.h"
#include "sql/bind/statement_binder.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

using State = CommonTable::State;

[[noreturn]] void throw_invalid_recursion(const CommonTable& table, std::string_view requirement) {
  throw_error(error_code::invalid_recursion, "recursive reference to query \"{}\" must {}",
              table.name, requirement);
}

// Each iteration sees only the rows of the one before. That gives the rows that SQL defines only if
// no operator above the reference needs all of them. Returns true if `node` contains the reference.
bool check_recursive_term(const LogicalNode& node, const CommonTable& table) {
  if (const auto* reference = node.get_if<logical::TableReference>()) {
    return reference->table_index == table.table_index;
  }
  for (std::size_t index = 0; index < node.inputs.size(); ++index) {
    if (!check_recursive_term(node.inputs[index], table)) continue;
    const auto* join = node.get_if<logical::Join>();
    if (join != nullptr && (join->kind == logical::JoinKind::full ||
                            (join->kind == logical::JoinKind::left && index == 1))) {
      throw_invalid_recursion(table, "not appear within an outer join");
    }
    const auto* group = node.get_if<logical::Group>();
    if (group != nullptr && !group->aggregates.empty()) {
      throw_invalid_recursion(table, "not appear within an aggregate, INTERSECT or EXCEPT");
    }
    return true;
  }
  return false;
}

BoundQuery bind_recursive_union(BindContext& context, const PgQuery__CommonTableExpr& definition,
                                CommonTable& table) {
  const PgQuery__SelectStmt& node = *definition.ctequery->select_stmt;
  table.state = State::non_recursive_term;
  BoundQuery left = bind_query(context, *node.larg);
  rename_outputs(left, {definition.aliascolnames, definition.n_aliascolnames}, table.name);
  table.columns = describe_outputs(left);
  for (ResultColumn& column : table.columns) {
    if (column.type.id == TypeId::unknown) column.type = TypeId::text;
  }
  table.state = State::recursive_term;
  BoundQuery right = bind_query(context, *node.rarg);
  if (std::exchange(table.reference_count, 0) == 0) {
    return combine_queries(context, node, std::move(left), std::move(right));
  }

  check_recursive_term(right.node, table);
  PgQuery__SelectStmt union_all = node;
  union_all.all = 1;
  BoundQuery result = combine_queries(context, union_all, std::move(left), std::move(right));
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    if (result.outputs[index].type == table.columns[index].type) continue;
    throw_error(error_code::datatype_mismatch,
                "recursive query \"{}\" column {} has type {} in non-recursive term but type {} "
                "overall",
                table.name, index + 1, format_type(table.columns[index].type),
                format_type(result.outputs[index].type));
  }
  logical::Recursion recursion{*result.node.get_if<logical::Append>(), table.table_index,
                               node.all == 0};
  result.node.operation = std::move(recursion);
  // References outside the recursive term read the With.
  table.table_index = context.get_plan().allocate_columns();
  return result;
}

// Returns a With that lacks its second input.
LogicalNode bind_definition(BindContext& context, const PgQuery__CommonTableExpr& definition,
                            bool is_recursive, CommonTable& table) {
  refuse_if(definition.search_clause != nullptr || definition.cycle_clause != nullptr,
            "SEARCH or CYCLE");
  const Node& body = *definition.ctequery;
  const bool is_write = body.node_case != PG_QUERY__NODE__NODE_SELECT_STMT;
  BoundQuery query;
  if (is_write) {
    query = bind_write(context, body, false);
    table.returns_rows = !query.outputs.empty();
  } else if (const PgQuery__SelectStmt& node = *body.select_stmt;
             is_recursive && node.op == PG_QUERY__SET_OPERATION__SETOP_UNION &&
             !has_result_clauses(node)) {
    query = bind_with_clause(context, node.with_clause, false,
                             [&] { return bind_recursive_union(context, definition, table); });
  } else {
    if (is_recursive) table.state = State::non_recursive_term;
    const bool was_write = std::exchange(context.shared->is_write, false);
    query = bind_query(context, node);
    // A query with a locking clause locks its own rows, whichever of them the statement selects. No
    // condition passes a Limit.
    if (context.shared->is_write && query.node.get_if<logical::Limit>() == nullptr) {
      query.node = make_logical_node(logical::Limit{}, std::move(query.node));
    }
    context.shared->is_write |= was_write;
  }
  rename_outputs(query, {definition.aliascolnames, definition.n_aliascolnames}, table.name);
  logical::With with{table.table_index, compute_outputs(context, query), is_write};
  with.is_materialized =
      definition.ctematerialized == PG_QUERY__CTEMATERIALIZE__CTEMaterializeAlways;
  table.columns = describe_outputs(query);
  for (const ResultColumn& column : table.columns) with.types.push_back(column.type);
  table.state = State::bound;
  const ColumnSet free_columns = find_free_columns(query.node);
  rewrite_expressions(query.node, [&](Expression& node) {
    if (node.kind == ExpressionKind::column && free_columns.contains(node.index)) {
      table.outer_columns.push_back(node);
    }
  });
  return make_logical_node(std::move(with), std::move(query.node));
}

}  // namespace

BoundQuery bind_with_clause(BindContext& context, const PgQuery__WithClause* clause,
                            bool is_top_level, absl::FunctionRef<BoundQuery()> bind_body) {
  if (clause == nullptr) return bind_body();
  const NodeList items(clause->ctes, clause->n_ctes);
  std::vector<CommonTable*> tables;
  for (const Node* item : items) {
    context.budget.count_statement();
    const PgQuery__CommonTableExpr& definition = *item->common_table_expr;
    refuse_if(!is_top_level && definition.ctequery->node_case != PG_QUERY__NODE__NODE_SELECT_STMT,
              "a write in a WITH clause that is not at the top level");
    if (std::ranges::count(tables, definition.ctename, &CommonTable::name) != 0) {
      throw_error(error_code::duplicate_alias, "WITH query name \"{}\" specified more than once",
                  definition.ctename);
    }
    tables.push_back(&context.common_tables.emplace_front(
        CommonTable{.name = definition.ctename,
                    .state = clause->recursive != 0 ? State::unbound : State::invisible,
                    .table_index = context.get_plan().allocate_columns(),
                    .subquery_depth = context.subquery_depth}));
  }
  std::vector<LogicalNode> nodes;
  nodes.reserve(items.size());
  for (std::size_t index = 0; index < items.size(); ++index) {
    nodes.push_back(bind_definition(context, *items[index]->common_table_expr,
                                    clause->recursive != 0, *tables[index]));
  }

  BoundQuery query = bind_body();
  // A subquery in the outputs may read the tables, so they are computed inside the With nodes.
  for (Expression& output : query.outputs) {
    if (contains_kind(output, ExpressionKind::subquery)) {
      context.project_values(query.node, {&output, 1});
    }
  }
  for (; !nodes.empty(); nodes.pop_back()) {
    nodes.back().inputs.push_back(std::move(query.node));
    query.node = std::move(nodes.back());
    context.common_tables.pop_front();
  }
  return query;
}

std::optional<BoundQuery> bind_common_table(BindContext& context,
                                            const PgQuery__RangeVar& relation) {
  const auto table = std::ranges::find_if(context.common_tables, [&](const CommonTable& candidate) {
    return candidate.state != State::invisible && candidate.name == relation.relname;
  });
  if (is_set(relation.schemaname) || table == context.common_tables.end()) return std::nullopt;
  refuse_if(table->state == State::unbound, "a reference to a later query of WITH RECURSIVE");
  refuse_if(!table->returns_rows, "a reference to a WITH query without RETURNING");
  if (table->state == State::non_recursive_term) {
    throw_invalid_recursion(*table, "be in the second term of a UNION without ORDER BY or LIMIT");
  }
  if (table->state == State::recursive_term) {
    if (++table->reference_count > 1) throw_invalid_recursion(*table, "not appear more than once");
    if (context.subquery_depth != table->subquery_depth) {
      throw_invalid_recursion(*table, "not appear within a subquery");
    }
  }

  BoundQuery query;
  logical::TableReference reference{table->table_index};
  for (const ResultColumn& column : table->columns) {
    query.outputs.push_back(context.allocate_column(column.type));
    query.names.push_back(column.name);
    reference.columns.push_back(query.outputs.back().index);
  }
  query.node = make_logical_node(std::move(reference));
  // Mentioning these columns makes the reference as correlated as the query that it reads.
  std::vector<Expression> outer_columns = table->outer_columns;
  context.project_values(query.node, outer_columns);
  return query;
}

}  // namespace interlock::sql
