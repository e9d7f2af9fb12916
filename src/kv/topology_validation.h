#pragma once

#include "kv/topology.h"

namespace interlock::kv {

// Throws Error naming the first count, region, host or port that a cluster cannot run with.
void validate_topology(const Topology& topology);

}  // namespace interlock::kv
