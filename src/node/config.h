#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "kv/topology.h"
#include "node/settings.h"

namespace interlock::node {

// The cluster file. See docs/configuration.md.
struct ClusterConfig {
  std::string cluster_id;  // 1 to 40 letters, digits, '-' or '_'.
  std::string database = "interlock";
  std::string administrator_name = "admin";
  std::string administrator_verifier;  // "SCRAM-SHA-256$...", as in PostgreSQL.
  // See net/certificates.h. In the file, a relative path starts at the file's directory.
  std::filesystem::path certificate_directory = "certificates";
  SettingValues settings;
  kv::Topology topology;  // The cluster may be at a later epoch.
  // The address that a node binds, if it is not its `host`. For example 0.0.0.0 behind NAT.
  std::map<NodeAddress, std::string> listen_hosts;

  // These throw Error if the cluster has no node at `address`, or has removed it.
  const kv::NodeEndpoints& get_node(NodeAddress address) const;
  std::string get_listen_host(NodeAddress address) const;
  // Returns the address of every node that is not removed, in order.
  std::vector<NodeAddress> list_nodes() const { return topology.list_nodes(); }
};

// Throws Error naming the first invalid field or setting.
void validate_config(const ClusterConfig& config);

// Reads and validates a cluster file. The result's certificate_directory is absolute. Throws Error.
ClusterConfig load_config(const std::filesystem::path& path);

// Validates `config` and replaces `path` with a file that only its owner can read. A
// certificate_directory below the file's directory is saved as a relative path. Throws Error.
void save_config(const ClusterConfig& config, const std::filesystem::path& path);

}  // namespace interlock::node
