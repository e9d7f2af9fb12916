#include "simulation/overload_scripts.h"

#include <array>
#include <list>

#include "simulation/open_load.h"

namespace interlock::simulation {
namespace {

// It gives each site a capacity of some hundred bookings a second.
constexpr auto overload_time_per_byte = 1500ns;

class OverloadRun {
 public:
  OverloadRun(std::uint64_t seed, SiteId site_count, bool is_mirrored = false)
      : cluster(seed, make_scenario(site_count, is_mirrored)) {
    BookingPool::create_table(cluster, is_mirrored);
  }

  BookingPool& add_pool(BookingPool::Options options) {
    return pools.emplace_back(cluster, std::move(options));
  }

  // Waits until the pools have connected.
  void limit_processors() {
    run_for(2s);
    for (auto& [address, node] : cluster.get_cluster().get_nodes())
      node.machine.time_per_byte = overload_time_per_byte;
  }

  // Returns the time at which it started.
  TimePoint run_for(Duration duration) {
    const TimePoint start_time = cluster.get_context().get_time();
    cluster.get_context().loop.run_for(duration);
    return start_time;
  }

  void set_rates(double rate) {
    for (BookingPool& pool : pools) pool.set_rate(rate);
  }

  // Returns the mean goodput of the pools over the next `duration`.
  double measure_goodput(Duration duration) {
    const TimePoint start_time = run_for(duration);
    double sum = 0;
    for (const BookingPool& pool : pools) sum += pool.compute_goodput(start_time);
    return sum / static_cast<double>(pools.size());
  }

  int count_errors(std::string_view text) const {
    int count = 0;
    for (const BookingPool& pool : pools) count += pool.count_errors(text);
    return count;
  }

  std::list<BookingPool> pools;
  ScriptedCluster cluster;

