#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "proto/activity.pb.h"

namespace interlock::kv {

// A session's process id is unique in the cluster. Its decimal digits are the site, one for the
// node, and six for a sequence number.
inline constexpr std::uint32_t process_ids_per_node = 1'000'000;
inline constexpr std::uint32_t process_ids_per_site = 10 * process_ids_per_node;

constexpr std::uint32_t get_first_process_id(NodeAddress node) {
  return node.site * process_ids_per_site + node.node * process_ids_per_node;
}

constexpr NodeAddress get_process_node(std::uint32_t process_id) {
  return {process_id / process_ids_per_site,
          process_id % process_ids_per_site / process_ids_per_node};
}

// Returns the text of pg_stat_activity.state.
constexpr std::string_view get_state_name(proto::SessionRow::State state) {
  if (state == proto::SessionRow::ACTIVE) return "active";
  if (state == proto::SessionRow::IDLE_IN_TRANSACTION) return "idle in transaction";
  return state == proto::SessionRow::IDLE ? "idle" : "idle in transaction (aborted)";
}

// The answers of all nodes, or of the node of its process_id, to one proto::SessionRequest.
struct SessionSurvey {
  using Callback = std::function<void(SessionSurvey)>;

  proto::SessionReport report;
  std::vector<NodeAddress> silent_nodes;  // They did not answer in time, or cannot be asked.
};

}  // namespace interlock::kv
