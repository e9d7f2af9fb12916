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

inline constexpr std::size_t max_nodes_per_site = 9;  // At one time.
inline constexpr NodeId max_node_id = 63;

// The catalog row with the encoded Topology. It is absent at epoch 0.
inline constexpr std::string_view topology_key{"\1\0\0\0\0\0\0\1p", 9};

// A site passes through these states in order. The values are stored.
enum class SiteState {
  joining = 1,   // It exchanges messages, and is in no transaction.
  copying = 2,   // It has the catalog, and takes part in the writes that need every copy.
  active = 3,    // It also has rows and clients.
  draining = 4,  // As `copying`. Its global key entries and counters move to its successor.
  closed = 5,    // It is in no new transaction. It finishes earlier ones, and serves its log.
  retired = 6,   // Its messages are refused.
};

// What the site's Raft group should make of a node. The values are stored.
enum class NodeState {
  joining = 1,  // It is to become a voter.
  active = 2,
  leaving = 3,  // It is to be removed, once every joining node votes.
  removed = 4,  // Its messages are refused.
};

std::string_view get_state_name(SiteState state);
std::string_view get_state_name(NodeState state);

struct NodeEndpoints {
  std::string host;
  std::uint16_t sql_port = 0;
  std::uint16_t peer_port = 0;
  std::uint16_t http_port = 0;
  std::string wan_host;  // Empty unless other sites connect through a proxy.
  std::uint16_t wan_port = 0;
  bool operator==(const NodeEndpoints&) const = default;
};

// The sites and nodes of the cluster. Each step of a change is a transaction on the catalog that
// raises `epoch`, so one epoch has one content, and any node may pass it on. Numbers are never
// reused: a retired site or removed node keeps its entry. See docs/topology.md.
struct Topology {
  struct Node {
    NodeState state = NodeState::active;
    // For nodes whose cluster file is older than this node. Empty for those of the first file.
    NodeEndpoints endpoints;
    bool operator==(const Node&) const = default;
  };

  struct Site {
    // Returns the nodes whose state is from `first` to `last`.
    NodeSet get_nodes(NodeState first, NodeState last) const;
    NodeSet get_connected_nodes() const {
      return get_nodes(NodeState::joining, NodeState::leaving);
    }
    NodeSet get_target_voters() const { return get_nodes(NodeState::joining, NodeState::active); }
    bool operator==(const Site&) const = default;

    SiteState state = SiteState::active;
    std::vector<Node> nodes;  // Node N is nodes[N - 1].
    // The nodes from 1 to this were bootstrapped or restored: they are the first Raft group.
    NodeId founding_node_count = 0;
    SiteId successor = 0;  // Set from `draining` on. See get_serving_site().
  };

  // Returns epoch 0 of a cluster whose site S has node_counts[S - 1] nodes.
  static Topology make_founding(std::span<const NodeId> node_counts);

  // These return null for a number that was never issued.
  const Site* find_site(SiteId site) const;
  const Node* find_node(NodeAddress address) const;
  // These throw Error for such a number.
  const Site& get_site(SiteId site) const;
  Site& get_site(SiteId site);

  // Returns the sites whose state is from `first` to `last`.
  SiteSet get_sites(SiteState first, SiteState last) const;
  SiteSet get_connected_sites() const { return get_sites(SiteState::joining, SiteState::closed); }
  // The sites with a copy of the catalog and of the replicated tables, which a write must reach.
  SiteSet get_catalog_sites() const { return get_sites(SiteState::copying, SiteState::draining); }
  SiteSet get_active_sites() const { return get_sites(SiteState::active, SiteState::active); }

  // True if the node was removed or its site is retired. An unknown node is neither.
  bool is_removed(NodeAddress address) const;
  bool is_connected(NodeAddress address) const;

  // Global key entries, sequence counters and advisory locks are assigned to site numbers by
  // formulas that never change. Returns the site that holds those of `site`: itself until it is
  // closed, and then its successor's serving site.
  SiteId get_serving_site(SiteId site) const;
  // Returns the site whose state or nodes are changing, or 0. One change runs at a time.
  SiteId find_changing_site() const;

  bool operator==(const Topology&) const = default;

  std::uint64_t epoch = 0;
  // The number of sites at epoch 0. A restore keeps it.
  SiteId founding_site_count = 0;
  std::vector<Site> sites;  // Site S is sites[S - 1].
};

proto::Topology encode_topology(const Topology& topology);
// These throw Error if the input is malformed or has an unknown format version.
Topology decode_topology(const proto::Topology& encoded);
Topology parse_topology_row(std::string_view row);

}  // namespace interlock::kv
