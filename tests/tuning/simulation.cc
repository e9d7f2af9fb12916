#include "tuning/simulation.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "base/error_codes.h"
#include "simulation/scripted_cluster.h"
#include "simulation/transaction_client.h"

namespace interlock::tuning {
namespace {

using simulation::Response;
using simulation::Row;
using simulation::SqlClient;
using simulation::Violation;

constexpr std::int64_t initial_value = 1'000'000'000;
constexpr std::int64_t load_chunk_row_count = 20'000;
// Of a site's busiest thread. It then serves about 4,400 attempts a second of `booking`, and 2,200
// of `statements`. A repeat that the client does not see costs as much as any other attempt.
constexpr std::chrono::nanoseconds round_cpu_time = 35us;
constexpr std::chrono::nanoseconds lock_cpu_time = 20us;

simulation::Scenario make_cluster_scenario(const Scenario& scenario) {
  simulation::Scenario cluster =
      simulation::make_healthy_scenario(scenario.sites.size(), scenario.nodes_per_site,
                                        from_milliseconds(scenario.min_round_trip_ms));
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    cluster.site_tuners[index + 1] = scenario.sites[index].tuner;
  }
  if (scenario.has_standby) simulation::add_standby_nodes(cluster);
  cluster.contention = scenario.contention;
  cluster.has_mirrors = scenario.is_mirrored;
  cluster.checks_invariants = false;
  return cluster;
}

// Returns sizes that suit every workload that the scenario ever runs.
TableSizes compute_table_sizes(Scenario scenario) {
  TableSizes sizes;
  const auto include_workloads = [&] {
    for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
      const TableSizes required = make_workload(scenario, index).table_sizes;
      sizes = {std::max(sizes.customer_count, required.customer_count),
               std::max(sizes.slot_count, required.slot_count),
               std::max(sizes.wagon_count, required.wagon_count)};
    }
  };
  include_workloads();
  for (const auto& [time_s, setting] : scenario.changes) {
    apply_setting(scenario, setting);
    include_workloads();
  }
  return sizes;
}

class Simulation {
 public:
  explicit Simulation(const Scenario& scenario)
      : scenario_(scenario),
        cluster_(scenario.seed, make_cluster_scenario(scenario)),
        context_(cluster_.get_context()),
        sites_(scenario.sites.size()),
        observer_(cluster_.add_client(1)) {}

  SimulationResult run_phases() {
    Random seeds(scenario_.seed);
    for (Site& site : sites_) site.random = Random(seeds.draw_bits());
    create_tables();
    start_time_ = context_.get_time();
    cluster_.start_task(observe_views());
    for (int second = 0; second < scenario_.duration_s; ++second) {
      const auto [begin, end] = scenario_.changes.equal_range(second);
      for (auto change = begin; change != end; ++change) apply_setting(scenario_, change->second);
      if (second == 0 || begin != end) apply_scenario();
      context_.loop.run_for(1s);
      take_samples();
    }
    for (const Site& site : sites_) {
      for (const Client& client : site.clients) {
        if (client.is_booking) record_latency(client);
      }
    }
    std::ranges::sort(result_.latencies_ms);
    is_stopping_ = true;
    context_.loop.run_until([this] { return running_count_ == 0; }, 60s);
    if (failure_) throw Violation(*failure_);
    check_stored_bookings();
    const Response trials = cluster_.run_query(cluster_.add_client(1), "TABLE interlock_trials");
    if (trials.is_success()) result_.trials = trials.results.at(0).rows;
    return std::move(result_);
  }

 private:
  struct Client {
    TimePoint first_attempt_time;
    bool is_booking = false;
  };

  struct Site {
    Workload workload;
    // Only for bookings, so that runs with one seed and different tables draw the same ones.
    Random random{0};
    std::deque<Client> clients;
    std::deque<SqlClient*> idle_connections;
    TimePoint next_arrival_time;
    double reported_abort_count = 0;  // By its current leader.
    SiteSample sample;
  };

  void create_tables() {
    const TableSizes sizes = compute_table_sizes(scenario_);
    create_table("customers", "credit bigint NOT NULL CHECK (credit >= 0)", sizes.customer_count);
    create_table("slots", "available integer NOT NULL CHECK (available >= 0)", sizes.slot_count);
    create_table("wagons", "trip_count bigint NOT NULL", sizes.wagon_count);
    create_table("bookings", "slot_count integer NOT NULL", 0);
    while (scenario_.is_mirrored && !are_mirrors_ready()) context_.loop.run_for(200ms);
  }

