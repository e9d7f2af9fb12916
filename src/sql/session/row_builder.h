#pragma once

#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "sql/types/value.h"

// Builds the rows of system views.
namespace interlock::sql {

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
