#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/backup/restore.h"
#include "cli/common/cluster_directory.h"
#include "cli/common/node_health.h"
#include "cli/local/daemon.h"
#include "cli/local/local_topology.h"
#include "cli/proxy/partition_set.h"
#include "net/endpoint.h"
#include "node/config.h"

namespace interlock::cli {

// An absent value keeps that of the existing cluster, or takes the default for a new one.
struct LocalClusterOptions {
  std::optional<SiteId> site_count;
  std::optional<NodeId> nodes_per_site;
  std::optional<kv::Survival> survival;
  std::optional<RoundTripRange> round_trip_range;
  std::optional<std::uint16_t> base_port;
  std::vector<std::string> settings;            // KEY=VALUE
  std::optional<std::string> backup_directory;  // Only for a new cluster.
  RecoveryOptions recovery;
};

// A cluster on this machine: one process for each node, and a WAN proxy between the sites. All its
// state is in one directory, so any process can construct this object. Failures are thrown.
class LocalCluster {
 public:
  // Opens the existing cluster in `path`.
  explicit LocalCluster(const std::filesystem::path& path);
  // Creates a cluster in `path`, or applies `options` to the one that is there.
  static LocalCluster configure(const std::filesystem::path& path,
                                const LocalClusterOptions& options);

  // Starts the processes that are not running, and returns when every site commits. After a
  // failure, stops the processes that it started. A site that `is_restored` may await a repair.
  void start(bool is_restored = false) const;
  void stop() const;

  // Returns `node`, or all nodes of `site`. Throws if they do not exist.
  std::vector<NodeAddress> select_nodes(SiteId site, std::optional<NodeId> node = {}) const;
  // Throws if `region` has no node.
  std::vector<NodeAddress> select_region(kv::RegionId region) const;
  // Creates the missing data directories of those of `addresses` whose site is joining.
  void bootstrap_nodes(const std::vector<NodeAddress>& addresses) const;
  // Starts those of `addresses` that are not running. Returns when they answer health checks.
  void start_nodes(const std::vector<NodeAddress>& addresses) const;
  // Returns when those of `addresses` that are running and not paused serve.
  void wait_for_serving(const std::vector<NodeAddress>& addresses) const;
  // Kills the removed nodes that do not exit by themselves.
  void stop_removed_nodes() const;
  void kill_nodes(const std::vector<NodeAddress>& addresses) const;
  // Stops running nodes gracefully, then starts all. Returns when they answer health checks, which
  // may be before they have caught up.
  void restart_nodes(const std::vector<NodeAddress>& addresses, bool is_recovery_forced) const;
  void signal_nodes(const std::vector<NodeAddress>& addresses, int signal_number) const;
  void partition_region(kv::RegionId region) const;
  void partition_site(SiteId site) const;
  void partition_node(NodeAddress address, bool is_wan_only) const;
  PartitionSet open_partitions() const;
  LinkEnd get_link_end(NodeAddress address) const;

  // Sorted by site, with each site's leader first. A role can also be "stopped" or "paused".
  std::vector<NodeHealth> get_status() const;
  const node::ClusterConfig& get_config() const { return config_; }
  const ClusterDirectory& get_directory() const { return directory_; }
  std::filesystem::path get_data_directory(NodeAddress address) const;
  RoundTripRange read_round_trip_range() const;
  Daemon get_proxy_daemon() const;
  Daemon get_node_daemon(NodeAddress address) const;
  // Returns libpq's connection string for the administrator at each site, with its leader first.
  std::vector<std::string> list_connection_strings() const;

  // The body of the proxy process.
  void run_proxy() const;

 private:
  static void create(const ClusterDirectory& directory, const LocalClusterOptions& options);
  void reconfigure(const LocalClusterOptions& options);

  std::string get_connection_string(const std::vector<NodeAddress>& addresses) const;
  std::vector<Daemon> get_node_daemons(const std::vector<NodeAddress>& addresses) const;
  net::Endpoint get_proxy_address() const;
  // Does nothing if it is running.
  void start_node(NodeAddress address, bool is_recovery_forced) const;
  // Polls until `is_ready` holds for all `addresses`. Throws if one exits without
  // being removed, or after a timeout.
  void wait_for_nodes(const std::vector<NodeAddress>& addresses,
                      bool (*is_ready)(const NodeHealth&)) const;
  // Polls until every site can reach every other. Throws after a
  // timeout.
  void wait_for_links(bool is_restored) const;

  ClusterDirectory directory_;
  node::ClusterConfig config_;
};

}  // namespace interlock::cli
