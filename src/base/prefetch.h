#pragma once

#include <cstddef>

namespace interlock {

// Asks the processor to load `object` into its cache. Does not read it.
template <typename T>
void prefetch_object(const T& object) {
  constexpr std::size_t cache_line_bytes = 64;
  const char* const bytes = reinterpret_cast<const char*>(&object);
  for (std::size_t offset = 0; offset < sizeof(T); offset += cache_line_bytes) {
    __builtin_prefetch(bytes + offset);
  }
  __builtin_prefetch(bytes + sizeof(T) - 1);
}

}  // namespace interlock
