#pragma once

#include <cstddef>

#include "base/error.h"

namespace interlock::sql {

// The padding of a char(n) is not stored, so no limit on values bounds their formatted size.
inline void check_formatted_size(std::size_t byte_count) {
  constexpr std::size_t max_byte_count = std::size_t{128} << 20;
  if (byte_count <= max_byte_count) return;
  throw_error(error_code::program_limit_exceeded,
              "a formatted value or row exceeds the limit of {} bytes", max_byte_count);
}

}  // namespace interlock::sql
