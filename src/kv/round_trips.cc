#include "kv/round_trips.h"

#include <fmt/format.h>

namespace interlock::kv {

std::string format_round_trip_causes(std::span<const std::uint64_t> counts) {
  std::vector<std::string> members;
  for (std::size_t index = 0; index < round_trip_cause_names.size(); ++index) {
    if (counts[index] != 0)
      members.push_back(fmt::format("\"{}\":{}", round_trip_cause_names.at(index), counts[index]));
  }
  return fmt::format("{{{}}}", fmt::join(members, ","));
}

}  // namespace interlock::kv
