#include "simulation/simulation.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <deque>
#include <iterator>
#include <utility>
#include <vector>

#include "simulation/availability_probe.h"
#include "simulation/catalog_clients.h"
#include "simulation/column_clients.h"
#include "simulation/fault_injector.h"
#include "simulation/generation_client.h"
#include "simulation/integrity_clients.h"
#include "simulation/job_clients.h"
#include "simulation/limit_client.h"
#include "simulation/load_clients.h"
#include "simulation/mirror_checker.h"
#include "simulation/node_operator.h"
#include "simulation/online_change_clients.h"
#include "simulation/progress_clients.h"
#include "simulation/region_fault_injector.h"
#include "simulation/schema_client.h"
#include "simulation/search_clients.h"
#include "simulation/sequence_clients.h"
#include "simulation/site_clients.h"
#include "simulation/statement_clients.h"
#include "simulation/stored_tables.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr std::size_t limit_clients_per_site = 2;

Scenario draw_scenario(Random& random, const SimulationOptions& options,
                       CountingJobs& counting_jobs) {
  Scenario scenario =
      options.has_mirrors ? draw_mirror_scenario(random) : simulation::draw_scenario(random);
  if (options.has_survival) add_survival(random, scenario);
  if (options.has_standby) add_standby(random, scenario);
  scenario.has_node_changes = options.has_node_changes;
  scenario.has_upgrade = options.has_upgrade;
  // No version before 5 has survival standby.
  if (options.has_upgrade)
    scenario.initial_version = random.draw_chance(0.5) && !options.has_standby
                                   ? min_active_cluster_version
                                   : ClusterVersion::v5;
  scenario.has_job_runner =
      options.has_node_changes || options.has_site_changes || options.has_integrity_clients;
  if (options.has_integrity_clients) {
    // Their statements take several rounds each, so they get more time and most of the CPU.
    scenario.load_duration = std::max<Duration>(scenario.load_duration, 12s);
    scenario.clients_per_site = 1;
    scenario.mean_think_time = scenario.load_duration / 10;
  }
  if (options.has_online_changes || options.has_load_clients) {
    scenario.has_job_runner = true;
    scenario.load_duration = std::max<Duration>(scenario.load_duration, 20s);
    scenario.clients_per_site = 1;
    scenario.mean_think_time = scenario.load_duration / 10;
  }
  if (options.has_catalog_clients)
    scenario.survey_loss_probability = draw_choice(random, {0.0, 0.5, 1.0});
  if (options.has_job_clients) {
    scenario.has_job_runner = true;
    scenario.list_other_job_types = std::bind_front(&CountingJobs::list_types, &counting_jobs);
  }
  return scenario;
}

class Simulation {
 public:
  Simulation(Context& context, const SimulationOptions& options)
      : context_(context),
        counting_jobs_(context),
        scenario_(draw_scenario(context.random, options, counting_jobs_)),
        cluster_(context, scenario_),
        fault_injector_(context, scenario_, cluster_),
        workload_(context, scenario_),
        administrator_(context, cluster_, 1, "administrator"),
        audit_writer_(context, scenario_, cluster_, workload_, 1, "client writer"),
        auditor_(context, scenario_, cluster_, workload_,
                 scenario_.audited_site_count > 1 ? scenario_.get_site_count() : SiteId{1},
                 "client auditor"),
        schema_client_(context, scenario_, cluster_),
        generation_client_(context, scenario_, cluster_),
        mirror_checker_(context, scenario_, cluster_) {
    context.trace_event("{}", format_scenario(scenario_));
    if (scenario_.has_survival()) region_faults_.emplace(context, scenario_, cluster_);
    if (options.has_node_changes) node_operator_.emplace(context, scenario_, cluster_);
    if (options.has_site_changes) {
      site_operator_.emplace(context, scenario_, cluster_, /*retires_founding_sites=*/false);
      site_clients_.emplace(context, scenario_, cluster_, *site_operator_);
    }
    if (options.has_statement_clients) statement_clients_.emplace(context, scenario_, cluster_);
    if (options.has_search_clients) search_clients_.emplace(context, scenario_, cluster_);
    if (options.has_column_clients) column_clients_.emplace(context, scenario_, cluster_);
    if (options.has_catalog_clients) catalog_clients_.emplace(context, scenario_, cluster_);
    if (options.has_job_clients) job_clients_.emplace(context, scenario_, cluster_, counting_jobs_);
    if (options.has_online_changes) online_change_clients_.emplace(context, scenario_, cluster_);
    if (options.has_load_clients) load_clients_.emplace(context, scenario_, cluster_);
    if (options.has_sequence_clients) sequence_clients_.emplace(context, scenario_, cluster_);
    if (options.has_integrity_clients) integrity_clients_.emplace(context, scenario_, cluster_);
    if (options.has_progress_clients) progress_clients_.emplace(context, scenario_, cluster_);
    for (SiteId site = 1; site <= scenario_.get_site_count(); ++site) {
      probe_clients_.emplace_back(context, cluster_, site, fmt::format("probe {}", site));
      commit_probes_.emplace_back(context, scenario_, cluster_, workload_, site,
                                  fmt::format("commit probe {}", site));
      for (std::size_t index = 1; index <= scenario_.clients_per_site; ++index) {
        clients_.emplace_back(context, scenario_, cluster_, workload_, site,
                              fmt::format("client {}.{}", site, index));
      }
      for (std::size_t index = 1; options.has_limit_clients && index <= limit_clients_per_site;
           ++index) {
        limit_clients_.emplace_back(context, scenario_, cluster_, site,
                                    fmt::format("limit client {}.{}", site, index));
      }
    }
  }

