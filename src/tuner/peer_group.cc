#include "tuner/peer_group.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace interlock::tuner {
namespace {

constexpr double min_timeouts_per_commit = 0.001;
constexpr double max_round_ratio = 1.5;

// A site without commits is similar to every other.
bool have_similar_transactions(const LoadTotals& first, const LoadTotals& second) {
  if (first.commits == 0 || second.commits == 0) return true;
  const double ratio =
      first.committed_rounds / first.commits / (second.committed_rounds / second.commits);
  return std::abs(std::log(ratio)) < std::log(max_round_ratio);
}

}  // namespace

bool has_lock_timeouts(const SiteLoads& loads, SiteId site) {
  return loads.contains(site) &&
         loads.at(site).get_timeouts_per_commit() >= min_timeouts_per_commit;
}

PeerGroup find_peer_group(SiteId site, const SiteLoads& loads,
                          const std::map<SiteId, proto::TunerReport>& reports) {
  PeerGroup group;
  const auto is_eligible = [&](SiteId peer) {
    return has_lock_timeouts(loads, peer) && reports.contains(peer) &&
           !reports.at(peer).timeouts_ms().empty();
  };
  if (!is_eligible(site)) return group;
  std::vector<TimeoutsMs> tables;
  for (const auto& [peer, load] : loads) {
    if (!is_eligible(peer) || !have_similar_transactions(load, loads.at(site))) continue;
    group.sites.insert(peer);
    group.load += load;
    const proto::TunerReport& report = reports.at(peer);
    if (report.last_applied_trial() < group.last_applied_trial) continue;
    if (report.last_applied_trial() > group.last_applied_trial) tables.clear();
    group.last_applied_trial = report.last_applied_trial();
    tables.push_back(make_table(report.timeouts_ms()));
  }
  for (std::size_t index = 0; index < timeout_table_size; ++index) {
    std::ranges::sort(tables, {}, [index](const TimeoutsMs& table) { return table[index]; });
    group.table[index] = tables[(tables.size() - 1) / 2][index];
  }
  return group;
}

}  // namespace interlock::tuner
