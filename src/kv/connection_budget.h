#pragma once

#include <cstddef>
#include <string_view>

#include "base/error.h"
#include "base/memory_budget.h"

// How the connections of a node share QueryResources::get_connection_memory().
namespace interlock::kv {

// A connection may always have this much of each kind of memory, whatever the others hold.
inline constexpr std::size_t guaranteed_connection_bytes = std::size_t{256} << 10;

// Returns whether a connection that holds `held_bytes` may take `added_bytes` more of the node's
// connection memory. It must leave a quarter of its own amount free, so the one that holds most
// fails first. The last quarter of the budget is for small statements.
bool can_take_memory(const MemoryBudget& budget, std::size_t held_bytes, std::size_t added_bytes,
                     bool is_statement = false);
// Returns 53200 for `subject`, such as "a message".
Error make_connection_memory_error(const MemoryBudget& budget, std::string_view subject,
                                   std::size_t byte_count);

}  // namespace interlock::kv
