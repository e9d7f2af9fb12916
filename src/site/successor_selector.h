#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/id_set.h"
#include "base/ids.h"
#include "base/time.h"
#include "proto/health.pb.h"

namespace interlock::site {

// Returns the sites with any of whose nodes the sender of `report` has a two-way link.
inline std::uint64_t get_linked_sites(const proto::NodeReport& report) {
  return report.linked_sites() | report.connected_sites();
}

struct Successor {
  enum class Cause {
    connections,
    speed,  // A slow disk or lossy links.
    home_region,
  };

  NodeId node;
  Cause cause;
  std::string reason;  // For the log.
};

// Decides when a leader that still has its majority should hand over, and to whom. It only
// compares: a follower must be clearly better than the leader, for a while, and no worse in a more
// important respect. So leadership stays where it is when all of a site's nodes are equally
// impaired. A leader outside the site's home region also hands over to a node there that is no
// worse. It exists for one term. See docs/partial_failures.md.
class SuccessorSelector {
 public:
  explicit SuccessorSelector(NodeAddress leader) : leader_(leader) {}

  // For a site in several regions. `round_trip_time` is the leader's to its farthest follower.
  void set_regions(NodeSet home_nodes, Duration round_trip_time) {
    home_nodes_ = home_nodes;
    round_trip_time_ = round_trip_time;
  }

  // Call it every 100 ms. `reports` has the latest report of each node from node 1, the leader's
  // included, or null for a node that is not heard or not one of `voters`. `sync_duration` is the
  // leader's latest.
  std::optional<Successor> select_successor(std::span<const proto::NodeReport* const> reports,
                                            NodeSet voters, Duration sync_duration, TimePoint now);

  // True while a link of the leader is lossy.
  bool needs_probes() const { return loss_start_time_.has_value(); }

 private:
  struct Candidate {
    // Since when it has been connected to more sites than the leader.
    std::optional<TimePoint> advantage_start_time;
    // Since when it has been in the home region, and no worse than the leader.
    std::optional<TimePoint> parity_start_time;
  };
  using Reports = std::span<const proto::NodeReport* const>;

  bool is_eligible(NodeId node, Reports reports) const;
  bool has_better_connections(NodeId node, Reports reports, TimePoint now);
  bool is_ready_at_home(NodeId node, Reports reports, TimePoint now);
  void update_disk_score(Reports reports, Duration sync_duration);
  bool has_lossy_link(NodeId node, Reports reports) const;
  bool has_better_links(NodeId node, Reports reports) const;

  NodeAddress leader_;
  NodeSet voters_;
  NodeSet home_nodes_;
  Duration round_trip_time_{};
  std::vector<Candidate> candidates_;  // From node 1.
  int slow_disk_score_ = 0;
  std::optional<TimePoint> loss_start_time_;
  // The leader's commit index at two recent times. A candidate must have reached the older one.
  std::uint64_t older_commit_index_ = 0;
  std::uint64_t newer_commit_index_ = 0;
  TimePoint next_commit_sample_time_;
};

}  // namespace interlock::site
