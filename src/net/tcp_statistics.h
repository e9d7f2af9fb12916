#pragma once

#include <cstdint>

#include "base/link_counters.h"
#include "base/time.h"

namespace interlock::net {

struct TransferSample {
  Duration round_trip{};  // Smoothed.
  std::uint64_t acknowledged_bytes = 0;
  bool has_unsent_bytes = false;
};

// Both return zeros unless `descriptor` is a TCP socket.
LinkCounters read_link_counters(int descriptor);
TransferSample read_transfer_sample(int descriptor);

}  // namespace interlock::net
