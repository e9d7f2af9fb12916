// Runs a range of simulation seeds. See docs/simulation.md.
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <map>
#include <thread>

#include "base/check.h"
#include "simulation/generated_transactions.h"
#include "simulation/node_races.h"
#include "simulation/overload_scripts.h"
#include "simulation/recovery_simulation.h"
#include "simulation/scripted_races.h"
#include "simulation/simulation.h"
#include "simulation/site_loss.h"
#include "simulation/site_simulation.h"
#include "simulation/standby_races.h"

namespace interlock::simulation {
namespace {

constexpr rlim_t max_cpu_seconds_per_seed = 120;

struct RunnerOptions : SimulationOptions {
  std::pair<std::uint64_t, std::uint64_t> seeds{1, 1000};
  unsigned job_count = std::thread::hardware_concurrency();
  std::uint64_t max_failure_count = 20;
  bool runs_races = false;
  bool runs_node_races = false;
  bool runs_standby_races = false;
  bool runs_overload = false;
  bool runs_site_loss = false;
  bool forces_recoveries = false;
  bool retires_sites = false;
  std::vector<std::pair<std::string, std::uint64_t>> min_counts;
  bool runs_generated_transactions = false;
};

// Each seed runs in its own process, so that a failed CHECK or an endless loop fails only that
// seed.
class SeedRunner {
 public:
  explicit SeedRunner(const RunnerOptions& options) : options_(options) {}

  // Returns true if every seed passed, and the statistics reach their required counts.
  bool run_seeds() {
    const unsigned job_count = options_.trace_level == TraceLevel::none ? options_.job_count : 1;
    for (std::uint64_t seed = options_.seeds.first;
         seed <= options_.seeds.second && failure_count_ < options_.max_failure_count; ++seed) {
      start_child(seed);
      if (children_.size() >= job_count) wait_for_child();
    }
    while (!children_.empty()) wait_for_child();
    for (const auto& [name, count] : statistics_) fmt::print("{:>12} {}\n", count, name);
    bool has_coverage = true;
    for (const auto& [name, min_count] : options_.min_counts) {
      if (statistics_[name] >= min_count) continue;
      fmt::print("low coverage: \"{}\" is {}, below {}\n", name, statistics_[name], min_count);
      has_coverage = false;
    }
    fmt::print("{} seeds, {} failed\n", seed_count_, failure_count_);
    return failure_count_ == 0 && has_coverage;
  }

 private:
  struct Child {
    std::uint64_t seed;
    int result_descriptor;
  };

  // The child writes its violation on the first line, then one statistic on each.
  void start_child(std::uint64_t seed) {
    const int descriptor = memfd_create("result", 0);
    std::fflush(stdout);
    const pid_t process_id = fork();
    CHECK(descriptor >= 0 && process_id >= 0);
    if (process_id > 0) {
      children_[process_id] = {seed, descriptor};
      return;
    }
    const rlimit cpu_limit{max_cpu_seconds_per_seed, max_cpu_seconds_per_seed};
    setrlimit(RLIMIT_CPU, &cpu_limit);
    std::setvbuf(stdout, nullptr, _IOLBF, 0);
    const SimulationResult result =
        options_.runs_races           ? run_scripted_race(seed)
        : options_.runs_node_races    ? run_node_race(seed, options_.trace_level)
        : options_.runs_standby_races ? run_standby_race(seed, options_.trace_level)
        : options_.runs_overload      ? run_overload_script(seed)
        : options_.runs_site_loss     ? run_site_loss(seed, options_)
        : options_.forces_recoveries  ? run_recovery_simulation(seed, options_)
        : options_.retires_sites      ? run_site_simulation(seed, options_)
        : options_.runs_generated_transactions
            ? run_generated_transactions(seed, options_.trace_level)
            : run_simulation(seed, options_);
    std::string text = result.violation.value_or("");
    for (const auto& [name, count] : result.statistics) text += fmt::format("\n{} {}", count, name);
    std::_Exit(write(descriptor, text.data(), text.size()) == std::ssize(text) ? 0 : 1);
  }

  void wait_for_child() {
    int status = 0;
    const Child child = children_.extract(wait(&status)).mapped();
    std::string text(lseek(child.result_descriptor, 0, SEEK_END), '\0');
    CHECK(pread(child.result_descriptor, text.data(), text.size(), 0) == std::ssize(text));
    close(child.result_descriptor);

    const std::vector<std::string> lines = absl::StrSplit(text, '\n');
    for (std::size_t index = 1; index < lines.size(); ++index) {
      statistics_[lines[index].substr(lines[index].find(' ') + 1)] += std::stoull(lines[index]);
    }
    ++seed_count_;
    if (status == 0 && lines[0].empty()) return;
    ++failure_count_;
    fmt::print("seed {}: {}\n", child.seed,
               status == 0 ? lines[0] : fmt::format("crash: wait status={}", status));
  }

