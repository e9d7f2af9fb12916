#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "net/listener.h"
#include "node/client_balancer.h"
#include "node/session_directory.h"
#include "node/sql_thread.h"

namespace interlock::node {

struct SqlCounters {
  std::size_t sql_thread_count = 0;
  std::size_t open_connections = 0;
  std::uint64_t accepted_connections = 0;
  std::uint64_t refused_connections = 0;
};

// The SQL port: it enforces the connection limit and spreads clients over the SQL threads.
// Belongs to the thread of `loop`.
class SqlServer {
 public:
  // Throws Error if it cannot listen.
  SqlServer(net::EventLoop& loop, ReplicaThread& replica, const NodeOptions& options,
            const Settings& settings, const net::TlsContext& tls);
  ~SqlServer();

  void start();
  // Closes the port, and each connection as soon as it is outside a transaction.
  void shut_down_clients();
  // While it is set, connections close as in shut_down_clients(), and new ones get 57P03.
  void set_leaving(bool is_leaving);
  bool is_leaving() const { return is_leaving_; }
  // See pgwire::Server::set_isolated().
  void set_isolated(bool is_isolated);
  // Call it in every turn. Returns the next deadline.
  TimePoint finish_turn(TimePoint now);
  // Ends the SQL threads and waits for them.
  void stop();

  SqlCounters get_counters() const;
  SessionDirectory& get_session_directory() { return session_directory_; }

 private:
  void accept_client(const net::AcceptedSocket& socket);
  std::vector<NodeId> list_peers() const;
  void release_connections(OutageInterval interval, std::size_t count);
  void serve_session_request(const proto::SessionRequest& request,
                             SessionDirectory::ReportCallback on_report);

  net::EventLoop& loop_;
  ReplicaThread& replica_;
  const NodeAddress address_;
  const std::size_t max_socket_count_;
  ConnectionLimiter connection_limiter_;
  const bool is_tls_required_on_loopback_;
  const bool rebalances_clients_;
  SessionDirectory session_directory_;
  ClientBalancer balancer_;
  std::vector<std::unique_ptr<SqlThread>> threads_;
  std::optional<net::Listener> listener_;
  bool is_leaving_ = false;
  bool is_isolated_ = false;
};

}  // namespace interlock::node
