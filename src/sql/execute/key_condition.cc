#include "sql/execute/key_condition.h"

#include <algorithm>

namespace interlock::sql {
namespace {

// True if a search for the result of `cast` can be a search for its operand.
bool is_searchable_cast(const Expression& cast, ExpressionKind comparison) {
  const Type from = cast.arguments.front().type;
  if (cast.type.has_modifier()) return false;
  if (cast.type.id == TypeId::text) return get_type_info(from.id).category == TypeCategory::string;
  if (!from.is_integer()) return false;
  if (cast.type.id == TypeId::numeric) return comparison == ExpressionKind::equal;
  return cast.type.is_integer() && get_type_info(cast.type.id).size >= get_type_info(from.id).size;
}

// Returns the condition `operand comparison values`, if `operand` is a column or a cast of one that
// an index can search for.
std::optional<KeyCondition> make_key_condition(const Expression& operand, ExpressionKind comparison,
                                               std::vector<Expression> values) {
  const bool skips_cast =
      operand.kind == ExpressionKind::cast && is_searchable_cast(operand, comparison);
  const Expression& column = skips_cast ? operand.arguments.front() : operand;
  if (column.kind != ExpressionKind::column) return std::nullopt;
  return KeyCondition{column.index, comparison, std::move(values), column.type.is_integer()};
}

}  // namespace

Value KeyCondition::convert_value(Value value) const {
  if (!is_integer_column || value.get_kind() != ValueKind::numeric) return value;
  const Numeric rounded = value.get_numeric().rescale(0);
  const std::optional<std::int64_t> integer = rounded.get_coefficient();
  return integer && rounded.compare(value.get_numeric()) == 0 ? Value(*integer) : Value();
}

bool is_row_independent(const Expression& expression) {
  return !contains_kind(expression, ExpressionKind::column) && !is_volatile(expression);
}

std::optional<KeyCondition> find_key_condition(const Expression& conjunct) {
  const std::vector<Expression>& arguments = conjunct.arguments;
  switch (conjunct.kind) {
    case ExpressionKind::in_list:
      if (!std::all_of(arguments.begin() + 1, arguments.end(), is_row_independent)) break;
      return make_key_condition(arguments[0], ExpressionKind::equal,
                                {arguments.begin() + 1, arguments.end()});
    case ExpressionKind::in_array: {
      if (!is_row_independent(arguments[1])) break;
      auto condition = make_key_condition(arguments[0], ExpressionKind::equal, {arguments[1]});
      if (condition) condition->is_array = true;
      return condition;
    }
    case ExpressionKind::equal:
    case ExpressionKind::less:
    case ExpressionKind::less_or_equal:
    case ExpressionKind::greater:
    case ExpressionKind::greater_or_equal:
      if (is_row_independent(arguments[1])) {
        return make_key_condition(arguments[0], conjunct.kind, {arguments[1]});
      }
      if (is_row_independent(arguments[0])) {
        return make_key_condition(arguments[1], commute_comparison(conjunct.kind), {arguments[0]});
      }
      break;
    default:
      break;
  }
  return std::nullopt;
}

}  // namespace interlock::sql
