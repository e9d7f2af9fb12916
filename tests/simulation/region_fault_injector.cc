#include "simulation/region_fault_injector.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/error_codes.h"
#include "kv/survival.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr Duration max_takeover_duration = 10s;
constexpr Duration max_cluster_restart_duration = 20s;  // The sites resume before the takeover.
constexpr Duration max_protection_age = 1500ms;         // A leader notices a silent node within it.
constexpr std::array region_fault_names = {"destroy region", "roll back region", "crash region",
                                           "pause region",   "isolate region",   "cut region link"};

// Each of these may take a site's protection away at any time.
bool has_other_faults(const Scenario& scenario) {
  return !scenario.fault_kinds.empty() || scenario.has_node_changes || scenario.has_upgrade;
}

}  // namespace

RegionFaultInjector::RegionFaultInjector(Context& context, const Scenario& scenario,
                                         Cluster& cluster)
    : context_(context),
      scenario_(scenario),
      cluster_(cluster),
      client_(context, cluster, 1, "region probe") {}

Task<> RegionFaultInjector::inject_faults(TimePoint end_time) {
  Random& random = context_.random;
  while (true) {
    for (const auto& [address, node] : cluster_.get_nodes()) {
      if (!old_disks_.contains(address) || random.draw_chance(0.3))
        old_disks_[address] = node.machine.disk;
    }
    co_await context_.sleep_for(context_.draw_duration(1ms, 3s));
    while (context_.get_time() < end_time && !are_sites_protected()) {
      if (scenario_.has_standby) co_await fail_back(end_time);
      co_await context_.sleep_for(20ms);
    }
    if (context_.get_time() >= end_time) co_return;

    auto kind = static_cast<Kind>(random.draw_below(region_fault_names.size()));
    if (kind <= Kind::roll_back && !can_replace_disks()) kind = Kind::isolate;
    const kv::RegionId region = 1 + random.draw_below(scenario_.region_count);
    const Duration duration =
        random.draw_chance(0.3) ? max_takeover_duration + 1s : context_.draw_duration(10ms, 5s);
    const TimePoint fault_end_time = context_.get_time() + duration;
    const TimePoint wait_end_time = context_.get_time() + std::max(duration, max_protection_age);
    inject_fault(kind, region, duration);
    if (scenario_.has_standby && kind <= Kind::roll_back)
      co_await restart_other_nodes(region, fault_end_time);
    if (!has_other_faults(scenario_) && kind != Kind::cut_link)
      co_await check_service(region, fault_end_time, max_takeover_duration);
    co_await context_.sleep_for(std::max<Duration>(wait_end_time - context_.get_time(), 0s));
  }
}

bool RegionFaultInjector::have_sites_returned() {
  const kv::Topology& topology = cluster_.get_topology();
  return std::ranges::all_of(topology.get_sites(), [&](SiteId id) {
    const kv::Topology::Site& site = topology.get_site(id);
    const Node* leader = cluster_.find_leader(id);
    return leader != nullptr &&
           topology.find_node(leader->machine.address)->region == kv::get_home_region(site) &&
           leader->process->get_status().is_protected ==
               (kv::find_critical_region(site, site.get_target_voters()) == 0);
  });
}

Task<> RegionFaultInjector::fail_back(TimePoint end_time) {
  for (; context_.get_time() < end_time && !are_sites_protected();
       co_await context_.sleep_for(300ms)) {
    const kv::Topology topology = cluster_.get_topology();
    if (topology.survival != kv::Survival::standby || topology.find_changing_site() != 0 ||
        std::ranges::any_of(topology.get_sites(), [&](SiteId id) {
          const kv::Topology::Site& site = topology.get_site(id);
          return kv::get_regions(site, site.get_target_voters()).size() == 1;
        }))
      co_return;
    const std::string problem_query =
        "SELECT site, problem FROM interlock_survival";  // For traces.
    co_await client_.execute_query(problem_query);
    for (const SiteId site : topology.get_sites()) {
      const Node* leader = cluster_.find_leader(site);
      const kv::RegionId region = scenario_.node_regions[site - 1].front();
      // The leader may have been added since `topology` was copied.
      if (leader == nullptr ||
          cluster_.get_topology().find_node(leader->machine.address)->region == region ||
          context_.get_time() < next_move_times_[site])
        continue;
      const std::string query = fmt::format("SELECT interlock_move_site({}, {}, {})",
                                            cluster_.get_topology().epoch, site, region);
      client_.disconnect();
      const Response response = co_await client_.execute_query(query);
      if (!response.is_success()) continue;
      ++context_.statistics["failbacks"];
      next_move_times_[site] = context_.get_time() + 5s;
      cluster_.record_fault(site, site, context_.get_time());
    }
  }
}

