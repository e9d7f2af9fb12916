#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"
#include "proto/tuner.pb.h"
#include "tuner/report_totals.h"
#include "tuner/timeout_table.h"

namespace interlock::tuner {

// What the last trials showed about the load, apart from the comparison of their two windows.
class LoadProfile {
 public:
  void record_trial(const proto::TrialPlan& plan, const TrialReports& reports, SiteId site);
  // `lock_count` is the number of row locks that the attempt had requested.
  void record_lock_timeout(std::uint32_t lock_count);

  // Of this site's transactions. 0 until one has committed.
  double get_rounds_per_commit() const { return rounds_per_commit_; }
  double get_timeouts_per_commit() const { return timeouts_per_commit_; }
  // Returns whether a site with `rounds_per_commit` is likely to need the same table as this one.
  bool is_similar(double rounds_per_commit) const;
  // Returns the highest entry of the table that this site's transactions use often, at least 1.
  std::uint32_t get_last_used_entry() const;

  // Grows with the share of attempts that time out, which damps a retry storm within one trial.
  Duration get_retry_backoff(Duration round_trip_time) const;

  // Sets the window lengths of `plan`: long enough for the queues of the previous table to drain,
  // and then to count enough commits. `length_factor` lengthens them.
  void choose_windows(proto::TrialPlan& plan, double typical_timeout_ms,
                      double length_factor) const;

 private:
  double rounds_per_commit_ = 0;
  double timeouts_per_commit_ = 0;
  // By the highest entry that the attempt can have used. They halve after each trial.
  std::array<double, timeout_table_size> timeout_counts_{};
  // Of all sites together. The latency is weighted by transactions in flight, not by commits, so
  // that the windows also suit sites with long transactions.
  std::optional<double> latency_seconds_;
  double commit_rate_ = 5000;
};

}  // namespace interlock::tuner
