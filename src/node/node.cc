#include "node/node.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <thread>
#include <utility>

#include "net/signal_listener.h"
#include "node/logging.h"
#include "node/maintenance_service.h"
#include "node/monitor/monitor.h"
#include "node/replica_thread.h"
#include "node/sql_server.h"
#include "node/thread_monitor.h"
#include "node/zone_files.h"
#include "pgwire/connection.h"
#include "sql/types/zone_database.h"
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
// For changes that the replica thread does not report: those of the connection counts.
constexpr Duration leaving_poll_interval = 50ms;
constexpr Duration load_poll_interval = 500ms;

// Completes the defaults that depend on the cores. Sites that share a host divide them. The nodes
// of one site do not, because one of them does most of its work.
Settings adapt_to_machine(Settings settings, const NodeOptions& options) {
  const std::string& host = options.config.get_node(options.address).host;
  SiteSet sharing_sites;
  for (const NodeAddress address : options.config.list_nodes()) {
    if (options.config.get_node(address).host == host) sharing_sites.insert(address.site);
  }
  const std::size_t core_count = std::thread::hardware_concurrency() / sharing_sites.size();
  if (settings.sql_thread_count == 0) {
    settings.sql_thread_count = std::clamp<std::size_t>(core_count / 2, 1, 8);
  }
  if (settings.worker_thread_count == 0) {
    settings.worker_thread_count = std::clamp<std::size_t>(core_count / 2, 8, 64);
  }
  if (!settings.has_wan_thread) settings.has_wan_thread = core_count > 4;
  // Prefetching costs CPU time, and saves that of the replica thread (journal/replica_thread.md).
  if (core_count > 4) settings.row_store.prefetch_threshold_percent = 15;
  return settings;
}

// The main thread. It owns the other threads, accepts clients, serves HTTP and orders the stop.
class Node {
 public:
  Node(const NodeOptions& options, const Settings& settings, const net::TlsContext& tls)
      : address_(options.address),
        data_directory_(options.data_directory),
        tls_(tls),
        replica_(options, settings, tls),
        sql_server_(loop_, replica_, options, settings, tls),
        monitor_(loop_, replica_, sql_server_.get_session_directory(), options, settings, tls,
                 [this] { return get_report(); }),
        maintenance_(replica_, options) {}

  void run() {
    stop_signals_.emplace(loop_, std::vector{SIGTERM, SIGINT}, [this] { start_draining(); });
    reload_signal_.emplace(loop_, std::vector{SIGHUP}, [this] { reload_certificates(); });
    install_thread_monitor();
    replica_.set_status_handler([this] { loop_.post([] {}); });
    replica_.start();
    sql_server_.start();
    maintenance_.start();
    loop_.run([this] { return finish_turn(); });
    // The replica's last replies must reach the gateways before they stop.
    replica_.stop();
    sql_server_.stop();
    maintenance_.stop();
  }

 private:
  enum class Phase { running, draining_clients, stopping_replica };

  NodeReport get_report() {
    const ReplicaReport replica = replica_.get_report();
    // A client that connects after this report must be admitted according to it.
    if (phase_ == Phase::running) follow_topology(replica);
    return {address_, replica, sql_server_.get_counters(),
            phase_ != Phase::running || replica.status.is_replaced, start_time_};
  }

  void start_draining() {
    if (phase_ != Phase::running) return;
    spdlog::info("stopping: {} SQL connections are open",
                 sql_server_.get_counters().open_connections);
    phase_ = Phase::draining_clients;
    drain_deadline_ = net::read_clock() + client_drain_timeout;
    sql_server_.shut_down_clients();
  }

  void reload_certificates() {
    try {
      tls_.reload_files();
      spdlog::info("reloaded the certificates");
    } catch (const Error& error) {
      spdlog::error("the previous certificates stay in use: {}", error.message);
    }
  }

  void follow_topology(const ReplicaReport& report) {
    if (report.topology->is_removed(address_)) {
      storage::mark_node_removed(data_directory_);
      return start_draining();
    }
    // A takeover would lose the results of a standby's clients.
    // A standby does not know its role while it replaces its data.
    const bool refuses_clients = report.status.is_replaced || report.is_standby(address_) ||
                                 (sql_server_.is_leaving() && !report.status.is_serving);
    if (refuses_clients != sql_server_.is_leaving()) {
      spdlog::info(
          report.status.is_replaced
              ? "disconnecting clients: this node is leaving its site, or the site is not active"
          : refuses_clients ? "refusing clients: this node is a standby"
                            : "accepting clients again");
      sql_server_.set_leaving(refuses_clients);
    }
    const bool is_drained =
        sql_server_.is_leaving() && sql_server_.get_counters().open_connections == 0;
    if (std::exchange(is_drained_, is_drained) != is_drained) replica_.set_has_clients(!is_drained);
  }

