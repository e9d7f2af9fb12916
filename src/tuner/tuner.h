#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string_view>

#include "base/cluster_version.h"
#include "base/error.h"
#include "base/id_set.h"
#include "base/ids.h"
#include "base/random.h"
#include "base/time.h"
#include "proto/operation.pb.h"
#include "proto/tuner.pb.h"
#include "tuner/load_history.h"
#include "tuner/load_meter.h"
#include "tuner/local_search.h"
#include "tuner/peer_group.h"
#include "tuner/stall_detector.h"
#include "tuner/timeout_table.h"
#include "tuner/trial_log.h"
#include "tuner/trial_score.h"
#include "tuner/tuner_options.h"
#include "tuner/wait_histogram.h"

namespace interlock::tuner {

struct TunerOutput {
  // To send to the leader of every other site, best effort.
  std::optional<proto::TunerMessage> broadcast;
  // To log through Raft. Nothing waits for it to be durable.
  std::optional<proto::TunerState> state;
};

// Learns the timeouts of the transactions whose home is one site. It lives on the site's leader for
// one term. Not thread-safe. Performs no I/O; `now` never decreases between calls.
//
// Every site reports each window's counts to all others, so any site can score a trial on the whole
// cluster's throughput. Cooperating sites run one trial at a time. Any of them proposes it and then
// decides its outcome, and the proposer's peers follow its reports. No safety property depends on
// their agreement: a site that misses an outcome adopts its peers' table.
class Tuner {
 public:
  // `state` is the last logged TunerOutput::state, or empty.
  Tuner(const TunerOptions& options, SiteId site, SiteSet sites, const proto::TunerState& state,
        std::uint64_t seed, TimePoint now);

  // Call when an attempt's first round reaches the coordinator, before any backoff. `retry_delay`
  // is the time since the abort of the attempt that it retries, or zero.
  void record_attempt_start(TimePoint now, Duration retry_delay);
  // Call exactly once for each record_attempt_start(). `round_count` is the number of its rounds
  // that involved another site, and `lock_count` the number of row locks that it requested.
  void record_attempt_end(TimePoint now, AttemptOutcome outcome, std::uint32_t round_count,
                          std::uint32_t lock_count);
  // Call a few times a second.
  void set_waiting_counts(TimePoint now, WaitingCounts counts) {
    meter_.set_waiting_counts(now, counts);
  }

  void receive_message(TimePoint now, SiteId source, const proto::TunerMessage& message);
  // Sets the sites that have clients. All others are ignored.
  void set_sites(SiteSet sites);
  // Every site starts as reachable. Repeating the current value is harmless.
  void set_site_reachable(SiteId site, bool is_reachable);
  // `sync_duration` is the time that this site's disks now take to make an entry durable.
  void record_sync_duration(TimePoint now, Duration sync_duration) {
    stall_detector_.record_sample(now, sync_duration);
  }
  // Sets the typical round trip to another site, the unit of steps and of the backoff.
  void set_round_trip_time(Duration round_trip_time) { round_trip_time_ = round_trip_time; }
  // Below version 5, it proposes only the candidates that every release knows.
  void set_cluster_version(ClusterVersion version) { cluster_version_ = version; }

  // Does the work that is due. Call it at get_next_deadline(); an earlier call is cheap.
  // `waits` are those in this site's lock table.
  [[nodiscard]] TunerOutput advance_time(TimePoint now, const WaitHistogram& waits);
  TimePoint get_next_deadline() const;

  // Returns the table that a round of an attempt carries.
  const TimeoutTable& get_timeouts() const { return active_table_; }
  // Returns the mean delay before the next attempt of a connection after a retryable abort. The
  // coordinator draws the delay uniformly from zero to twice this value.
  Duration get_retry_backoff() const;

  // Returns the commits a second of all sites, from their last reports.
  double estimate_commit_rate(TimePoint now) const;

