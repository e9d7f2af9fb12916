#include "sql/bind/query_binder.h"

#include <array>

#include "sql/bind/expression_binder.h"
#include "sql/bind/grouping.h"
#include "sql/bind/select_binder.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

BoundQuery bind_values(BindContext& context, NodeList lists) {
  const Scope scope;
  ExpressionBinder binder(context, scope, {"VALUES", true});
  logical::Values values;
  for (const Node* list : lists) {
    std::vector<Expression>& row = values.rows.emplace_back();
    for (const Node* item : get_items(*list)) {
      if (const std::vector<ScopeColumn>* columns = binder.find_star_columns(*item)) {
        std::ranges::transform(*columns, std::back_inserter(row), use_column);
      } else {
        row.push_back(binder.bind_expression(*item));
      }
    }
    if (values.rows.back().size() != values.rows.front().size()) {
      throw_error(error_code::syntax_error, "VALUES lists must all be the same length");
    }
  }
  BoundQuery query;
  for (std::size_t index = 0; index < values.rows.front().size(); ++index) {
    std::vector<Type> types;
    types.reserve(values.rows.size());
    for (const std::vector<Expression>& row : values.rows) types.push_back(row[index].type);
    const Type type = find_common_type(types, "VALUES");
    for (std::vector<Expression>& row : values.rows) {
      row[index] = binder.cast_expression(std::move(row[index]), type, CastContext::implicit);
    }
    query.outputs.push_back(context.allocate_column(type));
    query.names.push_back(fmt::format("column{}", index + 1));
    values.columns.push_back(query.outputs.back().index);
  }
  query.node = make_logical_node(std::move(values));
  return query;
}

// Returns the rows of `left` and then those of `right`, with common types.
BoundQuery append_queries(BindContext& context, std::string_view construct, BoundQuery left,
                          BoundQuery right) {
  if (left.outputs.size() != right.outputs.size()) {
    throw_error(error_code::syntax_error, "each {} query must have the same number of columns",
                construct);
  }
  const Scope scope;
  ExpressionBinder binder(context, scope, {construct});
  BoundQuery result{.names = std::move(left.names)};
  logical::Append append;
  for (std::size_t index = 0; index < left.outputs.size(); ++index) {
    const Type type = find_common_type(
        std::array{left.outputs[index].type, right.outputs[index].type}, construct);
    for (Expression* output : {&left.outputs[index], &right.outputs[index]}) {
      *output = binder.cast_expression(std::move(*output), type, CastContext::implicit);
    }
    result.outputs.push_back(context.allocate_column(type));
    append.columns.push_back(result.outputs.back().index);
  }
  append.input_columns = {compute_outputs(context, left), compute_outputs(context, right)};
  result.node = make_logical_node(std::move(append), std::move(left.node), std::move(right.node));
  return result;
}

// INTERSECT and EXCEPT count how often each side has each row.
BoundQuery compare_queries(BindContext& context, bool is_intersection, bool is_all, BoundQuery left,
                           BoundQuery right) {
  const Expression marker = make_constant(Value(true), TypeId::boolean);
  const Expression null = make_constant({}, TypeId::boolean);
  left.outputs.insert(left.outputs.end(), {marker, null});
  right.outputs.insert(right.outputs.end(), {null, marker});
  BoundQuery result = append_queries(context, is_intersection ? "INTERSECT" : "EXCEPT",
                                     std::move(left), std::move(right));
  const std::vector<Expression> markers(result.outputs.end() - 2, result.outputs.end());
  result.outputs.resize(result.names.size());
  result.node = remove_duplicates(context, std::move(result.node), result.outputs);
  auto& group = *result.node.get_if<logical::Group>();
  std::vector<Expression> counts;
  for (const Expression& side_marker : markers) {
    group.aggregates.push_back(make_aggregate("count", {side_marker}));
    counts.push_back(context.allocate_column(TypeId::bigint));
    group.results.push_back(counts.back().index);
  }

  if (!is_all) {
    const Expression zero = make_constant(Value(0), TypeId::bigint);
    result.node = make_filter(
        std::move(result.node),
        {make_call(">", counts[0], zero), make_call(is_intersection ? ">" : "=", counts[1], zero)});
    return result;
  }
  const Expression one = make_constant(Value(1), TypeId::bigint);
  logical::Series copies{context.get_plan().allocate_columns(), one,
                         make_call(is_intersection ? "least" : "-", std::move(counts)), one};
  result.node = make_join(logical::JoinKind::inner, std::move(result.node),
                          make_logical_node(std::move(copies)));
  return result;
}

