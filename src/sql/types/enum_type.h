#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/type.h"
#include "sql/types/value.h"

namespace interlock::sql {

// One version of an enum's definition. Its values are integers in the order of the labels, with
// gaps for ADD VALUE, so keys and comparisons need no definition.
struct EnumType {
  auto operator<=>(const EnumType&) const = default;

  // Throws Error for an unknown label.
  Value parse_label(std::string_view label) const;
  const std::string& get_label(const Value& value) const;

  std::string name;
  std::uint32_t oid = 0;  // Its array type has the next one.
  std::vector<std::string> labels;
  std::vector<std::int64_t> values;
};

// Definitions are interned for the life of the process, so a TypeId describes an enum as fully as
// it does a built-in type, and code that converts values needs no catalog. A stored or sent type
// carries its definition. These functions are thread-safe.

// Equal definitions have equal ids. The next id is that of the array type. Throws Error.
TypeId intern_enum_type(EnumType definition);
// These require Type::is_user_defined().
const EnumType& get_enum_type(TypeId id);
const TypeInfo& get_user_type_info(TypeId id);

}  // namespace interlock::sql
