// Runs one scenario of the tuning simulation. The arguments are settings (see scenario.cc).
// Prints a summary line; with --series, first one CSV row for each second and site; with --trials,
// first the recent trials of each site.
#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <string>

#include "tuning/simulation.h"

namespace interlock::tuning {
namespace {

std::string format_timeouts(const SiteSample& sample, std::string_view separator) {
  std::vector<double> timeouts_ms;
  for (const Duration timeout : sample.timeouts) timeouts_ms.push_back(to_milliseconds(timeout));
  return fmt::format("{:.0f}", fmt::join(timeouts_ms, separator));
}

void print_series(const SimulationResult& result) {
  fmt::print("second,site,commits,aborts,waiters,deadlocked,backoff_ms,timeouts\n");
  for (std::size_t second = 0; second < result.samples.size(); ++second) {
    for (std::size_t site = 0; site < result.samples[second].size(); ++site) {
      const SiteSample& sample = result.samples[second][site];
      fmt::print("{},{},{},{},{},{},{:.0f},{}\n", second, site + 1, sample.commit_count,
                 sample.abort_count, sample.waiter_count, sample.deadlocked_count,
                 to_milliseconds(sample.backoff), format_timeouts(sample, " "));
    }
  }
}

void print_trials(const SimulationResult& result) {
  for (const proto::TextTable& table : result.trials) {
    for (const proto::TextRow& row : table.rows())
      fmt::print("{}\n", fmt::join(row.values(), "\t"));
  }
}

void print_summary(Scenario scenario, const SimulationResult& result) {
  for (const auto& [time, setting] : scenario.changes) apply_setting(scenario, setting);
  const double begin_s = scenario.warmup_s;
  const double end_s = scenario.duration_s;
  const double rate = result.get_commit_rate(begin_s, end_s);
  double abort_count = 0;
  for (auto second = static_cast<std::size_t>(begin_s); second < result.samples.size(); ++second) {
    for (const SiteSample& sample : result.samples[second]) abort_count += sample.abort_count;
  }
  std::vector<double> client_rates;
  double mean_client_rate = 0;
  for (int site = 0; site < std::ssize(scenario.sites); ++site) {
    client_rates.push_back(result.get_commit_rate(begin_s, end_s, site) /
                           scenario.sites[site].client_count);
    mean_client_rate += client_rates.back() / static_cast<double>(scenario.sites.size());
  }
  std::vector<double> timeline;
  for (int tenth = 0; tenth < 10 && end_s >= 100; ++tenth) {
    const double length_s = std::floor(end_s / 10);
    timeline.push_back(result.get_commit_rate(tenth * length_s, (tenth + 1) * length_s));
  }
  const SiteSample& last = result.samples.back().back();
  fmt::print(
      "commits/s={:.0f} aborts/commit={:.2f} p50={:.0f} p99={:.0f} p999={:.0f} max={:.0f} "
      "fairness={:.2f} site1={:.0f} timeline=[{:.0f}] tuner_bytes/s={:.0f} backoff={:.0f} "
      "timeouts=[{}]\n",
      rate, abort_count / (rate * (end_s - begin_s)), result.get_latency_ms(0.5),
      result.get_latency_ms(0.99), result.get_latency_ms(0.999), result.get_latency_ms(1),
      std::ranges::min(client_rates) / mean_client_rate, result.get_commit_rate(begin_s, end_s, 0),
      fmt::join(timeline, " "), static_cast<double>(result.tuner_byte_count) / end_s,
      to_milliseconds(last.backoff), format_timeouts(last, " "));
}

}  // namespace
}  // namespace interlock::tuning

int main(int argument_count, char** arguments) {
  using namespace interlock::tuning;
  const std::vector<std::string_view> words(arguments + 1, arguments + argument_count);
  Scenario scenario;
  try {
    for (const std::string_view word : words) {
      if (word != "--series" && word != "--trials") apply_setting(scenario, word);
    }
  } catch (const std::logic_error& error) {
    fmt::print(stderr, "invalid setting: {}\n", error.what());
    return 2;
  }
  const SimulationResult result = run_simulation(scenario);
  if (std::ranges::count(words, "--series") > 0) print_series(result);
  if (std::ranges::count(words, "--trials") > 0) print_trials(result);
  print_summary(scenario, result);
}
