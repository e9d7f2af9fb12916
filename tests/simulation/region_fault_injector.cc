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
constexpr std::size_t max_snapshot_count = 8;
constexpr std::array region_fault_names = {
    "destroy region",       "roll back region", "mix region's disks", "crash region",
    "stall region's disks", "pause region",     "isolate region",     "cut region link"};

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

std::vector<Task<>> RegionFaultInjector::create_tasks(TimePoint end_time) {
  take_snapshot();
  std::vector<Task<>> tasks;
  tasks.push_back(inject_faults(end_time));
  tasks.push_back(take_snapshots(end_time));
  tasks.push_back(protection_checker_.check_sites(end_time));
  return tasks;
}

// They are of any moment, also of a takeover, and of each step of a change of the topology.
Task<> RegionFaultInjector::take_snapshots(TimePoint end_time) {
  for (std::uint64_t epoch = 0; context_.get_time() < end_time; co_await context_.sleep_for(20ms)) {
    const std::uint64_t previous_epoch = std::exchange(epoch, cluster_.get_topology().epoch);
    if (context_.random.draw_chance(epoch != previous_epoch ? 0.5 : 0.01)) take_snapshot();
  }
}

void RegionFaultInjector::take_snapshot() {
  if (snapshots_.size() == max_snapshot_count) {
    snapshots_.erase(
        std::next(snapshots_.begin(),
                  static_cast<std::ptrdiff_t>(context_.random.draw_below(max_snapshot_count))));
  }
  Snapshot& snapshot = snapshots_.emplace_back();
  for (const auto& [address, node] : cluster_.get_nodes()) snapshot[address] = node.machine.disk;
}

const RegionFaultInjector::Snapshot& RegionFaultInjector::draw_snapshot() {
  Random& random = context_.random;
  return random.draw_chance(0.6) ? snapshots_.back()
                                 : snapshots_[random.draw_below(snapshots_.size())];
}

void RegionFaultInjector::replace_disk(Node& node, const Snapshot& snapshot) {
  const auto disk = snapshot.find(node.machine.address);
  node.machine.disk = disk != snapshot.end() ? disk->second : Disk();
  replaced_disk_nodes_.insert(node.machine.address);
  protection_checker_.record_replaced_disk();
}

// The faults that replace disks have the most variants, so they get half of the draws.
RegionFaultInjector::Kind RegionFaultInjector::draw_kind() {
  Random& random = context_.random;
  if (can_replace_disks() && random.draw_chance(0.5)) {
    return draw_choice(random, {Kind::destroy, Kind::roll_back, Kind::roll_back, Kind::mix_disks,
                                Kind::mix_disks});
  }
  return draw_choice(random,
                     {Kind::crash, Kind::stall_disks, Kind::pause, Kind::isolate, Kind::cut_link});
}

// Takes a snapshot just before the loss of `region`, and drops some of the messages in between. The
// snapshot may then have every witnessed entry, and the surviving nodes may lack some.
Task<> RegionFaultInjector::lose_last_messages(kv::RegionId region) {
  Random& random = context_.random;
  const auto draw_delay = [&] {
    return from_milliseconds(to_milliseconds(scenario_.max_round_trip) * random.draw_uniform(0, 1));
  };
  take_snapshot();
  co_await context_.sleep_for(draw_delay() / 2);
  const Duration duration = draw_delay();
  for (const SiteId site : cluster_.get_topology().get_sites())
    cluster_.record_fault(site, site, context_.get_time() + duration);
  const bool cuts_wan = random.draw_chance(0.5);
  for (const NodeAddress destination : cluster_.get_topology().list_nodes()) {
    const bool is_remote = cluster_.get_topology().find_node(destination)->region != region;
    if (cuts_wan ? !is_remote : random.draw_chance(0.5)) continue;
    for (const Node* source : list_nodes(region)) {
      cluster_.get_network().add_fault({source->machine.address, destination},
                                       {.loss_probability = 1},
                                       duration + scenario_.max_round_trip);
    }
  }
  co_await context_.sleep_for(duration);
}

