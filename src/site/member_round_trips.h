#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/id_set.h"
#include "base/time.h"
#include "kv/topology.h"
#include "proto/health.pb.h"

namespace interlock::site {

// Measures a node's round trips to the nodes of its site in other regions, by echoing the times in
// their reports. The estimates affect only timeouts, never correctness.
class MemberRoundTrips {
 public:
  explicit MemberRoundTrips(NodeId own_node) : own_node_(own_node) {}

  void set_remote_nodes(NodeSet nodes) {
    remote_nodes_ = nodes;
    update_maximum();
  }

  void stamp_report(TimePoint now, proto::NodeReport& report) const {
    report.set_send_time_us(remote_nodes_.empty() ? 0 : now.time_since_epoch().count());
    report.clear_echo_times_us();
    for (const NodeId node : NodeSet::from_count(remote_nodes_.get_max())) {
      const std::optional<Duration>& offset = members_[node].clock_offset;
      report.add_echo_times_us(offset ? (now.time_since_epoch() + *offset).count() : 0);
    }
  }

  void record_report(NodeId source, TimePoint now, const proto::NodeReport& report) {
    if (!remote_nodes_.contains(source) || report.send_time_us() == 0) return;
    Member& member = members_[source];
    member.clock_offset = Duration(report.send_time_us()) - now.time_since_epoch();
    if (std::cmp_less(report.echo_times_us_size(), own_node_.get_value())) return;
    const Duration echo_time(report.echo_times_us(own_node_ - 1));
    const Duration sample = now.time_since_epoch() - echo_time;
    if (echo_time == 0us || sample < 0us || sample > max_sample) return;
    member.estimate = std::min(sample, member.estimate.value_or(sample) + max_increase_per_sample);
    update_maximum();
  }

  // Returns 0 if no node is remote, or none has been measured.
  Duration get_maximum() const { return maximum_; }

 private:
  // A longer sample comes from a pause or a clock jump.
  static constexpr Duration max_sample = 1s;
  // Queueing only ever adds to a sample, so an estimate falls at once and rises slowly.
  static constexpr Duration max_increase_per_sample = 10ms;

  struct Member {
    std::optional<Duration> clock_offset;  // Its last send time minus the arrival time.
    std::optional<Duration> estimate;
  };

  void update_maximum() {
    maximum_ = {};
    for (const NodeId node : remote_nodes_)
      maximum_ = std::max(maximum_, members_[node].estimate.value_or(0us));
  }

  const NodeId own_node_;
  NodeSet remote_nodes_;
  std::array<Member, kv::max_node_id + 1> members_;  // By NodeId.
  Duration maximum_{};
};

}  // namespace interlock::site
