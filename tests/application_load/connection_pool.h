#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "application_load/pooled_connection.h"
#include "base/random.h"

namespace interlock::load {

struct PoolOptions {
  std::vector<std::string> connection_strings;
  cli::BookingScale scale;
  SiteId site = 1;
  bool is_search = false;
  bool is_batch = false;  // A booking is sent whole, and not one statement at a time.
  double rate = 0;        // Requests per second.
  std::size_t connection_count = 0;
  std::uint64_t first_booking_id = 0;
  WallTime start_time;
  Duration duration;
};

// Offers bookings or searches at random times, as an application server does, and prints one JSON
// line for each second and one at the end. A request waits for a free connection, and is retried
// on any. Not thread-safe. See docs/benchmark.md.
class ConnectionPool {
 public:
  explicit ConnectionPool(PoolOptions options);

  void run_load();

 private:
  struct Request {
    TimePoint due_time;
    std::uint64_t key = 0;  // A booking's id, or that of the last row that a search must return.
    std::vector<cli::PreparedCall> calls;
    bool may_have_committed = false;
  };
  struct Client {
    std::optional<PooledConnection> connection;
    std::optional<Request> request;
    std::size_t sent_count = 0;  // 0 during a ROLLBACK.
    bool is_listed = false;      // In idle_clients_.
  };

  TimePoint finish_turn();
  Request draw_request(TimePoint due_time);
  void continue_client(Client& client);
  void send_next_calls(Client& client);
  void receive_result(Client& client, const BatchResult& result);
  void handle_close(Client& client, bool is_sent, const std::string& error);
  void complete_request(Client& client);
  void abandon_request(const Request& request, const std::string& reason);
  void count_error(const std::string& message);
  void print_second(TimePoint now);

  const PoolOptions options_;
  PooledConnection::Options connection_options_;
  net::EventLoop loop_;
  Random random_;
  cli::BookingGenerator generator_;
  std::deque<Client> clients_;
  std::deque<Client*> idle_clients_;
  std::deque<Request> queued_requests_;
  std::size_t unfinished_count_ = 0;
  std::uint64_t next_booking_id_;
  const TimePoint start_time_;
  TimePoint next_arrival_time_;
  TimePoint next_report_time_;
  std::map<std::int64_t, std::int64_t> latency_counts_;  // By microseconds, rounded up.
  std::map<std::string, std::int64_t> error_counts_;
  std::vector<std::uint64_t> failed_ids_;
  std::vector<std::uint64_t> unknown_ids_;
};

}  // namespace interlock::load
