#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <functional>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "proto/activity.pb.h"

namespace interlock::node {

// The connections that a node accepted in this interval may have come from another node.
struct OutageInterval {
  TimePoint start_time;
  TimePoint end_time;
};

// Returns the clients that came to this node while another node of its site was down. Other clients
// may be unable to reconnect, or may have chosen this node, so they stay. Not thread-safe. Performs
// no I/O. See docs/operations.md.
class ClientBalancer {
 public:
  struct Callbacks {
    // Returns the other nodes of the site that serve the same clients.
    std::function<std::vector<NodeId>()> list_peers;
    std::function<void(NodeId destination, const proto::ClientLoad&)> send_load;
    // Closes up to `count` connections that were accepted in `interval`, outside transactions.
    std::function<void(OutageInterval interval, std::size_t count)> release_connections;
  };

  explicit ClientBalancer(Callbacks callbacks) : callbacks_(std::move(callbacks)) {}

  // Call it in each turn, at least once a second, and at get_next_deadline().
  void advance_time(TimePoint now, bool accepts_clients, std::size_t connection_count);
  TimePoint get_next_deadline() const;
  void receive_load(TimePoint now, NodeId source, const proto::ClientLoad& load);

 private:
  struct PeerLoad {
    TimePoint report_time;
    std::size_t connection_count = 0;
  };
  struct Rebalance {
    OutageInterval interval;
    std::size_t initial_count = 0;  // Of connections, at the first release.
    std::size_t released_count = 0;
  };

  bool is_releasing() const { return rebalance_ && rebalance_->released_count != 0; }
  void add_outage(OutageInterval interval);
  proto::ClientLoad make_load(TimePoint now) const;
  void release_excess(TimePoint now);

  const Callbacks callbacks_;
  std::optional<TimePoint> accept_start_time_;  // Since when this node has accepted clients.
  std::size_t connection_count_ = 0;
  TimePoint next_report_time_;
  absl::btree_map<NodeId, PeerLoad> peers_;
  std::optional<Rebalance> rebalance_;
};

}  // namespace interlock::node