BoundQuery bind_query_body(BindContext& context, const PgQuery__SelectStmt& node) {
  refuse_if(node.into_clause != nullptr, "SELECT INTO");
  const bool is_set_operation = node.op != PG_QUERY__SET_OPERATION__SETOP_NONE;
  if (!is_set_operation && node.n_values_lists == 0) return bind_select(context, node);
  refuse_if(node.n_locking_clause != 0, "FOR UPDATE or FOR SHARE on VALUES or a set operation");
  BoundQuery query;
  if (is_set_operation) {
    context.budget.count_statement();
    BoundQuery left = bind_query(context, *node.larg);
    query = combine_queries(context, node, std::move(left), bind_query(context, *node.rarg));
  } else {
    query = bind_values(context, {node.values_lists, node.n_values_lists});
  }
  return has_result_clauses(node) ? bind_result_clauses(context, node, std::move(query))
                                  : std::move(query);
}

}  // namespace

BoundQuery bind_query(BindContext& context, const PgQuery__SelectStmt& node, bool is_top_level) {
  return bind_with_clause(context, node.with_clause, is_top_level,
                          [&] { return bind_query_body(context, node); });
}

BoundQuery combine_queries(BindContext& context, const PgQuery__SelectStmt& node, BoundQuery left,
                           BoundQuery right) {
  if (node.op != PG_QUERY__SET_OPERATION__SETOP_UNION) {
    return compare_queries(context, node.op == PG_QUERY__SET_OPERATION__SETOP_INTERSECT,
                           node.all != 0, std::move(left), std::move(right));
  }
  BoundQuery result = append_queries(context, "UNION", std::move(left), std::move(right));
  if (node.all == 0)
    result.node = remove_duplicates(context, std::move(result.node), result.outputs);
  return result;
}

bool has_result_clauses(const PgQuery__SelectStmt& node) {
  return node.n_sort_clause != 0 || node.limit_count != nullptr || node.limit_offset != nullptr ||
         node.n_locking_clause != 0;
}

bool is_plain_values(const PgQuery__SelectStmt& node) {
  const auto is_star = [](const Node* item) {
    return item->node_case == PG_QUERY__NODE__NODE_COLUMN_REF &&
           item->column_ref->fields[item->column_ref->n_fields - 1]->node_case ==
               PG_QUERY__NODE__NODE_A_STAR;
  };
  return node.n_values_lists != 0 && !has_result_clauses(node) && node.with_clause == nullptr &&
         std::ranges::none_of(get_items(*node.values_lists[0]), is_star);
}

ColumnIds compute_outputs(BindContext& context, BoundQuery& query) {
  const Scope scope;
  ExpressionBinder binder(context, scope, {"SELECT"});
  for (Expression& output : query.outputs) output = binder.resolve_unknown(std::move(output));
  return context.project_values(query.node, query.outputs);
}

std::vector<ResultColumn> describe_outputs(const BoundQuery& query) {
  std::vector<ResultColumn> columns;
  columns.reserve(query.outputs.size());
  for (std::size_t index = 0; index < query.outputs.size(); ++index) {
    columns.push_back({query.names[index], query.outputs[index].type});
  }
  return columns;
}

Type get_column_type(std::string_view name, Type output_type) {
  if (output_type.id == TypeId::void_type) {
    throw_error(error_code::invalid_table_definition, "column \"{}\" has pseudo-type void", name);
  }
  return {get_encoded_type(output_type.id), output_type.modifier};
}

void rename_outputs(BoundQuery& query, NodeList names, std::string_view description) {
  if (names.size() > query.names.size()) {
    throw_error(error_code::invalid_column_reference,
                "\"{}\" has {} columns available but {} columns specified", description,
                query.names.size(), names.size());
  }
  std::ranges::copy(get_strings(names), query.names.begin());
}

}  // namespace interlock::sql