  TimePoint finish_turn() {
    const TimePoint now = net::read_clock();
    const ReplicaReport report = replica_.get_report();
    if (phase_ == Phase::running) follow_topology(report);
    sql_server_.set_isolated(report.status.is_isolated);
    const TimePoint deadline =
        std::min({sql_server_.finish_turn(now), monitor_.finish_turn(now),
                  now + (sql_server_.is_leaving() ? leaving_poll_interval : load_poll_interval)});
    if (phase_ != Phase::draining_clients) return deadline;
    if (now >= drain_deadline_ || sql_server_.get_counters().open_connections == 0) {
      phase_ = Phase::stopping_replica;
      replica_.stop_gracefully([this] { loop_.stop(); });
    }
    return std::min(deadline, now + client_drain_poll_interval);
  }

  const NodeAddress address_;
  const std::filesystem::path data_directory_;
  net::TlsContext tls_;
  const WallTime start_time_ = net::read_wall_clock();
  net::EventLoop loop_;
  std::optional<net::SignalListener> stop_signals_;
  std::optional<net::SignalListener> reload_signal_;
  ReplicaThread replica_;
  SqlServer sql_server_;
  Monitor monitor_;
  MaintenanceService maintenance_;
  Phase phase_ = Phase::running;
  TimePoint drain_deadline_;
  bool is_drained_ = false;
};

int report_removal(NodeAddress address) {
  spdlog::error(
      "exiting: site {} node {} was removed from the cluster. It cannot return, and its data "
      "directory can be deleted",
      address.site, address.node);
  return removed_exit_status;
}

}  // namespace

storage::NodeIdentity make_identity(const NodeOptions& options) {
  const ClusterConfig& config = options.config;
  config.get_node(options.address);
  const kv::Topology::Site& site = config.topology.get_site(options.address.site);
  storage::NodeIdentity identity{config.cluster_id, options.address,
                                 config.topology.get_founding_site_count(),
                                 site.founding_node_count};
  const NodeSet voters = site.get_restored_voters();
  if (voters != NodeSet::from_count(site.founding_node_count)) identity.restored_voters = voters;
  return identity;
}

std::shared_ptr<const storage::PositionFile> open_position_file(const NodeOptions& options) {
  try {
    return std::make_shared<const storage::PositionFile>(options.data_directory,
                                                         make_identity(options));
  } catch (const Error& error) {
    spdlog::warn("the next start of this node counts as a reboot: {}", error.what());
    return nullptr;
  }
}

void initialize_data_directory(const NodeOptions& options) {
  const storage::NodeIdentity identity = make_identity(options);
  const kv::Topology& topology = options.config.topology;
  if (topology.epoch != 0 &&
      topology.get_site(options.address.site).state != kv::SiteState::joining) {
    throw Error(error_code::object_not_in_prerequisite_state,
                "the cluster has already been bootstrapped, because its topology has changed. "
                "Start the node with an empty data directory: it copies its site's data");
  }
  storage::initialize_data_directory(options.data_directory, identity);
  // Only other sites can tell whether a site was bootstrapped again by mistake.
  if (topology.get_sites().size() > 1) return;
  const proto::RaftPositionRecord empty_log;
  if (const auto file = open_position_file(options)) file->write_record(&empty_log);
}

int run_node(const NodeOptions& options) {
  const ClusterConfig& config = options.config;
  umask(S_IRWXG | S_IRWXO);
  sql::set_zone_version_reader(read_zone_version);
  std::signal(SIGHUP, SIG_IGN);  // Until the node runs.
  configure_logging(options.address);
  if (config.topology.is_removed(options.address)) return report_removal(options.address);
  const kv::NodeEndpoints& self = config.get_node(options.address);
  if (storage::is_node_marked_removed(options.data_directory)) {
    spdlog::error("exiting: the node of data directory \"{}\" was removed from the cluster",
                  options.data_directory.native());
    return removed_exit_status;
  }
  const net::TlsContext tls(config.certificate_directory, config.cluster_id, options.address);
  Node node(options,
            adapt_to_machine(resolve_settings(config.settings, options.address.site), options),
            tls);
  spdlog::info("listening on {}: sql_port={} peer_port={} http_port={}",
               config.get_listen_host(options.address), self.sql_port, self.peer_port,
               self.http_port);
  node.run();
  if (storage::is_node_marked_removed(options.data_directory))
    return report_removal(options.address);
  spdlog::info("stopped");
  return EXIT_SUCCESS;
}

}  // namespace interlock::node
