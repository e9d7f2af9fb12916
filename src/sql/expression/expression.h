#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <vector>

#include "sql/types/type.h"
#include "sql/types/value.h"

namespace interlock::proto {
class Expression;
class Type;
}  // namespace interlock::proto

namespace interlock::sql {

struct BuiltinFunction;

// The values are part of the disk format.
enum class ExpressionKind : std::uint8_t {
  constant = 0,
  column = 1,
  parameter = 2,
  call = 3,
  cast = 4,  // `index` is the CastContext.
  logical_and = 5,
  logical_or = 6,
  logical_not = 7,
  is_null = 8,
  case_when = 9,  // Condition, result, ..., condition, result, default.
  coalesce = 10,
  in_list = 11,  // The operand, then the list.
  // Comparisons. Both arguments have one ValueKind; integers of different sizes have no cast.
  equal = 12,
  not_equal = 13,
  less = 14,
  less_or_equal = 15,
  greater = 16,
  greater_or_equal = 17,
  is_distinct = 18,
  // The operand, then an array whose elements have its ValueKind: operand = ANY (array).
  in_array = 40,
  subquery = 41,  // See Subquery in sql/logical/logical_plan.h. Never stored.
  // A volatile value, a check and the result. The last two have the value as `bound_value`, outside
  // any subquery, and the result has it once. Never stored.
  checked_let = 42,
  bound_value = 43,
};

// Values of Expression::origin_mark.
namespace origin_mark {

// The expression is the result of a cast, which has no node if its operand has the same Type.
inline constexpr std::uint32_t base_type_cast = 1;
// This constant is the NULL that replaces a value of any domain, as for a key of grouping sets.
inline constexpr std::uint32_t missing_value = 2;
// As base_type_cast, for a cast to PlanUnderConstruction::cast_domains[mark - first_domain_cast].
inline constexpr std::uint32_t first_domain_cast = 3;

}  // namespace origin_mark

// A typed scalar expression. Build one with expression_builder.h.
struct Expression {
  // Structural equality.
  bool operator==(const Expression& other) const;

  ExpressionKind kind = ExpressionKind::constant;
  Type type;
  std::uint32_t index = 0;                    // Of the column or parameter, from 0.
  Value value;                                // Of a constant.
  const BuiltinFunction* function = nullptr;  // Of a call.
  std::vector<Expression> arguments;
  // For OriginTracer. It is not compared, evaluated or stored.
  std::uint32_t origin_mark = 0;
};

// Visits the nodes of `expression`, children first.
void visit_nodes(const Expression& expression, absl::FunctionRef<void(const Expression&)> visitor);
// As visit_nodes(); `rewriter` may replace the node.
void rewrite_nodes(Expression& expression, absl::FunctionRef<void(Expression&)> rewriter);

bool contains_kind(const Expression& expression, ExpressionKind kind);
// True if two evaluations with the same inputs may differ, as for gen_random_uuid().
bool is_volatile(const Expression& expression);
// True if it calls clock_timestamp(). See sql/plan/clock_wait.h for its value at a site.
bool reads_clock(const Expression& expression);
// Also true for a call of a VOLATILE routine that has no side effect. Its result may be reused for
// equal arguments, but it must run even if nothing uses the result, because it may raise an error.
bool is_declared_volatile(const Expression& expression);
// True if the result depends on the Environment, as for now() or a timestamptz literal.
bool uses_environment(const Expression& expression);
// False if no evaluation of `value` can raise an error.
bool may_fail(const Expression& value);

// Returns the operands of nested ANDs. They point into `expression`.
std::vector<const Expression*> split_conjuncts(const Expression& expression);
// Returns the comparison that is equivalent to `kind` with its arguments swapped.
ExpressionKind commute_comparison(ExpressionKind kind);

void encode_type(Type type, proto::Type& encoded);
// Throws Error.
Type decode_type(const proto::Type& encoded);

void encode_expression(const Expression& expression, proto::Expression& encoded);
// Throws Error.
Expression decode_expression(const proto::Expression& encoded);

}  // namespace interlock::sql
