#include "simulation/availability_probe.h"

#include <absl/strings/match.h>

#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr Duration max_latency = 3s;
constexpr Duration max_topology_report_delay = 500ms;  // From the commit of a step.

}  // namespace

Task<> probe_availability(Context& context, const Scenario& scenario, Cluster& cluster,
                          SqlClient& client, TimePoint end_time) {
  for (std::uint64_t id = std::uint64_t{client.get_site()} << 20; context.get_time() < end_time;
       id += 2) {
    co_await context.sleep_for(context.draw_exponential(scenario.load_duration / 12));
    co_await client.connect();
    const SiteId site = client.get_site();
    const SiteId other_site = cluster.draw_row_site();
    const kv::Topology& topology = cluster.get_topology();
    const bool is_active = cluster.is_active(client.get_node()->machine.address) &&
                           topology.get_active_sites().contains(other_site);
    const TimePoint start_time = context.get_time();
    std::vector<Statement> statements = {{"INSERT INTO probes VALUES ($1, $2), ($3, $4)",
                                          {std::to_string(site), std::to_string(id),
                                           std::to_string(other_site), std::to_string(id + 1)}}};
    Response response = co_await client.execute_batch(statements);
    // A step of a topology change locks every table's version, for longer than some lock timeouts.
    while (scenario.has_topology_changes && is_retryable_abort(response) &&
           context.get_time() < start_time + max_latency) {
      co_await context.sleep_for(20ms);
      response = co_await client.execute_batch(statements);
    }
    const Duration latency = context.get_time() - start_time;
    if (is_site_refused(response)) co_await context.sleep_for(max_topology_report_delay);
    if (!is_active || cluster.has_site_changed_since(site, topology.epoch) ||
        cluster.has_site_changed_since(other_site, topology.epoch) ||
        !cluster.is_undisturbed_since(site, other_site, start_time)) {
      continue;
    }
    // A step invalidates every plan, so a change of the catalog that is in doubt blocks all tables.
    if (scenario.has_topology_changes &&
        absl::StrContains(response.error_message, "in-doubt transaction") &&
        absl::StrContains(response.error_message, "(schema)") &&
        cluster.find_last_undisturbed_time(context.get_time()) < context.get_time()) {
      ++context.statistics["probes blocked by a catalog change in doubt"];
      continue;
    }
    ++context.statistics["availability probes"];
    if (!response.is_success() || latency > max_latency) {
      throw Violation("unavailable: a write at sites {} and {} gave \"{} {}\" after {} ms", site,
                      other_site, response.error_code, response.error_message,
                      to_milliseconds(latency));
    }
  }
}

}  // namespace interlock::simulation
