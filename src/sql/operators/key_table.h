#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/copy_bytes.h"

namespace interlock::sql {

// Stores byte strings until it is destroyed, with few allocations.
class Arena {
 public:
  // Returns a copy of `first` followed by `second`.
  std::string_view copy_bytes(std::string_view first, std::string_view second = {}) {
    const std::size_t size = first.size() + second.size();
    if (size > free_size_) {
      free_size_ = std::max(size, std::clamp(byte_count_, min_block_bytes, max_block_bytes));
      free_ = blocks_.emplace_back(new char[free_size_]).get();
      byte_count_ += free_size_;
    }
    const std::string_view copy(free_, size);
    free_ = interlock::copy_bytes(second, interlock::copy_bytes(first, free_));
    free_size_ -= size;
    return copy;
  }

  std::size_t get_byte_count() const { return byte_count_; }

 private:
  static constexpr std::size_t min_block_bytes = 1024;
  static constexpr std::size_t max_block_bytes = std::size_t{256} << 10;

  std::vector<std::unique_ptr<char[]>> blocks_;  // NOLINT(modernize-avoid-c-arrays)
  char* free_ = nullptr;
  std::size_t free_size_ = 0;
  std::size_t byte_count_ = 0;
};

// Numbers distinct keys from 0, in the order of their insertion.
class KeyTable {
 public:
  struct Insertion {
    std::uint32_t number;
    bool is_new;
  };

  Insertion insert_key(std::string_view key) {
    const std::size_t count = numbers_.size();
    if (count == 0) numbers_.reserve(first_capacity);
    const auto entry = numbers_.lazy_emplace(Key(key), [&](const auto& construct) {
      construct(Key(key.size() <= Key::max_inline_size ? key : arena_.copy_bytes(key)),
                static_cast<std::uint32_t>(count));
    });
    return {entry->second, entry->second == count};
  }
  std::optional<std::uint32_t> find_key(std::string_view key) const {
    const auto entry = numbers_.find(Key(key));
    return entry == numbers_.end() ? std::nullopt : std::optional(entry->second);
  }

  // Returns the keys by number. They are valid until the next insertion.
  std::vector<std::string_view> list_keys() const {
    std::vector<std::string_view> keys(size());
    for (const auto& [key, number] : numbers_) keys[number] = key.get_bytes();
    return keys;
  }
  std::size_t size() const { return numbers_.size(); }
  std::size_t get_byte_count() const {
    return arena_.get_byte_count() + numbers_.capacity() * (sizeof(Map::value_type) + 1);
  }

 private:
  // A short key is stored in the hash table itself, which saves a cache miss for each search.
  class Key {
   public:
    static constexpr std::size_t max_inline_size = 16;

    explicit Key(std::string_view bytes) : size_(bytes.size()) {
      const char* address = bytes.data();
      if (is_inline()) {
        bytes.copy(storage_.data(), size_);
      } else {
        std::memcpy(storage_.data(), static_cast<const void*>(&address), sizeof(address));
      }
    }

    std::string_view get_bytes() const {
      const char* address = storage_.data();
      if (!is_inline()) std::memcpy(static_cast<void*>(&address), storage_.data(), sizeof(address));
      return {address, size_};
    }

    bool operator==(const Key& other) const {
      return is_inline() ? size_ == other.size_ && storage_ == other.storage_
                         : get_bytes() == other.get_bytes();
    }

    template <typename State>
    // NOLINTNEXTLINE(readability-identifier-naming)
    friend State AbslHashValue(State state, const Key& key) {
      const std::string_view bytes = key.get_bytes();
      // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): the size is passed too.
      return State::combine_contiguous(std::move(state), bytes.data(), bytes.size());
    }

   private:
    bool is_inline() const { return size_ <= max_inline_size; }

    std::array<char, max_inline_size> storage_{};  // The bytes, or their address.
    std::uint32_t size_;
  };
  static constexpr std::size_t first_capacity = 14;  // A smaller table would be rehashed soon.

  using Map = absl::flat_hash_map<Key, std::uint32_t>;

  Arena arena_;
  Map numbers_;
};

}  // namespace interlock::sql
