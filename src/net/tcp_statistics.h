#pragma once

#include "base/link_counters.h"

namespace interlock::net {

// Returns zeros unless `descriptor` is a TCP socket.
LinkCounters read_link_counters(int descriptor);

}  // namespace interlock::net