bool RegionFaultInjector::are_sites_protected() {
  return std::ranges::all_of(cluster_.get_topology().get_sites(), [this](SiteId site) {
    const Node* leader = cluster_.find_leader(site);
    return leader != nullptr && leader->process->get_status().is_protected;
  });
}

// Other faults can delay a leader's report for any time, and change the voters meanwhile.
bool RegionFaultInjector::can_replace_disks() {
  if (!has_other_faults(scenario_)) return true;
  // A site that restarts whole needs every other, so that would be a second loss.
  if (scenario_.has_standby) return false;
  const kv::Topology& topology = cluster_.get_topology();
  std::erase_if(replaced_disk_nodes_, [&](NodeAddress address) {
    const Node& node = cluster_.get_nodes().at(address);
    return topology.is_removed(address) ||
           (node.process && node.process->get_status().raft.is_caught_up);
  });
  return replaced_disk_nodes_.empty() && topology.find_changing_site() == 0 &&
         std::ranges::all_of(topology.get_sites(), [&](SiteId id) {
           const kv::Topology::Site& site = topology.get_site(id);
           return kv::find_critical_region(site, site.get_target_voters()) == 0;
         });
}

std::vector<Node*> RegionFaultInjector::list_nodes(kv::RegionId region, bool is_inside) {
  std::vector<Node*> nodes;
  for (const NodeAddress address : cluster_.get_topology().list_nodes()) {
    if ((cluster_.get_topology().find_node(address)->region == region) == is_inside)
      nodes.push_back(&cluster_.get_nodes().at(address));
  }
  return nodes;
}

void RegionFaultInjector::inject_fault(Kind kind, kv::RegionId region, Duration duration) {
  const char* name = region_fault_names.at(static_cast<std::size_t>(kind));
  const TimePoint end_time = context_.get_time() + duration;
  context_.trace_event("FAULT {} {}: {} ms", name, region, to_milliseconds(duration));
  ++context_.statistics[fmt::format("fault: {}", name)];
  for (const SiteId site : cluster_.get_topology().get_sites())
    cluster_.record_fault(site, site, end_time);

  if (kind == Kind::isolate)
    return cut_links(list_nodes(region), list_nodes(region, /*is_inside=*/false), duration);
  if (kind == Kind::cut_link)
    return cut_links(list_nodes(region), list_nodes(region % scenario_.region_count + 1), duration);
  for (Node* node : list_nodes(region)) {
    if (!node->process || node->process->is_paused()) continue;
    if (kind == Kind::pause) {
      node->pause_end_time = end_time;
      node->pause_duration += duration;
      node->process->pause_until(end_time);
      continue;
    }
    crash_node(*node, duration);
    if (kind == Kind::crash) continue;
    node->machine.disk = kind == Kind::destroy ? Disk() : old_disks_[node->machine.address];
    replaced_disk_nodes_.insert(node->machine.address);
  }
}

void RegionFaultInjector::crash_node(Node& node, Duration duration) {
  cluster_.stop_node(node);
  context_.loop.schedule_task(duration, [this, &node] { cluster_.start_node(node); });
}

