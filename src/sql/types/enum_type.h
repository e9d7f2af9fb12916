#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/type.h"
#include "sql/types/value.h"

namespace interlock::sql {

// One version of an enum's definition. Its values are integers in the order of the labels, with
// gaps for ADD VALUE, so keys and comparisons need no definition.
struct EnumType {
  // Throws Error for an unknown label.
  Value parse_label(std::string_view label) const;
  const std::string& get_label(const Value& value) const;

  std::string name;
  std::uint32_t oid = 0;  // Its array type has the next one.
  std::vector<std::string> labels;
  std::vector<std::int64_t> values;
};

// Definitions are interned, so a TypeId describes an enum as fully as it does a built-in type, and
// code that converts values needs no catalog. A stored or sent type carries its definition. These
// functions are thread-safe.
//
// An id, with its name and OID, lasts for the life of the process. Its labels last while a Column
// has the type, or while they are among the last 32 MiB that were interned. So they are freed only
// once the catalog has another definition, and interning them again restores them.

// Equal definitions have equal ids. The next id is that of the array type. Throws Error.
TypeId intern_enum_type(EnumType definition);
// A cache of decoded types that outlives their catalog must be cleared when this changes.
std::uint64_t get_freed_enum_count();
// These require Type::is_user_defined(). The first throws stale_catalog if the labels were freed.
std::shared_ptr<const EnumType> get_enum_type(TypeId id);
const std::string& get_enum_name(TypeId id);
std::uint32_t get_enum_oid(TypeId id);
const TypeInfo& get_user_type_info(TypeId id);

}  // namespace interlock::sql
