#include "cli/local/local_cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <mutex>
#include <set>
#include <stdexcept>
#include <thread>

#include "base/error.h"
#include "cli/backup/backup_directory.h"
#include "cli/backup/restore.h"
#include "cli/backup/restored_topology.h"
#include "cli/common/connection_string.h"
#include "cli/common/directory_lock.h"
#include "cli/common/parallel.h"
#include "cli/common/sql_connection.h"
#include "cli/proxy/wan_proxy.h"
#include "kv/survival.h"
#include "net/preamble.h"
#include "node/node.h"
#include "storage/io/file.h"

namespace interlock::cli {
namespace {

constexpr SiteId default_site_count = 8;
constexpr NodeId default_nodes_per_site = 3;
constexpr std::uint16_t default_base_port = 6400;
constexpr Duration start_timeout = 180s;
constexpr Duration stop_timeout = 20s;
constexpr Duration removal_exit_timeout = 3s;
constexpr Duration poll_interval = 50ms;

// Written last when a cluster is created, so it also marks the directory as complete.
constexpr const char* round_trip_file_name = "rtt_ms";
constexpr const char* partition_file_name = "partitions";

ClusterDirectory open_directory(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path / round_trip_file_name)) {
    throw std::runtime_error(
        fmt::format("{} does not contain a local cluster; create one with `interlock local up`",
                    path.string()));
  }
  return ClusterDirectory(std::filesystem::canonical(path));
}

std::filesystem::path get_node_path(const ClusterDirectory& directory, NodeAddress address) {
  return directory.get_path() / fmt::format("site{}-node{}", address.site, address.node);
}

void assign_settings(node::ClusterConfig& config, const std::vector<std::string>& assignments) {
  for (const std::string& assignment : assignments) {
    node::assign_setting(config.settings, assignment);
  }
}

kv::Topology make_local_topology(SiteId site_count, const LocalClusterOptions& options) {
  kv::Topology topology{.survival = options.survival.value_or(kv::Survival::none)};
  for (const SiteId id : SiteSet::from_count(site_count)) {
    kv::Topology::Site& site = topology.sites.emplace_back();
    for (const kv::RegionId region :
         choose_node_regions(topology.survival, id.get_value(), site_count,
                             options.nodes_per_site.value_or(default_nodes_per_site)))
      site.nodes.push_back({.region = region});
    site.founding_node_count = site.nodes.size();
  }
  return topology;
}

SqlConnection::Rows execute_initial_query(const std::string& connection_string, const char* sql) {
  SqlConnection::Rows rows;
  retry_initial_requests([&] { rows = SqlConnection(connection_string).execute(sql); });
  return rows;
}

// Throws unless the client can log in, and every site answers and can reach all the others.
void check_links(const std::string& connection_string) {
  const auto rows = execute_initial_query(connection_string,
                                          "SELECT site, unreachable_sites FROM interlock_sites");
  for (const std::vector<std::string>& row : rows) {
    if (row[1].empty()) continue;
    throw_error(error_code::cannot_connect_now, "site {} cannot reach sites {}", row[0], row[1]);
  }
}

// Returns `current` while the cluster file is invalid, as it may be during an edit.
kv::Topology reload_topology(const ClusterDirectory& directory, const kv::Topology& current) {
  try {
    return node::load_config(directory.get_config_path()).topology;
  } catch (const Error& error) {
    fmt::print(stderr, "cannot reload the topology: {}\n", error.message);
    return current;
  }
}

void check_unchanged(std::string_view option, std::optional<unsigned> requested, unsigned current) {
  if (requested.value_or(current) == current) return;
  throw std::runtime_error(
      fmt::format("the existing cluster has {} {}, not {}; use another --data-dir", option, current,
                  *requested));
}

// As after a takeover. The cluster is then unprotected until the operator moves a site.
bool do_primaries_share_region(const node::ClusterConfig& config) {
  std::set<kv::RegionId> regions;
  return config.topology.survival == kv::Survival::standby &&
         std::ranges::any_of(
             fetch_health(config, config.list_nodes()), [&](const NodeHealth& node) {
               return node.is_leader() &&
                      !regions.insert(config.topology.find_node(node.address)->region).second;
             });
}

}  // namespace

