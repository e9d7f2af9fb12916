#include "node/node.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "node/core_count.h"
#include "node/logging.h"
#include "node/maintenance_service.h"
#include "node/monitor/monitor.h"
#include "node/replica_thread.h"
#include "node/sql_server.h"
#include "node/thread_monitor.h"
#include "pgwire/connection.h"
#include "storage/data_directory.h"

// By default jemalloc returns a block of 8 MiB or more to the kernel at once. Each copy of a large
// commit then faults in new pages on the replica thread, which outlasted the election timeout
// (journal/client_paths.md). Huge pages save 3 to 10% of the CPU time, and few arenas bound the
// memory that they waste (journal/cpu_per_booking.md).
extern "C" {
const char* malloc_conf = "oversize_threshold:0,thp:always,metadata_thp:auto,narenas:4";
}

namespace interlock::node {
namespace {

// Includes the time to report the outcome of a transaction that is canceled at its timeout.
constexpr Duration client_drain_timeout = pgwire::transaction_shutdown_timeout + 1s;
constexpr Duration client_drain_poll_interval = 10ms;
// The pace at which a stopping node sends its clients away (journal/graceful_restart.md).
constexpr Duration client_migration_interval = 25ms;
constexpr Duration max_migration_duration = 3s;
constexpr std::int64_t min_paced_client_count = 16;
constexpr Duration isolation_poll_interval = 50ms;

// Completes the defaults that depend on the cores. Sites that share a host divide them. The nodes
// of one site do not, because one of them does most of its work.
Settings adapt_to_machine(Settings settings, const NodeOptions& options) {
  const std::string& host = options.config.get_node(options.address).host;
  SiteSet sharing_sites;
  for (const NodeAddress address : options.config.list_nodes()) {
    if (options.config.get_node(address).host == host) sharing_sites.insert(address.site);
  }
  const std::size_t sharing_site_count = sharing_sites.size();
  const std::size_t core_count = count_usable_cores() / sharing_site_count;
  if (settings.sql_thread_count == 0) {
    settings.sql_thread_count = std::clamp<std::size_t>(core_count / 2, 1, 16);
  }
  if (settings.worker_thread_count == 0) {
    settings.worker_thread_count = std::clamp<std::size_t>(core_count / 2, 8, 64);
  }
  if (settings.scan_thread_count == 0) {
    // The low priority of a scan's threads may not count against other processes, so on a shared
    // host a report leaves half of the cores free (journal/snapshots.md).
    settings.scan_thread_count =
        std::clamp<std::size_t>(sharing_site_count > 1 ? core_count / 2 : core_count, 2, 8);
  }
  settings.row_store.scan_thread_count = settings.scan_thread_count;
  if (!settings.has_wan_thread) settings.has_wan_thread = core_count > 4;
  if (!settings.participant_thread_percent)
    settings.participant_thread_percent = core_count > 4 ? 75 : 100;
  // Prefetching costs CPU time, and saves that of the replica thread (journal/replica_thread.md).
  if (core_count > 4) settings.row_store.prefetch_threshold_percent = 15;
  return settings;
}

// Returns why the node at `address` must not have clients. A leaving node keeps them until it
// `is_replaced`: before that, the clients may have no other node to go to.
std::optional<Error> find_client_refusal(const kv::Topology& topology, NodeAddress address,
                                         bool is_replaced) {
  const kv::Topology::Site& site = topology.get_site(address.site);
  if (site.state != kv::SiteState::active) {
    return Error(error_code::cannot_connect_now,
                 fmt::format("site {} is {}, and accepts no clients: connect to another site",
                             address.site, kv::get_state_name(site.state)));
  }
  if (!is_replaced) return std::nullopt;
  return Error(error_code::cannot_connect_now,
               fmt::format("node {} is leaving site {}: connect to another node of the site",
                           address.node, address.site));
}

int report_removal(std::string_view cause) {
  spdlog::error("exiting: {}. This node cannot return, and its data directory can be deleted",
                cause);
  return removed_exit_status;
}

// The main thread. It owns the other threads, accepts clients, serves HTTP and orders the stop.
class Node {
 public:
  Node(const NodeOptions& options, const Settings& settings, const net::TlsContext& tls)
      : address_(options.address),
        replica_(options, settings, tls),
        sql_server_(loop_, replica_, options, settings, tls),
        monitor_(loop_, replica_, sql_server_.get_session_directory(), options, settings, tls,
                 [this] { return get_report(); }),
        maintenance_(loop_, replica_, options) {}

  // Returns the exit status.
  int run() {
    loop_.handle_stop_signals([this] { announce_stop(); });
    install_thread_monitor();
    replica_.start();
    sql_server_.start();
    loop_.run([this] { return finish_turn(); });
    // The replica's last replies must reach the gateways before they stop.
    replica_.stop();
    sql_server_.stop();
    const auto topology = replica_.get_topology();
    if (topology->is_removed(address_))
      return report_removal(describe_removal(*topology, address_));
    spdlog::info("stopped");
    return EXIT_SUCCESS;
  }

 private:
  enum class Phase { running, awaiting_peers, draining_clients, stopping_replica };

  NodeReport get_report() const {
    return {address_,
            replica_.get_report(),
            sql_server_.get_counters(),
            phase_ != Phase::running || sql_server_.is_refusing(),
            start_time_,
            replica_.get_topology()};
  }

