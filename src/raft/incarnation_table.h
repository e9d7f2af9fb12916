#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/id_set.h"
#include "base/ids.h"

namespace interlock::raft {

// A random number that a node draws whenever it starts to recover. 0 means none.
using Incarnation = std::uint64_t;

inline constexpr std::size_t node_id_limit = 64;  // Every id is below it.

// At most one incarnation for each node.
class IncarnationTable {
 public:
  Incarnation get_incarnation(NodeId node) const { return incarnations_[node]; }
  void set_incarnation(NodeId node, Incarnation incarnation) {
    incarnations_[node] = incarnation;
    nodes_ = incarnation == 0 ? nodes_ - NodeSet{node} : nodes_ | NodeSet{node};
  }
  // Returns the nodes that have an incarnation.
  NodeSet get_nodes() const { return nodes_; }
  void retain_nodes(NodeSet nodes) {
    for (const NodeId node : nodes_ - nodes) set_incarnation(node, 0);
  }
  // See Status::restart_term. It is UINT64_MAX until it is set.
  Term get_restart_term() const { return restart_term_; }
  void set_restart_term(Term term) { restart_term_ = term; }
  bool operator==(const IncarnationTable&) const = default;

  // `Message` is RaftLeaderState, RaftStopRecord or RaftPositionRecord.
  template <typename Message>
  void write_to(Message& message, NodeSet founding_voters) const {
    message.set_restart_term(restart_term_);
    const bool has_later_node = !(nodes_ - founding_voters).empty();
    if (has_later_node) message.set_listed_nodes(nodes_.get_mask());
    for (const NodeId node : has_later_node ? nodes_ : founding_voters) {
      message.add_incarnations(incarnations_[node]);
    }
  }

  // Returns nullopt unless `message` has one value for each listed node.
  template <typename Message>
  static std::optional<IncarnationTable> read_from(const Message& message,
                                                   NodeSet founding_voters) {
    const NodeSet nodes =
        message.listed_nodes() == 0 ? founding_voters : NodeSet::from_mask(message.listed_nodes());
    if (std::cmp_not_equal(message.incarnations_size(), nodes.size())) return std::nullopt;
    IncarnationTable table;
    table.restart_term_ = message.restart_term();
    int index = 0;
    for (const NodeId node : nodes) table.set_incarnation(node, message.incarnations(index++));
    return table;
  }

 private:
  std::array<Incarnation, node_id_limit> incarnations_{};
  NodeSet nodes_;
  Term restart_term_ = UINT64_MAX;
};

}  // namespace interlock::raft
