#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "net/endpoint.h"
#include "node/settings.h"

namespace interlock::node {

inline constexpr NodeId max_nodes_per_site = 9;

struct NodeConfig {
  std::string host;  // Peers and clients connect to it.
  std::uint16_t sql_port = 0;
  std::uint16_t peer_port = 0;
  std::uint16_t http_port = 0;
  // The address that the node binds, if it is not `host`. For example 0.0.0.0 behind NAT.
  std::optional<std::string> listen_host;
  // Where nodes of other sites connect, if it is not host:peer_port. A proxy there reads the
  // source and destination from each connection's net::Preamble, and forwards it unchanged.
  std::optional<net::Endpoint> wan_address;

  std::string get_listen_host() const { return listen_host.value_or(host); }
  bool operator==(const NodeConfig&) const = default;
};

struct SiteConfig {
  std::vector<NodeConfig> nodes;  // Node N is nodes[N - 1].
  bool operator==(const SiteConfig&) const = default;
};

// The cluster file, which is the same on every node. See docs/configuration.md.
struct ClusterConfig {
  std::string cluster_id;  // 1 to 40 letters, digits, '-' or '_'.
  std::string database = "interlock";
  std::string administrator_name = "admin";
  std::string administrator_verifier;  // "SCRAM-SHA-256$...", as in PostgreSQL.
  // See net/certificates.h. In the file, a relative path starts at the file's directory.
  std::filesystem::path certificate_directory = "certificates";
  SettingValues settings;
  std::vector<SiteConfig> sites;  // Site S is sites[S - 1].

  // Throws Error if the cluster has no node at `address`.
  const NodeConfig& get_node(NodeAddress address) const;
  // Returns every node's address, in order.
  std::vector<NodeAddress> list_nodes() const;
};

// Throws Error naming the first invalid field or setting.
void validate_config(const ClusterConfig& config);

// Reads and validates a cluster file. The result's certificate_directory is absolute. Throws Error.
ClusterConfig load_config(const std::filesystem::path& path);

// Validates `config` and replaces `path` with a file that only its owner can read. A
// certificate_directory below the file's directory is saved as a relative path. Throws Error.
void save_config(const ClusterConfig& config, const std::filesystem::path& path);

}  // namespace interlock::node
