#pragma once

#include <span>

#include "sql/expression/expression.h"
#include "sql/types/environment.h"

namespace interlock::sql {

struct EvaluationContext;

class SubqueryEvaluator {
 public:
  virtual ~SubqueryEvaluator() = default;

  // Evaluates an ExpressionKind::subquery. Throws Error.
  virtual Value evaluate_subquery(const Expression& subquery, const EvaluationContext& context) = 0;
};

struct EvaluationContext {
  std::span<const Value> columns;
  std::span<const Value> parameters;
  Environment& environment;
  SubqueryEvaluator* subqueries = nullptr;
  const Value* bound_value = nullptr;  // Of the enclosing ExpressionKind::checked_let.
};

// Throws Error.
Value evaluate_expression(const Expression& expression, const EvaluationContext& context);
// Returns false for NULL.
bool evaluate_condition(const Expression& condition, const EvaluationContext& context);

// The value of an argument. It refers to a leaf and constructs any other result in place, because
// copying or assigning a Value costs more than most operators do. Throws Error.
class Operand {
 public:
  [[gnu::always_inline]] Operand(const Expression& expression, const EvaluationContext& context,
                                 bool has_size_charge = true)
      : leaf_(find_leaf_value(expression, context)),
        result_(leaf_ != nullptr ? Value() : evaluate_expression(expression, context)) {
    const bool is_large = has_size_charge && (*this)->get_kind() > ValueKind::floating;
    context.environment.charge_work(is_large ? estimate_work(**this) : scalar_work);
  }

  const Value& operator*() const { return leaf_ != nullptr ? *leaf_ : result_; }
  const Value* operator->() const { return &**this; }

 private:
  static constexpr kv::Work scalar_work{50};

  // Returns the value of a constant, column or parameter, and null for any other expression.
  static const Value* find_leaf_value(const Expression& expression,
                                      const EvaluationContext& context) {
    if (expression.kind == ExpressionKind::constant) return &expression.value;
    if (expression.kind == ExpressionKind::column) return &context.columns[expression.index];
    if (expression.kind == ExpressionKind::parameter) return &context.parameters[expression.index];
    return nullptr;
  }
  static kv::Work estimate_work(const Value& value);

  const Value* leaf_;
  Value result_;
};

// Replaces the subtrees that need no column and are not volatile with their values, for use on many
// rows. A subtree that fails is kept, so that only a row that reaches it reports the error.
// An IN list of constants is sorted for binary search.
void fold_constants(Expression& expression, const EvaluationContext& context);

}  // namespace interlock::sql
