// Runs one scenario, whose settings are the arguments (see docs/tuning.md and scenario.cc).
// Prints a summary line; with --series, first one CSV row for each second and site; with --trials,
// first the recent trials of each site; with --describe, only the workload's description.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <stdexcept>
#include <string>

#include "tuning/simulation.h"

namespace interlock::tuning {
namespace {

void print_series(const SimulationResult& result) {
  fmt::print("second,site,commits,aborts,waiters,retrying,oldest_retrying_s,timeouts\n");
  for (std::size_t second = 0; second < result.samples.size(); ++second) {
    for (std::size_t site = 0; site < result.samples[second].size(); ++site) {
      const SiteSample& sample = result.samples[second][site];
      fmt::print("{},{},{:.0f},{:.0f},{:.0f},{:.0f},{:.1f},{:.0f}\n", second, site + 1,
                 sample.commit_count, sample.abort_count, sample.waiter_count,
                 sample.retrying_count, sample.oldest_retrying_s,
                 fmt::join(sample.timeouts_ms, " "));
    }
  }
}

// Returns the slowest site's rate per client, as a share of the mean.
double compute_fairness(const Scenario& scenario, const SimulationResult& result) {
  std::vector<double> client_rates;
  double rate_sum = 0;
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    if (scenario.sites[index].client_count == 0) continue;
    rate_sum += client_rates.emplace_back(
        result.get_commit_rate(scenario.warmup_s, scenario.duration_s, index) /
        scenario.sites[index].client_count);
  }
  return std::ranges::min(client_rates) * static_cast<double>(client_rates.size()) / rate_sum;
}

void print_summary(Scenario scenario, const SimulationResult& result) {
  for (const auto& [time_s, setting] : scenario.changes) apply_setting(scenario, setting);
  const int begin_s = scenario.warmup_s;
  const int end_s = scenario.duration_s;
  const double rate = result.get_commit_rate(begin_s, end_s);
  double retrying_count = 0;
  double oldest_retrying_s = 0;
  for (const SiteSample& sample : result.samples.back()) {
    retrying_count += sample.retrying_count;
    oldest_retrying_s = std::max(oldest_retrying_s, sample.oldest_retrying_s);
  }
  std::vector<double> timeline;
  const int step_s = std::max(end_s / 12, 5);
  for (int second = 0; second + step_s <= end_s; second += step_s) {
    timeline.push_back(result.get_commit_rate(second, second + step_s));
  }
  fmt::print(
      "commits/s={:.0f} aborts/commit={:.2f} p50={:.0f} p99={:.0f} p999={:.0f} max={:.0f} "
      "retrying={:.0f} oldest_retrying_s={:.1f} fairness={:.2f} site1={:.0f} timeline=[{:.0f}] "
      "timeouts=[{:.0f}]\n",
      rate, result.get_abort_rate(begin_s, end_s) / rate, result.get_latency_ms(0.5),
      result.get_latency_ms(0.99), result.get_latency_ms(0.999), result.get_latency_ms(1),
      retrying_count, oldest_retrying_s, compute_fairness(scenario, result),
      result.get_commit_rate(begin_s, end_s, 0), fmt::join(timeline, " "),
      fmt::join(result.samples.back().back().timeouts_ms, " "));
}

void run_command(const std::vector<std::string_view>& arguments) {
  const auto has_flag = [&](std::string_view flag) {
    return std::ranges::count(arguments, flag) > 0;
  };
  Scenario scenario;
  for (const std::string_view argument : arguments) {
    if (argument != "--series" && argument != "--trials" && argument != "--describe") {
      apply_setting(scenario, argument);
    }
  }
  if (has_flag("--describe")) return fmt::print("{}\n", make_workload(scenario, 0).description);
  if (scenario.warmup_s >= scenario.duration_s) {
    throw std::invalid_argument(fmt::format("warmup={} is not less than seconds={}",
                                            scenario.warmup_s, scenario.duration_s));
  }
  const SimulationResult result = run_simulation(scenario);
  if (has_flag("--series")) print_series(result);
  if (has_flag("--trials")) {
    for (const simulation::Row& row : result.trials) fmt::print("{}\n", fmt::join(row, "\t"));
  }
  print_summary(scenario, result);
}

}  // namespace
}  // namespace interlock::tuning

int main(int argument_count, char** arguments) {
  try {
    interlock::tuning::run_command({arguments + 1, arguments + argument_count});
  } catch (const std::exception& error) {
    fmt::print(stderr, "simulate_tuning: {}\n", error.what());
    return 1;
  }
}
