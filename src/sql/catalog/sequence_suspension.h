#pragma once

#include <cstdint>
#include <vector>

#include "sql/catalog/sequence.h"

namespace interlock::sql {

// A counter at or past this position hands out nothing (55000) until it gets a new origin. Only the
// recovery job reaches it. Earlier releases take it for the end of the sequence.
inline constexpr std::uint64_t suspended_position = std::uint64_t{3} << 62;

bool has_suspended_counter(const std::vector<proto::CounterState>& counters);

// Returns how many more values the counter at `site` has. With CYCLE, that is a whole cycle.
std::uint64_t count_remaining_values(const Sequence& sequence, SiteId site,
                                     const proto::CounterState& counter);

}  // namespace interlock::sql