  void run_phases() {
    wait_for_convergence();
    create_schema();
    context_.loop.run_for(1500ms);  // Until then a stale read may precede the first rows.

    const TimePoint end_time = context_.get_time() + scenario_.load_duration;
    start_task(fault_injector_.inject_faults(end_time));
    if (region_faults_) {
      for (Task<>& task : region_faults_->create_tasks(end_time)) start_task(std::move(task));
    }
    if (scenario_.has_upgrade) start_task(fault_injector_.upgrade_nodes());
    start_task(schema_client_.change_schema(end_time));
    start_task(mirror_checker_.switch_mirrors(end_time));
    start_task(mirror_checker_.compare_snapshots(end_time + 3s));
    start_task(audit_writer_.run_audit(end_time, /*is_writer=*/true));
    start_task(auditor_.run_audit(end_time, /*is_writer=*/false));
    for (TransactionClient& client : clients_) start_task(client.run_transactions(end_time));
    for (TransactionClient& client : commit_probes_) start_task(client.run_probes(end_time));
    start_task(generation_client_.replace_rows(end_time));
    for (SiteId site = 1; site <= scenario_.get_site_count(); ++site) {
      start_task(generation_client_.read_rows(site, end_time));
    }
    if (search_clients_) {
      for (Task<>& task : search_clients_->create_tasks(end_time)) start_task(std::move(task));
    }
    if (statement_clients_) {
      for (Task<>& task : statement_clients_->create_tasks(end_time)) start_task(std::move(task));
    }
    for (LimitClient& client : limit_clients_) start_task(client.run_transactions(end_time));
    if (column_clients_) {
      for (Task<>& task : column_clients_->create_tasks(end_time)) start_task(std::move(task));
    }
    if (progress_clients_) {
      for (Task<>& task : progress_clients_->create_tasks(end_time)) start_task(std::move(task));
    }
    if (catalog_clients_) {
      for (Task<>& task : catalog_clients_->create_tasks(end_time)) start_task(std::move(task));
    }
    if (job_clients_) {
      for (Task<>& task : job_clients_->create_tasks(end_time)) start_task(std::move(task));
    }
    if (online_change_clients_) {
      for (Task<>& task : online_change_clients_->create_tasks(end_time))
        start_task(std::move(task));
    }
    if (load_clients_) {
      for (Task<>& task : load_clients_->create_tasks(end_time)) start_task(std::move(task));
    }
    if (sequence_clients_) {
      for (Task<>& task : sequence_clients_->create_tasks(end_time)) start_task(std::move(task));
    }
    if (integrity_clients_) {
      for (Task<>& task : integrity_clients_->create_tasks(end_time)) start_task(std::move(task));
    }
    if (node_operator_) {
      for (Task<>& task : node_operator_->create_tasks(end_time)) start_task(std::move(task));
    }
    if (site_operator_) {
      for (Task<>& task : site_operator_->create_tasks(end_time)) start_task(std::move(task));
      for (Task<>& task : site_clients_->create_tasks(end_time)) start_task(std::move(task));
    }
    for (SqlClient& client : probe_clients_) {
      start_task(probe_availability(context_, scenario_, cluster_, client, end_time));
    }
    wait_for_tasks(
        "no answer: a client or a graceful stop still waits",
        scenario_.load_duration + 2 * scenario_.max_fault_duration + 120s * get_slowdown());

    wait_until("unfinished change: the topology is still changing", 60s,
               [this] { return cluster_.get_topology().find_changing_site() == 0; });
    stop_removed_nodes();
    wait_for_convergence();
    if (scenario_.has_standby) {
      start_task(region_faults_->fail_back(TimePoint::max()));
      wait_for_tasks("not returned: a site is unprotected, or its leader is not at home", 60s);
      wait_for_convergence();
    } else if (region_faults_) {
      wait_until("not returned: a site is unprotected, or its leader is not at home", 60s,
                 [this] { return region_faults_->have_sites_returned(); });
      wait_for_convergence();
    }
    wait_until("not upgraded: the latest cluster version is not active", 10s,
               [this] { return cluster_.is_version_active(latest_cluster_version); });
    if (job_clients_) check_jobs();
    if (online_change_clients_) {
      check_changed_table("shipments", online_change_clients_->check_final_rows(), 30s);
      count_finished_jobs(context_, cluster_, sql::JobKind::online_change, "online changes");
    }
    if (load_clients_) {
      check_changed_table("cargo", load_clients_->check_final_rows(), 90s);
      count_finished_jobs(context_, cluster_, sql::JobKind::staged_load, "loads");
    }
    start_task(wait_for_idle_sites());
    wait_for_tasks("locks left: a site still has locks or transactions", 10s);
    for (TransactionClient& client : clients_) start_task(client.resolve_outcomes());
    wait_for_tasks("in doubt: pg_xact_status() gives no definite answer", 30s);
    start_task(schema_client_.check_schema());
    if (catalog_clients_) start_task(catalog_clients_->check_copies());
    wait_for_tasks("unavailable: the schema cannot be read", 30s);
    start_task(clients_.front().read_final_state());
    wait_for_tasks("unavailable: the final state cannot be read", 10s);
    check_history(workload_.get_history());
    wait_for_convergence();
    if (column_clients_) {
      start_task(column_clients_->read_final_state());
      wait_for_tasks("unavailable: the final rows of cells cannot be read", 10s);
      column_clients_->check_history();
    }
    if (integrity_clients_) {
      start_task(integrity_clients_->check_final_state());
      wait_for_tasks("unavailable: the final audit does not commit", 60s * get_slowdown());
    }
    if (site_clients_) {
      start_task(site_clients_->check_final_state());
      wait_for_tasks("unavailable: the final audits do not commit", 120s);
    }
    wait_until("diverged mirror: it is not ready, lags or has other rows than its source", 25s,
               [this] { return mirror_checker_.have_mirrors_converged(); });
    if (node_operator_) {
      start_task(node_operator_->check_removed_nodes());
      wait_for_tasks("no answer: the check of the removed nodes does not end", 10s);
      wait_for_convergence();
    }
  }

