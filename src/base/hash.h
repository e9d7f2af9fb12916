#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

// Hashes that are equal in every process, unlike Abseil's. Not for secrets, and not for storage.
namespace interlock {

constexpr std::uint64_t combine_hashes(std::uint64_t hash, std::uint64_t value) {
  const __uint128_t product =
      __uint128_t{(hash ^ 0x9e3779b97f4a7c15) * 0xd6e8feb86659fd93 + value} * 0xbf58476d1ce4e5b9;
  return static_cast<std::uint64_t>(product >> 64) ^ static_cast<std::uint64_t>(product);
}

inline std::uint64_t hash_bytes(std::string_view bytes) {
  return std::hash<std::string_view>()(bytes);
}

}  // namespace interlock
