#include "site/successor_selector.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <tuple>
#include <utility>

#include "raft/configuration.h"
#include "txn/protocol.h"

namespace interlock::site {
namespace {

// Longer than the time by which two nodes differ in noticing that a whole site is cut off or back.
constexpr Duration connection_advantage_duration = 1s;
// If only the link between two leaders is cut, one move is enough. The lower site waits for it.
constexpr Duration lower_site_delay = 1s;

// A node that has just returned may fail again, and each move aborts the running transactions.
constexpr Duration home_parity_duration = 2s;

// A slow sample adds 1 to the score, and any other subtracts 2.
constexpr int max_slow_disk_score = 20;

// Until then, the followers' samples predate the loss.
constexpr Duration min_loss_duration = 1500ms;
// With 12 expected losses, an equally lossy follower shows at most 2 once in 2,000 comparisons.
constexpr float min_expected_loss_count = 12;
constexpr float min_loss_ratio = 5;

constexpr Duration commit_sample_interval = 500ms;

bool is_much_slower(Duration sync_duration, Duration other) {
  return sync_duration > 3 * other + 5ms;
}

Duration get_mean_sync(const proto::NodeReport& report) { return Duration(report.mean_sync_us()); }

int count_sites(const proto::NodeReport& report) { return std::popcount(report.connected_sites()); }

// A link to a site's follower counts after those to leaders: if its leader is cut off too, one of
// the two sites must move first, and the other then finds a leader that its followers reach.
std::pair<int, int> rank_connections(const proto::NodeReport& report) {
  return {count_sites(report), std::popcount(get_linked_sites(report))};
}

// Returns 0 unless the link is lossy.
float get_loss_rate(const proto::LinkLoss& link) {
  return link.is_lossy() ? link.retransmitted_count() / link.sent_count() : 0;
}

}  // namespace

std::optional<Successor> SuccessorSelector::select_successor(Reports reports, NodeSet voters,
                                                             Duration sync_duration,
                                                             TimePoint now) {
  const proto::NodeReport& own = *reports[leader_.node - 1];
  voters_ = voters;
  candidates_.resize(reports.size());
  if (now >= next_commit_sample_time_) {
    next_commit_sample_time_ = now + commit_sample_interval;
    older_commit_index_ = std::exchange(newer_commit_index_, own.commit_index());
  }
  update_disk_score(reports, sync_duration);
  const bool is_lossy = has_lossy_link(leader_.node, reports);
  loss_start_time_ = is_lossy ? std::optional(loss_start_time_.value_or(now)) : std::nullopt;

  std::optional<Successor> best;
  const auto get_rank = [&](NodeId node) {
    const proto::NodeReport& report = *reports[node - 1];
    return std::tuple(rank_connections(report), !has_lossy_link(node, reports),
                      home_nodes_.contains(node), -get_mean_sync(report));
  };
  for (NodeId node = 1; node <= reports.size(); ++node) {
    if (node == leader_.node) continue;
    const bool is_better_connected = has_better_connections(node, reports, now);
    const bool is_ready = is_ready_at_home(node, reports, now);
    if (!is_eligible(node, reports) || (best && get_rank(node) <= get_rank(best->node))) continue;
    const proto::NodeReport& report = *reports[node - 1];
    if (is_better_connected) {
      best = {node, Successor::Cause::connections,
              count_sites(report) > count_sites(own)
                  ? fmt::format("it reaches {} other sites, and this node reaches {}",
                                count_sites(report), count_sites(own))
                  : "it reaches the followers of a site of which this node reaches no node"};
    } else if (report.is_held_down() || count_sites(report) < count_sites(own)) {
      continue;
    } else if (slow_disk_score_ == max_slow_disk_score &&
               (is_lossy || !has_lossy_link(node, reports))) {
      best = {
          node, Successor::Cause::speed,
          fmt::format("its log syncs in {:.1f} ms, and this node's in {:.1f} ms",
                      to_milliseconds(get_mean_sync(report)), to_milliseconds(get_mean_sync(own)))};
    } else if (loss_start_time_ && now - *loss_start_time_ >= min_loss_duration &&
               has_better_links(node, reports) &&
               !is_much_slower(get_mean_sync(report), get_mean_sync(own))) {
      best = {node, Successor::Cause::speed,
              "this node's links lose packets, and its links do not"};
    } else if (is_ready) {
      best = {node, Successor::Cause::home_region, "it is in the site's home region"};
    }
  }
  return best;
}

// It has caught up, and could hold a majority.
bool SuccessorSelector::is_eligible(NodeId node, Reports reports) const {
  const proto::NodeReport* report = reports[node - 1];
  return report != nullptr && report->commit_index() > 0 &&
         report->commit_index() >= older_commit_index_ &&
         raft::has_majority(NodeSet::from_mask(report->heard_nodes()), voters_);
}

bool SuccessorSelector::has_better_connections(NodeId node, Reports reports, TimePoint now) {
  const proto::NodeReport& own = *reports[leader_.node - 1];
  const proto::NodeReport* report = reports[node - 1];
  std::optional<TimePoint>& start_time = candidates_[node - 1].advantage_start_time;
  if (report == nullptr || rank_connections(*report) <= rank_connections(own)) {
    start_time.reset();
    return false;
  }
  if (!start_time) start_time = now;
  const txn::SiteMask gained_sites = get_linked_sites(*report) & ~own.connected_sites();
  const bool is_lower_site =
      std::has_single_bit(gained_sites) && gained_sites > txn::get_site_bit(leader_.site);
  return now - *start_time >=
         connection_advantage_duration + (is_lower_site ? lower_site_delay : 0s);
}

// No other rule would move leadership away from `node` again.
bool SuccessorSelector::is_ready_at_home(NodeId node, Reports reports, TimePoint now) {
  const proto::NodeReport& own = *reports[leader_.node - 1];
  const proto::NodeReport* report = reports[node - 1];
  std::optional<TimePoint>& start_time = candidates_[node - 1].parity_start_time;
  const auto is_heard_by = [node](const proto::NodeReport* other) {
    return other == nullptr || NodeSet::from_mask(other->heard_nodes()).contains(node);
  };
  const bool has_parity =
      home_nodes_.contains(node) && !home_nodes_.contains(leader_.node) &&
      is_eligible(node, reports) && std::ranges::all_of(reports, is_heard_by) &&
      rank_connections(*report) >= rank_connections(own) &&
      !is_much_slower(get_mean_sync(*report) - round_trip_time_, get_mean_sync(own)) &&
      (loss_start_time_ || !has_lossy_link(node, reports));
  start_time = has_parity ? std::optional(start_time.value_or(now)) : std::nullopt;
  return start_time && now - *start_time >= home_parity_duration;
}

// A commit needs a majority's disks, so a move gains only if a majority of faster ones remains.
void SuccessorSelector::update_disk_score(Reports reports, Duration sync_duration) {
  // The leader's sync runs in parallel with the round trip to its followers.
  const Duration own =
      std::min(sync_duration, get_mean_sync(*reports[leader_.node - 1])) - round_trip_time_;
  const auto faster_count = std::ranges::count_if(reports, [&](const proto::NodeReport* report) {
    return report != nullptr && report->commit_index() > 0 &&
           is_much_slower(own, get_mean_sync(*report));
  });
  const bool is_slow = std::cmp_greater(2 * faster_count, voters_.size());
  slow_disk_score_ = std::clamp(slow_disk_score_ + (is_slow ? 1 : -2), 0, max_slow_disk_score);
}

// For the leader, loss in either direction counts. For a follower, its links to the leader do not.
bool SuccessorSelector::has_lossy_link(NodeId node, Reports reports) const {
  const proto::NodeReport& report = *reports[node - 1];
  for (NodeId other = 1; other <= reports.size(); ++other) {
    if (other == leader_.node || reports[other - 1] == nullptr) continue;
    if (report.node_links(other - 1).is_lossy() ||
        reports[other - 1]->node_links(node - 1).is_lossy())
      return true;
  }
  return std::ranges::any_of(report.site_links(), &proto::LinkLoss::is_lossy);
}

// Compares the losses of `node` with those that it would have had at the leader's rate for each of
// the same destinations. So a lossy destination, or a lossy WAN, counts against both.
bool SuccessorSelector::has_better_links(NodeId node, Reports reports) const {
  const proto::NodeReport& own = *reports[leader_.node - 1];
  const proto::NodeReport& report = *reports[node - 1];
  float expected_count = 0;
  float observed_count = 0;
  const auto add_link = [&](const proto::LinkLoss& link, float leader_loss_rate) {
    expected_count += link.sent_count() * leader_loss_rate;
    observed_count += link.retransmitted_count();
  };
  for (NodeId other = 1; other <= reports.size(); ++other) {
    const proto::NodeReport* peer = reports[other - 1];
    if (other == leader_.node || other == node || peer == nullptr) continue;
    add_link(report.node_links(other - 1), get_loss_rate(own.node_links(other - 1)));
    add_link(peer->node_links(node - 1), get_loss_rate(peer->node_links(leader_.node - 1)));
  }
  for (int index = 0; index < own.site_links_size(); ++index) {
    add_link(report.site_links(index), get_loss_rate(own.site_links(index)));
  }
  return expected_count >= min_expected_loss_count &&
         observed_count * min_loss_ratio <= expected_count;
}

}  // namespace interlock::site
