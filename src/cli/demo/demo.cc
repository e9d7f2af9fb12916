#include "cli/demo/demo.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <future>
#include <mutex>
#include <random>
#include <thread>
#include <utility>

#include "cli/common/parallel.h"
#include "cli/demo/booking_workload.h"
#include "cli/local/connection_help.h"
#include "net/secrets.h"

namespace interlock::cli {
namespace {

using Clock = std::chrono::steady_clock;

// One core is left to the idle work of the nodes.
constexpr unsigned clients_per_site_and_core = 10;
constexpr unsigned max_clients_per_site = 300;
constexpr std::int64_t rows_per_site_and_core = 15'000;
constexpr std::int64_t max_rows_per_site = 400'000;
constexpr unsigned interactive_duration_seconds = 600;
constexpr unsigned batch_duration_seconds = 30;
constexpr Duration max_destruction_delay = 15s;
constexpr Duration booking_timeout = 60s;

std::atomic<bool> is_stopping = false;

unsigned count_usable_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return std::max(1, CPU_COUNT(&cores));
}

// Owns a cluster in a new temporary directory.
class TemporaryCluster {
 public:
  explicit TemporaryCluster(const LocalClusterOptions& options)
      : cluster_(LocalCluster::configure(std::filesystem::temp_directory_path() /
                                             ("interlock-demo-" + net::generate_random_hex(4)),
                                         options)) {}
  ~TemporaryCluster() {
    cluster_.stop();
    std::filesystem::remove_all(cluster_.get_directory().get_path());
  }

  const LocalCluster& get_cluster() const { return cluster_; }

 private:
  LocalCluster cluster_;
};

// Collects the outcomes of bookings. Thread-safe.
class LiveFigures {
 public:
  void record_commit(Clock::duration latency) {
    const std::scoped_lock lock(mutex_);
    latencies_ms_.push_back(latency / 1ms);
    ++commit_count_;
  }

  void record_abort() { ++interval_abort_count_; }
  std::int64_t get_commit_count() const { return commit_count_; }

  // Prints one line each second, until `duration_seconds` have passed or the demo stops.
  void print_intervals(unsigned duration_seconds) {
    constexpr const char* row_format = "{:>7} {:>10} {:>9} {:>7} {:>7} {:>10}\n";
    constexpr unsigned header_interval = 30;
    auto interval_end = Clock::now();
    for (unsigned second = 0; second < duration_seconds && !is_stopping; ++second) {
      if (second % header_interval == 0) {
        fmt::print(row_format, "seconds", "commits/s", "aborts/s", "p50 ms", "p99 ms", "total");
      }
      std::this_thread::sleep_until(interval_end += 1s);
      const std::vector<std::int64_t> latencies_ms = take_sorted_latencies();
      const auto format_percentile = [&](std::size_t percent) {
        if (latencies_ms.empty()) return std::string("-");
        return std::to_string(latencies_ms[latencies_ms.size() * percent / 100]);
      };
      fmt::print(row_format, second + 1, latencies_ms.size(), interval_abort_count_.exchange(0),
                 format_percentile(50), format_percentile(99), get_commit_count());
    }
  }

 private:
  std::vector<std::int64_t> take_sorted_latencies() {
    std::unique_lock lock(mutex_);
    std::vector<std::int64_t> latencies_ms = std::exchange(latencies_ms_, {});
    lock.unlock();
    std::ranges::sort(latencies_ms);
    return latencies_ms;
  }

