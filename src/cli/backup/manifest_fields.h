#pragma once

#include <concepts>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace interlock::cli {

// Returns the field `name` of `object`, which is part of the manifest at `path`. The library's own
// conversion accepts any number. Throws Error, or nlohmann::json::exception if the field is absent.
template <std::unsigned_integral Integer>
Integer get_integer_field(const nlohmann::json& object, const char* name,
                          const std::filesystem::path& path) {
  constexpr std::uint64_t max_value = std::numeric_limits<Integer>::max();
  const nlohmann::json& value = object.at(name);
  if (!value.is_number_unsigned() || value.get<std::uint64_t>() > max_value) {
    throw_error(error_code::data_corrupted, "\"{}\" has {}={}, expected an integer from 0 to {}",
                path.native(), name, value.dump(), max_value);
  }
  return value.get<Integer>();
}

}  // namespace interlock::cli
