#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/time.h"
#include "kv/row_store.h"
#include "kv/topology.h"
#include "proto/peer.pb.h"

namespace interlock::site {

// Keeps a node's two views of the topology.
//  - The *applied* one is its own catalog row. It decides what this site does, because a later
//    leader has applied at least the same.
//  - The *known* one is the newest of that row, the cluster file and what other nodes have sent. It
//    decides with whom this node exchanges messages.
//
// A node that was down may know the address of no current leader, so it cannot ask for anything.
// Nodes therefore send the topology to each peer that is silent, or whose messages have an earlier
// epoch. A cluster file's topology is never sent: only a transaction makes an epoch.
// Not thread-safe. Performs no I/O.
class TopologyTracker {
 public:
  struct Callbacks {
    std::function<std::uint64_t()> get_origin;  // See LineageGuard::get_origin().
    std::function<NodeSet(SiteId)> get_heard_nodes;
    std::function<void(NodeAddress destination, proto::PeerMessage)> send_message;
    std::function<void()> on_known_changed;
  };

  // `rows` must outlive the tracker.
  TopologyTracker(NodeAddress address, const kv::Topology& configured, const kv::RowReader& rows,
                  Callbacks callbacks);

  // It has the endpoints of the cluster file, for the nodes that are in that file.
  const std::shared_ptr<const kv::Topology>& get_known() const { return known_; }
  proto::Topology encode_known() const {
    return kv::encode_topology(*known_, callbacks_.get_origin());
  }
  // Returns nullopt at epoch 0, and for a row that a restored backup has brought along.
  const std::optional<kv::Topology>& get_applied() const { return applied_; }
  const kv::Topology::Site& get_own_site() const { return known_->get_site(address_.site); }
  // Without an applied topology, the cluster file decides.
  bool is_standby_applied() const {
    return (applied_ ? *applied_ : *known_).survival == kv::Survival::standby;
  }
  bool is_own_node_removed() const { return known_->is_removed(address_); }

  void stamp_message(proto::PeerMessage& message) const {
    message.set_topology_epoch(known_->epoch);
  }
  // Takes the topology of `message`, if it has one. Returns false if it must then be dropped.
  bool admit_message(NodeAddress source, const proto::PeerMessage& message, TimePoint now);
  // Brings the applied view up to date.
  void read_row();
  // Call it periodically.
  void notify_silent_nodes(TimePoint now, bool is_leader);

 private:
  void adopt_topology(const proto::Topology& committed);
  void notify_node(NodeAddress node, TimePoint now);

  const NodeAddress address_;
  const kv::RowReader& rows_;
  const Callbacks callbacks_;
  std::string row_;  // That of `applied_`.
  std::optional<kv::Topology> applied_;
  std::shared_ptr<const kv::Topology> known_;
  proto::Topology newest_committed_;
  absl::btree_map<NodeAddress, TimePoint> next_notice_times_;
};

}  // namespace interlock::site
