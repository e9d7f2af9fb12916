#include "simulation/site_operator.h"

#include <algorithm>
#include <utility>

#include "base/error_codes.h"
#include "kv/survival.h"
#include "simulation/node_operator.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr std::size_t max_running_site_count = 5;

SiteId draw_site_from(Random& random, SiteSet sites) {
  return *std::next(sites.begin(), static_cast<std::ptrdiff_t>(random.draw_below(sites.size())));
}

}  // namespace

SiteOperator::SiteOperator(Context& context, const Scenario& scenario, Cluster& cluster,
                           bool retires_founding_sites)
    : context_(context),
      scenario_(scenario),
      cluster_(cluster),
      retires_founding_sites_(retires_founding_sites),
      cancel_probability_(draw_choice(context.random, {0.0, 0.0, 0.2})),
      client_(context, cluster, 1, "site operator") {
  const double loss_probability = draw_choice(context.random, {0.0, 0.5, 1.0});
  for (SiteId site = scenario.get_site_count() + 1; site <= max_site_count; ++site) {
    if (retires_founding_sites && context.random.draw_chance(loss_probability))
      expendable_sites_.insert(site);
  }
}

std::vector<Task<>> SiteOperator::create_tasks(TimePoint end_time) {
  std::vector<Task<>> tasks;
  tasks.push_back(change_sites(end_time));
  tasks.push_back(start_added_nodes());
  return tasks;
}

Task<> SiteOperator::connect_client(SqlClient& client, SiteSet sites) {
  while (!client.is_connected()) {
    const SiteSet candidates =
        sites & cluster_.get_topology().get_sites(kv::SiteState::active, kv::SiteState::draining);
    const std::vector<Node*> nodes =
        cluster_.get_site_nodes(draw_site_from(context_.random, candidates));
    Node& node = *nodes[context_.random.draw_below(nodes.size())];
    if (node.process && !node.process->is_stopping()) co_await client.connect_to_node(node);
    if (!client.is_connected()) co_await context_.sleep_for(20ms);
  }
}

Task<> SiteOperator::change_sites(TimePoint end_time) {
  while (context_.get_time() < end_time) {
    if (cluster_.get_topology().find_changing_site() != 0) {
      co_await supervise_change(end_time);
    } else {
      co_await context_.sleep_for(context_.draw_duration(1ms, 1500ms));
      if (cluster_.get_topology().find_changing_site() == 0) co_await start_change();
    }
  }
  // A call with an unknown outcome may still start a change, until this read of the catalog.
  while (true) {
    co_await connect_client(client_, SiteSet::from_count(max_site_count) - expendable_sites_);
    const Response response =
        co_await client_.execute_query("SELECT interlock_cancel_topology_change(-1)");
    if (response.error_code == error_code::object_not_in_prerequisite_state ||
        response.error_code == error_code::feature_not_supported) {
      break;
    }
    co_await context_.sleep_for(200ms);
  }
  co_await context_.sleep_for(1s);
  is_changing_sites_ = false;
}

Task<> SiteOperator::start_change() {
  Random& random = context_.random;
  const kv::Topology topology = cluster_.get_topology();
  const SiteSet sites = topology.get_sites();
  const SiteSet durable_sites = sites - expendable_sites_;
  SiteSet candidates =
      retires_founding_sites_ ? sites : sites - SiteSet::from_count(scenario_.get_site_count());
  if (durable_sites.size() == 1) candidates = candidates - durable_sites;
  if (candidates.empty() || (sites.size() < max_running_site_count && random.draw_chance(0.45))) {
    const auto region_count =
        std::max<kv::RegionId>(scenario_.get_site_count().get_value(), scenario_.region_count);
    const std::vector<kv::RegionId> regions =
        scenario_.has_survival()
            ? draw_voter_regions(random, region_count)
            : std::vector<kv::RegionId>(draw_choice<std::size_t>(random, {1, 3}),
                                        1 + random.draw_below(region_count));
    std::string arguments = ", " + format_node_list(topology.epoch, regions.size(), regions);
    co_await call_function("interlock_add_site", std::move(arguments));
    co_return;
  }
  const SiteId site = draw_site_from(random, candidates);
  if (expendable_sites_.contains(site)) co_return co_await destroy_site(site);
  std::string arguments =
      fmt::format(", {}, {}", site, draw_site_from(random, durable_sites - SiteSet{site}));
  co_await call_function("interlock_remove_site", std::move(arguments));
}

