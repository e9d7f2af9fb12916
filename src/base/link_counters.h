#pragma once

#include <cstdint>

namespace interlock {

// Totals of the TCP segments with data that one node has sent to another.
struct LinkCounters {
  std::uint64_t sent_segment_count = 0;  // Includes the retransmitted ones.
  std::uint64_t retransmitted_segment_count = 0;

  LinkCounters operator+(const LinkCounters& other) const {
    return {sent_segment_count + other.sent_segment_count,
            retransmitted_segment_count + other.retransmitted_segment_count};
  }
};

}  // namespace interlock
