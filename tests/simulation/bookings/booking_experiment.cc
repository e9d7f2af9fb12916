#include "simulation/bookings/booking_experiment.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "simulation/scripted_cluster.h"

namespace interlock::simulation {
namespace {

constexpr int wagons_per_client = 10;
constexpr int slot_count = 1000;
constexpr double remote_probability = 0.4 * 8 / 7;
constexpr int limited_try_count = 3;

class BookingExperiment {
 public:
  explicit BookingExperiment(const BookingOptions& options)
      : options_(options),
        cluster_(options.seed,
                 options.has_survival
                     ? make_survival_scenario(options.site_count, options.min_round_trip)
                     : make_healthy_scenario(options.site_count, 3, options.min_round_trip)),
        context_(cluster_.get_context()) {}

  BookingRecord run_phases() {
    create_table("wagons", wagons_per_client * options_.clients_per_site);
    create_table("slots", slot_count);
    fault_time_ = context_.get_time() + options_.warmup_duration;
    for (SiteId site = 1; site <= options_.site_count; ++site) {
      for (int index = 0; index < options_.clients_per_site; ++index) {
        const bool is_limited = options_.fault == BookingFault::isolate_site &&
                                site != options_.site_count && index % 2 == 0;
        cluster_.start_task(run_client(cluster_.add_client(site), is_limited));
      }
    }
    context_.loop.run_for(options_.warmup_duration);
    const std::uint64_t earlier_election_count = context_.statistics["elections"];
    inject_fault();
    context_.loop.run_for(options_.fault_duration);
    record_.election_count = context_.statistics["elections"] - earlier_election_count;
    return std::move(record_);
  }

 private:
  void create_table(std::string_view name, int row_count) {
    cluster_.run_setup(
        fmt::format("CREATE TABLE {} (site integer, id integer, amount bigint NOT NULL, "
                    "note text, PRIMARY KEY (site, id)) WITH (site_column = 'site')",
                    name));
    for (SiteId site = 1; site <= options_.site_count; ++site) {
      cluster_.run_setup(
          fmt::format("INSERT INTO {} SELECT {}, n, 0, '' FROM generate_series(0, {}) AS n", name,
                      site, row_count - 1));
    }
  }

  void inject_fault() {
    const SiteId last_site = options_.site_count;
    const Duration duration = options_.fault_duration;
    Cluster& cluster = cluster_.get_cluster();
    const std::vector<Node*> leader = {cluster.find_leader(last_site)};
    const std::vector<Node*> members = cluster.get_site_nodes(last_site);
    const LinkFault cut{.loss_probability = 1};
    const LinkFault loss{.retransmission_probability = 0.1};
    switch (options_.fault) {
      case BookingFault::none:
        return;
      case BookingFault::isolate_site:
        return cluster_.isolate_site(last_site, duration);
      case BookingFault::pause_leader:
        return leader[0]->process->pause_until(fault_time_ + duration);
      case BookingFault::stall_links:
        return stall_links();
      case BookingFault::cut_leader_from_other_sites:
        return cluster_.add_node_fault(leader, cluster_.list_nodes(last_site - 1), cut, duration);
      case BookingFault::cut_leader_link:
        return cluster_.add_node_fault(leader, {cluster.find_leader(1)}, cut, duration);
      case BookingFault::throttle_leader_disk:
        return throttle_disks(leader);
      case BookingFault::throttle_site_disks:
        return throttle_disks(members);
      case BookingFault::lose_leader_packets:
        return cluster_.add_node_fault(leader, cluster_.list_nodes(last_site), loss, duration);
      case BookingFault::lose_site_packets:
        return cluster_.add_node_fault(members, cluster_.list_nodes(last_site), loss, duration);
      case BookingFault::lose_wide_area_packets:
        return cluster_.add_node_fault(members, cluster_.list_nodes(last_site - 1), loss, duration);
      case BookingFault::kill_region:
        for (auto& [address, node] : cluster.get_nodes()) {
          if (cluster.get_topology().find_node(address)->region == last_site.get_value())
            cluster.stop_node(node);
        }
    }
  }

  void throttle_disks(const std::vector<Node*>& nodes) {
    const Duration latency = options_.throttled_sync_duration;
    for (Node* node : nodes)
      node->machine.slow_down_disk(latency * 4 / 5, latency * 6 / 5,
                                   fault_time_ + options_.fault_duration);
  }