Task<> SiteOperator::lose_last_decision(SiteId site) {
  Random& random = context_.random;
  Node* leader = cluster_.find_leader(site);
  if (leader == nullptr) co_return;
  client_.disconnect();
  co_await client_.connect_to_node(*leader);
  std::vector<Statement> batch(1, {last_statements_[random.draw_below(last_statements_.size())]});
  co_await client_.execute_batch(std::move(batch));
  client_.disconnect();
  const Duration duration = 2 * scenario_.max_round_trip + 100ms;
  for (const SiteId other : cluster_.get_topology().get_sites()) {
    if (other == site || random.draw_chance(0.5)) continue;
    cluster_.record_fault(site, other, context_.get_time() + duration);
    for (const Node* source : cluster_.get_site_nodes(site)) {
      for (const Node* target : cluster_.get_site_nodes(other))
        cluster_.get_network().add_fault({source->machine.address, target->machine.address},
                                         {.loss_probability = 1}, 2 * duration);
    }
  }
  co_await context_.sleep_for(duration);
}

Task<> SiteOperator::destroy_site(SiteId site) {
  if (context_.random.draw_chance(0.7)) co_await lose_last_decision(site);
  context_.trace_event("FAULT site {} is destroyed", site);
  cluster_.record_fault(site, site, context_.get_time());
  for (Node* node : cluster_.get_site_nodes(site)) {
    cluster_.stop_node(*node);
    node->machine.disk.has_removal_marker = true;
  }
  while (cluster_.get_topology().get_sites().contains(site)) {
    std::string arguments = fmt::format(", {}", site);
    const bool is_started = co_await call_function("interlock_abandon_site", std::move(arguments));
    if (!is_started) co_await context_.sleep_for(200ms);
    const SiteSet survivors = cluster_.get_topology().get_data_sites() - SiteSet{site};
    if (survivors.size() == 1) accept_rebooted_site(survivors.get_min());
  }
  ++context_.statistics["sites removed by force"];
}

void SiteOperator::accept_rebooted_site(SiteId site) {
  for (Node* node : cluster_.get_site_nodes(site)) {
    if (!node->process ||
        !node->process->get_status().problem.starts_with(kv::no_acceptance_condition))
      continue;
    cluster_.record_fault(site, site, context_.get_time());
    cluster_.stop_node(*node);
    node->machine.requires_acceptance = false;
    cluster_.start_node(*node);
  }
}

Task<> SiteOperator::supervise_change(TimePoint end_time) {
  const std::uint64_t epoch = cluster_.get_topology().epoch;
  const TimePoint cancel_time = context_.random.draw_chance(cancel_probability_)
                                    ? context_.get_time() + context_.draw_duration(5ms, 1500ms)
                                    : TimePoint::max();
  while (cluster_.get_topology().epoch == epoch && context_.get_time() < end_time) {
    if (context_.get_time() >= cancel_time) {
      const bool is_canceled = co_await call_function("interlock_cancel_topology_change", "");
      if (is_canceled) ++context_.statistics["site changes canceled"];
      co_return;
    }
    co_await context_.sleep_for(10ms);
  }
}

Task<bool> SiteOperator::call_function(std::string_view function, std::string arguments) {
  const std::uint64_t epoch = cluster_.get_topology().epoch;
  const std::string query = fmt::format("SELECT {}({}{})", function, epoch, arguments);
  co_await connect_client(client_, SiteSet::from_count(max_site_count) - expendable_sites_);
  const Response response = co_await client_.execute_query(query);
  // A clock that jumps ends the wait for a destroyed site's silence early.
  if (response.error_code == error_code::object_not_in_prerequisite_state ||
      (response.error_message.ends_with("is running, so it is not removed by force") &&
       context_.statistics.contains("fault: clock jump")) ||
      (scenario_.has_upgrade && response.error_code == error_code::feature_not_supported) ||
      is_retryable_abort(response) || is_unknown_outcome(response)) {
    co_return false;
  }
  if (!response.is_success()) {
    throw Violation("unexpected error: \"{}\" received {} {}", query, response.error_code,
                    response.error_message);
  }
  while (cluster_.get_topology().epoch == epoch) co_await context_.sleep_for(5ms);
  co_return true;
}

Task<> SiteOperator::start_added_nodes() {
  const double start_probability = draw_choice(context_.random, {0.1, 1.0});
  for (bool is_last_pass = false; !is_last_pass;) {
    co_await context_.sleep_for(50ms);
    is_last_pass = !is_changing_sites_;
    for (auto& [address, node] : cluster_.get_nodes()) {
      if (!node.has_started && (is_last_pass || context_.random.draw_chance(start_probability)))
        cluster_.start_node(node);
    }
  }
}

}  // namespace interlock::simulation
