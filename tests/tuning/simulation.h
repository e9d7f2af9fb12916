#pragma once

#include <cstddef>
#include <limits>
#include <optional>
#include <vector>

#include "simulation/sql_client.h"
#include "tuning/scenario.h"

namespace interlock::tuning {

// One second of one site's clients. Counts are divided by Scenario::scale.
struct SiteSample {
  double commit_count = 0;
  double abort_count = 0;
  // At the end of the second.
  double retrying_count = 0;
  double oldest_retrying_s = 0;
  double waiter_count = 0;          // In the site's lock table.
  std::vector<double> timeouts_ms;  // The last table that the site reported.
};

// In seconds since the clients started. What did not happen is infinite.
struct BookingTimes {
  bool operator==(const BookingTimes&) const = default;

  double first_attempt_s = 0;
  double first_abort_s = std::numeric_limits<double>::infinity();
  double commit_s = std::numeric_limits<double>::infinity();
};

struct SimulationResult {
  std::vector<std::vector<SiteSample>> samples;  // By second, then by site.
  std::vector<BookingTimes> bookings;   // Those that committed, or were retrying at the end.
  std::vector<simulation::Row> trials;  // The view interlock_trials at the end.

  // Returns the mean commits a second in [begin_s, end_s), of one site or of all.
  double get_commit_rate(int begin_s, int end_s, std::optional<std::size_t> site_index = {}) const;
  double get_abort_rate(int begin_s, int end_s) const;
  // From the first attempt. It covers the bookings that committed in [begin_s, end_s), and the ages
  // of those that were retrying at `end_s`.
  double get_latency_ms(int begin_s, int end_s, double quantile) const;
};

// Runs SQL clients against a whole simulated cluster, in virtual time. Each batch, a retry's too,
// first queues for its home site's CPU. Throws simulation::Violation if a client receives an error
// that is not retryable, or if the stored bookings differ from the acknowledged ones.
SimulationResult run_simulation(const Scenario& scenario);

}  // namespace interlock::tuning
