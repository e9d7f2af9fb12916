#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace interlock::kv {

// Keys compare as unsigned bytes. The first key_space_size bytes of a key name its key space: one
// table, one index, or the catalog. Keys whose first byte is 0 belong to the replicated state
// machine; no key starts with 0xff.
inline constexpr std::size_t key_space_size = 8;

// The keys in [begin, end). Both bounds are always present.
struct KeyRange {
  std::string begin;
  std::string end;

  bool contains(std::string_view key) const { return begin <= key && key < end; }
};

// Each pair is the range [key, end_key), or the single key if its end_key is empty.
inline bool have_common_key(std::string_view key, std::string_view end_key,
                            std::string_view other_key, std::string_view other_end_key) {
  return key == other_key || (key < other_key ? other_key < end_key : key < other_end_key);
}

}  // namespace interlock::kv
