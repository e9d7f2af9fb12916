#include "simulation/site_simulation.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "simulation/fault_injector.h"
#include "simulation/site_clients.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

Scenario draw_site_scenario(Random& random, const SimulationOptions& options) {
  Scenario scenario =
      options.has_mirrors ? draw_mirror_scenario(random) : simulation::draw_scenario(random);
  if (options.has_survival) add_survival(random, scenario);
  scenario.has_job_runner = true;
  scenario.recovery_step_row_count = draw_choice<std::uint32_t>(random, {4, 1000});
  scenario.survey_loss_probability = draw_choice(random, {0.0, 0.5, 1.0});
  scenario.load_duration = 15s + 200 * scenario.min_round_trip;
  scenario.mean_fault_interval = scenario.load_duration / draw_choice(random, {2, 5, 12});
  scenario.max_fault_duration = std::min<Duration>(scenario.max_fault_duration, 7s);
  return scenario;
}

class SiteSimulation {
 public:
  SiteSimulation(Context& context, const SimulationOptions& options)
      : context_(context),
        scenario_(draw_site_scenario(context.random, options)),
        cluster_(context, scenario_),
        fault_injector_(context, scenario_, cluster_),
        operator_(context, scenario_, cluster_, /*retires_founding_sites=*/true),
        clients_(context, scenario_, cluster_, operator_),
        administrator_(context, cluster_, 1, "administrator") {
    context.trace_event("{}", format_scenario(scenario_));
  }

  void run_phases() {
    wait_for_convergence();
    run_task("unavailable: the schema is not created", create_schema());
    context_.loop.run_for(1500ms);  // Until then a stale read may precede the first rows.

    const TimePoint end_time = context_.get_time() + scenario_.load_duration;
    std::vector<Task<>> tasks = clients_.create_tasks(end_time);
    std::ranges::move(operator_.create_tasks(end_time), std::back_inserter(tasks));
    tasks.push_back(fault_injector_.inject_faults(end_time));
    run_tasks("no answer: a client or the operator still waits", scenario_.load_duration + 150s,
              std::move(tasks));
    wait_until("unfinished change: the topology is still changing", 120s,
               [this] { return cluster_.get_topology().find_changing_site() == 0; });
    wait_for_convergence();
    run_task("unavailable: the final audits do not commit", clients_.check_final_state());
    run_task("locks left: a site still has locks or transactions", wait_for_idle_sites());
    wait_for_convergence();
  }

 private:
  void run_task(std::string_view violation, Task<> task) {
    std::vector<Task<>> tasks;
    tasks.push_back(std::move(task));
    run_tasks(violation, 120s, std::move(tasks));
  }

  // Rethrows the first exception of a task.
  void run_tasks(std::string_view violation, Duration timeout, std::vector<Task<>> tasks) {
    tasks_ = std::move(tasks);
    for (Task<>& task : tasks_) task.start();
    wait_until(violation, timeout, [this] {
      std::erase_if(tasks_, [](Task<>& task) {
        if (task.is_done()) task.take_result();
        return task.is_done();
      });
      return tasks_.empty();
    });
  }

  void wait_for_convergence() {
    wait_until("diverged replicas: a node lags or has other rows than its leader", 25s,
               [this] { return cluster_.has_converged(); });
  }

  void wait_until(std::string_view violation, Duration timeout,
                  const std::function<bool()>& is_done) {
    const TimePoint deadline = context_.get_time() + timeout;
    for (; !is_done(); context_.loop.run_for(20ms)) {
      if (context_.get_time() >= deadline)
        throw Violation("{} after {} ms", violation, to_milliseconds(timeout));
    }
  }

  Task<> create_schema() {
    for (std::string statement : clients_.get_setup_statements()) {
      if (scenario_.has_mirrors)
        absl::StrReplaceAll({{"WITH (site", "WITH (mirrored = true, site"}}, &statement);
      while (true) {
        const Response response = co_await administrator_.execute_query(statement);
        if (response.is_success()) break;
        if (!is_retryable_abort(response))
          throw Violation("unexpected error: \"{}\": {}", statement, response.error_message);
        co_await context_.sleep_for(100ms);
      }
    }
    administrator_.disconnect();
  }

  Task<> wait_for_idle_sites() {
    const SiteSet sites = cluster_.get_topology().get_sites();
    const std::vector<Row> expected(sites.size(), Row(3, "0"));
    while (true) {
      co_await operator_.connect_client(administrator_, sites);
      const Response response = co_await administrator_.execute_query(
          "SELECT active_transactions, prepared_transactions, locks FROM interlock_sites");
      if (response.is_success() && response.results.at(0).rows == expected) break;
      co_await context_.sleep_for(200ms);
    }
  }

  Context& context_;
  const Scenario scenario_;
  Cluster cluster_;
  FaultInjector fault_injector_;
  SiteOperator operator_;
  SiteClients clients_;
  SqlClient administrator_;
  std::vector<Task<>> tasks_;
};

}  // namespace

SimulationResult run_site_simulation(std::uint64_t seed, const SimulationOptions& options) {
  return run_in_context(seed, options,
                        [&](Context& context) { SiteSimulation(context, options).run_phases(); });
}

}  // namespace interlock::simulation
