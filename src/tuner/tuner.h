#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "base/random.h"
#include "base/time.h"
#include "proto/operation.pb.h"
#include "proto/tuner.pb.h"
#include "tuner/baseline_monitor.h"
#include "tuner/load_meter.h"
#include "tuner/load_profile.h"
#include "tuner/local_search.h"
#include "tuner/search_space.h"
#include "tuner/table_prior.h"
#include "tuner/timeout_table.h"
#include "tuner/trial_schedule.h"
#include "tuner/trial_score.h"
#include "tuner/tuner_options.h"

namespace interlock::tuner {

enum class AttemptOutcome {
  committed,
  lock_timeout,  // 40P01.
  other_abort,   // Rollback, constraint error, unreachable site, deadline.
};

struct Attempt {
  TimePoint first_start_time;                  // Of the transaction's first attempt.
  std::optional<TimePoint> previous_end_time;  // Of the attempt that this one retries.
};

struct TunerOutput {
  // To send to the leader of every other site, best effort.
  std::optional<proto::TunerMessage> broadcast;
  // To log through Raft. Nothing waits for it to be durable.
  std::optional<proto::TunerState> state;
};

// Learns the timeouts of the transactions whose home is one site. It lives on the site's leader for
// one term. Not thread-safe. Performs no I/O; `now` never decreases between calls.
class Tuner {
 public:
  // `state` is the last logged TunerOutput::state, or empty.
  Tuner(const TunerOptions& options, SiteId site, SiteId site_count, const proto::TunerState& state,
        std::uint64_t seed, TimePoint now);

  // Call when an attempt's first round reaches the coordinator, before any backoff.
  void record_attempt_start(TimePoint now, const Attempt& attempt);
  // Call exactly once for each record_attempt_start(). `round_count` is the number of its rounds
  // that involved another site, and `lock_count` the number of row locks that it requested.
  void record_attempt_end(TimePoint now, const Attempt& attempt, AttemptOutcome outcome,
                          std::uint32_t round_count, std::uint32_t lock_count);

  void receive_message(TimePoint now, SiteId source, const proto::TunerMessage& message);
  // Every site starts as reachable. Repeating the current value is harmless.
  void set_site_reachable(SiteId site, bool is_reachable);
  // Sets the typical round trip to another site, the unit of all the tuner's times.
  void set_round_trip_time(Duration round_trip_time) { round_trip_time_ = round_trip_time; }

  // Does the work that is due. Call it at get_next_deadline(); an earlier call is cheap.
  [[nodiscard]] TunerOutput advance_time(TimePoint now);
  TimePoint get_next_deadline() const;

  // Returns the table that a round of an attempt carries.
  const TimeoutTable& get_timeouts() const { return active_table_; }
  // Returns the mean delay before the next attempt of a connection after a retryable abort. The
  // gateway draws the delay uniformly from zero to twice this value.
  Duration get_retry_backoff() const;

  // Operator commands. pin_timeouts() fixes the table at `timeouts_ms` (the last value repeats; if
  // empty, the current table) until resume_tuning(). reset_timeouts() restores the starting table.
  [[nodiscard]] std::optional<Error> pin_timeouts(std::span<const double> timeouts_ms);
  void reset_timeouts();
  void resume_tuning();

  // Return the rows of the views interlock_timeouts and interlock_trials, site column included.
  proto::TextTable get_timeout_rows() const;
  proto::TextTable get_trial_rows(TimePoint now) const;

 private:
  struct TrialRecord {
    proto::TrialPlan plan;
    proto::TableChange change;
    bool is_joint = false;
    std::optional<TimeoutsMs> baseline;  // Set in a comparison.
    // Other sites' contention says nothing about the table of a site whose waits do not time out.
    bool is_applied = false;
    TrialScore score;
    std::string_view verdict;
    // Set when it ends: the entry that the change moved most, and its two values.
    TimePoint end_time;
    std::size_t entry = 0;
    double timeout_ms = 0;
    double tried_timeout_ms = 0;
  };

  bool is_learning() const { return options_.mode != TunerMode::off && !is_pinned_; }
  bool is_cooperating() const { return is_learning() && options_.mode == TunerMode::cooperative; }
  bool uses_joint_trials() const { return is_cooperating() && options_.joint_trials; }
  SearchSpace get_search_space() const { return SearchSpace(round_trip_time_); }
  double get_typical_timeout_ms() const { return table_[timeout_table_size / 2]; }
  bool has_long_table() const;
  bool has_contention() const;
  double get_change_scale() const;
  Duration get_message_timeout() const;

  proto::TableChange draw_change();
  void propose_trial(TimePoint now);
  void start_trial(TimePoint now, const proto::TrialPlan& plan);
  void report_windows(proto::TrialReport report);
  void finish_trial(TimePoint now);
  void summarize_trial(TimePoint now);
  void discard_trial(TimePoint now);
  void add_to_history(const TrialRecord& trial);
  void learn_from_trial();
  void learn_from_comparison();
  void approach_prior();
  void take_step(const TrialRecord& trial, Gain gain);
  std::vector<TimeoutsMs> get_peer_tables(std::uint64_t min_applied_trial) const;
  void catch_up_with_peers();
  // For operator commands: the running trial no longer says anything about the table.
  void replace_table(const TimeoutsMs& table);
  void update_active_table();

  TunerOptions options_;
  SiteId site_;
  Random random_;
  std::bitset<max_site_count + 1> unreachable_sites_;
  bool has_reachability_changed_ = false;
  Duration round_trip_time_ = 100ms;

  TimeoutsMs table_;
  TimeoutTable active_table_;  // table_ with the change of the current window.
  bool is_pinned_ = false;
  std::uint64_t last_applied_trial_;
  std::uint64_t applied_trial_count_ = 0;  // Since this leader started, or missed a trial.

  LoadMeter meter_;
  LoadProfile profile_;
  LocalSearch search_;
  BaselineMonitor baselines_;
  TablePrior prior_;
  // Lengthens the windows once a comparison has shown that shorter trials led the table astray.
  double window_length_factor_ = 1;
  bool uses_small_changes_ = false;
  TrialSchedule schedule_;
  std::optional<TrialRecord> trial_;  // Set while this site's table takes part in a trial.
  std::deque<TrialRecord> history_;

  std::optional<proto::TunerMessage> pending_message_;
  bool is_state_dirty_ = false;
};

}  // namespace interlock::tuner