LocalCluster::LocalCluster(const std::filesystem::path& path)
    : directory_(open_directory(path)), config_(node::load_config(directory_.get_config_path())) {}

LocalCluster LocalCluster::configure(const std::filesystem::path& path,
                                     const LocalClusterOptions& options) {
  if (!std::filesystem::exists(path / round_trip_file_name)) {
    create(ClusterDirectory(path), options);
  } else if (options.backup_directory) {
    throw std::runtime_error(fmt::format(
        "--restore needs a new --data-dir, but {} already holds a cluster", path.string()));
  }
  LocalCluster cluster(path);
  cluster.reconfigure(options);
  return cluster;
}

void LocalCluster::create(const ClusterDirectory& directory, const LocalClusterOptions& options) {
  const std::optional<std::string>& backup = options.backup_directory;
  node::ClusterConfig config;
  std::optional<RecoveryTarget> target;
  if (backup) {
    const kv::Topology source = read_backup_topology(*backup);
    const SiteId site_count = options.site_count.value_or(source.get_data_sites().size());
    config.topology = make_restored_topology(source, make_local_topology(site_count, options));
    verify_backup(*backup);
    target = options.recovery.find_target(source.get_data_sites());
  } else {
    config.topology = make_local_topology(options.site_count.value_or(default_site_count), options);
  }
  assign_local_endpoints(config.topology, options.base_port.value_or(default_base_port));
  assign_settings(config, options.settings);
  directory.create(config);
  config = node::load_config(directory.get_config_path());
  const std::vector<NodeAddress> addresses = config.list_nodes();
  run_in_parallel(addresses.size(), [&](std::size_t index) {
    const node::NodeOptions node{config, addresses[index],
                                 get_node_path(directory, addresses[index])};
    backup ? restore_node(*backup, node, target) : node::initialize_data_directory(node);
  });
  storage::replace_file(directory.get_path() / round_trip_file_name, format_round_trip_range({}));
}

void LocalCluster::reconfigure(const LocalClusterOptions& options) {
  const kv::Topology::Site& first_site = config_.topology.sites.front();
  check_unchanged("--sites", options.site_count, config_.topology.get_sites().size());
  if (options.survival.value_or(config_.topology.survival) != config_.topology.survival) {
    throw std::runtime_error(fmt::format(
        "the existing cluster has --survival {}; change it with `interlock local set-survival`",
        kv::get_survival_name(config_.topology.survival)));
  }
  if (make_local_topology(1, options).sites.front().founding_node_count !=
      first_site.founding_node_count)
    check_unchanged("--nodes-per-site", options.nodes_per_site, first_site.founding_node_count);

  node::ClusterConfig config = config_;
  if (options.base_port && *options.base_port != first_site.nodes.front().endpoints.sql_port)
    assign_local_endpoints(config.topology, *options.base_port);
  assign_settings(config, options.settings);
  const RoundTripRange range = options.round_trip_range.value_or(read_round_trip_range());
  if (config.topology == config_.topology && config.settings == config_.settings &&
      range == read_round_trip_range()) {
    return;
  }
  if (get_proxy_daemon().find_pid()) {
    throw std::runtime_error(
        "the cluster is running with other options; stop it with `interlock local down` first");
  }
  node::save_config(config, directory_.get_config_path());
  storage::replace_file(directory_.get_path() / round_trip_file_name,
                        format_round_trip_range(range));
  config_ = std::move(config);
}