  bool are_mirrors_ready() {
    constexpr std::size_t table_count = 4;
    const Response response =
        cluster_.run_query(observer_, "SELECT site FROM interlock_mirrors WHERE is_ready");
    return response.is_success() &&
           response.results[0].rows.size() == table_count * sites_.size() * (sites_.size() - 1);
  }

  void create_table(std::string_view name, std::string_view column, std::int64_t row_count) {
    cluster_.run_setup(
        fmt::format("CREATE TABLE {} (site integer, id bigint, {}, last_booking_id bigint, "
                    "PRIMARY KEY (site, id)) WITH (site_column = 'site', mirrored = {})",
                    name, column, scenario_.is_mirrored));
    for (std::size_t site = 1; site <= sites_.size(); ++site) {
      for (std::int64_t first_id = 1; first_id <= row_count; first_id += load_chunk_row_count) {
        cluster_.run_setup(fmt::format(
            "INSERT INTO {} SELECT {}, n, {}, NULL FROM generate_series({}, {}) AS n", name, site,
            initial_value, first_id, std::min(first_id + load_chunk_row_count - 1, row_count)));
      }
    }
  }

  // A scaled-down site has fewer rounds, so each occupies its processor for longer.
  void limit_processors() {
    const double factor = scenario_.cpu_scale / scenario_.scale;
    for (auto& [address, node] : cluster_.get_cluster().get_nodes()) {
      node.machine.time_per_round = std::chrono::round<Duration>(factor * round_cpu_time);
      node.machine.time_per_lock = std::chrono::round<Duration>(factor * lock_cpu_time);
    }
  }

  void apply_scenario() {
    limit_processors();
    for (std::size_t index = 0; index < sites_.size(); ++index) {
      Site& site = sites_[index];
      site.workload = make_workload(scenario_, index);
      site.next_arrival_time = context_.get_time();
      while (site.clients.size() < get_client_count(index)) {
        site.clients.emplace_back();
        site.idle_connections.push_back(&cluster_.add_client(index + 1));
        cluster_.start_task(run_client(index, site.clients.size() - 1));
      }
      inject_faults(index + 1, scenario_.sites[index]);
      pin_timeouts(index + 1, std::exchange(scenario_.sites[index].pinned_timeouts, {}));
    }
  }

  void pin_timeouts(SiteId site, const std::string& timeouts) {
    if (timeouts.empty()) return;
    cluster_.start_query(cluster_.add_client(site),
                         fmt::format("SELECT interlock_pin_timeouts({}, '{}')", site, timeouts));
  }

  void inject_faults(SiteId site, SiteScenario& settings) {
    if (const double seconds = std::exchange(settings.isolation_s, 0); seconds > 0) {
      cluster_.isolate_site(site, from_milliseconds(1000 * seconds));
    }
    simulation::Node* leader = cluster_.get_cluster().find_leader(site);
    if (leader == nullptr) return;
    if (const double seconds = std::exchange(settings.leader_pause_s, 0); seconds > 0) {
      leader->process->pause_until(context_.get_time() + from_milliseconds(1000 * seconds));
    }
    if (std::exchange(settings.restarts_leader, false)) {
      leader->process.reset();
      cluster_.get_cluster().start_node(*leader);
    }
  }

  std::size_t get_client_count(std::size_t site_index) const {
    const double count = scenario_.sites[site_index].client_count;
    return count == 0 ? 0 : scale_count(count, scenario_.scale);
  }