  const RunnerOptions options_;
  std::map<pid_t, Child> children_;
  Statistics statistics_;
  std::uint64_t seed_count_ = 0;
  std::uint64_t failure_count_ = 0;
};

}  // namespace
}  // namespace interlock::simulation

int main(int argument_count, char** arguments) {
  using interlock::simulation::TraceLevel;
  interlock::simulation::RunnerOptions options;
  CLI::App application("Runs whole Interlock clusters under faults, in virtual time");
  application.add_option("--seeds", options.seeds, "The first and last seed, as FIRST:LAST")
      ->delimiter(':');
  application.add_option("--jobs", options.job_count, "The number of seeds that run at once");
  application.add_option("--max-failures", options.max_failure_count,
                         "Start no more seeds after this many failures");
  application.add_flag("--mirrors", options.has_mirrors,
                       "Mirror the tables, and check the mirrors");
  application.add_flag("--catalog-clients", options.has_catalog_clients,
                       "Add migrations, and clients that check their reads of the catalog");
  application.add_flag("--job-clients", options.has_job_clients,
                       "Add the job runner, and clients that check jobs");
  application.add_flag("--load-clients", options.has_load_clients,
                       "Add staged loads, procedures that commit, and row expiry");
  application.add_flag("--online-changes", options.has_online_changes,
                       "Add online schema changes, and clients that write to their table");
  application.add_flag("--site-changes", options.has_site_changes,
                       "Also add sites, and retire those again");
  application.add_flag("--site-retirements", options.retires_sites,
                       "Add, retire and destroy any site, with clients whose rows move");
  application.add_flag("--node-changes", options.has_node_changes,
                       "Add and remove nodes under load");
  application.add_flag("--survival", options.has_survival,
                       "Spread each site's voters over three regions, and add faults of regions");
  application.add_flag("--standby", options.has_standby,
                       "Give each site a standby in another region, and add faults of regions");
  application.add_flag("--standby-races", options.runs_standby_races,
                       "Run scripted races with provisional commits instead of random faults");
  application.add_flag("--node-races", options.runs_node_races,
                       "Run scripted races with changes of nodes instead of random faults");
  application.add_flag("--sequence-clients", options.has_sequence_clients,
                       "Add clients that call nextval() and setval()");
  application.add_flag(
      "--integrity-clients", options.has_integrity_clients,
      "Add clients that check foreign keys, global keys, triggers and replicated tables");
  application.add_flag("--limit-clients", options.has_limit_clients,
                       "Add clients that check scans with LIMIT");
  application.add_flag(
      "--statement-clients", options.has_statement_clients,
      "Add clients that check which of their own writes cursors and statements see");
  application.add_flag("--search-clients", options.has_search_clients,
                       "Add clients that check the results and the age of frequent searches");
  application.add_flag("--column-clients", options.has_column_clients,
                       "Add clients that check locks by column");
  application.add_flag("--progress-clients", options.has_progress_clients,
                       "Add clients that check that every retried transaction commits");
  application.add_flag("--upgrade", options.has_upgrade,
                       "Start at the previous cluster version, and upgrade the nodes under load");
  application
      .add_option("--require", options.min_counts,
                  "Fail unless a statistic reaches a count, as NAME=COUNT")
      ->delimiter('=');
  application.add_flag("--races", options.runs_races,
                       "Run scripted races instead of random faults");
  application.add_flag("--overload", options.runs_overload,
                       "Check the goodput on saturated processors, and beside a slow site");
  application.add_flag("--site-loss", options.runs_site_loss,
                       "Restore lost sites, or force their recovery, under load and faults");
  application.add_flag("--forced-recovery", options.forces_recoveries,
                       "Make sites lose the ends of their logs, and check their recovery");
  application.add_flag("--generated", options.runs_generated_transactions,
                       "Compare generated transactions with a serial run, without faults");
  application.add_flag("--skip-invariants", options.skips_invariants,
                       "Do not check the leaders' invariants after each event");
  application.add_flag_callback(
      "--trace", [&] { options.trace_level = TraceLevel::events; },
      "Print faults, node events, statements and answers");
  application.add_flag_callback(
      "--trace-messages", [&] { options.trace_level = TraceLevel::messages; },
      "Also print every message between nodes");
  CLI11_PARSE(application, argument_count, arguments);
  return interlock::simulation::SeedRunner(options).run_seeds() ? 0 : 1;
}
