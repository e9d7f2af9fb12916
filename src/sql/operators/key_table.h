#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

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
    free_ = std::ranges::copy(second, std::ranges::copy(first, free_).out).out;
    free_size_ -= size;
    return copy;
  }

  std::size_t get_byte_count() const { return byte_count_; }

 private:
  static constexpr std::size_t min_block_bytes = 512;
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
    const auto entry = numbers_.lazy_emplace(key, [&](const auto& construct) {
      construct(arena_.copy_bytes(key), static_cast<std::uint32_t>(count));
    });
    return {entry->second, entry->second == count};
  }
  std::optional<std::uint32_t> find_key(std::string_view key) const {
    const auto entry = numbers_.find(key);
    return entry == numbers_.end() ? std::nullopt : std::optional(entry->second);
  }

  // Returns the keys by number.
  std::vector<std::string_view> list_keys() const {
    std::vector<std::string_view> keys(size());
    for (const auto& [key, number] : numbers_) keys[number] = key;
    return keys;
  }
  // Pairs of a key and its number, in no particular order.
  const auto& get_entries() const { return numbers_; }
  std::size_t size() const { return numbers_.size(); }
  std::size_t get_byte_count() const {
    return arena_.get_byte_count() + numbers_.capacity() * (sizeof(Map::value_type) + 1);
  }

 private:
  using Map = absl::flat_hash_map<std::string_view, std::uint32_t, absl::Hash<std::string_view>,
                                  std::equal_to<>>;

  Arena arena_;
  Map numbers_;
};

}  // namespace interlock::sql