Task<> RegionFaultInjector::inject_faults(TimePoint end_time) {
  Random& random = context_.random;
  while (true) {
    co_await context_.sleep_for(context_.draw_duration(1ms, 3s));
    while (context_.get_time() < end_time && !are_sites_protected()) {
      if (scenario_.has_standby) co_await fail_back(end_time);
      co_await context_.sleep_for(20ms);
    }
    if (context_.get_time() >= end_time) co_return;

    const Kind kind = draw_kind();
    const kv::RegionId region = 1 + random.draw_below(scenario_.region_count);
    if (kind <= Kind::mix_disks && random.draw_chance(0.8)) co_await lose_last_messages(region);
    const bool restarts_others =
        scenario_.has_standby && kind <= Kind::mix_disks && random.draw_chance(0.6);
    const bool restarts_voters = restarts_others && random.draw_chance(0.5);
    const Duration timeout = restarts_voters ? max_cluster_restart_duration : max_takeover_duration;
    const Duration duration =
        random.draw_chance(0.3) ? timeout + 1s : context_.draw_duration(10ms, 5s);
    const TimePoint start_time = context_.get_time();
    inject_fault(kind, region, duration);
    if (restarts_others) restart_other_nodes(region, restarts_voters);
    if (!has_other_faults(scenario_) && kind != Kind::cut_link) {
      const bool may_block = kind <= Kind::mix_disks;  // Their return need not end the outage.
      co_await check_service(region, start_time + (may_block ? timeout + 1s : duration), timeout);
    }
    const TimePoint wait_end_time = start_time + std::max(duration, max_protection_age);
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
  const kv::Topology& topology = cluster_.get_topology();
  // Another fault may cut a witness off, which would be the loss of a second region.
  if (scenario_.has_standby) {
    return scenario_.fault_kinds.empty() && !scenario_.has_upgrade &&
           topology.find_changing_site() == 0;
  }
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
  const Snapshot& snapshot = draw_snapshot();
  for (Node* node : list_nodes(region)) {
    if (!node->process || node->process->is_paused()) continue;
    if (kind == Kind::stall_disks) {
      node->machine.disk_stall_end_time = end_time;
    } else if (kind == Kind::pause) {
      node->pause_end_time = end_time;
      node->pause_duration += duration;
      node->process->pause_until(end_time);
    } else if (kind != Kind::mix_disks) {
      crash_node(*node, duration);
      if (kind != Kind::crash) replace_disk(*node, kind == Kind::destroy ? Snapshot() : snapshot);
    } else if (context_.random.draw_chance(0.7)) {
      crash_node(*node, context_.draw_duration(1ms, duration));
      if (context_.random.draw_chance(0.9))
        replace_disk(*node, context_.random.draw_chance(0.2) ? Snapshot() : draw_snapshot());
    }
  }
}

void RegionFaultInjector::crash_node(Node& node, Duration duration) {
  cluster_.stop_node(node);
  context_.loop.schedule_task(duration, [this, &node] { cluster_.start_node(node); });
}

// Restarts the standby nodes or all nodes, with their disks.
void RegionFaultInjector::restart_other_nodes(kv::RegionId lost_region, bool restarts_voters) {
  const char* name = restarts_voters ? "restarts of the cluster" : "restarts of standbys";
  context_.trace_event("FAULT {}", name);
  ++context_.statistics[fmt::format("{} at a region's loss", name)];
  for (Node* node : list_nodes(lost_region, /*is_inside=*/false)) {
    if (node->process && (restarts_voters || node->process->get_status().is_standby))
      crash_node(*node, context_.draw_duration(1ms, 1s));
  }
  if (!restarts_voters) return;
  for (const SiteId site : cluster_.get_topology().get_sites())
    cluster_.record_fault(site, site, context_.get_time() + max_takeover_duration + 1s);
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
