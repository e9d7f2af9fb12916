// The methods of ExpressionBinder for operators, IN, BETWEEN and row comparisons.

#include <algorithm>
#include <functional>
#include <iterator>

#include "sql/bind/binder_versions.h"
#include "sql/bind/expression_binder.h"
#include "sql/bind/plpgsql_variables.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

bool is_row(const Node& node) { return node.node_case == PG_QUERY__NODE__NODE_ROW_EXPR; }

void check_field_counts(std::size_t left_count, std::size_t right_count) {
  if (left_count == right_count && left_count != 0) return;
  throw_error(error_code::syntax_error, "unequal number of entries in row expressions");
}

Expression negate_if(bool is_negated, Expression condition) {
  return is_negated ? make_not(std::move(condition)) : std::move(condition);
}

// True if a common type of `values` gives the same results as comparing `operand` with each.
bool has_one_comparison_type(const Expression& operand, const std::vector<Expression>& values) {
  const auto get_type = [&](const Expression& value) {
    const Type type = value.type.id == TypeId::unknown ? operand.type : value.type;
    return type.is_integer() ? TypeId::bigint : type.id;
  };
  return std::ranges::count(values, get_type(values.front()), get_type) == std::ssize(values);
}

// PostgreSQL converts several items without columns to the common type of them and the operand.
// Among strings that matters if it is name, which truncates them.
void convert_items_to_name(const Expression& operand, std::vector<Expression>& values) {
  std::vector<Expression*> items;
  std::vector<Type> types = {operand.type};
  for (Expression& value : values) {
    if (contains_kind(value, ExpressionKind::column)) continue;
    items.push_back(&value);
    types.push_back(value.type);
  }
  const auto is_string = [](Type type) {
    return can_cast(type.id, TypeId::name, CastContext::implicit);
  };
  if (items.size() < 2 || !std::ranges::all_of(types, is_string) ||
      find_common_type(types, "IN").id != TypeId::name) {
    return;
  }
  for (Expression* item : items)
    *item = make_cast(std::move(*item), TypeId::name, CastContext::implicit);
}

// Compares fields of nested rows, in which NULL equals NULL and is greater than any other value.
Expression compare_with_nulls_last(std::string_view name, const Expression& left,
                                   const Expression& right) {
  return make_coalesce(make_list(make_call(name, left, right),
                                 make_call(name, make_is_null(left), make_is_null(right))));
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
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT:
      return negate_if(expression.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT,
                       bind_distinctness(left, right));
    case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
      return negate_if(name == "<>", bind_in_list(left, get_items(right)));
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL: {
      const bool is_all = expression.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL;
      return bind_quantified_array(name, is_all, left, right);
    }
    default:
      return negate_if(name.starts_with("NOT"),
                       bind_between(expression, name.ends_with("SYMMETRIC")));
  }
}

Expression ExpressionBinder::bind_comparison(std::string_view name, const Node& left,
                                             const Node& right) {
  // Unlike row constructors, two records are equal if the same fields are NULL.
  if ((name == "=" || name == "<>") && find_record_columns(left) != nullptr &&
      find_record_columns(right) != nullptr) {
    Expression result = negate_if(name == "=", bind_distinctness(left, right));
    for (const Node* side : {&left, &right})
      result = context_.variables->find_reference(*side->column_ref)->guard_null(std::move(result));
    return result;
  }
  if (is_row(left) && is_row(right)) {
    ColumnSet nested_fields;
    std::vector<Expression> left_fields = bind_fields(left, &nested_fields);
    return compare_rows(name, std::move(left_fields), bind_fields(right), nested_fields);
  }
  if (is_row(left) && right.node_case == PG_QUERY__NODE__NODE_SUB_LINK &&
      right.sub_link->sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) {
    return compare_with_subquery(name, left, right);
  }
  Expression left_operand = bind_expression(left);
  Expression result = make_call(name, std::move(left_operand), bind_expression(right));
  if (result.kind == ExpressionKind::call && result.function->needs_version_5)
    require_version_5(context_, result.function->name);
  return infer_parameters(std::move(result));
}

Expression ExpressionBinder::bind_distinctness(const Node& left, const Node& right) {
  std::vector<Expression> fields = bind_fields(left);
  std::vector<Expression> right_fields = bind_fields(right);
  check_field_counts(fields.size(), right_fields.size());
  for (std::size_t index = 0; index < fields.size(); ++index) {
    fields[index] = make_is_distinct(std::move(fields[index]), std::move(right_fields[index]));
  }
  return fields.size() == 1 ? std::move(fields.front()) : make_or(std::move(fields));
}

