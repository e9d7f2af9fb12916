// Offers one site's bookings and searches through connection pools that survive faults.
// tools/check_application_load reads the output. See docs/benchmark.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <exception>
#include <thread>

#include "application_load/connection_pool.h"

namespace interlock::load {
namespace {

// The timeouts are those that docs/partial_failures.md recommends.
constexpr const char* connection_format =
    "host={} port={} gssencmode=disable keepalives_idle=2 keepalives_interval=1 keepalives_count=3 "
    "tcp_user_timeout=5000 options='-c interlock.max_staleness={}'";

struct LoadSize {
  double rate = 0;
  std::size_t connection_count = 0;
  std::size_t thread_count = 1;
};

void add_size_options(CLI::App& app, const std::string& kind, LoadSize& size) {
  app.add_option("--" + kind + "-rate", size.rate, "Offered per second");
  app.add_option("--" + kind + "-connections", size.connection_count);
  app.add_option("--" + kind + "-threads", size.thread_count)->check(CLI::PositiveNumber);
}

int run_application(int argument_count, char** arguments) {
  CLI::App app("Offers one site's bookings and searches. Credentials come from PG* variables.");
  std::vector<std::string> endpoints;
  std::string staleness = "1s";
  int site = 1;
  int site_count = 1;
  int seconds = 60;
  std::int64_t start_time = 0;
  PoolOptions options;
  LoadSize bookings{.connection_count = 400};
  LoadSize searches{.connection_count = 100};
  app.add_option("--endpoints", endpoints, "HOST:PORT of the site's nodes")
      ->delimiter(',')
      ->required();
  app.add_option("--site", site)->required();
  app.add_option("--sites", site_count)->required();
  app.add_option("--rows-per-site", options.scale.rows_per_site)->required();
  app.add_option("--start-time", start_time, "Unix time. Connections are opened before it")
      ->required();
  app.add_option("--seconds", seconds);
  app.add_flag("--batch", options.is_batch, "Sends each booking whole");
  app.add_option("--search-staleness", staleness);
  add_size_options(app, "booking", bookings);
  add_size_options(app, "search", searches);
  CLI11_PARSE(app, argument_count, arguments);

  options.site = site;
  options.scale.site_count = site_count;
  options.start_time = WallTime(std::chrono::seconds(start_time));
  options.duration = std::chrono::seconds(seconds);
  // Runs at one site must differ in --start-time.
  options.first_booking_id = static_cast<std::uint64_t>(start_time) * 1'000'000'000;
  std::vector<std::jthread> threads;
  for (const LoadSize* size : {&bookings, &searches}) {
    options.is_search = size == &searches;
    options.rate = size->rate / static_cast<double>(size->thread_count);
    options.connection_count = size->connection_count / size->thread_count;
    options.connection_strings.clear();
    for (const std::string& endpoint : endpoints) {
      const std::size_t colon = endpoint.rfind(':');
      options.connection_strings.push_back(fmt::format(connection_format, endpoint.substr(0, colon),
                                                       endpoint.substr(colon + 1),
                                                       options.is_search ? staleness : "0"));
    }
    for (std::size_t index = 0; index < size->thread_count && size->rate > 0; ++index) {
      threads.emplace_back([options] { ConnectionPool(options).run_load(); });
      options.first_booking_id += 1'000'000'000 / size->thread_count;
    }
  }
  return 0;
}

}  // namespace
}  // namespace interlock::load

int main(int argument_count, char** arguments) {
  try {
    return interlock::load::run_application(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
