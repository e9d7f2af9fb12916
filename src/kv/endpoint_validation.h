#pragma once

#include "kv/topology.h"

namespace interlock::kv {

// Throws Error (22023) if a connected node of `topology` has an invalid host or port, or if a port
// of one host is used twice. Skips the nodes that have no endpoints.
void validate_endpoints(const Topology& topology);

}  // namespace interlock::kv