// Restarts no node, the standby nodes or all nodes, with their disks. In the last case the sites
// wait for the nodes of `lost_region`, which start at `return_time`.
Task<> RegionFaultInjector::restart_other_nodes(kv::RegionId lost_region, TimePoint return_time) {
  if (context_.random.draw_chance(0.4)) co_return;
  const bool restarts_voters = context_.random.draw_chance(0.5);
  const char* name = restarts_voters ? "restarts of the cluster" : "restarts of standbys";
  context_.trace_event("FAULT {}", name);
  ++context_.statistics[fmt::format("{} at a region's loss", name)];
  for (Node* node : list_nodes(lost_region, /*is_inside=*/false)) {
    if (restarts_voters || node->process->get_status().is_standby)
      crash_node(*node, context_.draw_duration(1ms, 1s));
  }
  if (!restarts_voters) co_return;
  const TimePoint start_time = std::max(return_time, context_.get_time() + 1s);
  for (const SiteId site : cluster_.get_topology().get_sites())
    cluster_.record_fault(site, site, start_time + max_takeover_duration);
  co_await context_.sleep_for(start_time - context_.get_time());
  co_await check_service(lost_region, start_time + max_cluster_restart_duration + 1s,
                         max_cluster_restart_duration);
}

void RegionFaultInjector::cut_links(std::vector<Node*> first, std::vector<Node*> second,
                                    Duration duration) {
  Random& random = context_.random;
  const LinkFault fault = random.draw_chance(0.5)
                              ? LinkFault{.loss_probability = 1}
                              : LinkFault{.hold_until = context_.get_time() + duration};
  const bool is_one_way = random.draw_chance(0.5);
  const bool is_inbound = random.draw_chance(0.5);
  context_.trace_event("one_way={} inbound={} loss={}", is_one_way, is_inbound,
                       fault.loss_probability);
  if (is_one_way) ++context_.statistics["one-way cuts of regions"];
  if (is_inbound) std::swap(first, second);
  for (const Node* source : first) {
    for (const Node* destination : second) {
      const Network::Link link{source->machine.address, destination->machine.address};
      cluster_.get_network().add_fault(link, fault, duration);
      if (!is_one_way) cluster_.get_network().add_fault({link.second, link.first}, fault, duration);
    }
  }
}

// Each attempt uses a new connection to any node outside `lost_region`.
Task<> RegionFaultInjector::check_service(kv::RegionId lost_region, TimePoint end_time,
                                          Duration timeout) {
  const TimePoint start_time = context_.get_time();
  const std::vector<Node*> nodes = list_nodes(lost_region, /*is_inside=*/false);
  for (const bool is_schema_change : {false, true}) {
    for (bool has_committed = false; !has_committed;) {
      if (context_.get_time() >= end_time) co_return;
      std::vector<std::string> rows;
      for (const SiteId site : cluster_.get_topology().get_sites())
        rows.push_back(fmt::format("({}, {})", site, ++probe_count_));
      const std::string query =
          is_schema_change ? fmt::format("CREATE TABLE region_probe_{} (id integer)", probe_count_)
                           : fmt::format("INSERT INTO probes VALUES {}", fmt::join(rows, ", "));
      client_.disconnect();
      co_await client_.connect_to_node(*nodes[context_.random.draw_below(nodes.size())]);
      Response response;
      if (client_.is_connected()) response = co_await client_.execute_query(query);
      has_committed = client_.is_connected() && response.is_success();
      const Duration elapsed = context_.get_time() - start_time;
      // Other clients' schema changes compete with that of the probe.
      if (!is_schema_change && elapsed > timeout) {
        throw Violation("late takeover: \"{}\" gave \"{} {}\" {} ms after the loss of region {}",
                        query, response.error_code, response.error_message,
                        to_milliseconds(elapsed), lost_region);
      }
      if (!has_committed) co_await context_.sleep_for(100ms);
    }
    if (context_.get_time() >= end_time) co_return;
    ++context_.statistics[is_schema_change
                              ? "schema changes without a region"
                              : fmt::format("takeovers within {} s",
                                            (context_.get_time() - start_time) / 2s * 2 + 2)];
  }
}

}  // namespace interlock::simulation
