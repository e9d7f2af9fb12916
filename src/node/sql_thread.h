#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "net/listener.h"
#include "net/tls.h"
#include "node/client_balancer.h"
#include "node/connection_limiter.h"
#include "node/local_gateway.h"
#include "node/threads.h"
#include "node/worker_pool.h"
#include "pgwire/connection.h"

namespace interlock::node {

// A client's socket, and the terms on which the node admitted it.
struct AdmittedClient {
  net::AcceptedSocket socket;
  pgwire::ConnectionOptions options;
};

// A thread that serves a share of the node's SQL connections: TLS, protocol, planning and results.
// Its methods are for the main thread.
class SqlThread final : private pgwire::ServerEnvironment {
 public:
  // What the thread needs from the node. The functions run on this thread.
  struct NodeServices {
    std::uint32_t thread_count = 0;
    ConnectionLimiter* connection_limiter = nullptr;  // Outlives the thread.
    // Must call cancel_request() on every SQL thread.
    std::function<void(pgwire::CancelKey)> broadcast_cancel;
    // Its callback may run on any thread.
    std::function<void(const proto::SessionRequest&, kv::SessionSurvey::Callback)> survey_sessions;
  };

  SqlThread(ReplicaThread& replica, const NodeOptions& options, const Settings& settings,
            net::TlsContext tls, NodeServices services);
  ~SqlThread() override;

  void start();
  // Ends the thread, after it has handled what was posted to it, and waits for it.
  void stop();

  void add_client(const AdmittedClient& client);
  // Thread-safe.
  void cancel_request(pgwire::CancelKey key);
  // `on_report` runs on this thread.
  void serve_session_request(const proto::SessionRequest& request,
                             std::function<void(proto::SessionReport)> on_report);
  void set_isolated(bool is_isolated);
  // Closes each connection as soon as it is outside a transaction.
  void shut_down_clients();
  // Releases connections that were accepted in `interval`, and counts them off `remaining_count`.
  void release_clients(OutageInterval interval,
                       std::shared_ptr<std::atomic<std::ptrdiff_t>> remaining_count);

  // Returns when the oldest socket that has not authenticated was accepted, or TimePoint::max().
  TimePoint get_oldest_unauthenticated_time() const;
  // Closes that socket, if it was accepted before `time`. Returns whether it did.
  bool evict_unauthenticated_client(TimePoint time);

  // Counts sockets, also those that are being refused or closed.
  std::size_t get_socket_count() const { return socket_count_; }

 private:
  class Client;

  TimePoint get_time() const override { return net::read_clock(); }
  WallTime get_wall_time() const override { return net::read_wall_clock(); }
  void fill_secure_random(std::span<char> bytes) override;
  void broadcast_cancel(pgwire::CancelKey key) override { services_.broadcast_cancel(key); }
  void survey_sessions(const proto::SessionRequest& request,
                       kv::SessionSurvey::Callback on_survey) override;
  void log_event(std::string_view message) override;

  void forget_unauthenticated_client(std::uint64_t id);
  kv::QueryResources& get_query_resources() override { return query_resources_; }
  void run_on_worker(std::function<void()> work, std::function<void()> on_done) override;

  TimePoint finish_turn();

  net::EventLoop loop_;
  const net::TlsContext tls_;
  const NodeServices services_;
  kv::QueryResources& query_resources_;
  std::atomic<std::size_t> socket_count_ = 0;
  LocalGateway gateway_;
  std::unique_ptr<pgwire::Server> server_;
  std::uint64_t next_survey_id_ = 0;
  absl::flat_hash_map<std::uint64_t, kv::SessionSurvey::Callback> survey_callbacks_;
  std::uint64_t next_client_id_ = 0;  // Of the main thread.
  mutable std::mutex unauthenticated_mutex_;
  // When each socket that has not authenticated was accepted, by id. Guarded by
  // unauthenticated_mutex_.
  absl::btree_map<std::uint64_t, TimePoint> unauthenticated_clients_;
  absl::flat_hash_map<std::uint64_t, std::unique_ptr<Client>> clients_;
  WorkerPool workers_;  // Destroyed before the loop, to which its work posts.
  std::jthread thread_;
};

}  // namespace interlock::node