void LocalCluster::start(bool is_restored) const {
  std::vector<NodeAddress> stopped_nodes = config_.list_nodes();
  std::erase_if(stopped_nodes, [&](NodeAddress node) { return get_node_daemon(node).find_pid(); });
  for (const NodeAddress address : stopped_nodes) check_node_ports(config_.get_node(address));

  std::vector<Daemon> started_daemons = get_node_daemons(stopped_nodes);
  try {
    open_partitions().clear();
    signal_nodes(config_.list_nodes(), SIGCONT);
    if (const Daemon proxy = get_proxy_daemon(); !proxy.find_pid()) {
      check_port_available(get_proxy_address());
      proxy.start({"local", "proxy", "--data-dir", directory_.get_path()});
      started_daemons.push_back(proxy);
    }
    bootstrap_nodes(stopped_nodes);
    for (const NodeAddress address : stopped_nodes) start_node(address, false);
    wait_for_nodes(config_.list_nodes(), [](const NodeHealth& node) {
      return node.is_serving || (node.is_reachable() && node.state != "active");
    });
    wait_for_links(is_restored);
    // A change that was interrupted may leave a site unprotected until it is resumed.
    if (config_.topology.survival != kv::Survival::none && !do_primaries_share_region(config_) &&
        config_.topology.find_changing_site() == 0) {
      wait_for_nodes(config_.list_nodes(),
                     [](const NodeHealth& node) { return !node.is_leader() || node.is_protected; });
    }
  } catch (...) {
    Daemon::stop_all(started_daemons, SIGKILL, stop_timeout);
    throw;
  }
}

void LocalCluster::stop() const {
  Daemon::stop_all(
      get_node_daemons(config_.topology.list_nodes(kv::NodeState::joining, kv::NodeState::removed)),
      SIGTERM, stop_timeout);
  Daemon::stop_all({get_proxy_daemon()}, SIGKILL, stop_timeout);
}

std::vector<NodeAddress> LocalCluster::select_nodes(SiteId site, std::optional<NodeId> node) const {
  if (node || !config_.topology.get_sites().contains(site))
    config_.get_node({site, node.value_or(1)});
  std::vector<NodeAddress> addresses = config_.list_nodes();
  std::erase_if(addresses, [&](NodeAddress address) {
    return address != NodeAddress{site, node.value_or(address.node)};
  });
  return addresses;
}

std::vector<NodeAddress> LocalCluster::select_region(kv::RegionId region) const {
  std::vector<NodeAddress> addresses = config_.list_nodes();
  std::erase_if(addresses,
                [&](NodeAddress address) { return get_link_end(address).region != region; });
  if (addresses.empty())
    throw std::runtime_error(fmt::format("the cluster has no node in region {}", region));
  return addresses;
}

void LocalCluster::bootstrap_nodes(const std::vector<NodeAddress>& addresses) const {
  const FileDescriptor lock = lock_directory(directory_.get_path());
  for (const NodeAddress address : addresses) {
    if (config_.topology.get_site(address.site).state == kv::SiteState::joining &&
        !exists(get_data_directory(address)))
      node::initialize_data_directory({config_, address, get_data_directory(address)});
  }
}

void LocalCluster::start_nodes(const std::vector<NodeAddress>& addresses) const {
  std::vector<NodeAddress> stopped_nodes = addresses;
  std::erase_if(stopped_nodes, [&](NodeAddress node) { return get_node_daemon(node).find_pid(); });
  for (const NodeAddress address : stopped_nodes) start_node(address, false);
  wait_for_nodes(stopped_nodes, [](const NodeHealth& node) { return node.is_reachable(); });
}

void LocalCluster::wait_for_serving(const std::vector<NodeAddress>& addresses) const {
  std::vector<NodeAddress> running_nodes = addresses;
  std::erase_if(running_nodes, [&](NodeAddress node) {
    const Daemon daemon = get_node_daemon(node);
    return !daemon.find_pid() || daemon.is_paused();
  });
  wait_for_nodes(running_nodes, [](const NodeHealth& node) { return node.is_serving; });
}

void LocalCluster::stop_removed_nodes() const {
  Daemon::stop_all(
      get_node_daemons(config_.topology.list_nodes(kv::NodeState::removed, kv::NodeState::removed)),
      SIGCONT, removal_exit_timeout);
}

void LocalCluster::kill_nodes(const std::vector<NodeAddress>& addresses) const {
  Daemon::stop_all(get_node_daemons(addresses), SIGKILL, stop_timeout);
}

