#pragma once

#include <cstdint>
#include <cstdlib>
#include <new>

// Replaces operator new, so include it in exactly one source file of a program.
namespace interlock::support {

inline thread_local std::uint64_t allocation_count = 0;  // Of the calling thread.

}  // namespace interlock::support

// NOLINTBEGIN(misc-definitions-in-headers, cppcoreguidelines-no-malloc)
[[gnu::noinline]] void* operator new(std::size_t byte_count) {
  ++interlock::support::allocation_count;
  void* const block = std::malloc(byte_count);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}
[[gnu::noinline]] void operator delete(void* block) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, std::size_t) noexcept { std::free(block); }
// NOLINTEND(misc-definitions-in-headers, cppcoreguidelines-no-malloc)
