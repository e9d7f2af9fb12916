#pragma once

#include <string>

namespace interlock::kv {

// A transaction's final writes at one site. They wait a WAN round trip for the decision, and leave
// the CPU caches meanwhile, so they are kept in two allocations; see journal/cpu_per_booking.md.
struct SealedWrites {
  std::string writes;  // A write batch.
  std::string locks;   // A proto::LoggedLocks.
};

}  // namespace interlock::kv
