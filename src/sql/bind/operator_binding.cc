// The methods of ExpressionBinder for operators, IN, BETWEEN and row comparisons.

#include "sql/bind/expression_binder.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

bool is_row(const Node& node) { return node.node_case == PG_QUERY__NODE__NODE_ROW_EXPR; }

NodeList get_fields(const Node& row) { return {row.row_expr->args, row.row_expr->n_args}; }

Expression negate_if(bool is_negated, Expression condition) {
  return is_negated ? make_not(std::move(condition)) : std::move(condition);
}

}  // namespace

Expression ExpressionBinder::bind_operator(const PgQuery__AExpr& expression) {
  const std::string_view name = get_object_name({expression.name, expression.n_name});
  const Node& right = *expression.rexpr;
  if (expression.lexpr == nullptr) return make_call(name, make_list(bind_expression(right)));
  const Node& left = *expression.lexpr;

  switch (expression.kind) {
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP:
    case PG_QUERY__A__EXPR__KIND__AEXPR_LIKE:
    case PG_QUERY__A__EXPR__KIND__AEXPR_ILIKE:
    case PG_QUERY__A__EXPR__KIND__AEXPR_SIMILAR:
      return bind_comparison(name, left, right);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF:
      return bind_comparison("nullif", left, right);
    case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT: {
      Expression left_operand = bind_expression(left);
      return negate_if(expression.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT,
                       make_is_distinct(std::move(left_operand), bind_expression(right)));
    }
    case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
      return negate_if(name == "<>", bind_in_list(left, get_items(right)));
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL: {
      const bool is_all = expression.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL;
      refuse_if(name != (is_all ? "<>" : "="), "ANY or ALL, other than = ANY and <> ALL,");
      return negate_if(is_all, bind_array_test(left, right));
    }
    case PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN:
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN:
      return negate_if(expression.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN,
                       bind_between(expression));
    default:
      throw_unsupported("BETWEEN SYMMETRIC");
  }
}

Expression ExpressionBinder::bind_comparison(std::string_view name, const Node& left,
                                             const Node& right) {
  if (is_row(left) && is_row(right)) return compare_rows(name, get_fields(left), get_fields(right));
  Expression left_operand = bind_expression(left);
  return infer_parameters(make_call(name, std::move(left_operand), bind_expression(right)));
}

Expression ExpressionBinder::bind_in_list(const Node& operand, NodeList items) {
  if (!is_row(operand)) {
    Expression bound_operand = bind_expression(operand);
    return make_in_list(std::move(bound_operand), bind_list(items));
  }
  std::vector<Expression> alternatives;
  for (const Node* item : items) alternatives.push_back(bind_comparison("=", operand, *item));
  return make_or(std::move(alternatives));
}

Expression ExpressionBinder::bind_between(const PgQuery__AExpr& expression) {
  const NodeList bounds = get_items(*expression.rexpr);
  Expression lower = bind_comparison(">=", *expression.lexpr, *bounds[0]);
  context_.budget.count_copy(lower);
  return make_and(
      make_list(std::move(lower), bind_comparison("<=", *expression.lexpr, *bounds[1])));
}

Expression ExpressionBinder::compare_rows(std::string_view name, NodeList left, NodeList right) {
  if (left.size() != right.size() || left.empty()) {
    throw_error(error_code::syntax_error, "unequal number of entries in row expressions");
  }
  const auto compare_field = [&](std::string_view operator_name, std::size_t index) {
    Expression comparison = bind_comparison(operator_name, *left[index], *right[index]);
    context_.budget.count_copy(comparison);
    return comparison;
  };
  std::vector<Expression> operands;
  if (name == "=" || name == "<>") {
    for (std::size_t index = 0; index < left.size(); ++index) {
      operands.push_back(compare_field("=", index));
    }
    return negate_if(name == "<>", make_and(std::move(operands)));
  }
  refuse_if(name != "<" && name != "<=" && name != ">" && name != ">=",
            "this operator on row constructors");
  const bool was_evaluated_once = std::exchange(clause_.is_evaluated_once, false);
  // (a, b) > (x, y) is a > x OR (a = x AND b > y): each alternative is one range of a key.
  for (std::size_t index = 0; index < left.size(); ++index) {
    std::vector<Expression> conjuncts;
    conjuncts.reserve(index + 1);
    for (std::size_t equal_index = 0; equal_index < index; ++equal_index) {
      conjuncts.push_back(compare_field("=", equal_index));
      refuse_if(is_volatile(conjuncts.back()), "a volatile function in a row comparison");
    }
    conjuncts.push_back(compare_field(index + 1 == left.size() ? name : name.substr(0, 1), index));
    operands.push_back(make_and(std::move(conjuncts)));
  }
  clause_.is_evaluated_once = was_evaluated_once;
  return make_or(std::move(operands));
}

}  // namespace interlock::sql
