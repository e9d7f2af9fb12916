#pragma once

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/expression/expression.h"
#include "sql/types/cast.h"

// Type-checking constructors, which follow PostgreSQL's resolution rules, insert implicit casts and
// throw Error. A string literal or NULL is a constant of type unknown. A parameter of type unknown
// takes the type to which it is first cast, so the binder infers parameter types by visiting the
// finished expression.
namespace interlock::sql {

// Evaluation, copying and encoding recurse, so the binder must refuse deeper expressions.
inline constexpr int max_expression_depth = 400;

// Unlike an initializer list, it moves its arguments.
template <typename... Expressions>
std::vector<Expression> make_list(Expressions&&... expressions) {
  std::vector<Expression> list;
  (list.push_back(std::forward<Expressions>(expressions)), ...);
  return list;
}

Expression make_constant(Value value, Type type);
Expression make_column(std::uint32_t index, Type type);
Expression make_parameter(std::uint32_t index, Type type);

// Returns `operand` itself if it has the type already, and a constant for most constants. Throws
// cannot_coerce unless can_cast().
Expression make_cast(Expression operand, Type type, CastContext context);
// Converts the argument of `construct` (such as "WHERE") to boolean.
Expression make_condition(Expression operand, std::string_view construct);

// Calls a built-in function, or an operator with one or two arguments. `name` is what libpg_query
// reports: "+", "=", "<>", "||", "~~" and "!~~" (LIKE), "~~*" (ILIKE), "extract", "btrim",
// "timezone", "now" and so on. "nullif", "greatest", "least", "current_date" and "localtimestamp"
// are functions here.
Expression make_call(std::string_view name, std::vector<Expression> arguments);
Expression make_call(std::string_view name, Expression left, Expression right);
bool is_builtin_function(std::string_view name);
// ARRAY[...] with at least one item. Items that are arrays add a dimension.
Expression make_array_constructor(std::vector<Expression> items);

// A call of a set-returning function gives an array of the cells of all its rows, or NULL for none.
bool is_set_returning(const Expression& expression);
std::vector<std::pair<std::string_view, Type>> list_set_columns(const Expression& call);

Expression make_and(std::vector<Expression> operands);
Expression make_or(std::vector<Expression> operands);
Expression make_not(Expression operand);
Expression make_is_null(Expression operand);
Expression make_is_distinct(Expression left, Expression right);
// `arguments` are condition, result, ..., condition, result, default.
Expression make_case(std::vector<Expression> arguments);
Expression make_coalesce(std::vector<Expression> arguments);
Expression make_in_list(Expression operand, std::vector<Expression> list);

}  // namespace interlock::sql
