#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/id_set.h"
#include "base/ids.h"

namespace interlock::raft {

// True if `nodes` includes more than half of `voters`.
inline bool has_majority(NodeSet nodes, NodeSet voters) {
  return 2 * (nodes & voters).size() > voters.size();
}

// Returns text such as "[1, 2, 5]".
std::string format_nodes(NodeSet nodes);

// The members of the group. A node uses the latest one in its log, committed or not.
//
// One voter is added or removed at a time, so the majorities of consecutive configurations
// intersect. That suffices only if no disk forgets. So each such change takes two entries: a
// transitional one, with `previous_voters` and stricter quorums, and then a final one, whose
// presence in a log proves that the first has committed. See journal/membership.md.
struct Configuration {
  bool is_transitional() const { return !previous_voters.empty(); }
  NodeSet get_members() const { return voters | learners; }
  // Returns the voters, except one that is being promoted.
  NodeSet get_established_voters() const {
    return is_transitional() ? voters & previous_voters : voters;
  }
  // A promotion must reach a majority of the previous voters. Otherwise the loss of a minority of
  // the disks could leave all of them unaware of it, and free to hold a unanimous election.
  bool is_quorum(NodeSet nodes) const {
    return has_majority(nodes, voters) && has_majority(nodes, get_established_voters());
  }
  // Returns the nodes that a unanimous election needs. A removal may never have committed, and then
  // the removed node may have the only remaining copy of a later leader's entries.
  NodeSet get_unanimous_voters() const { return voters | previous_voters; }

  bool operator==(const Configuration&) const = default;

  NodeSet voters;
  NodeSet learners;  // They receive the log, and count toward no quorum.
  NodeSet previous_voters;
  NodeSet removed_voters;        // Every former voter, including those that a forced recovery lost.
  std::uint64_t generation = 0;  // Counts the changes of `voters`.
  LogIndex index = 0;            // Of its entry, or 0 for the founding configuration.
};

// An encoded configuration is the payload of an entry, or a prefix of a checkpoint's state. Its
// first byte is 0, which starts no Protocol Buffers message, so earlier releases refuse it.
inline bool starts_with_configuration(std::string_view bytes) { return bytes.starts_with('\0'); }
std::string encode_configuration(const Configuration& configuration);

struct DecodedConfiguration {
  Configuration configuration;
  std::string_view remainder;
};

// Returns the configuration at the start of `bytes`, or that of `founding_voters` if there is none.
// Throws Error if it is malformed or has an unknown format version.
DecodedConfiguration decode_configuration(std::string_view bytes, NodeSet founding_voters = {});

}  // namespace interlock::raft