  Task<> run_client(std::size_t site_index, std::size_t client_index) {
    Site& site = sites_[site_index];
    Client& client = site.clients[client_index];
    const SiteScenario& settings = scenario_.sites[site_index];
    SqlClient* connection = site.idle_connections.back();
    site.idle_connections.pop_back();
    co_await context_.sleep_for(context_.draw_duration(1ms, 200ms));
    while (!is_stopping_) {
      if (client_index >= get_client_count(site_index)) {
        co_await context_.sleep_for(1s);
        continue;
      }
      client.first_attempt_time = context_.get_time();
      if (settings.offered_rate > 0) {
        site.next_arrival_time += context_.draw_exponential(
            from_milliseconds(1000 / (settings.offered_rate * scenario_.scale)));
        client.first_attempt_time = site.next_arrival_time;
        co_await context_.sleep_for(client.first_attempt_time - context_.get_time());
      }
      const Booking booking = site.workload.draw_booking(
          site_index + 1, context_.get_time() - start_time_, site.random);
      client.is_booking = true;
      while (!is_stopping_) {
        ++running_count_;
        const Response response = co_await run_attempt(*connection, booking);
        --running_count_;
        record_response(site, client, booking, response);
        if (!simulation::is_retryable_abort(response) || !settings.retries) break;
        if (booking.retries_on_another_connection) exchange_connection(site, connection);
      }
      client.is_booking = false;
    }
  }

  // As a pool does: returns `connection`, and takes the one that has been idle longest.
  void exchange_connection(Site& site, SqlClient*& connection) {
    constexpr std::size_t spare_connection_count = 3;
    while (site.idle_connections.size() < spare_connection_count) {
      site.idle_connections.push_back(&cluster_.add_client(connection->get_site()));
    }
    site.idle_connections.push_back(std::exchange(connection, site.idle_connections.front()));
    site.idle_connections.pop_front();
  }

  // Returns the response to the last batch that it sent.
  Task<Response> run_attempt(SqlClient& connection, const Booking& booking) {
    // A standby node would add a round trip to each request.
    if (scenario_.has_standby && !connection.is_connected()) {
      if (simulation::Node* leader = cluster_.get_cluster().find_leader(connection.get_site()))
        co_await connection.connect_to_node(*leader, simulation::Protocol::extended);
    }
    if (!connection.is_connected()) co_await connection.connect(simulation::Protocol::extended);
    std::vector<std::string> first_values;
    Response response;
    for (const Batch& batch : booking.batches) {
      std::vector<simulation::Statement> statements;
      for (const auto& [statement, source_batch_index] : batch.statements) {
        statements.push_back(statement);
        if (!source_batch_index) continue;
        std::string& value = statements.back().parameters.back();
        value = std::to_string(std::stoll(first_values[*source_batch_index]) + std::stoll(value));
      }
      response = co_await connection.execute_batch(std::move(statements));
      if (!response.is_success()) break;
      const std::vector<Row>& rows = response.results.back().rows;
      first_values.push_back(rows.empty() ? "" : rows[0][0]);
      if (batch.think_time > 0s) co_await context_.sleep_for(batch.think_time);
    }
    if (response.is_in_transaction) co_await connection.execute_query("ROLLBACK");
    co_return response;
  }

  void record_response(Site& site, const Client& client, const Booking& booking,
                       const Response& response) {
    if (response.is_success()) {
      acknowledged_slot_count_ += booking.slot_count;
      site.sample.commit_count += 1 / scenario_.scale;
      if (!is_stopping_ && context_.get_time() >= start_time_ + scenario_.warmup_s * 1s)
        record_latency(client);
      return;
    }
    if (response.error_code == error_code::connection_failure ||
        response.error_code == error_code::statement_completion_unknown) {
      unknown_slot_count_ += booking.slot_count;
    } else if (!simulation::is_retryable_abort(response) && !failure_) {
      failure_ = Violation("unexpected error: {} {}", response.error_code, response.error_message);
    }
  }

  void record_latency(const Client& client) {
    result_.latencies_ms.push_back(
        to_milliseconds(context_.get_time() - client.first_attempt_time));
  }

  // The views are empty or fail while a site is unreachable.
  Task<> observe_views() {
    while (!is_stopping_) {
      std::vector<simulation::Statement> queries = {
          {"SELECT site, timeout_ms FROM interlock_timeouts ORDER BY site, locks_held"},
          {"SELECT site, count(*) FROM interlock_lock_waits GROUP BY site"},
          {"SELECT site, lock_timeouts + other_aborts, retrying_transactions, oldest_retry_ms FROM "
           "interlock_sites"}};
      co_await observer_.connect();
      const Response response = co_await observer_.execute_batch(std::move(queries));
      if (response.is_success()) record_views(response);
      co_await context_.sleep_for(1s - (context_.get_time() - start_time_ + 400ms) % 1s);
    }
  }

