#include "site/topology_tracker.h"

#include <utility>

namespace interlock::site {
namespace {

constexpr Duration topology_notice_interval = 500ms;

}  // namespace

TopologyTracker::TopologyTracker(NodeAddress address, const kv::Topology& configured,
                                 const kv::RowReader& rows, Callbacks callbacks)
    : address_(address),
      rows_(rows),
      callbacks_(std::move(callbacks)),
      known_(std::make_shared<const kv::Topology>(configured)) {}

bool TopologyTracker::admit_message(NodeAddress source, const proto::PeerMessage& message,
                                    TimePoint now) {
  if (is_own_node_removed()) return false;
  // Even its topology is void: removed nodes with old disks can commit epochs of their own.
  if (known_->is_removed(source)) {
    notify_node(source, now);
    return false;
  }
  if (message.has_topology()) {
    const std::uint64_t origin = callbacks_.get_origin();
    if (origin == 0 || origin == message.topology().origin()) adopt_topology(message.topology());
    return false;
  }
  const bool is_stamped = message.has_raft() || message.has_site() || message.has_node_report();
  if (is_stamped && message.topology_epoch() < newest_committed_.epoch()) notify_node(source, now);
  return known_->is_connected(source);
}

void TopologyTracker::read_row() {
  std::string row;
  rows_.read_row(kv::topology_key, row);
  if (row == row_) return;
  applied_.reset();
  row_.clear();
  const proto::Topology encoded = kv::parse_topology(row);
  if (row.empty() || encoded.origin() != callbacks_.get_origin()) return;
  applied_ = kv::decode_topology(encoded);
  row_ = std::move(row);
  adopt_topology(encoded);
}

void TopologyTracker::adopt_topology(const proto::Topology& committed) {
  if (committed.epoch() <= newest_committed_.epoch()) return;
  kv::Topology topology = kv::decode_topology(committed);
  newest_committed_ = committed;
  // It lacks this node or a site only if the cluster file is wrong. The others then ignore it.
  if (topology.epoch <= known_->epoch || topology.find_node(address_) == nullptr ||
      topology.get_founding_site_count() != known_->get_founding_site_count() ||
      topology.sites.size() < known_->sites.size()) {
    return;
  }
  known_ = std::make_shared<const kv::Topology>(kv::merge_endpoints(std::move(topology), *known_));
  callbacks_.on_known_changed();
}

void TopologyTracker::notify_silent_nodes(TimePoint now, bool is_leader) {
  if (newest_committed_.epoch() == 0) return;
  // A follower hears only the leaders of other sites.
  for (const SiteId site : is_leader ? known_->get_sites() : SiteSet{address_.site}) {
    const NodeSet nodes = known_->get_site(site).get_connected_nodes();
    for (const NodeId node : nodes - callbacks_.get_heard_nodes(site))
      notify_node({site, node}, now);
  }
}

void TopologyTracker::notify_node(NodeAddress node, TimePoint now) {
  if (newest_committed_.epoch() == 0 || now < next_notice_times_[node]) return;
  next_notice_times_[node] = now + topology_notice_interval;
  proto::PeerMessage message;
  *message.mutable_topology() = newest_committed_;
  callbacks_.send_message(node, std::move(message));
}

}  // namespace interlock::site
