#include "simulation/log_loss_injector.h"

#include <algorithm>
#include <utility>

namespace interlock::simulation {
namespace {

constexpr Duration disk_copy_interval = 100ms;

bool is_caught_up(const Node* node) {
  return node->process && !node->process->get_status().raft.is_recovering;
}

}  // namespace

LogLossInjector::LogLossInjector(Context& context, const Scenario& scenario, Cluster& cluster,
                                 std::function<void(SiteId)> on_loss)
    : context_(context), scenario_(scenario), cluster_(cluster), on_loss_(std::move(on_loss)) {
  if (context.random.draw_chance(0.8))
    intact_site_ = 1 + context.random.draw_below(scenario.get_site_count());
}

Task<> LogLossInjector::inject_losses(TimePoint end_time) {
  Random& random = context_.random;
  const SiteId site_count = scenario_.get_site_count();
  const double mean_loss_count = draw_choice(random, {1.0, 2.0, 4.0});
  const double loss_probability = mean_loss_count * to_milliseconds(disk_copy_interval) /
                                  to_milliseconds(scenario_.load_duration);
  const double repeat_probability = draw_choice(random, {0.0, 0.02, 0.1});
  while (!end_forced_elections() || context_.get_time() < end_time) {
    copy_disks();
    co_await context_.sleep_for(
        context_.draw_duration(disk_copy_interval / 2, disk_copy_interval * 3 / 2));
    const bool is_recovering = std::ranges::any_of(cluster_.get_nodes(), [](const auto& entry) {
      return entry.second.process && !entry.second.process->get_status().recovery.empty();
    });
    if (context_.get_time() >= end_time ||
        !random.draw_chance(loss_probability + (is_recovering ? repeat_probability : 0)))
      continue;
    if (is_recovering) ++context_.statistics["losses during a recovery"];
    do {
      lose_log(1 + random.draw_below(site_count));
    } while (random.draw_chance(intact_site_ ? 0.3 : 0.7));
  }
}

void LogLossInjector::copy_disks() {
  for (SiteId site = 1; site <= scenario_.get_site_count(); ++site) {
    Node* leader = cluster_.find_leader(site);
    std::vector<DiskCopy>& copies = copies_[site];
    if (site != intact_site_ && leader != nullptr &&
        (copies.empty() || context_.random.draw_chance(0.2)))
      copies.push_back({leader, leader->machine.disk});
  }
}

void LogLossInjector::lose_log(SiteId site) {
  Random& random = context_.random;
  const std::vector<Node*> nodes = cluster_.get_site_nodes(site);
  std::vector<DiskCopy>& copies = copies_[site];
  // A node that has crashed has its restart scheduled.
  if (copies.empty() || forced_nodes_.contains(site) || !std::ranges::all_of(nodes, is_caught_up))
    return;
  const std::size_t max_age = draw_choice<std::size_t>(random, {1, 3, 10, copies.size()});
  copies.resize(copies.size() - random.draw_below(std::min(max_age, copies.size())));
  const DiskCopy& copy = copies.back();
  context_.trace_event("FAULT lost log: site {} continues from an earlier disk of {}", site,
                       copy.node->machine.address);
  ++context_.statistics["forced recoveries"];

  // The other sites refuse a term that is not above those which they have heard of.
  Term term = 0;
  for (Node* node : nodes) {
    term = std::max(term, node->process->get_status().raft.term);
    node->process.reset();
    node->machine.disk = {};
  }
  copy.node->machine.disk = copy.disk;
  copy.node->machine.disk.log.hard_state.term = term;
  copy.node->machine.is_recovery_forced = true;
  forced_nodes_[site] = copy.node;
  cluster_.forget_site_history(site);
  on_loss_(site);

  // No message of the former processes reaches the new ones, as none would over TCP.
  const TimePoint now = context_.get_time();
  const Duration downtime = std::max(cluster_.get_network().get_quiet_time(), now) - now +
                            context_.draw_duration(300ms, 1500ms);
  context_.loop.schedule_task(downtime, [this, nodes] {
    for (Node* node : nodes) cluster_.start_node(*node);
  });
}

bool LogLossInjector::end_forced_elections() {
  std::erase_if(forced_nodes_, [this](const auto& entry) {
    const auto& [site, node] = entry;
    // The node may crash before its election.
    node->machine.is_recovery_forced =
        cluster_.find_leader(site) == nullptr ||
        !std::ranges::all_of(cluster_.get_site_nodes(site), is_caught_up);
    return !node->machine.is_recovery_forced;
  });
  return forced_nodes_.empty();
}

}  // namespace interlock::simulation
