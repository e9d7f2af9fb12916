#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "sql/plan/statement_context.h"

namespace interlock::sql {

class Session;

// At cluster version 1, whose sites have no SequenceCounters: the unused identity values that one
// gateway thread has allocated. Not thread-safe.
class IdentityCache {
 public:
  // Returns `count` values for `column` that no other caller in the cluster receives. If the cache
  // has too few, an autonomous transaction allocates a block. `table` must outlive the task.
  Task<std::vector<std::int64_t>> take_values(Session& session, const Table& table,
                                              std::uint32_t column, std::size_t count);

 private:
  // The counter values in [next, end).
  struct Block {
    std::int64_t next = 0;
    std::int64_t end = 0;
  };

  // By table id and column. Sessions that found no value at the same time each add a block.
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint32_t>, std::vector<Block>> blocks_;
};

}  // namespace interlock::sql
