#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

namespace interlock::sql {

// The unused identity values that one gateway thread has allocated. Not thread-safe.
class IdentityCache {
 public:
  // The values in [next, end).
  struct Block {
    std::int64_t next = 0;
    std::int64_t end = 0;
  };

  // The reference is valid until the next call.
  Block& get_block(std::uint64_t table_id, std::uint32_t column) {
    return blocks_[{table_id, column}];
  }

 private:
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint32_t>, Block> blocks_;
};

}  // namespace interlock::sql
