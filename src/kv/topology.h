#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/id_set.h"
#include "base/ids.h"
#include "proto/topology.pb.h"

namespace interlock::kv {

// A location, from 1. Nodes of one region share a LAN, and may fail together.
using RegionId = TaggedInteger<struct RegionIdTag, std::uint32_t>;

inline constexpr RegionId max_region_id = 63;
inline constexpr NodeId max_node_id = 63;
inline constexpr std::size_t max_nodes_per_site = 9;  // At one time.

// The catalog row with the encoded Topology. It is absent at epoch 0.
inline constexpr std::string_view topology_key{"\1\0\0\0\0\0\0\1p", 9};

// A site passes through these states in order. The values are stored.
enum class SiteState : std::uint8_t {
  joining = 1,   // It exchanges messages, and is in no transaction.
  copying = 2,   // It has the catalog, and takes part in the writes that need every copy.
  active = 3,    // It also has rows and clients.
  draining = 4,  // It accepts no clients and no new rows. Its data moves to its successor.
  closed = 5,    // It is in no new transaction. It finishes earlier ones, and serves its log.
  retired = 6,   // Its nodes are removed.
};

// What becomes of the rows of a site that is removed. The values are stored.
enum class RemovalMode : std::uint8_t {
  require_empty = 0,
  move_rows = 1,  // They move to the successor.
  move_keys = 2,  // It has no rows left. The entries of global keys move, so there is no way back.
  discard_rows = 3,  // The site is lost. Its nodes are removed at once.
};

// What the site's Raft group should make of a node. The values are stored.
enum class NodeState : std::uint8_t {
  joining = 1,  // It is to become a voter.
  active = 2,
  leaving = 3,  // It is to be removed, once every joining node votes.
  removed = 4,  // Its messages are refused.
};

std::string_view get_state_name(SiteState state);
std::string_view get_state_name(NodeState state);

// What every site's layout must provide when a region is lost. The values are stored.
enum class Survival : std::uint8_t {
  none = 0,
  voters = 1,   // The voters outside any one region are a majority.
  standby = 2,  // The voters are in one region, and the other nodes take over with witnesses' help.
};

struct NodeEndpoints {
  std::string host;  // Peers and clients connect to it.
  std::uint16_t sql_port = 0;
  std::uint16_t peer_port = 0;
  std::uint16_t http_port = 0;
  // If set, nodes of other regions connect here instead of host:peer_port. A proxy there reads the
  // source and destination from each connection's net::Preamble, and forwards it unchanged.
  std::string wan_host;
  std::uint16_t wan_port = 0;
  bool operator==(const NodeEndpoints&) const = default;
};

// The sites and nodes of the cluster. Each step of a change is a transaction on the catalog that
// raises `epoch`, so one epoch has one content, and any node may pass it on. Numbers are never
// reused: a retired site or removed node keeps its entry. See docs/topology.md.
struct Topology {
  struct Node {
    NodeState state = NodeState::active;
    RegionId region = 0;
    NodeEndpoints endpoints;
    bool operator==(const Node&) const = default;
  };

  struct Site {
    // Returns the nodes whose state is from `first` to `last`.
    NodeSet get_nodes(NodeState first, NodeState last) const;
    NodeSet get_nodes(NodeState state) const { return get_nodes(state, state); }
    NodeSet get_connected_nodes() const {
      return get_nodes(NodeState::joining, NodeState::leaving);
    }
    NodeSet get_target_voters() const { return get_nodes(NodeState::joining, NodeState::active); }
    // Returns the voters of a site that is restored from a backup.
    NodeSet get_restored_voters() const { return get_nodes(NodeState::active, NodeState::leaving); }
    bool is_lost() const { return removal_mode == RemovalMode::discard_rows; }
    // For example "active nodes 1, 2, 3 and joining node 4".
    std::string describe_nodes() const;
    bool operator==(const Site&) const = default;

    std::vector<Node> nodes;  // Node N is nodes[N - 1].
    // The nodes from 1 to this were the site's first Raft group. It never changes.
    NodeId founding_node_count = 0;
    SiteState state = SiteState::active;
    bool is_added = false;  // The cluster was founded without it.
    // These are set from `draining` on.
    SiteId successor = 0;
    RemovalMode removal_mode = RemovalMode::require_empty;
    RegionId home_region = 0;  // 0 stands for that of node 1. See get_home_region().
    // Under survival standby, the epoch of its last move, which undoes the takeovers before it. A
    // cluster file omits it.
    std::uint64_t move_epoch = 0;
  };

  // Returns epoch 0 of a cluster whose site S has node_counts[S - 1] nodes, in region S and without
  // endpoints.
  static Topology make_founding(std::span<const NodeId> node_counts);

  // Returns null for a number that was never issued.
  const Node* find_node(NodeAddress address) const;
  // These throw Error for such a number.
  const Site& get_site(SiteId site) const;
  Site& get_site(SiteId site);

  // Returns the sites that have nodes: all but the retired and the lost ones.
  SiteSet get_sites() const;
  // Returns the sites whose state is from `first` to `last`.
  SiteSet get_sites(SiteState first, SiteState last) const;
  // Returns those of get_sites() that have had the catalog, and so a log with data.
  SiteSet get_data_sites() const {
    return get_sites() - get_sites(SiteState::joining, SiteState::joining);
  }
  // True if no site was ever added or removed.
  bool has_founding_sites() const {
    return get_sites(SiteState::active, SiteState::active) == SiteSet::from_count(sites.size()) &&
           get_founding_site_count() == sites.size();
  }
  // The sites from 1 to this are those of epoch 0. It never changes.
  SiteId get_founding_site_count() const;
  // Returns the nodes whose state is from `first` to `last`, in order.
  std::vector<NodeAddress> list_nodes(NodeState first = NodeState::joining,
                                      NodeState last = NodeState::leaving) const;
  // Returns the name of the node's state, or that of its site's if the site is not active.
  std::string_view describe_state(NodeAddress address) const;
  // An unknown node is neither.
  bool is_removed(NodeAddress address) const;
  bool is_connected(NodeAddress address) const;
  // True if both nodes are known, and their link crosses the WAN.
  bool are_in_different_regions(NodeAddress first, NodeAddress second) const;
  // Returns the site whose state or nodes are changing, or 0. One change runs at a time, but the
  // removal of a lost site interrupts any other.
  SiteId find_changing_site() const;

  bool operator==(const Topology&) const = default;

  std::uint64_t epoch = 0;
  std::vector<Site> sites;  // Site S is sites[S - 1].
  Survival survival = Survival::none;
};

// Returns `later` with the endpoints that `configured` has for the same nodes. An operator can edit
// those of a cluster file, so they take precedence.
Topology merge_endpoints(Topology later, const Topology& configured);

// `origin` identifies the bootstrap or backup that the cluster's data came from.
proto::Topology encode_topology(const Topology& topology, std::uint64_t origin);
// These throw Error if the input is malformed or has an unknown format version.
Topology decode_topology(const proto::Topology& encoded);
proto::Topology parse_topology(std::string_view bytes);

}  // namespace interlock::kv
