#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "simulation/sql_client.h"
#include "tuning/scenario.h"

namespace interlock::tuning {

// One second of one site's clients. Counts are divided by Scenario::scale.
struct SiteSample {
  double commit_count = 0;
  double abort_count = 0;  // Includes those that the server repeats without the client.
  // At the end of the second.
  double retrying_count = 0;
  double oldest_retrying_s = 0;
  double waiter_count = 0;          // In the site's lock table.
  std::vector<double> timeouts_ms;  // The last table that the site reported.
};

struct SimulationResult {
  std::vector<std::vector<SiteSample>> samples;  // By second, then by site.
  // From the first attempt, sorted. It covers the bookings that committed after the warm-up, and
  // the ages of those that were still running at the end.
  std::vector<double> latencies_ms;
  std::vector<simulation::Row> trials;  // The view interlock_trials at the end.

  // Returns the mean commits a second in [begin_s, end_s), of one site or of all.
  double get_commit_rate(int begin_s, int end_s, std::optional<std::size_t> site_index = {}) const;
  double get_abort_rate(int begin_s, int end_s) const;
  double get_latency_ms(double quantile) const;
};

// Runs SQL clients against a whole simulated cluster, in virtual time. Each round, a retry's too,
// occupies its home site's CPU. Throws simulation::Violation if a client receives an error
// that is not retryable, or if the stored bookings differ from the acknowledged ones.
SimulationResult run_simulation(const Scenario& scenario);

}  // namespace interlock::tuning
