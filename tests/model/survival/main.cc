#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "model/survival/simulation.h"

int main(int argument_count, char** arguments) {
  using namespace interlock::survival_model;
  const std::map<std::string, Defect> defects_by_name = {
#define DEFECT(name, seed, schedule) {#name, name},
#include "model/survival/defects.inc"
#undef DEFECT
  };
  const std::map<std::string, Schedule> schedules_by_name = {
      {"random", Schedule::random},
      {"overlapping_losses", Schedule::overlapping_losses},
      {"failback_island", Schedule::failback_island},
      {"late_messages", Schedule::late_messages},
      {"late_cancels", Schedule::late_cancels},
      {"witness_elections", Schedule::witness_elections}};
  unsigned first_seed = 0;
  unsigned seed_count = 1;
  CLI::App application("Runs seeds of the model until one has a violation, and then exits with 1");
  application.add_option("--first-seed", first_seed);
  application.add_option("--seed-count", seed_count);
  application.add_option("--schedule", fault_schedule)
      ->transform(CLI::CheckedTransformer(schedules_by_name));
  application
      .add_option_function<Defect>("--defect", [](Defect defect) { defects[defect] = true; })
      ->transform(CLI::CheckedTransformer(defects_by_name));
  application.add_flag("--trace", is_tracing);
  CLI11_PARSE(application, argument_count, arguments);

  for (unsigned seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const std::string violation = Simulation(seed).run_seed();
    // Losses that overlap are beyond the promise, but must never fork a log.
    if (violation == "site_not_served" && fault_schedule == Schedule::overlapping_losses) {
      ++counters["runs_that_need_an_operator"];
    } else if (!violation.empty()) {
      fmt::print("violation with seed {}: {}\n", seed, violation);
      return EXIT_FAILURE;
    }
  }
  for (const auto& [name, count] : counters) fmt::print("{} {}\n", name, count);
  return EXIT_SUCCESS;
}
