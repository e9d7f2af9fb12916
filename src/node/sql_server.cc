#include "node/sql_server.h"

#include <algorithm>

namespace interlock::node {
namespace {

// Sockets beyond the connection limit that wait for their error message, or to be closed. Further
// ones are closed without a message.
constexpr std::size_t max_excess_socket_count = 1024;
constexpr std::size_t max_default_thread_count = 8;

// By default half of this node's share of the host's cores. The rest replicate and store.
std::size_t get_thread_count(const NodeOptions& options, const Settings& settings) {
  if (settings.gateway_thread_count > 0) return settings.gateway_thread_count;
  const ClusterConfig& config = options.config;
  const auto colocated_node_count =
      std::ranges::count_if(config.list_nodes(), [&](NodeAddress node) {
        return config.get_node(node).host == config.get_node(options.address).host;
      });
  return std::clamp<std::size_t>(std::thread::hardware_concurrency() / colocated_node_count / 2, 1,
                                 max_default_thread_count);
}

}  // namespace

SqlServer::SqlServer(net::EventLoop& loop, ReplicaThread& replica, const NodeOptions& options,
                     const Settings& settings, const net::TlsContext& tls)
    : max_connection_count_(settings.max_connection_count),
      is_tls_required_on_loopback_(settings.is_tls_required_on_loopback) {
  const NodeConfig& self = options.config.get_node(options.address);
  listener_.emplace(loop, net::Endpoint{self.get_listen_host(), self.sql_port},
                    std::bind_front(&SqlServer::accept_client, this));
  const auto broadcast_cancel = [this](pgwire::CancelKey key) {
    for (const auto& thread : threads_) thread->cancel_request(key);
  };
  threads_.resize(get_thread_count(options, settings));
  for (auto& thread : threads_) {
    thread = std::make_unique<GatewayThread>(replica, options, settings, tls, broadcast_cancel);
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

void SqlServer::set_isolated(bool is_isolated) {
  for (const auto& thread : threads_) thread->set_isolated(is_isolated);
}

void SqlServer::stop() {
  for (const auto& thread : threads_) thread->stop();
}

SqlCounters SqlServer::get_counters() const {
  SqlCounters counters{threads_.size(), 0, accepted_count_, refused_count_};
  for (const auto& thread : threads_) counters.open_connections += thread->get_connection_count();
  return counters;
}

void SqlServer::accept_client(const net::AcceptedSocket& socket) {
  std::size_t socket_count = 0;
  for (const auto& thread : threads_) socket_count += thread->get_socket_count();
  if (socket_count >= max_connection_count_ + max_excess_socket_count) {
    ++refused_count_;
    return net::close_socket(socket);
  }
  const bool is_over_limit = get_counters().open_connections >= max_connection_count_;
  ++(is_over_limit ? refused_count_ : accepted_count_);
  const auto& thread = *std::ranges::min_element(threads_, {}, &GatewayThread::get_socket_count);
  thread->add_client({socket,
                      {.is_tls_available = true,
                       .is_tls_required = !socket.is_loopback || is_tls_required_on_loopback_,
                       .is_over_connection_limit = is_over_limit}});
}

}  // namespace interlock::node