 private:
  void start_task(Task<> task) { tasks_.emplace_back(std::move(task)).start(); }

  // For the timeouts of long series of statements. With survival, even a local one crosses the WAN.
  int get_slowdown() const { return scenario_.has_survival() ? 10 : 1; }

  void check_jobs() {
    start_task(job_clients_->wait_for_jobs());
    wait_for_tasks("stuck job: a job is still unfinished", 120s);
    start_task(job_clients_->check_outcomes());
    wait_for_tasks("unavailable: the results of the jobs cannot be read", 30s);
    context_.loop.run_for(2s);  // Each site learns the decisions of the last steps.
    wait_for_convergence();
    job_clients_->check_stored_rows();
  }

  void check_changed_table(std::string_view table_name, Task<> final_check, Duration timeout) {
    wait_until("stuck job: a job on a table is still unfinished", 120s,
               [this] { return have_jobs_ended(cluster_); });
    start_task(std::move(final_check));
    wait_for_tasks("unavailable: the changed table cannot be read", timeout);
    context_.loop.run_for(2s);  // Each site learns the decisions of the last steps.
    wait_for_convergence();
    check_stored_tables(cluster_, table_name);
  }

  // Rethrows the first exception of a task.
  void wait_for_tasks(std::string_view violation, Duration timeout) {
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
    while (!is_done()) {
      if (context_.get_time() >= deadline) {
        throw Violation("{} after {} ms", violation, to_milliseconds(timeout));
      }
      context_.loop.run_for(20ms);
    }
  }

  // Returns the setup statements of each optional workload.
  std::vector<std::vector<std::string>> list_optional_setups() {
    std::vector<std::vector<std::string>> setups;
    if (progress_clients_) setups.push_back(progress_clients_->get_setup_statements());
    if (column_clients_) setups.push_back(column_clients_->get_setup_statements());
    if (catalog_clients_) setups.push_back(catalog_clients_->get_setup_statements());
    if (job_clients_) setups.push_back(job_clients_->get_setup_statements());
    if (online_change_clients_) setups.push_back(online_change_clients_->get_setup_statements());
    if (search_clients_) setups.push_back(search_clients_->get_setup_statements());
    if (load_clients_) setups.push_back(load_clients_->get_setup_statements());
    if (statement_clients_) setups.push_back(statement_clients_->get_setup_statements());
    if (sequence_clients_) setups.push_back(sequence_clients_->get_setup_statements());
    if (integrity_clients_) setups.push_back(integrity_clients_->draw_setup_statements());
    if (site_clients_) setups.push_back(site_clients_->get_setup_statements());
    if (!limit_clients_.empty())
      setups.push_back(LimitClient::get_setup_statements(scenario_.get_site_count()));
    return setups;
  }

