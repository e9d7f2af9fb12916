#include "simulation/open_load.h"

#include <algorithm>
#include <cmath>

#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr int pool_wagon_count = 2000;  // At each site.
constexpr int wagons_per_booking = 3;
constexpr Duration arrival_timeout = 2s;

struct IdleWait : std::suspend_always {
  void await_suspend(std::coroutine_handle<> handle) const { idle_clients.push_back(handle); }
  std::vector<std::coroutine_handle<>>& idle_clients;
};

Duration draw_interval(Random& random, Duration mean) {
  return from_milliseconds(-to_milliseconds(mean) * std::log(1 - random.draw_uniform()));
}

}  // namespace

void BookingPool::create_table(ScriptedCluster& cluster, bool is_mirrored) {
  cluster.run_setup(
      fmt::format("CREATE TABLE wagons (site integer, id integer, trip_count bigint, note text, "
                  "PRIMARY KEY (site, id)) WITH (site_column = 'site', mirrored = {})",
                  is_mirrored));
  cluster.run_setup(
      fmt::format("INSERT INTO wagons SELECT site, id, 0 FROM generate_series(1, {}) site, "
                  "generate_series(1, {}) id",
                  cluster.get_site_count(), pool_wagon_count));
}

BookingPool::BookingPool(ScriptedCluster& cluster, Options options)
    : context_(cluster.get_context()), options_(std::move(options)) {
  if (options_.workload_seed) {
    arrival_random_.emplace(*options_.workload_seed);
    booking_random_.emplace(arrival_random_->draw_bits());
  }
  for (int index = 0; index < options_.connection_count; ++index)
    cluster.start_task(run_client(cluster.add_client(options_.home_site)));
  cluster.start_task(generate_arrivals());
}

Task<> BookingPool::generate_arrivals() {
  Random& random = arrival_random_ ? *arrival_random_ : context_.random;
  while (true) {
    const bool has_arrival = rate_ > 0;
    co_await context_.sleep_for(has_arrival ? draw_interval(random, from_milliseconds(1000 / rate_))
                                            : 10ms);
    if (has_arrival) arrival_times_.push_back(context_.get_time());
    if (arrival_times_.empty() || idle_clients_.empty()) continue;
    const std::coroutine_handle<> client = idle_clients_.back();
    idle_clients_.pop_back();
    client.resume();
  }
}

// Each update reads the column that it assigns, and so takes an exclusive lock.
std::vector<Statement> BookingPool::draw_booking() {
  Random& random = booking_random_ ? *booking_random_ : context_.random;
  std::vector<Statement> statements = {{"BEGIN"}};
  for (int index = 0; index < wagons_per_booking; ++index) {
    const SiteId site = options_.row_sites[random.draw_below(options_.row_sites.size())];
    statements.push_back(
        {"UPDATE wagons SET trip_count = trip_count + 1, note = 'booked' WHERE site = $1 AND id = "
         "$2 AND note IS DISTINCT FROM 'scrapped'",
         {std::to_string(site), std::to_string(1 + random.draw_below(pool_wagon_count))}});
  }
  statements.push_back({"COMMIT"});
  return statements;
}

Task<Response> BookingPool::run_attempt(SqlClient& client,
                                        const std::vector<Statement>& booking) const {
  Response response;
  const std::size_t batch_size = options_.sends_batches ? booking.size() : 1;
  for (std::size_t index = 0; index < booking.size() && response.is_success();
       index += batch_size) {
    const auto batch = std::span(booking).subspan(index, batch_size);
    std::vector<Statement> statements(batch.begin(), batch.end());
    response = co_await client.execute_batch(std::move(statements));
  }
  if (response.is_in_transaction) co_await client.execute_query("ROLLBACK");
  co_return response;
}

// A simulated standby accepts clients, unlike a real one.
Task<> BookingPool::connect_client(SqlClient& client) {
  while (!client.is_connected()) {
    co_await client.connect(Protocol::extended);
    if (!client.get_node()->process->get_status().is_standby) {
      co_await client.execute_query(options_.setup_statement);
      continue;
    }
    client.disconnect();
    co_await context_.sleep_for(20ms);
  }
}

Task<> BookingPool::run_client(SqlClient& client) {
  co_await connect_client(client);
  while (true) {
    while (!arrival_times_.empty() &&
           context_.get_time() - arrival_times_.front() > arrival_timeout)
      arrival_times_.pop_front();
    if (arrival_times_.empty()) {
      const IdleWait wait{{}, idle_clients_};
      co_await wait;
      continue;
    }
    const TimePoint arrival_time = arrival_times_.front();
    arrival_times_.pop_front();
    const std::vector<Statement> booking = draw_booking();
    for (int attempt_count = 0; attempt_count < options_.max_attempt_count; ++attempt_count) {
      if (!client.is_connected()) co_await connect_client(client);
      const Response response = co_await run_attempt(client, booking);
      if (response.is_success()) {
        commits_.push_back({context_.get_time(), context_.get_time() - arrival_time});
        break;
      }
      ++error_counts_[is_retryable_abort(response) ? response.error_message : "not retryable"];
    }
  }
}

double BookingPool::compute_goodput(TimePoint start_time) const {
  const auto count =
      commits_.end() - std::ranges::lower_bound(commits_, start_time, {}, &Commit::time);
  return 1000.0 * static_cast<double>(count) / to_milliseconds(context_.get_time() - start_time);
}

Duration BookingPool::compute_latency(TimePoint start_time, double quantile) const {
  return compute_quantile(
      {std::ranges::lower_bound(commits_, start_time, {}, &Commit::time), commits_.end()},
      quantile);
}

Duration BookingPool::compute_arrival_latency(TimePoint arrival_time, double quantile) const {
  std::vector<Commit> commits = commits_;
  std::erase_if(commits, [&](const Commit& commit) {
    const Duration offset = commit.time - commit.latency - arrival_time;
    return offset < 0s || offset >= 1s;
  });
  return compute_quantile(std::move(commits), quantile);
}

Duration BookingPool::compute_quantile(std::vector<Commit> commits, double quantile) {
  if (commits.empty()) return 1h;
  std::ranges::sort(commits, {}, &Commit::latency);
  return commits[static_cast<std::size_t>(quantile * static_cast<double>(commits.size() - 1))]
      .latency;
}

int BookingPool::count_errors(std::string_view text) const {
  int total_count = 0;
  for (const auto& [message, count] : error_counts_)
    total_count += message.find(text) != std::string::npos ? count : 0;
  return total_count;
}

}  // namespace interlock::simulation