  void follow_topology(bool is_replaced) {
    const auto topology = replica_.get_topology();
    if (topology->is_removed(address_)) return announce_stop();
    std::optional<Error> refusal = find_client_refusal(*topology, address_, is_replaced);
    if (refusal && !sql_server_.is_refusing()) {
      spdlog::info("refusing clients: {}", refusal->message);
      sql_server_.shut_down_clients(compute_migration_duration());
    }
    sql_server_.set_refusal(std::move(refusal));
  }

  void announce_stop() {
    if (phase_ != Phase::running) return;
    spdlog::info("stopping: {} SQL connections are open",
                 sql_server_.get_counters().open_connections);
    phase_ = Phase::awaiting_peers;
    replica_.announce_stop([this] { loop_.post([this] { start_draining(); }); });
  }

  void start_draining() {
    phase_ = Phase::draining_clients;
    const Duration migration_duration = compute_migration_duration();
    drain_deadline_ = net::read_clock() + migration_duration + client_drain_timeout;
    sql_server_.close_port();
    sql_server_.shut_down_clients(migration_duration);
  }

  // A reconnection costs a TLS handshake, a login and new prepared statements. If all of a pool's
  // connections did that at once, its requests would queue. Without another node that could take
  // the clients, a slow migration would only prolong their outage.
  Duration compute_migration_duration() const {
    const site::ReplicaStatus status = replica_.get_report().status;
    const auto topology = replica_.get_topology();
    const kv::Topology::Site& site = topology->get_site(address_.site);
    if (site.state != kv::SiteState::active || topology->is_removed(address_)) return {};
    const NodeSet other_nodes = site.get_target_voters() - NodeSet{address_.node} -
                                NodeSet::from_mask(status.silent_nodes | status.recovering_nodes);
    const auto client_count =
        static_cast<std::int64_t>(sql_server_.get_counters().open_connections);
    if (other_nodes.empty() || client_count < min_paced_client_count) return {};
    return std::min(client_count * client_migration_interval, max_migration_duration);
  }

  TimePoint finish_turn() {
    const TimePoint now = net::read_clock();
    const site::ReplicaStatus status = replica_.get_report().status;
    if (phase_ == Phase::running) follow_topology(status.is_replaced);
    const bool is_isolated = status.is_isolated;
    if (std::exchange(is_isolated_, is_isolated) != is_isolated)
      sql_server_.set_isolated(is_isolated);
    const TimePoint deadline =
        std::min({sql_server_.get_session_directory().run_timers(now), monitor_.finish_turn(now),
                  maintenance_.finish_turn(now), now + isolation_poll_interval});
    if (phase_ != Phase::draining_clients) return deadline;
    if (now >= drain_deadline_ || sql_server_.get_counters().open_connections == 0) {
      phase_ = Phase::stopping_replica;
      replica_.stop_gracefully([this] { loop_.stop(); });
    }
    return std::min(deadline, now + client_drain_poll_interval);
  }

  const NodeAddress address_;
  const WallTime start_time_ = net::read_wall_clock();
  net::EventLoop loop_;
  ReplicaThread replica_;
  SqlServer sql_server_;
  Monitor monitor_;
  MaintenanceService maintenance_;
  Phase phase_ = Phase::running;
  TimePoint drain_deadline_;
  bool is_isolated_ = false;
};

}  // namespace

storage::NodeIdentity make_identity(const NodeOptions& options) {
  const ClusterConfig& config = options.config;
  config.get_node(options.address);
  return {config.cluster_id, options.address, config.topology.founding_site_count,
          config.topology.get_site(options.address.site).founding_node_count};
}

void initialize_data_directory(const NodeOptions& options) {
  const storage::NodeIdentity identity = make_identity(options);
  const kv::Topology& topology = options.config.topology;
  const auto [site, node] = options.address;
  // A cluster must run before it can change, so after a change only a joining site has no data.
  if (topology.epoch != 0 && topology.get_site(site).state != kv::SiteState::joining) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "{}. Start the node with an empty data directory and without bootstrap: it copies "
                "the site's data",
                node > identity.founding_node_count
                    ? fmt::format("node {} is not a founding node of site {}", node, site)
                    : fmt::format("site {} has already been bootstrapped", site));
  }
  storage::initialize_data_directory(options.data_directory, identity);
}

int run_node(const NodeOptions& options) {
  const ClusterConfig& config = options.config;
  umask(S_IRWXG | S_IRWXO);
  configure_logging(options.address);
  if (config.topology.is_removed(options.address))
    return report_removal(describe_removal(config.topology, options.address));
  if (storage::is_node_marked_removed(options.data_directory)) {
    return report_removal(
        fmt::format("the node of data directory \"{}\" was removed from the cluster",
                    options.data_directory.native()));
  }
  const kv::NodeEndpoints& self = config.get_node(options.address);
  const net::TlsContext tls(config.certificate_directory, config.cluster_id, options.address);
  Node node(options,
            adapt_to_machine(resolve_settings(config.settings, options.address.site), options),
            tls);
  spdlog::info("listening on {}: sql_port={} peer_port={} http_port={}",
               config.get_listen_host(options.address), self.sql_port, self.peer_port,
               self.http_port);
  const int exit_status = node.run();
  if (exit_status == removed_exit_status) storage::mark_node_removed(options.data_directory);
  return exit_status;
}

}  // namespace interlock::node
