#pragma once

#include <string_view>
#include <vector>

#include "kv/topology_change.h"

namespace interlock::sql {

// Parses a JSON array of objects with the fields of kv::NodeEndpoints. Throws Error.
std::vector<kv::NewNode> parse_node_list(std::string_view text);

}  // namespace interlock::sql
