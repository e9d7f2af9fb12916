#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sql/expression/expression.h"

namespace interlock::sql {

// A comparison of a column with values that are known before the table is read.
struct KeyCondition {
  bool is_equality() const { return comparison == ExpressionKind::equal; }
  bool is_lower_bound() const {
    return comparison == ExpressionKind::greater || comparison == ExpressionKind::greater_or_equal;
  }
  bool is_upper_bound() const {
    return comparison == ExpressionKind::less || comparison == ExpressionKind::less_or_equal;
  }
  bool is_inclusive() const {
    return comparison != ExpressionKind::less && comparison != ExpressionKind::greater;
  }
  bool has_one_value() const { return values.size() == 1 && !is_array; }
  // Converts one of the evaluated `values` to the column's ValueKind; NULL if none equals it.
  Value convert_value(Value value) const;

  std::uint32_t column = 0;
  ExpressionKind comparison = ExpressionKind::equal;
  std::vector<Expression> values;  // Several for IN.
  bool is_integer_column = false;
  bool is_array = false;  // The one value is an array of them.
};

// True if `expression` has one value for all the rows of a scan.
bool is_row_independent(const Expression& expression);

// Returns the condition that is equivalent to `conjunct`, if there is one.
std::optional<KeyCondition> find_key_condition(const Expression& conjunct);

}  // namespace interlock::sql
