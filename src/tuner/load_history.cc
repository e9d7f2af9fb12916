#include "tuner/load_history.h"

namespace interlock::tuner {
namespace {

// What a transaction's work at its home site counts for, in rounds to other sites.
constexpr double home_round_count = 0.1;

}  // namespace

LoadTotals& LoadTotals::operator+=(const LoadTotals& other) {
  seconds += other.seconds;
  commits += other.commits;
  lock_timeouts += other.lock_timeouts;
  committed_rounds += other.committed_rounds;
  in_flight_seconds += other.in_flight_seconds;
  backlog_seconds += other.backlog_seconds;
  queued_seconds += other.queued_seconds;
  age_seconds += other.age_seconds;
  return *this;
}

LoadTotals sum_loads(const SiteLoads& loads) {
  LoadTotals sum;
  for (const auto& [site, totals] : loads) sum += totals;
  return sum;
}

double count_in_flight(const SiteLoads& loads) {
  double count = 0;
  for (const auto& [site, totals] : loads) count += totals.in_flight_seconds / totals.seconds;
  return count;
}

void LoadHistory::add_window(TimePoint now, SiteId site, const proto::WindowCounts& counts) {
  const auto commits = static_cast<double>(counts.commits());
  const auto remote_rounds = static_cast<double>(counts.committed_rounds());
  windows_.push_back({now,
                      site,
                      {.seconds = counts.seconds(),
                       .commits = commits,
                       .lock_timeouts = static_cast<double>(counts.lock_timeouts()),
                       .committed_rounds = remote_rounds + home_round_count * commits,
                       .in_flight_seconds = counts.in_flight_seconds(),
                       .backlog_seconds = counts.backlog_seconds(),
                       .queued_seconds = counts.queued_seconds(),
                       .age_seconds = counts.age_seconds()}});
  while (windows_.front().end_time < now - max_window_age) windows_.pop_front();
}

SiteLoads LoadHistory::sum_windows(TimePoint begin, TimePoint end,
                                   std::optional<SiteId> only_site) const {
  SiteLoads loads;
  for (const auto& [end_time, site, totals] : windows_) {
    if (end_time > begin && end_time <= end && only_site.value_or(site) == site) {
      loads[site] += totals;
    }
  }
  std::erase_if(loads, [](const auto& entry) { return entry.second.in_flight_seconds <= 0; });
  return loads;
}

}  // namespace interlock::tuner