  void create_schema() {
    std::vector<std::string> statements = workload_.get_setup_statements();
    std::ranges::move(generation_client_.get_setup_statements(), std::back_inserter(statements));
    const std::vector<std::vector<std::string>> setups = list_optional_setups();
    for (const auto& setup : setups) std::ranges::copy(setup, std::back_inserter(statements));
    start_task(run_setup_statements(std::move(statements)));
    // The statements run one at a time, so each further workload needs time of its own.
    const Duration timeout =
        (integrity_clients_ ? 60s : 20s) + 15s * std::max<std::int64_t>(std::ssize(setups) - 1, 0);
    wait_for_tasks("unavailable: the schema is not created", timeout * get_slowdown());
  }

  Task<> run_setup_statements(std::vector<std::string> statements) {
    if (scenario_.has_mirrors) {
      for (std::string& statement : statements) {
        absl::StrReplaceAll({{"WITH (site_column", "WITH (mirrored = true, site_column"}},
                            &statement);
      }
    }
    for (auto statement = statements.begin(); statement != statements.end();) {
      const Response response = co_await administrator_.execute_query(*statement);
      if (response.is_success()) {
        ++statement;
      } else if (is_retryable_abort(response)) {
        co_await context_.sleep_for(100ms);
      } else {
        throw Violation("unexpected error: \"{}\" received {} {}", *statement, response.error_code,
                        response.error_message);
      }
    }
  }

  // One that has returned on an old disk, and knows only other removed nodes, never learns of its
  // removal. It has no leader, so the final checks must not connect to it.
  void stop_removed_nodes() {
    for (const SiteId site : SiteSet::from_count(cluster_.get_topology().sites.size())) {
      for (Node* node : cluster_.get_site_nodes(site)) {
        if (cluster_.get_topology().is_removed(node->machine.address)) cluster_.stop_node(*node);
      }
    }
  }

  Task<> wait_for_idle_sites() {
    const std::string query =
        "SELECT active_transactions, prepared_transactions, locks FROM interlock_sites";
    const Row idle_row = {"0", "0", "0"};
    const std::vector<Row> expected(cluster_.get_topology().get_sites().size(), idle_row);
    while (true) {
      const Response response = co_await administrator_.execute_query(query);
      if (response.is_success() && response.results.at(0).rows == expected) break;
      co_await context_.sleep_for(200ms);
    }
  }

  Context& context_;
  CountingJobs counting_jobs_;
  const Scenario scenario_;
  Cluster cluster_;
  FaultInjector fault_injector_;
  Workload workload_;
  SqlClient administrator_;
  TransactionClient audit_writer_;
  TransactionClient auditor_;
  SchemaClient schema_client_;
  GenerationClient generation_client_;
  MirrorChecker mirror_checker_;
  std::deque<TransactionClient> commit_probes_;
  std::deque<SqlClient> probe_clients_;
  std::deque<TransactionClient> clients_;
  std::deque<LimitClient> limit_clients_;
  std::optional<ColumnClients> column_clients_;
  std::optional<SearchClients> search_clients_;
  std::optional<StatementClients> statement_clients_;
  std::optional<ProgressClients> progress_clients_;
  std::optional<CatalogClients> catalog_clients_;
  std::optional<JobClients> job_clients_;
  std::optional<OnlineChangeClients> online_change_clients_;
  std::optional<LoadClients> load_clients_;
  std::optional<SequenceClients> sequence_clients_;
  std::optional<IntegrityClients> integrity_clients_;
  std::optional<NodeOperator> node_operator_;
  std::optional<SiteOperator> site_operator_;
  std::optional<SiteClients> site_clients_;
  std::optional<RegionFaultInjector> region_faults_;
  std::vector<Task<>> tasks_;
};

}  // namespace

SimulationResult run_simulation(std::uint64_t seed, const SimulationOptions& options) {
  return run_in_context(seed, options,
                        [&](Context& context) { Simulation(context, options).run_phases(); });
}

SimulationResult run_in_context(std::uint64_t seed, const SimulationOptions& options,
                                const std::function<void(Context&)>& run) {
  Context context(seed, options.trace_level);
  context.checks_replica_invariants = !options.skips_invariants;
  SimulationResult result;
  try {
    run(context);
  } catch (const Violation& violation) {
    result.violation = violation.what();
  } catch (const std::exception& failure) {
    result.violation = fmt::format("exception: {}", failure.what());
  }
  context.statistics["simulated seconds"] = context.get_time().time_since_epoch() / 1s;
  result.statistics = std::move(context.statistics);
  return result;
}

}  // namespace interlock::simulation
