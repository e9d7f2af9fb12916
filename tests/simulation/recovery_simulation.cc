#include "simulation/recovery_simulation.h"

#include <algorithm>
#include <deque>
#include <functional>
#include <utility>
#include <vector>

#include "simulation/fault_injector.h"
#include "simulation/log_loss_injector.h"
#include "simulation/recovery_checker.h"

namespace interlock::simulation {
namespace {

Scenario draw_recovery_scenario(Random& random) {
  Scenario scenario = draw_mirror_scenario(random);
  scenario.has_mirrors = random.draw_chance(0.3);
  scenario.has_job_runner = true;
  scenario.recovery_step_row_count = draw_choice<std::uint32_t>(random, {1, 3, 10, 5000});
  scenario.load_duration = draw_choice<Duration>(random, {10s, 20s});
  scenario.mean_fault_interval =
      scenario.load_duration / draw_choice<std::int64_t>(random, {1, 3, 8});
  scenario.max_fault_duration = std::min<Duration>(scenario.max_fault_duration, 3s);
  // These replace disks, or restart a node later, whatever has happened to it meanwhile.
  std::erase_if(scenario.fault_kinds, [](FaultKind kind) {
    return kind == FaultKind::restore_old_disk || kind == FaultKind::erase_disk ||
           kind == FaultKind::stop_node_gracefully;
  });
  return scenario;
}

class RecoverySimulation {
 public:
  explicit RecoverySimulation(Context& context)
      : context_(context),
        scenario_(draw_recovery_scenario(context.random)),
        cluster_(context, scenario_),
        fault_injector_(context, scenario_, cluster_),
        checker_(context, scenario_, cluster_),
        loss_injector_(context, scenario_, cluster_,
                       std::bind_front(&RecoveryChecker::forget_tokens, &checker_)),
        history_{loss_injector_.get_intact_site()} {
    context.trace_event("{} intact_site={} step_row_count={}", format_scenario(scenario_),
                        history_.intact_site.value_or(0), scenario_.recovery_step_row_count);
    for (SiteId site = 1; site <= scenario_.get_site_count(); ++site) {
      for (int index = 1; index <= 2; ++index) {
        clients_.emplace_back(context, scenario_, cluster_, history_, site,
                              fmt::format("client {}.{}", site, index));
      }
    }
    if (!context.random.draw_chance(0.7)) return;
    schema_client_.emplace(context, scenario_, cluster_, history_,
                           1 + context.random.draw_below(scenario_.get_site_count()),
                           "schema client");
  }

  void run_phases() {
    tasks_.push_back(create_schema());
    run_tasks("unavailable: the schema is not created", 60s);

    const TimePoint end_time = context_.get_time() + scenario_.load_duration;
    tasks_.push_back(fault_injector_.inject_faults(end_time));
    tasks_.push_back(loss_injector_.inject_losses(end_time));
    tasks_.push_back(checker_.observe_tokens(end_time + 3s));
    for (RecoveryClient& client : clients_) tasks_.push_back(client.run_statements(end_time));
    if (schema_client_) tasks_.push_back(schema_client_->change_schema(end_time));
    run_tasks("no answer: a client or a forced election still waits",
              scenario_.load_duration + 300s);

    tasks_.push_back(wait_until_idle());
    run_tasks("unfinished recovery: a site still has a job or a prepared transaction", 600s);
    checker_.check_stores(history_.intact_site);
    tasks_.push_back(checker_.check_and_restore_constraints());
    run_tasks("unavailable: the constraints cannot be restored", 300s);
    tasks_.push_back(wait_until_idle());
    run_tasks("unavailable: a site still has a job or a prepared transaction", 60s);
    checker_.check_stores(history_.intact_site);
  }

 private:
  // Rethrows the first exception of a task.
  void run_tasks(std::string_view violation, Duration timeout) {
    const TimePoint deadline = context_.get_time() + timeout;
    for (Task<>& task : tasks_) task.start();
    while (!tasks_.empty()) {
      if (context_.get_time() >= deadline)
        throw Violation("{} after {} ms", violation, to_milliseconds(timeout));
      context_.loop.run_for(20ms);
      std::erase_if(tasks_, [](Task<>& task) {
        if (task.is_done()) task.take_result();
        return task.is_done();
      });
    }
  }

  Task<> create_schema() {
    while (!cluster_.has_converged()) co_await context_.sleep_for(20ms);
    for (std::string& statement : list_recovery_setup_statements(scenario_))
      co_await checker_.query_rows(std::move(statement));
    co_await wait_until_idle();  // No copy of a disk lacks a table.
  }

  Task<> wait_until_idle() {
    for (;; co_await context_.sleep_for(500ms)) {
      const bool is_idle = co_await checker_.is_cluster_idle();
      if (is_idle) break;
    }
    co_await context_.sleep_for(200ms);  // The leaders apply their last decisions.
    while (!cluster_.has_converged()) co_await context_.sleep_for(20ms);
  }

  Context& context_;
  const Scenario scenario_;
  Cluster cluster_;
  FaultInjector fault_injector_;
  RecoveryChecker checker_;
  LogLossInjector loss_injector_;
  RecoveryHistory history_;
  std::deque<RecoveryClient> clients_;
  std::optional<RecoveryClient> schema_client_;
  std::vector<Task<>> tasks_;
};

}  // namespace

SimulationResult run_recovery_simulation(std::uint64_t seed, const SimulationOptions& options) {
  return run_in_context(seed, options,
                        [](Context& context) { RecoverySimulation(context).run_phases(); });
}

}  // namespace interlock::simulation