  void stall_links() {
    for (SiteId source = 1; source <= options_.site_count; ++source) {
      for (SiteId destination = 1; destination <= options_.site_count; ++destination) {
        if (source != destination) cluster_.start_task(stall_link(source, destination));
      }
    }
  }

  Task<> stall_link(SiteId source, SiteId destination) {
    while (true) {
      co_await context_.sleep_for(context_.draw_exponential(options_.mean_stall_interval));
      const Duration duration = context_.draw_duration(200ms, 400ms);
      cluster_.add_link_fault(source, destination, {.hold_until = context_.get_time() + duration},
                              duration);
      co_await context_.sleep_for(duration);
    }
  }

  // Each leg takes a reservation on a slot and an exclusive lock on a wagon.
  std::vector<Statement> draw_booking(SiteId home_site, SiteId site_count) {
    Random& random = context_.random;
    const auto draw_key = [&](std::uint64_t id) {
      const SiteId site =
          random.draw_chance(remote_probability)
              ? SiteId((home_site + random.draw_below(site_count - 1)) % site_count + 1)
              : home_site;
      return std::vector{std::to_string(site), std::to_string(id)};
    };
    std::vector<Statement> statements = {{"BEGIN"}};
    for (std::uint64_t leg_count = 2 + random.draw_below(3); leg_count > 0; --leg_count) {
      statements.push_back(
          {"UPDATE slots SET amount = amount - 1 WHERE site = $1 AND id = $2",
           draw_key(static_cast<std::uint64_t>(std::pow(random.draw_uniform(), 4) * slot_count))});
      statements.push_back(
          {"UPDATE wagons SET amount = amount + 1, note = 'booked' WHERE site = $1 AND id = $2 "
           "AND note IS DISTINCT FROM 'scrapped'",
           draw_key(
               random.draw_below(std::uint64_t{wagons_per_client} * options_.clients_per_site))});
    }
    statements.push_back({"COMMIT"});
    return statements;
  }

  // A limited client avoids the last site, and gives up on a booking whose wagon is in doubt.
  Task<> run_client(SqlClient& client, bool is_limited) {
    const bool is_recorded = options_.fault == BookingFault::isolate_site ? is_limited
                             : options_.fault == BookingFault::pause_leader
                                 ? client.get_site() == options_.site_count
                                 : options_.fault != BookingFault::kill_region ||
                                       client.get_site() != options_.site_count;
    const int max_try_count = is_limited ? limited_try_count : std::numeric_limits<int>::max();
    while (true) {
      const std::vector<Statement> booking =
          draw_booking(client.get_site(), options_.site_count - (is_limited ? 1 : 0));
      for (int try_count = 0; try_count < max_try_count; ++try_count) {
        Node* leader = cluster_.get_cluster().find_leader(client.get_site());
        if (options_.has_survival && leader != nullptr && !client.is_connected())
          co_await client.connect_to_node(*leader);
        co_await client.connect();
        std::vector<Statement> statements = booking;
        const Response response = co_await client.execute_batch(std::move(statements));
        if (is_recorded) record_response(response);
        if (response.is_success()) break;
        if (response.is_in_transaction) co_await client.execute_query("ROLLBACK");
      }
    }
  }

  void record_response(const Response& response) {
    if (response.is_success()) {
      record_.commit_times.push_back(context_.get_time() - fault_time_);
    } else if (context_.get_time() >= fault_time_) {
      ++record_.abort_counts[response.error_code];
    }
  }

  const BookingOptions options_;
  ScriptedCluster cluster_;
  Context& context_;
  TimePoint fault_time_;
  BookingRecord record_;
};

}  // namespace

double BookingRecord::compute_rate(Duration start_time, Duration end_time) const {
  const auto commit_count = std::ranges::lower_bound(commit_times, end_time) -
                            std::ranges::lower_bound(commit_times, start_time);
  return 1000.0 * static_cast<double>(commit_count) / to_milliseconds(end_time - start_time);
}

Duration BookingRecord::find_longest_gap() const {
  Duration longest_gap{};
  Duration previous_time{};
  for (const Duration time : commit_times) {
    longest_gap = std::max(longest_gap, time - previous_time);
    previous_time = std::max(previous_time, time);
  }
  return longest_gap;
}

BookingRecord run_bookings(const BookingOptions& options) {
  return BookingExperiment(options).run_phases();
}

}  // namespace interlock::simulation
