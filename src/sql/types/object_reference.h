#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/big_endian.h"
#include "sql/types/value.h"

namespace interlock::sql {

// A value of regclass or another reg* type is a string: the OID, big-endian, and then the object's
// name. So it sorts by OID and prints without a catalog. Only a session function can create one.

inline constexpr std::size_t oid_size = 4;

inline Value make_object_reference(std::uint32_t oid, std::string_view name) {
  std::string bytes;
  append_big_endian(bytes, oid, oid_size);
  return Value(bytes.append(name));
}

inline std::uint32_t get_referenced_oid(const Value& reference) {
  return load_big_endian(std::string_view(reference.get_string()).substr(0, oid_size));
}

inline std::string_view get_referenced_name(const Value& reference) {
  return std::string_view(reference.get_string()).substr(oid_size);
}

}  // namespace interlock::sql
