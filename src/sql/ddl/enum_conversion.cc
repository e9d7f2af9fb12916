#include "sql/ddl/enum_conversion.h"

#include <algorithm>

#include "sql/types/enum_type.h"

namespace interlock::sql {

bool converts_enum_label(const Expression& expression, std::optional<Type> enum_type) {
  const auto is_enum = [&](Type type) {
    return type.is_user_defined() && (!enum_type || get_enum_oid(type.id) == enum_type->get_oid());
  };
  return (expression.kind == ExpressionKind::cast &&
          is_enum(expression.type) != is_enum(expression.arguments[0].type)) ||
         std::ranges::any_of(expression.arguments, [&](const Expression& argument) {
           return converts_enum_label(argument, enum_type);
         });
}

}  // namespace interlock::sql
