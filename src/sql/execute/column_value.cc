#include "sql/execute/column_value.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "sql/types/cast.h"
#include "sql/types/range.h"

namespace interlock::sql {
namespace {

ValueKind get_value_kind(Type type) {
  using enum TypeId;
  switch (type.id) {
    case boolean:
    case smallint:
    case integer:
    case bigint:
    case oid:
    case xid:
    case date:
    case time:
    case timestamp:
    case timestamptz:
      return ValueKind::integer;
    case real:
    case double_precision:
      return ValueKind::floating;
    case numeric:
      return ValueKind::numeric;
    case text:
    case varchar:
    case character:
    case name:
    case single_byte_char:
    case bytea:
    case uuid:
    case cidr:
    case inet:
    case bit:
    case varbit:
    case json:
      return ValueKind::string;
    case citext:
      return ValueKind::caseless_string;
    case interval:
      return ValueKind::interval;
    case jsonb:
      return ValueKind::jsonb;
    default:
      return type.is_enum() ? ValueKind::integer : ValueKind::array;
  }
}

// Throws the Error of a cast for a value that exceeds the range, length or precision of `type`.
bool is_value_of_type(const Value& value, Type type) {
  if (value.is_null()) return true;
  if (value.get_kind() != get_value_kind(type)) return false;
  if (value.get_kind() == ValueKind::array) {
    if (type.is_range()) {
      if (is_empty_range(value)) return true;
      const auto is_bound = [&](const Cut& cut) {
        return cut.value == nullptr || is_value_of_type(*cut.value, get_range_subtype(type.id));
      };
      const auto [lower, upper] = RangeCuts(value);
      return is_bound(lower) && is_bound(upper);
    }
    return std::ranges::all_of(value.get_array().elements,
                               [element_type = type.get_element()](const Value& element) {
                                 return is_value_of_type(element, element_type);
                               });
  }
  if (type.is_integer()) {
    const IntegerRange range = get_integer_range(type.id);
    if (value.get_integer() < range.min || value.get_integer() > range.max)
      throw_out_of_range(type.id);
  }
  return !type.has_modifier() ||
         (compare_values(apply_modifier(value, type, CastContext::assignment), value) == 0 &&
          has_declared_scale(value, type));
}

}  // namespace

bool has_declared_scale(const Value& value, Type type) {
  return value.get_kind() != ValueKind::numeric || !type.has_modifier() ||
         !value.get_numeric().is_finite() ||
         value.get_numeric().get_scale() == std::max(type.get_scale(), 0);
}

void check_column_value(const Table& table, const Column& column, const Value& value) {
  if (is_value_of_type(value, column.type)) return;
  Error error(error_code::datatype_mismatch,
              fmt::format(R"(the value for column "{}" of relation "{}" is not of type {})",
                          column.name, table.name, format_type(column.type)));
  error.table_name = table.name;
  error.column_name = column.name;
  throw std::move(error);
}

}  // namespace interlock::sql
