#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <vector>

#include "base/time.h"
#include "proto/tuner.pb.h"

namespace interlock::tuner {

// Chooses the change to try next. A change that was tried is due again after an interval that grows
// with each trial and with what the trial cost, which bounds the cost of exploration under a steady
// load. When the load or the table changes, earlier results no longer hold.
class LocalSearch {
 public:
  struct Result {
    proto::Trial::Outcome outcome;
    double score;  // Of the table that stays.
    proto::Gain gain;
    Duration duration;
    bool had_backlog;  // Before the trial.
  };

  LocalSearch();

  // `score` is the table's under the current load. Whole tables precede steps. If the load
  // `has_backlog`, its future is too uncertain to resolve the effect of anything smaller.
  std::optional<proto::TableChange> find_due_change(
      TimePoint now, double score, bool has_backlog,
      const std::function<bool(const proto::TableChange&)>& is_useful) const;
  void record_result(TimePoint now, const proto::TableChange& change, const Result& result);

 private:
  struct Candidate {
    proto::TableChange change;
    TimePoint due_time;
    TimePoint min_due_time;  // Applies instead once `score` is outdated.
    std::optional<double> score;
    Duration interval{};
    // Of its last trial.
    bool was_tried_with_backlog = false;
    bool has_lost_heavily = false;
  };

  Candidate& get_candidate(proto::TableChange::Shape shape, double distance);
  void record_review(TimePoint now, const Result& result);

  std::vector<Candidate> candidates_;
  // The search stops for a time after the default table has clearly beaten its result.
  Duration suspension_{};
  TimePoint suspension_end_time_;
  double suspension_score_ = 0;
};

}  // namespace interlock::tuner
