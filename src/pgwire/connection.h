#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/time.h"
#include "kv/query_resources.h"
#include "kv/session_survey.h"
#include "kv/transaction_service.h"

namespace interlock::pgwire {

// The contents of BackendKeyData and CancelRequest.
struct CancelKey {
  std::uint32_t process_id = 0;
  std::uint32_t secret = 0;
};

struct ServerOptions {
  std::string database_name = "interlock";
  // The bootstrap administrator, who needs no catalog and so can log in during any outage.
  std::string administrator_name = "interlock";
  std::string administrator_verifier;  // From create_scram_verifier().
  // If false, every client is the administrator. Only for simulation and unit tests.
  bool is_authentication_enabled = true;
  NodeAddress address;
  std::uint32_t gateway_index = 0;                  // Among the servers of this node.
  std::uint32_t gateway_count = 256;                // Any bound on their indexes.
  std::optional<Duration> slow_statement_duration;  // The default of log_min_duration_statement.
  std::size_t max_connection_count = 0;             // Of the node. Only for display.
};

class ServerEnvironment {
 public:
  virtual ~ServerEnvironment() = default;
  virtual TimePoint get_time() const = 0;
  virtual WallTime get_wall_time() const = 0;
  virtual void fill_secure_random(std::span<char> bytes) = 0;
  // Queues Server::cancel_request(key) on every gateway thread of this node, this one included.
  virtual void broadcast_cancel(CancelKey key) = 0;
  // Passes `request` to Server::serve_session_request() of every gateway thread of the cluster, or
  // of one node. `on_survey` runs on this thread within 2 s.
  virtual void survey_sessions(const proto::SessionRequest& /*request*/,
                               kv::SessionSurvey::Callback on_survey) {
    std::exchange(on_survey, nullptr)({});
  }
  virtual void log_event(std::string_view /*message*/) {}
  virtual kv::QueryResources& get_query_resources() { return kv::get_unlimited_resources(); }
  // Runs `work` on another thread, and then `on_done` on this one. A simulation needs no thread.
  virtual void run_on_worker(std::function<void()> work, std::function<void()> on_done) {
    std::exchange(work, nullptr)();
    std::exchange(on_done, nullptr)();
  }
};

// One client's byte stream. No method may call into the Connection, or destroy it, before it
// returns.
class Transport {
 public:
  virtual ~Transport() = default;

  // Copies `bytes` and writes them in order. Called once for each batch of replies.
  virtual void send_bytes(std::string_view bytes) = 0;
  // Returns the number of bytes accepted by send_bytes() and not yet written. The connection stops
  // producing output while it is large, and resumes at Connection::notify_output_drained().
  virtual std::size_t get_unsent_byte_count() const = 0;
  // While paused, the transport does not read. Bytes already read may still be delivered.
  virtual void set_reading_paused(bool is_paused) = 0;
  // Writes the pending bytes in plain text, then performs the server side of a TLS handshake. All
  // later bytes in both directions are encrypted.
  virtual void start_tls() = 0;
  // Called once the client has authenticated. Returns false if the node has too many connections.
  virtual bool try_admit_client(bool /*is_administrator*/) { return true; }
  // Writes the pending bytes, closes the stream, and then destroys the Connection.
  virtual void close() = 0;
};

struct ConnectionOptions {
  bool is_tls_available = false;
  bool is_tls_required = false;  // Set it for peers that are not on loopback.
  // Refuses the start-up with 53300, before authentication. A CancelRequest is still served.
  bool is_over_connection_limit = false;
  bool is_node_isolated = false;  // The server sets it; see Server::set_isolated().
  bool is_node_leaving = false;   // Refuses the start-up with 57P03.
  std::string client_host;
  std::uint16_t client_port = 0;
};

// How long Connection::shut_down() waits for a connection outside and inside a transaction.
inline constexpr Duration idle_shutdown_timeout = 300ms;
inline constexpr Duration transaction_shutdown_timeout = 5s;
// How long an ending connection waits for its client to read the next part of the output.
inline constexpr Duration final_output_timeout = 10s;

// The server side of the PostgreSQL protocol, version 3.0. Destroy it when its stream ends, which
// aborts its open transaction.
class Connection {
 public:
  virtual ~Connection() = default;

  // Takes bytes from the client, split at any offsets.
  virtual void receive_bytes(std::string_view bytes) = 0;
  // Call it whenever Transport::get_unsent_byte_count() has fallen to 0.
  virtual void notify_output_drained() = 0;
  // Answers the next batch outside a transaction with 57P01, and closes the connection. Does so
  // without a batch after one of the timeouts above, which also cancels a running statement. A
  // commit in progress is answered first.
  virtual void shut_down() = 0;
  // Likewise, so that the client moves to another node, but it cancels nothing, and a session that
  // listens, or holds an advisory lock or a cursor, stays. Returns false if it has no effect.
  virtual bool try_release() = 0;
};

// The state that the connections of one gateway thread share: the catalog cache, the plan cache and
// timers. Not thread-safe. Performs no I/O. Must outlive its connections, and be destroyed only
// once `transactions` will run no more callbacks.
//
// Connections also call their Transport from the callbacks of `transactions` and from
// run_timers().
class Server {
 public:
  virtual ~Server() = default;

  // `transport` must outlive the connection. A client that has not authenticated within 10 s is
  // closed.
  virtual std::unique_ptr<Connection> accept_connection(Transport& transport,
                                                        const ConnectionOptions& options) = 0;

  // Cancels the running statement of the connection with `key`, if this server has one.
  virtual void cancel_request(CancelKey key) = 0;
  // The requester has checked the privileges. `on_report` may run inside this call.
  virtual void serve_session_request(const proto::SessionRequest& request,
                                     std::function<void(proto::SessionReport)> on_report) = 0;

  // While the node is isolated from its site's leader, it shuts its connections down and refuses
  // new ones with 57P03, so that clients move to another node.
  virtual void set_isolated(bool is_isolated) = 0;

  // Runs the timers that are due. Call it at get_next_deadline(), which any call on this server,
  // its connections or `transactions` may move. TimePoint::max() means that there is no timer.
  virtual void run_timers() = 0;
  virtual TimePoint get_next_deadline() const = 0;
};

std::unique_ptr<Server> create_server(ServerOptions options, kv::TransactionService& transactions,
                                      ServerEnvironment& environment);

}  // namespace interlock::pgwire