  // Operator commands. pin_timeouts() fixes the table at `timeouts_ms` (the last value repeats; if
  // empty, the current table) until resume_tuning(). reset_timeouts() restores the starting table.
  [[nodiscard]] std::optional<Error> pin_timeouts(std::span<const double> timeouts_ms);
  void reset_timeouts();
  void resume_tuning();

  // Return the rows of the views interlock_timeouts and interlock_trials, site column included.
  proto::TextTable get_timeout_rows() const;
  proto::TextTable get_trial_rows(TimePoint now) const { return log_.get_rows(now); }

 private:
  struct RunningTrial {
    proto::Trial state;
    SiteId proposer;
    TimePoint start_time;
    TimePoint baseline_start_time;
    Baseline baseline;
    Objective objective;
    std::optional<TimeoutsMs> candidate;  // Set if this site takes part.
  };

  bool is_learning() const { return options_.mode != TunerMode::off && !is_pinned_; }
  bool is_cooperating() const { return is_learning() && options_.mode == TunerMode::cooperative; }
  SiteLoads sum_recent_loads() const;
  PeerGroup find_peers() const { return find_peer_group(site_, sum_recent_loads(), reports_); }
  Baseline measure_table() const;
  TimePoint get_baseline_start_time() const;
  TimePoint get_measure_start_time(const RunningTrial& trial) const;
  SiteLoads measure_candidate(const RunningTrial& trial) const;

  proto::TunerReport finish_window();
  void describe_table(proto::TunerReport& report) const;
  bool is_outage(const proto::WindowCounts& counts) const;
  void record_report(SiteId source, const proto::TunerReport& report);
  void follow_trial(SiteId proposer, const proto::Trial& state);
  void restart_measurement();
  void expire_unreviewed_table(const proto::TunerReport& report);

  void propose_trial(const WaitHistogram& waits);
  bool is_useful(const proto::TableChange& change, const Baseline& baseline, const PeerGroup& peers,
                 const WaitHistogram& waits) const;
  void start_trial(SiteId proposer, const proto::Trial& state);
  void evaluate_trial(RunningTrial& trial);
  void finish_trial(proto::Trial::Outcome outcome);

  // For every change of the table that is not a trial's outcome. `kind` and `cause` are literals.
  void replace_table(const TimeoutsMs& table, std::string_view kind, std::string_view cause);
  void restart_search(const TimeoutsMs& table, std::string_view kind, std::string_view cause);
  void update_active_table();

  TunerOptions options_;
  SiteId site_;
  SiteSet sites_;
  Random random_;
  TimePoint now_;
  Duration round_trip_time_ = 100ms;
  ClusterVersion cluster_version_ = min_active_cluster_version;
  SiteSet unreachable_sites_;

  TimeoutsMs table_;
  TimeoutTable active_table_;  // table_, or the candidate of the running trial.
  bool is_pinned_;
  std::uint64_t last_applied_trial_;
  bool is_state_dirty_ = false;

  LoadMeter meter_;
  StallDetector stall_detector_;
  TimePoint window_end_time_;
  bool is_window_disturbed_ = true;  // The first follows a change of leader.
  double timeouts_per_commit_ = 0;   // Of this site, recently.
  LoadHistory history_;
  std::map<SiteId, proto::TunerReport> reports_;  // The last of each site, this one included.

  LocalSearch search_;
  TimePoint steady_start_time_;     // Since then, the tables have run under load without a fault.
  TimePoint load_start_time_;       // Since then, there has been enough load for a trial.
  Duration unreviewed_duration_{};  // Of windows with timeouts, under loads that allow no review.
  TimePoint next_trial_time_;
  TimePoint fault_recovery_end_time_;
  double score_before_trial_ = 0;  // The last one that this site took part in.
  std::uint64_t last_trial_number_;
  std::optional<RunningTrial> trial_;
  std::optional<proto::Trial> proposed_trial_;  // For TunerReport::trial.
  TrialLog log_;
};

}  // namespace interlock::tuner