 private:
  static Scenario make_scenario(SiteId site_count, bool is_mirrored) {
    Scenario scenario = make_healthy_scenario(site_count, 1, 80ms);
    scenario.checks_invariants = false;
    scenario.has_mirrors = is_mirrored;
    return scenario;
  }
};

void require_at_least(std::string_view name, double value, double min_value) {
  if (value < min_value)
    throw Violation("overload: {} is {:.1f}, below {:.1f}", name, value, min_value);
}

void require_at_most(std::string_view name, double value, double max_value) {
  if (value > max_value)
    throw Violation("overload: {} is {:.1f}, above {:.1f}", name, value, max_value);
}

// The best goodput of a site with pools that are too small to be overloaded.
double measure_capacity(std::uint64_t seed, bool is_mirrored) {
  double capacity = 0;
  for (const int connection_count : {60, 100, 160}) {
    OverloadRun run(seed, 2, is_mirrored);
    for (const SiteId site : {1, 2}) run.add_pool({site, connection_count, {1, 2}, !is_mirrored});
    run.limit_processors();
    run.set_rates(3000);
    run.run_for(1s);
    capacity = std::max(capacity, run.measure_goodput(2s));
  }
  return capacity;
}

template <bool is_mirrored>
void run_spike(std::uint64_t seed) {
  const double capacity = measure_capacity(seed, is_mirrored);
  OverloadRun run(seed, 2, is_mirrored);
  for (const SiteId site : {1, 2}) run.add_pool({site, 1000, {1, 2}, !is_mirrored});
  run.limit_processors();
  run.set_rates(capacity / 2);
  run.run_for(2s);
  run.set_rates(5 * capacity);
  run.run_for(2s);
  require_at_least("the goodput during the spike", run.measure_goodput(6s), 0.9 * capacity);
  run.set_rates(capacity / 2);
  run.run_for(5s);
  require_at_least("the goodput after the spike", run.measure_goodput(3s), 0.9 * capacity / 2);
  require_at_most("the count of errors about silent sites",
                  run.count_errors("does not answer") + run.count_errors("unreachable"), 0);
  require_at_most("the count of errors that are not retryable", run.count_errors("not retryable"),
                  0);
}

// The tuner runs its trials during the spike. Afterwards the pools' backlog takes over 5 s to
// serve.
template <bool is_mirrored>
void run_long_spike(std::uint64_t seed) {
  const double capacity = measure_capacity(seed, is_mirrored);
  OverloadRun run(seed, 2, is_mirrored);
  for (const SiteId site : {1, 2}) run.add_pool({site, 1000, {1, 2}, !is_mirrored});
  run.limit_processors();
  run.set_rates(5 * capacity);
  run.run_for(4s);
  for (int window = 0; window < 8; ++window)
    require_at_least("the goodput during the spike", run.measure_goodput(6s), 0.9 * capacity);
  run.set_rates(capacity / 2);
  const TimePoint end_time = run.run_for(15s);
  for (const BookingPool& pool : run.pools) {
    require_at_most("the median latency in ms of arrivals 5 s after the spike",
                    to_milliseconds(pool.compute_arrival_latency(end_time + 5s, 0.5)), 300);
    require_at_most("the largest latency in ms", to_milliseconds(pool.compute_latency(end_time, 1)),
                    10'000);
  }
  const Response trials = run.cluster.run_query(
      run.cluster.add_client(1), "SELECT 1 FROM interlock_trials WHERE score_gain IS NOT NULL");
  require_at_least("the count of completed trials",
                   static_cast<double>(trials.results.at(0).rows.size()), 1);
}

// Site 1's own clients saturate it, while those of site 2 need its rows.
void run_local_spike(std::uint64_t seed) {
  OverloadRun run(seed, 2);
  BookingPool& local = run.add_pool({1, 1000, {1, 1, 2}});
  BookingPool& remote = run.add_pool({2, 100, {1, 2}});
  run.limit_processors();
  local.set_rate(4000);
  remote.set_rate(200);
  run.run_for(2s);
  const TimePoint start_time = run.run_for(4s);
  require_at_least("the other site's goodput", remote.compute_goodput(start_time), 180);
  require_at_most("its median latency in ms",
                  to_milliseconds(remote.compute_latency(start_time, 0.5)), 300);
  require_at_least("the spike's goodput", local.compute_goodput(start_time), 200);
}

// The clients of sites 2 and 3 saturate site 1, which alone has a limited processor.
void run_remote_spike(std::uint64_t seed) {
  OverloadRun run(seed, 3);
  BookingPool& local = run.add_pool({1, 100, {1}});
  BookingPool& unrelated = run.add_pool({2, 100, {2, 3}});
  const std::array spikes = {&run.add_pool({2, 600, {1, 2}}), &run.add_pool({3, 600, {1, 3}})};
  run.run_for(2s);
  run.cluster.get_cluster().find_leader(1)->machine.time_per_byte = overload_time_per_byte;
  local.set_rate(50);
  unrelated.set_rate(50);
  for (BookingPool* spike : spikes) spike->set_rate(2000);
  run.run_for(3s);
  const TimePoint start_time = run.run_for(4s);
  require_at_least("the goodput of the site's own clients", local.compute_goodput(start_time), 40);
  require_at_most("their median latency in ms",
                  to_milliseconds(local.compute_latency(start_time, 0.5)), 400);
  require_at_least("the goodput of unrelated bookings", unrelated.compute_goodput(start_time), 40);
  for (const BookingPool* spike : spikes)
    require_at_least("a spike's goodput", spike->compute_goodput(start_time), 100);
}

// The queue is longer than half of the transactions' timeout, and every refusal is retried.
void run_refusals(std::uint64_t seed) {
  OverloadRun run(seed, 2);
  BookingPool& pool = run.add_pool({.connection_count = 1500,
                                    .row_sites = {1, 2},
                                    .setup_statement = "SET transaction_timeout = '2s'"});
  run.limit_processors();
  pool.set_rate(4000);
  run.run_for(3s);
  const TimePoint start_time = run.run_for(9s);
  require_at_least("the count of refusals", pool.count_errors("site 1 is overloaded"), 100);
  require_at_most("the count of errors that are not retryable", pool.count_errors("not retryable"),
                  0);
  // A booking waits for a connection, and then for one turn of the whole pool.
  const double turn_ms = 1000 * 1500 / pool.compute_goodput(start_time);
  require_at_most("the 99th percentile of the latency in ms",
                  to_milliseconds(pool.compute_latency(start_time, 0.99)), 2000 + 1.5 * turn_ms);
}

// Returns the goodput of sites 1 and 2 while `fault` affects the links of site 3. Every `fault`
// gets the same bookings, because the counts of two independent samples differ by about 5%.
double measure_beside_fault(std::uint64_t seed, const LinkFault& fault) {
  OverloadRun run(seed, 3);
  for (const SiteId site : {1, 2})
    run.add_pool({.home_site = site,
                  .connection_count = 100,
                  .row_sites = {1, 2, 3},
                  .max_attempt_count = 3,
                  .workload_seed = 2 * seed + site});
  run.set_rates(100);
  run.run_for(2s);
  run.cluster.add_node_fault(run.cluster.get_cluster().get_site_nodes(3), run.cluster.list_nodes(2),
                             fault, 1h);
  run.run_for(6s);
  return run.measure_goodput(14s);
}

void run_beside_slow_site(std::uint64_t seed) {
  const double cut_goodput = measure_beside_fault(seed, {.loss_probability = 1});
  for (const Duration added_time : {200ms, 550ms, 800ms, 900ms, 1100ms, 1900ms, 4900ms}) {
    require_at_least(fmt::format("the goodput with {} ms more to one site", added_time / 1ms),
                     measure_beside_fault(seed, {.added_latency = added_time / 2}),
                     0.9 * cut_goodput);
  }
}

constexpr std::array overload_scripts = {
    run_beside_slow_site, run_spike<false>, run_spike<true>,       run_local_spike,
    run_remote_spike,     run_refusals,     run_long_spike<false>, run_long_spike<true>};

}  // namespace

SimulationResult run_overload_script(std::uint64_t seed) {
  try {
    overload_scripts[seed % overload_scripts.size()](seed);
    return {};
  } catch (const Violation& violation) {
    return {.violation = violation.what()};
  }
}

}  // namespace interlock::simulation