  std::mutex mutex_;
  std::vector<std::int64_t> latencies_ms_;  // Of the current interval. Guarded by mutex_.
  std::atomic<std::int64_t> interval_abort_count_ = 0;
  std::atomic<std::int64_t> commit_count_ = 0;
};

void load_sites(const std::vector<std::string>& connection_strings, const BookingScale& scale) {
  run_in_parallel(scale.site_count, [&](std::size_t index) {
    SqlConnection connection(connection_strings[index]);
    for (const std::string& statement : make_load_statements(scale, index + 1)) {
      if (!is_stopping) connection.execute(statement);
    }
  });
}

void run_client(BookingClient& client, LiveFigures& figures) {
  while (!is_stopping) {
    const std::vector<PreparedCall> booking = client.draw_booking();
    const auto start_time = Clock::now();
    while (!client.try_booking(booking)) {
      figures.record_abort();
      if (is_stopping && !client.has_unknown_outcome()) return;
      if (Clock::now() > start_time + booking_timeout) {
        throw std::runtime_error(
            fmt::format("a booking has not committed within timeout_s={}", booking_timeout / 1s));
      }
    }
    figures.record_commit(Clock::now() - start_time);
  }
}

std::vector<std::optional<BookingClient>> connect_clients(
    const std::vector<std::string>& connection_strings, const BookingScale& scale,
    unsigned clients_per_site) {
  std::vector<std::optional<BookingClient>> clients(std::size_t{clients_per_site} *
                                                    scale.site_count);
  const std::uint64_t seed = std::random_device()();
  run_in_parallel(scale.site_count, [&](SiteId site_index) {
    for (std::size_t index = site_index; index < clients.size(); index += scale.site_count) {
      clients[index].emplace(connection_strings[site_index], scale, site_index + 1, seed + index);
    }
  });
  return clients;
}

bool are_sites_protected(const LocalCluster& cluster) {
  return std::cmp_equal(std::ranges::count(cluster.get_status(), true, &NodeHealth::is_protected),
                        cluster.get_config().topology.get_sites().size());
}

// Waits for `delay`, and then until every site is protected.
void destroy_region(const LocalCluster& cluster, kv::RegionId region, Duration delay) {
  const auto time = Clock::now() + delay;
  while (!is_stopping && (Clock::now() < time || !are_sites_protected(cluster)))
    std::this_thread::sleep_for(100ms);
  if (is_stopping) return;
  const std::vector<NodeAddress> nodes = cluster.select_region(region);
  cluster.kill_nodes(nodes);
  for (const NodeAddress node : nodes)
    std::filesystem::remove_all(cluster.get_data_directory(node));
  fmt::print("Region {} is destroyed: its {} nodes are killed, and their disks deleted.\n", region,
             nodes.size());
}

// Returns the number of acknowledged bookings.
std::int64_t run_clients(std::vector<std::optional<BookingClient>> clients,
                         unsigned duration_seconds) {
  LiveFigures figures;
  // The first thread prints. A thread that ends, normally or not, stops the others.
  run_in_parallel(clients.size() + 1, [&](std::size_t index) {
    const absl::Cleanup stop_others = [] { is_stopping = true; };
    if (index == 0) return figures.print_intervals(duration_seconds);
    run_client(*clients[index - 1], figures);
  });
  return figures.get_commit_count();
}

// The demo may end during a takeover.
BookingTotals read_final_totals(const std::string& connection_string) {
  for (const auto deadline = Clock::now() + booking_timeout;; std::this_thread::sleep_for(200ms)) {
    try {
      SqlConnection connection(connection_string);
      return read_booking_totals(connection);
    } catch (const Error& error) {
      if (!is_transient_error(error) || Clock::now() > deadline) throw;
    }
  }
}

void check_totals(const BookingTotals& totals, std::int64_t acknowledged_count) {
  if (totals.booking_count != acknowledged_count || !totals.do_sums_match) {
    throw std::runtime_error(fmt::format(
        "{} bookings were acknowledged and {} are stored, and their sums {}; only a change by "
        "another client explains this",
        acknowledged_count, totals.booking_count, totals.do_sums_match ? "match" : "differ"));
  }
  fmt::print("\nAll {} acknowledged bookings are stored, and credit, slots and wagons add up.\n",
             acknowledged_count);
}

}  // namespace

void run_demo(const DemoOptions& options) {
  setlinebuf(stdout);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal_number, [](int) { is_stopping = true; });
  }
  const unsigned core_count = count_usable_cores();
  const unsigned clients_per_site = options.clients_per_site.value_or(
      std::min(std::max(core_count - 1, 1U) * clients_per_site_and_core, max_clients_per_site));
  const unsigned duration_seconds = options.duration_seconds.value_or(
      isatty(STDOUT_FILENO) != 0 ? interactive_duration_seconds : batch_duration_seconds);

  LocalClusterOptions cluster_options = options.cluster;
  if (options.destroyed_region && !cluster_options.survival)
    cluster_options.survival = kv::Survival::standby;
  if (options.destroyed_region && cluster_options.survival == kv::Survival::none)
    throw std::runtime_error("--destroy-region needs --survival standby or voters");
  const TemporaryCluster temporary_cluster(cluster_options);
  const LocalCluster& cluster = temporary_cluster.get_cluster();
  if (options.destroyed_region) cluster.select_region(*options.destroyed_region);  // It may throw.
  fmt::print("Starting a cluster in {}\n", cluster.get_directory().get_path().string());
  cluster.start();
  print_connection_help(cluster);

  const std::vector<std::string> connection_strings = cluster.list_connection_strings();
  const BookingScale scale{static_cast<SiteId>(connection_strings.size()),
                           std::min(core_count * rows_per_site_and_core, max_rows_per_site)};
  fmt::print("\nLoading {} customers, slots and wagons at each site.\n", scale.rows_per_site);
  SqlConnection connection(connection_strings.front());
  create_booking_tables(connection);
  load_sites(connection_strings, scale);
  if (is_stopping) return;

  fmt::print(
      "Booking from {} clients at each site for {} s. Ctrl-C ends the demo.\n"
      "A booking changes 6 to 10 rows of mirrored tables, one statement at a time.\n"
      "40% of them are at other sites. Latency includes retries.\n\n",
      clients_per_site, duration_seconds);
  auto clients = connect_clients(connection_strings, scale, clients_per_site);
  std::future<void> destruction = std::async(std::launch::async, [&] {
    if (!options.destroyed_region) return;
    destroy_region(cluster, *options.destroyed_region,
                   std::min<Duration>(duration_seconds * 1s / 3, max_destruction_delay));
  });
  const std::int64_t acknowledged_count = run_clients(std::move(clients), duration_seconds);
  destruction.get();
  check_totals(read_final_totals(connection_strings.front()), acknowledged_count);
  fmt::print("Removing the cluster. `interlock local up --data-dir DIR` starts one that stays.\n");
}

}  // namespace interlock::cli
