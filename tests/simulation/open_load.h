#pragma once

#include <coroutine>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "simulation/scripted_cluster.h"

namespace interlock::simulation {

// Bookings that arrive at a rate, and share a pool of connections at one site.
class BookingPool {
 public:
  struct Options {
    SiteId home_site = 1;
    int connection_count = 0;
    std::vector<SiteId> row_sites;  // Each row is at one of these, with equal chances.
    bool sends_batches = true;      // Otherwise one statement at a time.
    int max_attempt_count = 1'000'000;
    std::string setup_statement = "SELECT 1";  // For each connection.
    // If set, the arrival times and the series of bookings depend on nothing else.
    std::optional<std::uint64_t> workload_seed;
  };

  static void create_table(ScriptedCluster& cluster, bool is_mirrored);

  // `cluster` must not run after this object's destruction.
  BookingPool(ScriptedCluster& cluster, Options options);

  // An arrival that gets no connection within 2 s is dropped.
  void set_rate(double bookings_per_second) { rate_ = bookings_per_second; }

  // These concern the bookings that have committed since `start_time`.
  double compute_goodput(TimePoint start_time) const;  // Per second.
  Duration compute_latency(TimePoint start_time, double quantile) const;
  // This concerns those that arrived in the second from `arrival_time` on, and have committed.
  Duration compute_arrival_latency(TimePoint arrival_time, double quantile) const;
  // Returns the number of errors whose message contains `text`.
  int count_errors(std::string_view text) const;

 private:
  struct Commit {
    TimePoint time;
    Duration latency;
  };

  static Duration compute_quantile(std::vector<Commit> commits, double quantile);

  Task<> generate_arrivals();
  Task<> connect_client(SqlClient& client);
  Task<> run_client(SqlClient& client);
  Task<Response> run_attempt(SqlClient& client, const std::vector<Statement>& booking) const;
  std::vector<Statement> draw_booking();

  Context& context_;
  const Options options_;
  std::optional<Random> arrival_random_;  // Both are set with Options::workload_seed.
  std::optional<Random> booking_random_;
  double rate_ = 0;
  std::deque<TimePoint> arrival_times_;
  std::vector<std::coroutine_handle<>> idle_clients_;
  std::vector<Commit> commits_;
  std::map<std::string, int> error_counts_;
};

}  // namespace interlock::simulation
