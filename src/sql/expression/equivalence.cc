#include "sql/expression/equivalence.h"

#include <algorithm>

#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

// The binder omits this cast unless it is written.
bool is_cast_of_varchar_to_text(const Expression& node) {
  return node.kind == ExpressionKind::cast && node.type.id == TypeId::text &&
         node.arguments[0].type.id == TypeId::varchar;
}

}  // namespace

bool are_equal_expressions(const Expression& left, const Expression& right) {
  if (is_cast_of_varchar_to_text(left)) return are_equal_expressions(left.arguments[0], right);
  if (is_cast_of_varchar_to_text(right)) return are_equal_expressions(left, right.arguments[0]);
  if (left.kind != right.kind || left.type.id != right.type.id) return false;
  if (left.kind == ExpressionKind::constant) return left == make_constant(right.value, left.type);
  // The context of a cast decides only how it applies a type modifier.
  const bool has_same_operation =
      left.kind == ExpressionKind::cast
          ? left.type == right.type && (left.index == right.index || !left.type.has_modifier())
          : left.index == right.index && left.function == right.function;
  return has_same_operation &&
         std::ranges::equal(left.arguments, right.arguments, are_equal_expressions);
}

}  // namespace interlock::sql
