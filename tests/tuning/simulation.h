#pragma once

#include <cstdint>
#include <vector>

#include "proto/operation.pb.h"
#include "tuner/timeout_table.h"
#include "tuning/scenario.h"

namespace interlock::tuning {

// One site's share of one second.
struct SiteSample {
  int commit_count = 0;
  int abort_count = 0;
  int waiter_count = 0;      // At the end of the second, in this site's lock queues.
  int deadlocked_count = 0;  // Those of the waiters that are in a cycle.
  tuner::TimeoutTable timeouts{};
  Duration backoff{};
};

struct SimulationResult {
  // Returns the commits a second of `site`, or of all sites, in [begin_s, end_s).
  double get_commit_rate(double begin_s, double end_s, std::optional<int> site = {}) const;
  // Returns a quantile of the latency after the warm-up, retries included.
  double get_latency_ms(double quantile) const;

  std::vector<std::vector<SiteSample>> samples;  // By second, then by site.
  std::vector<float> latencies_ms;       // Sorted. Unfinished bookings count with their age.
  std::vector<proto::TextTable> trials;  // By site: the view interlock_trials at the end.
  std::uint64_t tuner_byte_count = 0;
};

// Runs clients, coordinators and participants around the production LockTable and Tuner, in virtual
// time. It models lock queues, WAN delay and log latency, but no CPU cost or storage.
SimulationResult run_simulation(Scenario scenario);

}  // namespace interlock::tuning
