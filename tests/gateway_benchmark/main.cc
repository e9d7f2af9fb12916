// Prints the gateways' CPU time and allocations for one booking or search, from the client's bytes
// to the requests for the replica, and back. The whole cluster is simulated on this thread, so the
// sites' work evicts the gateways' caches, and rows are read from memory. Sockets and TLS are
// excluded.

#include <fmt/format.h>

#include <ctime>

#include "base/check.h"
#include "gateway_benchmark/workloads.h"
#include "simulation/scripted_cluster.h"
#include "support/allocation_counter.h"

namespace interlock::simulation {
namespace {

struct Options {
  std::vector<std::string_view> workloads;
  Protocol protocol = Protocol::extended;
  SiteId site_count = 8;
  std::uint64_t clients_per_site = 30;
  std::uint64_t booking_count = 10'000;
  std::optional<double> max_allocation_count;
};

std::int64_t read_cpu_nanoseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// Callgrind's --toggle-collect can name both methods.
class CostMeter final : public GatewayMeter {
 public:
  CostMeter() {
    constexpr int sample_count = 1000;
    for (int index = 0; index < sample_count; ++index) add_cost([] {}, 1);
    clock_nanoseconds_ = std::exchange(nanoseconds, 0) / sample_count;
  }

  void measure_work(absl::FunctionRef<void()> work) override {
    is_measuring_ = true;
    add_cost(work, 1);
    is_measuring_ = false;
  }
  void exclude_work(absl::FunctionRef<void()> work) override {
    is_measuring_ ? add_cost(work, -1) : work();
  }

  std::int64_t nanoseconds = 0;
  std::int64_t allocations = 0;

 private:
  void add_cost(absl::FunctionRef<void()> work, int sign) {
    const std::uint64_t initial_count = support::allocation_count;
    const std::int64_t start_time = read_cpu_nanoseconds();
    work();
    nanoseconds += sign * (read_cpu_nanoseconds() - start_time) - clock_nanoseconds_;
    allocations += sign * static_cast<std::int64_t>(support::allocation_count - initial_count);
  }

  std::int64_t clock_nanoseconds_ = 0;  // What reading the clock adds to an interval.
  bool is_measuring_ = false;
};

struct Progress {
  std::uint64_t commit_count = 0;
  std::uint64_t retry_count = 0;
  std::uint64_t running_client_count = 0;
  bool should_stop = false;
};

Task<> run_client(ScriptedCluster& cluster, SqlClient& client, std::string_view workload,
                  Protocol protocol, Progress& progress) {
  ++progress.running_client_count;
  co_await client.connect(protocol);
  Context& context = cluster.get_context();
  co_await context.sleep_for(context.draw_duration(0ms, 100ms));
  const bool is_search = workload == "search";
  if (is_search) co_await client.execute_query("SET interlock.max_staleness = '1s'");
  while (!progress.should_stop) {
    if (is_search) co_await context.sleep_for(context.draw_duration(0ms, 20ms));
    const auto batches =
        draw_booking(workload, client.get_site(), cluster.get_site_count(), context.random);
    for (std::size_t index = 0; index < batches.size();) {
      const Response response = co_await client.execute_batch(batches[index++]);
      CHECK(!is_search || response.results.at(0).rows.size() == 5);
      if (response.is_success()) continue;
      CHECK(response.error_code.starts_with("40"));
      co_await client.execute_query("ROLLBACK");
      ++progress.retry_count;
      index = 0;
    }
    ++progress.commit_count;
  }
  --progress.running_client_count;
}

// Returns the allocations for each booking.
double measure_workload(std::string_view workload, const Options& options) {
  Scenario scenario = make_healthy_scenario(options.site_count, 1, 80ms);
  scenario.has_mirrors = true;
  scenario.checks_invariants = false;
  Progress progress;
  ScriptedCluster cluster(1, scenario);
  Context& context = cluster.get_context();
  SqlClient& owner = cluster.add_client(1);
  cluster.start_task(owner.connect(Protocol::simple));
  context.loop.run_for(100ms);
  for (const std::string& text : list_setup_statements(options.site_count, workload != "booking"))
    CHECK(cluster.run_query(owner, text).is_success());
  context.loop.run_for(5s);  // The mirrors are copied.
  for (std::uint64_t index = 0; index < options.site_count * options.clients_per_site; ++index) {
    SqlClient& client = cluster.add_client(1 + index % options.site_count);
    cluster.start_task(run_client(cluster, client, workload, options.protocol, progress));
  }
  context.loop.run_for(1s);

  const auto meter = std::make_shared<CostMeter>();
  const auto idle_meter = std::exchange(context.gateway_meter, meter);
  const Progress initial = progress;
  while (progress.commit_count < initial.commit_count + options.booking_count)
    context.loop.run_for(1ms);
  context.gateway_meter = idle_meter;
  const auto count = static_cast<double>(progress.commit_count - initial.commit_count);
  const double allocations = static_cast<double>(meter->allocations) / count;
  fmt::print("{}: {:.1f} us, {:.1f} allocations, {:.3f} retries\n", workload,
             static_cast<double>(meter->nanoseconds) / 1000 / count, allocations,
             static_cast<double>(progress.retry_count - initial.retry_count) / count);

  progress.should_stop = true;
  while (progress.running_client_count != 0) context.loop.run_for(10ms);
  if (workload == "search") return allocations;
  const Response stored = cluster.run_query(owner, std::string(booking_count_query));
  CHECK(stored.results.at(0).rows.at(0).at(0) == std::to_string(progress.commit_count));
  return allocations;
}

Options parse_options(std::span<char*> arguments) {
  Options options;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const std::string_view name = arguments[index];
    const bool has_value = index + 1 < arguments.size();
    if (std::ranges::count(booking_workloads, name) != 0) {
      options.workloads.push_back(name);
    } else if (name == "--simple") {
      options.protocol = Protocol::simple;
    } else if (name == "--sites" && has_value) {
      options.site_count = std::stoi(arguments[++index]);
    } else if (name == "--clients" && has_value) {
      options.clients_per_site = std::stoul(arguments[++index]);
    } else if (name == "--bookings" && has_value) {
      options.booking_count = std::stoul(arguments[++index]);
    } else if (name == "--max-allocations" && has_value) {
      options.max_allocation_count = std::stod(arguments[++index]);
    } else {
      throw std::invalid_argument(fmt::format("unknown argument {}", name));
    }
  }
  if (options.workloads.empty())
    options.workloads.assign(booking_workloads.begin(), booking_workloads.end());
  return options;
}

}  // namespace
}  // namespace interlock::simulation

int main(int argument_count, char** arguments) {
  using namespace interlock::simulation;
  Options options;
  try {
    options = parse_options(std::span(arguments, argument_count).subspan(1));
  } catch (const std::logic_error& error) {
    fmt::print(stderr,
               "{}\nusage: gateway_benchmark [booking|statements|service|procedure|search]... "
               "[--simple] [--sites N] [--clients N] [--bookings N] [--max-allocations N]\n",
               error.what());
    return 2;
  }
  for (const std::string_view workload : options.workloads) {
    const double allocations = measure_workload(workload, options);
    if (allocations <= options.max_allocation_count.value_or(allocations)) continue;
    fmt::print(stderr, "{} exceeds --max-allocations={}\n", workload,
               *options.max_allocation_count);
    return 1;
  }
}
