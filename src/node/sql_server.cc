#include "node/sql_server.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>

namespace interlock::node {
namespace {

// Sockets beyond the connection limit that authenticate, or wait to be closed. A further one
// replaces one of those, or is closed without a message.
constexpr std::size_t max_excess_socket_count = 1024;
// A socket has this long to authenticate before another may replace it.
constexpr Duration replacement_timeout = 1s;

// Clients must never take the descriptors that the stores and the peers need: a node that cannot
// open its next log segment stops.
std::size_t get_max_socket_count(const NodeOptions& options, const Settings& settings) {
  constexpr std::size_t fixed_descriptor_count = 512;  // Handshakes of peers, HTTP and event loops.
  constexpr std::size_t descriptors_per_peer = 8;
  constexpr std::size_t min_socket_count = 16;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const std::size_t storage_descriptor_count = limit.rlim_cur / 4;
  const std::size_t reserved_count = fixed_descriptor_count + storage_descriptor_count +
                                     descriptors_per_peer * options.config.list_nodes().size();
  if (limit.rlim_cur < reserved_count + min_socket_count) {
    throw_error(error_code::too_many_connections,
                "the limit of {} open files leaves none for clients; raise it with LimitNOFILE or "
                "ulimit -n",
                limit.rlim_cur);
  }
  const std::size_t socket_count = limit.rlim_cur - reserved_count;
  if (socket_count <= settings.max_connection_count) {
    spdlog::warn(
        "the limit of {} open files allows only {} SQL sockets, but sql.max_connections={}",
        limit.rlim_cur, socket_count, settings.max_connection_count);
  }
  // Each socket needs a process id, and finding a free one must stay quick.
  return std::min({socket_count, settings.max_connection_count + max_excess_socket_count,
                   std::size_t{kv::get_process_id_count(options.address.node)} * 9 / 10});
}

}  // namespace

SqlServer::SqlServer(net::EventLoop& loop, ReplicaThread& replica, const NodeOptions& options,
                     const Settings& settings, const net::TlsContext& tls)
    : loop_(loop),
      replica_(replica),
      address_(options.address),
      max_socket_count_(get_max_socket_count(options, settings)),
      // Some sockets remain to tell further clients why they are refused.
      connection_limiter_(std::min(settings.max_connection_count, max_socket_count_ * 7 / 8)),
      is_tls_required_on_loopback_(settings.is_tls_required_on_loopback),
      rebalances_clients_(settings.rebalances_clients),
      session_directory_(loop, replica, options,
                         std::bind_front(&SqlServer::serve_session_request, this),
                         [this](NodeId source, const proto::ClientLoad& load) {
                           balancer_.receive_load(net::read_clock(), source, load);
                         }),
      balancer_({std::bind_front(&SqlServer::list_peers, this),
                 std::bind_front(&SessionDirectory::send_load, &session_directory_),
                 std::bind_front(&SqlServer::release_connections, this)}) {
  const kv::NodeEndpoints& self = options.config.get_node(options.address);
  listener_.emplace(loop,
                    net::Endpoint{options.config.get_listen_host(options.address), self.sql_port},
                    std::bind_front(&SqlServer::accept_client, this));
  const auto broadcast_cancel = [this](pgwire::CancelKey key) {
    for (const auto& thread : threads_) thread->cancel_request(key);
  };
  const auto survey_sessions = [this](const proto::SessionRequest& request,
                                      kv::SessionSurvey::Callback on_survey) {
    loop_.post([this, request, on_survey = std::move(on_survey)] {
      session_directory_.survey_sessions(request, on_survey);
    });
  };
  threads_.resize(settings.sql_thread_count);
  const SqlThread::NodeServices services{static_cast<std::uint32_t>(threads_.size()),
                                         &connection_limiter_, broadcast_cancel, survey_sessions};
  for (auto& thread : threads_) {
    thread = std::make_unique<SqlThread>(replica, options, settings, tls, services);
  }
}

SqlServer::~SqlServer() { stop(); }

void SqlServer::start() {
  for (const auto& thread : threads_) thread->start();
}

void SqlServer::shut_down_clients() {
  listener_.reset();
  for (const auto& thread : threads_) thread->shut_down_clients();
}

void SqlServer::set_leaving(bool is_leaving) {
  is_leaving_ = is_leaving;
  if (!is_leaving) return;
  for (const auto& thread : threads_) thread->shut_down_clients();
}

void SqlServer::set_isolated(bool is_isolated) {
  if (std::exchange(is_isolated_, is_isolated) == is_isolated) return;
  for (const auto& thread : threads_) thread->set_isolated(is_isolated);
}

TimePoint SqlServer::finish_turn(TimePoint now) {
  if (rebalances_clients_) {
    balancer_.advance_time(now, listener_ && !is_leaving_ && !is_isolated_,
                           connection_limiter_.get_counters().open_count);
  }
  return std::min(session_directory_.run_timers(now), balancer_.get_next_deadline());
}

std::vector<NodeId> SqlServer::list_peers() const {
  const std::shared_ptr<const kv::Topology> topology = replica_.get_report().topology;
  std::vector<NodeId> peers;
  for (const NodeAddress node : topology->list_nodes()) {
    if (node.site == address_.site && node != address_ &&
        !topology->are_in_different_regions(node, address_))
      peers.push_back(node.node);
  }
  return peers;
}

void SqlServer::release_connections(OutageInterval interval, std::size_t count) {
  const auto remaining_count = std::make_shared<std::atomic<std::ptrdiff_t>>(count);
  for (const auto& thread : threads_) thread->release_clients(interval, remaining_count);
}

void SqlServer::stop() {
  for (const auto& thread : threads_) thread->stop();
}

SqlCounters SqlServer::get_counters() const {
  const ConnectionCounters counters = connection_limiter_.get_counters();
  return {threads_.size(), counters.open_count, counters.accepted_count, counters.refused_count};
}

void SqlServer::serve_session_request(const proto::SessionRequest& request,
                                      SessionDirectory::ReportCallback on_report) {
  struct Collection {
    std::size_t missing_count;
    SessionDirectory::ReportCallback on_report;
    proto::SessionReport report;
  };
  const auto collection = std::make_shared<Collection>(threads_.size(), std::move(on_report));
  for (const auto& thread : threads_) {
    thread->serve_session_request(request, [this, collection](proto::SessionReport report) {
      loop_.post([collection, report = std::move(report)] {
        collection->report.MergeFrom(report);
        if (--collection->missing_count == 0) collection->on_report(std::move(collection->report));
      });
    });
  }
}

void SqlServer::accept_client(const net::AcceptedSocket& socket) {
  std::size_t socket_count = 0;
  for (const auto& thread : threads_) socket_count += thread->get_socket_count();
  // Sockets that never authenticate must not lock out clients that do.
  if (socket_count >= max_socket_count_ &&
      !(*std::ranges::min_element(threads_, {}, &SqlThread::get_oldest_unauthenticated_time))
           ->evict_unauthenticated_client(net::read_clock() - replacement_timeout)) {
    connection_limiter_.record_refusal();
    return net::close_socket(socket);
  }
  const auto& thread = *std::ranges::min_element(threads_, {}, &SqlThread::get_socket_count);
  thread->add_client({socket,
                      {.is_tls_available = true,
                       .is_tls_required = !socket.is_loopback || is_tls_required_on_loopback_,
                       .is_over_connection_limit = connection_limiter_.refuse_if_full(),
                       .is_node_leaving = is_leaving_,
                       .client_host = socket.remote_host,
                       .client_port = socket.remote_port}});
}

}  // namespace interlock::node
