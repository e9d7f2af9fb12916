#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/cluster_version.h"
#include "kv/topology.h"
#include "proto/raft.pb.h"
#include "simulation/context.h"
#include "support/memory_log_store.h"
#include "support/memory_row_store.h"

namespace interlock::simulation {

// A monotonic clock that can jump forward and run at the wrong rate.
class Clock {
 public:
  explicit Clock(Context& context)
      : context_(context), local_origin_(context.draw_duration(1ms, 10'000h)) {}

  TimePoint get_time() const {
    return local_origin_ + scale_duration(context_.get_time() - true_origin_, rate_);
  }
  // Returns the true time that passes until get_time() reaches `deadline`, at the current rate.
  Duration get_delay(TimePoint deadline) const {
    return scale_duration(deadline - get_time(), 1 / rate_) + 1us;
  }
  // Returns the total by which the clock has fallen behind while it ran slowly.
  Duration get_lag() const {
    return lag_ + scale_duration(context_.get_time() - true_origin_, std::max(0.0, 1 - rate_));
  }

  void jump_forward(Duration duration) { local_origin_ += duration; }
  void set_rate(double rate) {
    local_origin_ = get_time();
    lag_ = get_lag();
    true_origin_ = context_.get_time();
    rate_ = rate;
  }

 private:
  static Duration scale_duration(Duration duration, double factor) {
    return std::chrono::floor<Duration>(duration * factor);
  }

  Context& context_;
  TimePoint local_origin_;
  TimePoint true_origin_;
  Duration lag_{};
  double rate_ = 1;
};

struct Disk {
  support::LogContents log;
  support::RowContents rows;
  std::map<SiteId, support::RowContents> mirrors;
  std::string position_id;          // As in storage::PositionFile.
  bool has_removal_marker = false;  // Its node has learned of its removal, and never starts again.
};

// The hardware of one node, which outlives its processes.
struct Machine {
  NodeAddress address;
  Clock clock;
  ClusterVersion supported_version = latest_cluster_version;  // Of the installed release.
  kv::Topology cluster_file;                                  // It may be outdated.
  Disk disk;
  std::optional<proto::RaftPositionRecord> position_record;
  bool is_recovery_forced = false;          // For the next start.
  std::optional<bool> requires_acceptance;  // Likewise.
  // If any is not 0, the node has one processor, on which each received byte, each round of its
  // gateway and each lock that such a round declares take this long.
  std::chrono::nanoseconds time_per_byte{};
  std::chrono::nanoseconds time_per_round{};
  std::chrono::nanoseconds time_per_lock{};
  TimePoint disk_stall_end_time;  // No operation that starts before it ends earlier.
  TimePoint slow_disk_end_time;
  Duration min_slow_disk_latency{};
  Duration max_slow_disk_latency{};

  bool has_own_position_record() const {
    return position_record && position_record->position_id() == disk.position_id;
  }
  void reboot() { position_record.reset(); }
  void slow_down_disk(Duration min_latency, Duration max_latency, TimePoint end_time) {
    min_slow_disk_latency = min_latency;
    max_slow_disk_latency = max_latency;
    slow_disk_end_time = end_time;
  }
};

}  // namespace interlock::simulation
