// PostgreSQL's rules for naming a result column that has no alias.

#include <array>

#include "sql/bind/expression_binder.h"

namespace interlock::sql {
namespace {

struct ColumnName {
  std::string_view text = "?column?";
  bool is_strong = false;  // An enclosing cast or CASE keeps it.
};

// Indexed by SQLValueFunctionOp.
constexpr auto value_function_names = std::to_array<std::string_view>(
    {"", "current_date", "current_time", "current_time", "current_timestamp", "current_timestamp",
     "localtime", "localtime", "localtimestamp", "localtimestamp", "current_role", "current_user",
     "user", "session_user", "current_catalog", "current_schema"});

ColumnName find_name(const Node& node);

ColumnName find_subquery_name(const PgQuery__SubLink& link) {
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) return {"exists", true};
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK) return {"array", true};
  const PgQuery__SelectStmt* first_term = link.subselect->select_stmt;
  while (first_term->larg != nullptr) first_term = first_term->larg;
  const PgQuery__SelectStmt& select = *first_term;
  if (link.sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) return {};
  if (select.n_target_list == 0) return {"column1", true};
  const PgQuery__ResTarget& target = *select.target_list[0]->res_target;
  return {is_set(target.name) ? target.name : find_name(*target.val).text, true};
}

ColumnName find_name(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_COLUMN_REF: {
      const Node& field = *node.column_ref->fields[node.column_ref->n_fields - 1];
      if (field.node_case != PG_QUERY__NODE__NODE_STRING) return {};
      return {get_string(field), true};
    }
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return {get_string(*node.func_call->funcname[node.func_call->n_funcname - 1]), true};
    case PG_QUERY__NODE__NODE_A_EXPR:
      if (node.a_expr->kind != PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF) return {};
      return {"nullif", true};
    case PG_QUERY__NODE__NODE_TYPE_CAST: {
      const ColumnName name = find_name(*node.type_cast->arg);
      const PgQuery__TypeName& type = *node.type_cast->type_name;
      return name.is_strong ? name : ColumnName{get_string(*type.names[type.n_names - 1])};
    }
    case PG_QUERY__NODE__NODE_CASE_EXPR: {
      const Node* default_result = node.case_expr->defresult;
      const ColumnName name = default_result != nullptr ? find_name(*default_result) : ColumnName{};
      return name.is_strong ? name : ColumnName{"case"};
    }
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return {"array", true};
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      if (const Node& first = *node.a_indirection->indirection[0];
          first.node_case == PG_QUERY__NODE__NODE_STRING) {
        return {first.string->sval, true};
      }
      return find_name(*node.a_indirection->arg);
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return find_name(*node.collate_clause->arg);
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return {"grouping", true};
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return {"coalesce", true};
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR:
      return {node.min_max_expr->op == PG_QUERY__MIN_MAX_OP__IS_GREATEST ? "greatest" : "least",
              true};
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return {value_function_names.at(node.sqlvalue_function->op), true};
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return find_subquery_name(*node.sub_link);
    default:
      return {};
  }
}

}  // namespace

std::string get_column_name(const Node& node) { return std::string(find_name(node).text); }

}  // namespace interlock::sql