void LocalCluster::restart_nodes(const std::vector<NodeAddress>& addresses,
                                 bool is_recovery_forced) const {
  Daemon::stop_all(get_node_daemons(addresses), SIGTERM, stop_timeout);
  for (const NodeAddress address : addresses) start_node(address, is_recovery_forced);
  wait_for_nodes(addresses, [](const NodeHealth& node) { return node.is_reachable(); });
}

void LocalCluster::signal_nodes(const std::vector<NodeAddress>& addresses,
                                int signal_number) const {
  for (const Daemon& daemon : get_node_daemons(addresses)) daemon.send_signal(signal_number);
}

void LocalCluster::partition_region(kv::RegionId region) const {
  select_region(region);
  open_partitions().insert_region(region);
}

void LocalCluster::partition_site(SiteId site) const {
  select_nodes(site);
  open_partitions().insert_site(site);
}

void LocalCluster::partition_node(NodeAddress address, bool is_wan_only) const {
  config_.get_node(address);
  open_partitions().insert_node(address, is_wan_only);
}

PartitionSet LocalCluster::open_partitions() const {
  return PartitionSet(directory_.get_path() / partition_file_name);
}

LinkEnd LocalCluster::get_link_end(NodeAddress address) const {
  return {address, config_.topology.find_node(address)->region};
}

std::vector<NodeHealth> LocalCluster::get_status() const {
  std::vector<NodeHealth> nodes;
  std::vector<NodeAddress> running_nodes;
  for (const NodeAddress address : config_.list_nodes()) {
    const std::string state(config_.topology.describe_state(address));
    if (const Daemon daemon = get_node_daemon(address); !daemon.find_pid()) {
      nodes.push_back({.address = address, .role = "stopped", .state = state});
    } else if (daemon.is_paused()) {
      nodes.push_back({.address = address, .role = "paused", .state = state});
    } else {
      running_nodes.push_back(address);
    }
  }
  std::ranges::move(fetch_health(config_, running_nodes), std::back_inserter(nodes));
  std::ranges::sort(nodes, {}, [](const NodeHealth& node) {
    return std::tuple(node.address.site, !node.is_leader(), !node.is_serving, node.address);
  });
  return nodes;
}

std::vector<std::string> LocalCluster::list_connection_strings() const {
  std::vector<std::vector<NodeAddress>> sites(config_.topology.sites.size());
  for (const NodeHealth& node : get_status()) sites[node.address.site - 1].push_back(node.address);
  std::vector<std::string> connection_strings;
  connection_strings.reserve(sites.size());
  for (const auto& nodes : sites) {
    if (!nodes.empty()) connection_strings.push_back(get_connection_string(nodes));
  }
  return connection_strings;
}

std::filesystem::path LocalCluster::get_data_directory(NodeAddress address) const {
  return get_node_path(directory_, address);
}

RoundTripRange LocalCluster::read_round_trip_range() const {
  return parse_round_trip_range(storage::read_file(directory_.get_path() / round_trip_file_name));
}

Daemon LocalCluster::get_proxy_daemon() const { return Daemon(directory_.get_path() / "proxy"); }

std::string LocalCluster::get_connection_string(const std::vector<NodeAddress>& addresses) const {
  return fmt::format("{} password={}", format_connection_string(config_, addresses),
                     quote_parameter(directory_.read_password()));
}

void LocalCluster::run_proxy() const {
  const RoundTripRange range = read_round_trip_range();
  std::mutex mutex;
  kv::Topology topology = config_.topology;  // Guarded by mutex.
  const auto select_route = [&](std::string_view header) -> std::optional<ProxyRoute> {
    net::EncodedPreamble bytes;
    std::ranges::copy(header, bytes.begin());
    const Result<net::Preamble> preamble = net::decode_preamble(bytes);
    if (!preamble.has_value()) return std::nullopt;
    const std::lock_guard lock(mutex);
    const auto is_wan_link = [&] {
      return topology.are_in_different_regions(preamble->source, preamble->destination);
    };
    if (!is_wan_link()) topology = reload_topology(directory_, topology);
    if (!is_wan_link()) return std::nullopt;
    const kv::RegionId source_region = topology.find_node(preamble->source)->region;
    const kv::Topology::Node& target = *topology.find_node(preamble->destination);
    // A further region does not change the delay between two earlier ones.
    const auto region_count =
        std::max<kv::RegionId>({config_.topology.sites.size(), source_region, target.region});
    return ProxyRoute{{target.endpoints.host, target.endpoints.peer_port},
                      get_round_trip_time(range, region_count, source_region, target.region),
                      {preamble->source, source_region},
                      {preamble->destination, target.region}};
  };
  run_wan_proxy({{get_proxy_address(), sizeof(net::EncodedPreamble), select_route}},
                directory_.get_path() / partition_file_name);
}

