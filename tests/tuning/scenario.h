#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "tuner/tuner_options.h"
#include "tuning/booking.h"
#include "txn/contention_options.h"

namespace interlock::tuning {

// Counts of clients and bookings are those of full size, before Scenario::scale.
struct SiteScenario {
  WorkloadOptions workload;
  double client_count = 200;
  double offered_rate = 0;  // Bookings a second on a Poisson schedule. 0 is a closed loop.
  bool retries = true;
  tuner::TunerOptions tuner;  // Read only at the start.

  // Each takes effect when it is set.
  std::string pinned_timeouts;  // As for interlock_pin_timeouts().
  double isolation_s = 0;
  double leader_pause_s = 0;
  bool restarts_leader = false;
};

struct Scenario {
  std::vector<SiteScenario> sites = std::vector<SiteScenario>(8);
  NodeId nodes_per_site = 1;
  // Multiplies the clients and the rows alike, which keeps the probability of a conflict and
  // reduces the cost of a run. Reported rates are divided by it.
  double scale = 1;
  double cpu_scale = 1;           // Multiplies the CPU time of every round.
  bool has_standby = false;       // Survival "standby". Read only at the start.
  bool is_mirrored = false;       // Of all tables. Read only at the start.
  double min_round_trip_ms = 80;  // The longest is 1.5 times this.
  int duration_s = 60;
  int warmup_s = 20;  // Excluded from the summary.
  std::uint64_t seed = 1;
  txn::ContentionOptions contention;  // Read only at the start.

  // Settings to apply at a time in seconds.
  std::multimap<int, std::string> changes;
};

// Applies one setting: "[@SECONDS:][site.N[-M].]NAME=VALUE". Throws std::invalid_argument.
void apply_setting(Scenario& scenario, std::string_view setting);

// Applies settings separated by spaces to the default scenario.
Scenario parse_scenario(std::string_view settings);

// Returns the workload of the site with `site_index` in `scenario.sites`.
Workload make_workload(const Scenario& scenario, std::size_t site_index);

}  // namespace interlock::tuning
