#include "site/topology_tracker.h"

#include <utility>

namespace interlock::site {
namespace {

constexpr Duration read_interval = 50ms;
constexpr Duration send_interval = 500ms;

}  // namespace

TopologyTracker::TopologyTracker(NodeAddress address, const kv::Topology& initial,
                                 const kv::RowReader& rows, Callbacks callbacks)
    : address_(address),
      rows_(rows),
      callbacks_(std::move(callbacks)),
      applied_(initial),
      known_(std::make_shared<const kv::Topology>(initial)) {}

bool TopologyTracker::admit_source(NodeAddress source, TimePoint now) {
  if (known_->is_connected(source)) return true;
  if (known_->is_removed(source)) notify_node(source, now);
  return false;
}

void TopologyTracker::notify_node(NodeAddress node, TimePoint now) {
  if (now < next_notice_times_[node]) return;
  next_notice_times_[node] = now + send_interval;
  send_topology(node);
}

void TopologyTracker::receive_topology(const proto::Topology& encoded) {
  if (adopt_topology(kv::decode_topology(encoded))) callbacks_.on_changed();
}

void TopologyTracker::read_row() {
  std::string row;
  if (!rows_.read_row(kv::topology_key, row) || row == row_) return;
  applied_ = kv::parse_topology_row(row);
  row_ = std::move(row);
  adopt_topology(applied_);
  callbacks_.on_changed();
}

bool TopologyTracker::adopt_topology(const kv::Topology& committed) {
  if (newest_committed_ && committed.epoch <= newest_committed_->epoch()) return false;
  newest_committed_ = kv::encode_topology(committed);
  // It lacks this node only if the node's cluster file is wrong. The others then ignore the node.
  if (committed.epoch <= known_->epoch || committed.find_node(address_) == nullptr) return false;
  known_ = std::make_shared<const kv::Topology>(committed);
  return true;
}

void TopologyTracker::advance_time(TimePoint now, bool is_leader) {
  if (now < next_read_time_) return;
  next_read_time_ = now + read_interval;
  read_row();
  if (now < next_broadcast_time_) return;
  next_broadcast_time_ = now + send_interval;
  // A follower hears only the leaders of other sites.
  for (const SiteId site : is_leader ? known_->get_connected_sites() : SiteSet{address_.site}) {
    for (const NodeId node : known_->get_site(site).get_connected_nodes()) {
      if (!callbacks_.is_heard({site, node})) send_topology({site, node});
    }
  }
}

void TopologyTracker::send_topology(NodeAddress destination) const {
  if (newest_committed_) callbacks_.send_topology(destination, *newest_committed_);
}

}  // namespace interlock::site
