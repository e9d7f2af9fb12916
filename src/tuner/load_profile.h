#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "proto/tuner.pb.h"
#include "tuner/report_totals.h"

namespace interlock::tuner {

// What the last trial showed about the load, apart from the comparison of its two windows.
class LoadProfile {
 public:
  void record_trial(const proto::TrialPlan& plan, const TrialReports& reports, SiteId site);
  // Call for each attempt whose `retry_count` is at least 1.
  void record_retry(std::uint32_t retry_count);

  // Of this site's transactions. 0 until one has committed.
  double get_rounds_per_commit() const { return rounds_per_commit_; }
  // Returns whether a site with `rounds_per_commit` is likely to need the same table as this one.
  bool is_similar(double rounds_per_commit) const;

  // Grows with the share of attempts that time out, which damps a retry storm within one trial.
  Duration get_retry_backoff(Duration round_trip_time) const;
  // Returns the factor, at least 1, by which an attempt's timeouts grow. Only a transaction that
  // has been retried more often than is usual at the moment gains priority.
  double get_ageing_factor(std::uint32_t retry_count) const;

  // Sets the window lengths of `plan`: long enough for the queues of the previous table to drain,
  // and then to count enough commits.
  void choose_windows(proto::TrialPlan& plan, double typical_timeout_ms) const;

 private:
  double rounds_per_commit_ = 0;
  double timeouts_per_commit_ = 0;
  double mean_retry_count_ = 0;  // Of the attempts that are retries.
  // Since the last valid trial.
  double retry_count_sum_ = 0;
  double retried_attempt_count_ = 0;
  // Of all sites together. The latency is weighted by transactions in flight, not by commits, so
  // that the windows also suit sites with long transactions.
  std::optional<double> latency_seconds_;
  double commit_rate_ = 5000;
};

}  // namespace interlock::tuner
