#pragma once

#include <string>
#include <vector>

#include "node/config.h"

namespace interlock::cli {

// Returns `value` as it is written in a libpq connection string.
std::string quote_parameter(const std::string& value);

// Returns libpq's connection string for the administrator at the first of `addresses` that accepts
// clients. It has no password.
std::string format_connection_string(const node::ClusterConfig& config,
                                     const std::vector<NodeAddress>& addresses);

}  // namespace interlock::cli
