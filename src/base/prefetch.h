#pragma once

#include <algorithm>
#include <cstddef>
#include <string_view>

// A transaction's objects lie untouched for a round trip, and leave the processor's caches. A miss
// then costs about 180 ns, or 10 ns if it overlaps with others (journal/replica_thread.md). These
// functions only ask the processor to load memory, so no result can depend on them.
namespace interlock {

// Loads at most the first kilobyte. The processor detects longer sequential reads by itself.
inline void prefetch_bytes(std::string_view bytes) {
  constexpr std::size_t cache_line_bytes = 64;
  const std::size_t byte_count = std::min<std::size_t>(bytes.size(), 1024);
  // GCC deletes a loop that has only __builtin_prefetch(), unless it has another side effect.
  for (std::size_t offset = 0; offset < byte_count; offset += cache_line_bytes) {
    __builtin_prefetch(bytes.data() + offset);
    asm volatile("");
  }
  if (byte_count > 0) __builtin_prefetch(bytes.data() + byte_count - 1);
}

template <typename T>
void prefetch_object(const T& object) {
  prefetch_bytes({reinterpret_cast<const char*>(&object), sizeof(T)});
}

// Loads linked objects breadth first, so that the misses of each depth overlap across all `items`.
// `prefetch(item, depth)` requests the objects that are `depth` pointers away from the item, and
// reads only nearer ones.
template <typename Items, typename Prefetch>
void prefetch_by_depth(const Items& items, int depth_count, const Prefetch& prefetch) {
  for (int depth = 0; depth < depth_count; ++depth) {
    for (const auto& item : items) prefetch(item, depth);
  }
}

}  // namespace interlock
