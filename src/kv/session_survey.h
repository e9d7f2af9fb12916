#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "proto/activity.pb.h"

namespace interlock::kv {

// A session's process id is unique in the cluster. Its decimal digits are the site, one for the
// node, and six for a sequence number. From node 10 on they are 100 plus the site, two for the
// node, and five for a sequence number.
inline constexpr std::uint32_t process_ids_per_site = 10'000'000;
inline constexpr std::uint32_t two_digit_node_offset = 100 * process_ids_per_site;

constexpr std::uint32_t get_process_id_count(NodeId node) {
  return node < 10 ? 1'000'000 : 100'000;
}

constexpr std::uint32_t get_first_process_id(NodeAddress node) {
  return (node.node < 10 ? 0 : two_digit_node_offset) + node.site * process_ids_per_site +
         node.node * get_process_id_count(node.node);
}

constexpr NodeAddress get_process_node(std::uint32_t process_id) {
  const NodeId first_node = process_id < two_digit_node_offset ? 1 : 10;
  return {process_id % two_digit_node_offset / process_ids_per_site,
          process_id % process_ids_per_site / get_process_id_count(first_node)};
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
