#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "kv/key_range.h"

namespace interlock::kv {

// Each element is the first key_space_size bytes of its keys, as a big-endian number.
using KeySpaceSet = absl::btree_set<std::uint64_t>;

// A shorter `key` is padded with zeros.
inline std::uint64_t get_key_space(std::string_view key) {
  std::uint64_t key_space = 0;
  for (std::size_t index = 0; index < key_space_size; ++index) {
    key_space = key_space << 8 | (index < key.size() ? static_cast<unsigned char>(key[index]) : 0);
  }
  return key_space;
}

inline std::string encode_key_space(std::uint64_t key_space) {
  std::string key(key_space_size, '\0');
  for (std::size_t index = key_space_size; index-- > 0; key_space >>= 8) {
    key[index] = static_cast<char>(key_space & 0xff);
  }
  return key;
}

inline KeyRange get_key_space_range(std::uint64_t key_space) {
  return {encode_key_space(key_space), encode_key_space(key_space + 1)};
}

// True if one element of `key_spaces` has all of [key, end_key), or `key` if `end_key` is empty.
inline bool covers_keys(const KeySpaceSet& key_spaces, std::string_view key,
                        std::string_view end_key = {}) {
  const std::uint64_t key_space = get_key_space(key);
  return key_spaces.contains(key_space) &&
         (end_key.empty() || end_key <= encode_key_space(key_space + 1));
}

}  // namespace interlock::kv
