#pragma once

#include <memory>
#include <memory_resource>
#include <string>

#include "base/memory_budget.h"

namespace interlock::sql {

// The type of ParsedStatement::owner. The statements of one query share it.
struct ParseTree {
  std::string query;
  std::pmr::monotonic_buffer_resource arena;
  // The node's reservation for this tree, which the connections of one thread share.
  mutable std::weak_ptr<MemoryReservation> shared_memory;
};

}  // namespace interlock::sql
