#pragma once

#include <libpq-fe.h>

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/demo/booking_workload.h"
#include "net/event_loop.h"

namespace interlock::load {

using ResultPointer = std::unique_ptr<PGresult, decltype(&PQclear)>;

struct BatchResult {
  std::string error;  // The first one's SQLSTATE and message. Empty on success.
  ResultPointer last_result{nullptr, PQclear};
};

// A libpq connection on an event loop. It prepares its statements, and after any failure connects
// to the next of its servers. Not thread-safe.
class PooledConnection {
 public:
  struct Options {
    std::vector<std::string> connection_strings;
    std::vector<cli::NamedStatement> statements;
  };
  struct Callbacks {
    std::function<void()> on_connected;
    // If `is_sent`, a batch was running, and this replaces its on_result().
    std::function<void(bool is_sent, std::string error)> on_closed;
    std::function<void(BatchResult)> on_result;
  };

  // The references must outlive it.
  PooledConnection(net::EventLoop& loop, const Options& options, std::size_t server_index,
                   Duration connection_delay, Callbacks callbacks);

  bool is_idle() const { return state_ == State::idle; }
  bool is_in_transaction() const { return PQtransactionStatus(connection_.get()) != PQTRANS_IDLE; }
  // Requires is_idle().
  void send_batch(std::span<const cli::PreparedCall> calls);

 private:
  enum class State { closed, connecting, preparing, idle, running };

  void start_connection();
  void watch_socket(bool is_writing);
  void continue_connection();
  void read_results();
  void finish_batch();
  void close_connection();

  net::EventLoop& loop_;
  const Options& options_;
  std::size_t server_index_;
  const Callbacks callbacks_;
  State state_ = State::closed;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_{nullptr, PQfinish};
  net::Descriptor socket_;
  std::optional<net::EventLoop::Watcher> watcher_;
  std::optional<net::EventLoop::Timer> timer_;
  BatchResult result_;
};

}  // namespace interlock::load