Daemon LocalCluster::get_node_daemon(NodeAddress address) const {
  return Daemon(get_data_directory(address));
}

std::vector<Daemon> LocalCluster::get_node_daemons(
    const std::vector<NodeAddress>& addresses) const {
  std::vector<Daemon> daemons;
  daemons.reserve(addresses.size());
  for (const NodeAddress address : addresses) daemons.push_back(get_node_daemon(address));
  return daemons;
}

net::Endpoint LocalCluster::get_proxy_address() const {
  const kv::NodeEndpoints& node = config_.get_node(config_.list_nodes().front());
  return {node.wan_host, node.wan_port};
}

void LocalCluster::start_node(NodeAddress address, bool is_recovery_forced) const {
  // Two commands may follow the same change.
  const FileDescriptor lock = lock_directory(directory_.get_path());
  if (get_node_daemon(address).find_pid()) return;
  std::vector<std::string> arguments = {"node", "--config=" + directory_.get_config_path().string(),
                                        fmt::format("--site={}", address.site),
                                        fmt::format("--node={}", address.node),
                                        "--data-dir=" + get_data_directory(address).string()};
  arguments.push_back("--partition-file=" + (directory_.get_path() / partition_file_name).string());
  if (is_recovery_forced) arguments.emplace_back("--force-recovery");
  get_node_daemon(address).start(std::move(arguments));
}

void LocalCluster::wait_for_nodes(const std::vector<NodeAddress>& addresses,
                                  bool (*is_ready)(const NodeHealth&)) const {
  const auto deadline = std::chrono::steady_clock::now() + start_timeout;
  for (;; std::this_thread::sleep_for(poll_interval)) {
    bool are_all_ready = true;
    for (const NodeHealth& health : fetch_health(config_, addresses)) {
      if (is_ready(health) || storage::is_node_marked_removed(get_data_directory(health.address)))
        continue;
      are_all_ready = false;
      const Daemon daemon = get_node_daemon(health.address);
      const bool is_running = daemon.find_pid().has_value();
      // Only these problems end without an operator.
      if (!health.problem.empty() && !health.problem.ends_with(kv::no_witness_condition) &&
          !health.problem.starts_with(kv::no_acceptance_condition))
        throw std::runtime_error(health.problem);
      if (is_running && std::chrono::steady_clock::now() < deadline) continue;
      throw std::runtime_error(fmt::format(
          "site {} node {} {}; {}", health.address.site, health.address.node,
          is_running ? fmt::format("is not ready after {} s", start_timeout / 1s) : "has exited",
          daemon.describe_log()));
    }
    if (are_all_ready) return;
  }
}

void LocalCluster::wait_for_links(bool is_restored) const {
  const auto deadline = std::chrono::steady_clock::now() + start_timeout;
  run_at_sites(config_.topology.get_sites(kv::SiteState::active, kv::SiteState::active),
               [&](SiteId site, const std::stop_token&) {
                 for (;; std::this_thread::sleep_for(poll_interval)) {
                   try {
                     const std::string connection_string =
                         get_connection_string(select_nodes(site));
                     check_links(connection_string);
                     // It logs a commit, which a site refuses until its repair.
                     if (is_restored)
                       execute_initial_query(connection_string, "SELECT pg_current_xact_id()");
                     return;
                   } catch (const Error& error) {
                     const bool is_transient =
                         error.is_retryable() || error.code == error_code::cannot_connect_now;
                     if (!is_transient || std::chrono::steady_clock::now() > deadline) throw;
                   }
                 }
               });
}

}  // namespace interlock::cli
