#pragma once

#include <algorithm>
#include <cstddef>

#include "base/error.h"
#include "sql/types/enum_type.h"
#include "sql/types/type.h"

namespace interlock::sql {

inline constexpr std::size_t max_formatted_bytes = std::size_t{128} << 20;

// The padding of a char(n) is not stored, so no limit on values bounds their formatted size.
inline void check_formatted_size(std::size_t byte_count,
                                 std::size_t max_byte_count = max_formatted_bytes) {
  if (byte_count <= max_byte_count) return;
  throw_error(error_code::program_limit_exceeded,
              "a formatted value or row exceeds the limit of {} bytes", max_byte_count);
}

// True if the text of an element of the array `type` can be far larger than its stored form.
inline bool has_expanding_elements(Type type) {
  constexpr int max_short_element_bytes = 28;
  const Type element = type.get_element();
  if (element.is_enum()) {
    return std::ranges::any_of(get_enum_type(element.id)->labels, [](const std::string& label) {
      return label.size() > max_short_element_bytes;
    });
  }
  if (element.id == TypeId::numrange) return true;
  if (element.id != TypeId::numeric) return element.id == TypeId::character;
  return !element.has_modifier() ||
         std::max(element.get_precision() - std::min(element.get_scale(), 0), element.get_scale()) >
             max_short_element_bytes;
}

// Only an array with expanding elements is measured before its transaction commits. The limit of
// any other is above the text of every array that a round can return, so it never loses a result.
inline std::size_t get_max_array_bytes(Type type) {
  return has_expanding_elements(type) ? max_formatted_bytes : std::size_t{1} << 30;
}

}  // namespace interlock::sql
