#include "simulation/availability_probe.h"

#include <utility>

#include "kv/survival.h"

namespace interlock::simulation {
namespace {

constexpr Duration max_latency = 3s;

}  // namespace

Task<> probe_availability(Context& context, const Scenario& scenario, Cluster& cluster,
                          SqlClient& client, TimePoint end_time) {
  const SiteId site = client.get_site();
  std::size_t planned_abort_count = 0;  // A change of the mode ends one term at each site.
  Term served_restart_term;  // A site that has served needs acceptance only after a restart.
  for (std::uint64_t id = std::uint64_t{site} << 20; context.get_time() < end_time; id += 2) {
    co_await context.sleep_for(context.draw_exponential(scenario.load_duration / 12));
    co_await client.connect();
    const SiteId other_site = 1 + context.random.draw_below(scenario.get_site_count());
    const TimePoint start_time = context.get_time();
    std::vector<Statement> statements = {{"INSERT INTO probes VALUES ($1, $2), ($3, $4)",
                                          {std::to_string(site), std::to_string(id),
                                           std::to_string(other_site), std::to_string(id + 1)}}};
    const Response response = co_await client.execute_batch(std::move(statements));
    const Node* leader = cluster.find_leader(site);
    const Term restart_term = leader ? leader->process->get_status().raft.restart_term : Term();
    if (response.is_success()) served_restart_term = restart_term;
    const Duration latency = context.get_time() - start_time;
    // A planned handover is recorded once the new leader serves, for which it needs a witness.
    if (scenario.has_standby &&
        response.error_message.ends_with("changed its leader during the transaction"))
      co_await context.sleep_for(2 * scenario.max_round_trip);
    if (!cluster.is_undisturbed_since(site, other_site, start_time)) continue;
    if (response.error_message.starts_with(kv::no_acceptance_condition) &&
        restart_term != served_restart_term && cluster.may_await_acceptance(site, start_time))
      continue;
    // A leaving node closes its connections.
    if (cluster.has_been_leaving(client.get_node()->machine.address)) continue;
    ++context.statistics["availability probes"];
    // A node outside the home region needs two round trips for each step of a load of the catalog.
    const Duration wan_allowance = scenario.has_survival() ? 20 * scenario.max_round_trip : 0s;
    if (!cluster.is_term_change_planned()) planned_abort_count = 0;
    const bool is_planned_abort =
        cluster.is_term_change_planned() &&
        response.error_code == error_code::serialization_failure &&
        response.error_message.ends_with("changed its leader during the transaction") &&
        ++planned_abort_count <= scenario.get_site_count();
    if ((!response.is_success() && !is_planned_abort) || latency > max_latency + wan_allowance) {
      throw Violation("unavailable: a write at sites {} and {} gave \"{} {}\" after {} ms", site,
                      other_site, response.error_code, response.error_message,
                      to_milliseconds(latency));
    }
  }
}

}  // namespace interlock::simulation
