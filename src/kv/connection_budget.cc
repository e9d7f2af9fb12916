#include "kv/connection_budget.h"

#include <fmt/format.h>

namespace interlock::kv {

bool can_take_memory(const MemoryBudget& budget, std::size_t held_bytes, std::size_t added_bytes,
                     bool is_statement) {
  const std::size_t own_bytes = held_bytes + added_bytes;
  if (own_bytes <= guaranteed_connection_bytes) return true;
  const bool may_use_reserve = is_statement && added_bytes <= guaranteed_connection_bytes;
  const std::size_t limit = may_use_reserve ? budget.get_limit() : budget.get_limit() / 4 * 3;
  return budget.get_used_bytes() + added_bytes + own_bytes / 4 <= limit;
}

Error make_connection_memory_error(const MemoryBudget& budget, std::string_view subject,
                                   std::size_t byte_count) {
  Error error(error_code::out_of_memory,
              fmt::format("out of memory: {} needs {} KiB, and the node's connections hold {} of "
                          "their {} MiB",
                          subject, byte_count >> 10, budget.get_used_bytes() >> 20,
                          budget.get_limit() >> 20));
  error.hint =
      "Try again later, end sessions that hold large messages, prepared statements or unread "
      "results, or raise node.query_memory_mib.";
  return error;
}

}  // namespace interlock::kv
