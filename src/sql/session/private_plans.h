#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <memory>

#include "base/memory_budget.h"
#include "sql/session/statement_cache.h"

namespace interlock::sql {

// The plans of one session for a catalog with its temporary objects. No other session can use them,
// and they keep that catalog alive, so the shared CachedStatement does not hold them.
class PrivatePlans {
 public:
  explicit PrivatePlans(MemoryBudget& budget) : budget_(budget), memory_(budget) {}

  // Returns the session's copy of `statement`, for `catalog`. It may destroy all earlier results.
  CachedStatement& get_copy(const CachedStatement& statement,
                            const std::shared_ptr<const Catalog>& catalog);
  void add_bytes(std::size_t byte_count) { memory_.resize(memory_.get_size() + byte_count); }
  // True if the session should not keep them while it is idle.
  bool is_too_large() const;

 private:
  MemoryBudget& budget_;
  MemoryReservation memory_;
  std::shared_ptr<const Catalog> catalog_;
  // By parse tree, which the copy keeps alive.
  absl::flat_hash_map<const PgQuery__Node*, std::shared_ptr<CachedStatement>> copies_;
};

}  // namespace interlock::sql