Expression ExpressionBinder::bind_in_list(const Node& operand, NodeList items) {
  if (!is_row(operand)) {
    Expression bound_operand = bind_expression(operand);
    std::vector<Expression> values = bind_list(items);
    convert_items_to_name(bound_operand, values);
    const auto has_column = [](const Expression& value) {
      return contains_kind(value, ExpressionKind::column);
    };
    // PostgreSQL makes one comparison for each item, but one for several items without columns.
    // Each comparison evaluates the operand, and has its own type.
    if (!is_volatile(bound_operand) && (std::ranges::none_of(values, has_column) ||
                                        has_one_comparison_type(bound_operand, values)))
      return make_in_list(std::move(bound_operand), std::move(values));
    std::vector<Expression> invariants = values;
    std::erase_if(invariants, has_column);
    std::vector<Expression> tests;
    if (invariants.size() > 1) {
      tests.push_back(infer_parameters(make_in_list(bound_operand, std::move(invariants))));
      std::erase_if(values, std::not_fn(has_column));
    }
    for (Expression& value : values) {
      context_.budget.count_copy(bound_operand);
      tests.push_back(infer_parameters(make_in_list(bound_operand, make_list(std::move(value)))));
    }
    return tests.size() == 1 ? std::move(tests.front()) : make_or(std::move(tests));
  }
  std::vector<Expression> alternatives;
  for (const Node* item : items) alternatives.push_back(bind_comparison("=", operand, *item));
  return make_or(std::move(alternatives));
}

Expression ExpressionBinder::bind_between(const PgQuery__AExpr& expression, bool is_symmetric) {
  const auto bind_range = [&](const Node& lower, const Node& upper) {
    Expression lower_test = bind_comparison(">=", *expression.lexpr, lower);
    context_.budget.count_copy(lower_test);
    return make_and(
        make_list(std::move(lower_test), bind_comparison("<=", *expression.lexpr, upper)));
  };
  const NodeList bounds = get_items(*expression.rexpr);
  Expression test = bind_range(*bounds[0], *bounds[1]);
  if (!is_symmetric) return test;
  return make_or(make_list(std::move(test), bind_range(*bounds[1], *bounds[0])));
}

std::vector<Expression> ExpressionBinder::bind_fields(const Node& node, ColumnSet* nested_fields) {
  std::vector<Expression> fields;
  const ScopeRange* range = find_whole_row(node);
  if (const auto* columns = find_record_columns(node); range != nullptr || columns != nullptr) {
    std::ranges::transform(range != nullptr ? list_row_fields(*range) : *columns,
                           std::back_inserter(fields), use_column);
    return fields;
  }
  if (!is_row(node)) return make_list(bind_expression(node));
  for (const Node* field : NodeList(node.row_expr->args, node.row_expr->n_args)) {
    if (const std::vector<ScopeColumn>* columns = find_star_columns(*field)) {
      std::ranges::transform(*columns, std::back_inserter(fields), use_column);
    } else {
      for (Expression& value : bind_fields(*field)) {
        if (nested_fields != nullptr && is_row(*field)) nested_fields->insert(fields.size());
        fields.push_back(std::move(value));
      }
    }
  }
  return fields;
}

Expression ExpressionBinder::compare_rows(std::string_view name, std::vector<Expression> left,
                                          std::vector<Expression> right,
                                          const ColumnSet& nested_fields) {
  const std::size_t field_count = left.size();
  check_field_counts(field_count, right.size());
  std::vector<Expression> fields = std::move(left);
  std::ranges::move(right, std::back_inserter(fields));
  const auto compare_field = [&](const std::vector<Expression>& values,
                                 std::string_view operator_name, std::size_t index) {
    Expression comparison =
        infer_parameters(make_call(operator_name, values[index], values[field_count + index]));
    if (nested_fields.contains(index)) {
      comparison = share_values(std::move(comparison.arguments), [&](const auto& operands) {
        return compare_with_nulls_last(operator_name, operands[0], operands[1]);
      });
    }
    context_.budget.count_copy(comparison);
    return comparison;
  };
  const auto compare_prefix = [&](const std::vector<Expression>& values, std::size_t count) {
    std::vector<Expression> equalities;
    equalities.reserve(count + 1);
    while (equalities.size() < count) {
      equalities.push_back(compare_field(values, "=", equalities.size()));
    }
    return equalities;
  };
  if (field_count == 1) return compare_field(fields, name, 0);
  if (name == "=" || name == "<>") {
    return negate_if(name == "<>", make_and(compare_prefix(fields, field_count)));
  }
  refuse_if(name != "<" && name != "<=" && name != ">" && name != ">=",
            "this operator on row constructors");
  // (a, b) > (x, y) is a > x OR (a = x AND b > y): each alternative is one range of a key.
  return share_values(std::move(fields), [&](const std::vector<Expression>& values) {
    std::vector<Expression> alternatives;
    for (std::size_t index = 0; index < field_count; ++index) {
      std::vector<Expression> conjuncts = compare_prefix(values, index);
      conjuncts.push_back(
          compare_field(values, index + 1 == field_count ? name : name.substr(0, 1), index));
      alternatives.push_back(make_and(std::move(conjuncts)));
    }
    return make_or(std::move(alternatives));
  });
}

}  // namespace interlock::sql
