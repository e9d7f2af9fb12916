#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "base/ids.h"
#include "node/config.h"
#include "storage/data_directory.h"
#include "storage/position_file.h"

namespace interlock::node {

struct NodeOptions {
  ClusterConfig config;
  NodeAddress address;
  std::filesystem::path data_directory;
  // Lets this node count toward a majority although its disk may be old, which can lose
  // acknowledged transactions. Only for a site that cannot gather all its nodes.
  bool is_recovery_forced = false;
  // Injects partitions: if set, messages from a peer in the same region are dropped while it
  // returns true.
  std::function<bool(NodeAddress peer)> is_link_cut;
};

// Throws Error if the cluster has no node at options.address.
storage::NodeIdentity make_identity(const NodeOptions& options);

// Logs the cause and returns null if shared memory is unavailable. A node runs without the record.
std::shared_ptr<const storage::PositionFile> open_position_file(const NodeOptions& options);

// Makes options.data_directory, which must be missing or empty, the directory of a founding node
// of a new cluster. Call it once for each node. Without it, a node that starts on an empty
// directory waits until it can copy its site's data. Throws Error.
void initialize_data_directory(const NodeOptions& options);

// EX_CONFIG. packaging/interlock.service does not restart a node that exits with it.
inline constexpr int removed_exit_status = 78;

// Runs a node until SIGTERM, SIGINT or its removal from the cluster, then stops it gracefully.
// Returns the exit status. Logs to standard error. Throws Error if it cannot start. The process
// must ignore SIGPIPE.
//
// GET /health on the node's HTTP port needs no authentication, and no TLS on loopback. Its status
// is 200 if the node is serving and 503 otherwise, and its body is
//   {"site": 1, "node": 2, "role": "leader", "is_serving": true}
// with a "problem" if an operator's mistake keeps the node from serving, and its "state" and
// "epoch" once the topology has changed.
int run_node(const NodeOptions& options);

}  // namespace interlock::node
