#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "sql/types/value.h"

// Builds the rows of system views.
namespace interlock::sql {

inline constexpr std::int64_t database_oid = 16383;

// Maps a random id into PostgreSQL's range for users' objects.
constexpr std::int64_t make_oid(std::uint64_t id) {
  constexpr std::uint64_t first_user_oid = 16384;
  return static_cast<std::int64_t>(first_user_oid + id % (INT32_MAX - first_user_oid));
}

template <typename T>
Value make_field(const T& field) {
  if constexpr (std::is_convertible_v<T, std::string_view>) {
    return Value(std::string(field));
  } else {
    return Value(field);
  }
}

template <typename T>
Value make_field_if(bool is_present, const T& field) {
  return is_present ? make_field(field) : Value();
}

template <typename... Fields>
Row make_row(const Fields&... fields) {
  return {make_field(fields)...};
}

}  // namespace interlock::sql
