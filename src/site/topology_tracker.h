#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/time.h"
#include "kv/row_store.h"
#include "kv/topology.h"

namespace interlock::site {

// Keeps a node's two views of the topology.
//  - The *applied* one is its own catalog row. It decides what this site does, because a later
//    leader has applied at least the same.
//  - The *known* one is the newest of that row, the cluster file and what other nodes have sent. It
//    decides with whom this node exchanges messages.
//
// A node that was down may know the address of no current leader, so it cannot ask for anything.
// Nodes therefore send the topology to each peer that is silent, and to each removed one that is
// not. A cluster file's topology is never sent: only a transaction makes an epoch.
// Not thread-safe. Performs no I/O.
class TopologyTracker {
 public:
  struct Callbacks {
    std::function<bool(NodeAddress)> is_heard;
    std::function<void(NodeAddress destination, const proto::Topology&)> send_topology;
    std::function<void()> on_changed;  // Of either view.
  };

  // `rows` must outlive the tracker.
  TopologyTracker(NodeAddress address, const kv::Topology& initial, const kv::RowReader& rows,
                  Callbacks callbacks);

  const std::shared_ptr<const kv::Topology>& get_known() const { return known_; }
  // Returns the cluster file's topology while there is no row.
  const kv::Topology& get_applied() const { return applied_; }
  const kv::Topology::Site& get_own_site() const { return applied_.get_site(address_.site); }
  bool has_row() const { return !row_.empty(); }

  // Returns false if a message from `source` must be dropped.
  bool admit_source(NodeAddress source, TimePoint now);
  // Sends the topology to `node`, unless that was done recently.
  void notify_node(NodeAddress node, TimePoint now);
  // Throws Error if `encoded` is malformed.
  void receive_topology(const proto::Topology& encoded);
  // Brings the applied view up to date. advance_time() does that periodically.
  void read_row();
  void advance_time(TimePoint now, bool is_leader);

 private:
  // Returns whether the known view changed.
  bool adopt_topology(const kv::Topology& committed);
  void send_topology(NodeAddress destination) const;

  const NodeAddress address_;
  const kv::RowReader& rows_;
  const Callbacks callbacks_;
  std::string row_;
  kv::Topology applied_;
  std::shared_ptr<const kv::Topology> known_;
  std::optional<proto::Topology> newest_committed_;
  TimePoint next_read_time_;
  TimePoint next_broadcast_time_;
  absl::btree_map<NodeAddress, TimePoint> next_notice_times_;
};

}  // namespace interlock::site