  void record_views(const Response& response) {
    const std::vector<Row>& timeout_rows = response.results[0].rows;
    const auto get_sample = [this](const Row& row) -> SiteSample& {
      return sites_.at(std::stoul(row[0]) - 1).sample;
    };
    for (Site& site : sites_) site.sample.waiter_count = 0;
    for (const Row& row : timeout_rows) get_sample(row).timeouts_ms.clear();
    for (const Row& row : timeout_rows) get_sample(row).timeouts_ms.push_back(std::stod(row[1]));
    for (const Row& row : response.results[1].rows) {
      get_sample(row).waiter_count = std::stod(row[1]) / scenario_.scale;
    }
    for (const Row& row : response.results[2].rows) {
      Site& site = sites_.at(std::stoul(row[0]) - 1);
      const double abort_count = std::stod(row[1]);
      // A new leader counts from 0.
      const double earlier_count = std::exchange(site.reported_abort_count, abort_count);
      site.sample.abort_count += std::max(abort_count - earlier_count, 0.0) / scenario_.scale;
      site.sample.retrying_count = std::stod(row[2]) / scenario_.scale;
      site.sample.oldest_retrying_s = site.sample.retrying_count > 0 ? std::stod(row[3]) / 1000 : 0;
    }
  }

  void take_samples() {
    std::vector<SiteSample>& samples = result_.samples.emplace_back();
    for (Site& site : sites_) {
      samples.push_back(site.sample);
      site.sample.commit_count = site.sample.abort_count = 0;
    }
  }

  std::int64_t sum_over_sites(std::string_view expression, std::string_view table) {
    std::int64_t sum = 0;
    for (std::size_t site = 1; site <= sites_.size(); ++site) {
      SqlClient& client = cluster_.add_client(site);
      const std::string query = fmt::format("SELECT coalesce(sum({}), 0) FROM {} WHERE site = {}",
                                            expression, table, site);
      Response response;
      do {
        response = cluster_.run_query(client, query);
      } while (simulation::is_retryable_abort(response));
      sum += std::stoll(response.results.at(0).rows.at(0).at(0));
    }
    return sum;
  }

  void check_stored_bookings() {
    const std::int64_t booked_count = sum_over_sites("slot_count", "bookings");
    const std::int64_t taken_count =
        sum_over_sites(fmt::format("{} - available", initial_value), "slots");
    if (running_count_ > 0 || booked_count != taken_count ||
        booked_count < acknowledged_slot_count_ ||
        booked_count > acknowledged_slot_count_ + unknown_slot_count_) {
      throw Violation(
          "wrong sums: running_count={} booked_count={} taken_count={} acknowledged_slot_count={}",
          running_count_, booked_count, taken_count, acknowledged_slot_count_);
    }
  }

  Scenario scenario_;
  simulation::ScriptedCluster cluster_;
  simulation::Context& context_;
  std::vector<Site> sites_;
  SqlClient& observer_;
  TimePoint start_time_;
  bool is_stopping_ = false;
  int running_count_ = 0;
  std::int64_t acknowledged_slot_count_ = 0;
  std::int64_t unknown_slot_count_ = 0;  // Of bookings whose outcome the client never learned.
  std::optional<Violation> failure_;
  SimulationResult result_;
};

}  // namespace

double SimulationResult::get_commit_rate(int begin_s, int end_s,
                                         std::optional<std::size_t> site_index) const {
  double commit_count = 0;
  for (int second = begin_s; second < end_s; ++second) {
    for (std::size_t index = 0; index < samples[second].size(); ++index) {
      if (site_index.value_or(index) == index) commit_count += samples[second][index].commit_count;
    }
  }
  return commit_count / (end_s - begin_s);
}

double SimulationResult::get_abort_rate(int begin_s, int end_s) const {
  double abort_count = 0;
  for (int second = begin_s; second < end_s; ++second) {
    for (const SiteSample& sample : samples[second]) abort_count += sample.abort_count;
  }
  return abort_count / (end_s - begin_s);
}

double SimulationResult::get_latency_ms(double quantile) const {
  if (latencies_ms.empty()) return 0;
  const double index = quantile * static_cast<double>(latencies_ms.size() - 1);
  return latencies_ms[static_cast<std::size_t>(index)];
}

SimulationResult run_simulation(const Scenario& scenario) {
  return Simulation(scenario).run_phases();
}

}  // namespace interlock::tuning
