#include "tuner/local_search.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "tuner/search_space.h"

namespace interlock::tuner {
namespace {

using Change = proto::TableChange;
using proto::Trial;

constexpr double initial_distance = 0.5;
constexpr double fair_share_distance = 0.4;
constexpr double min_distance = 0.15;
constexpr double max_distance = 1;
constexpr double distance_factor = 1.6;

constexpr Duration min_interval = 30s;
// The interval doubles up to this, and is longer only to repay the cost of a trial.
constexpr Duration max_interval = 300s;
constexpr Duration max_repayment_time = 20min;
// What the trials of one change may cost, as a share of all commits.
constexpr double max_lost_share = 0.0005;
constexpr double max_score_change = 0.15;

constexpr Duration min_suspension = 2min;
constexpr Duration max_suspension = 30min;
// A larger fall of the score is new congestion, which ends a suspension.
constexpr double max_suspended_score_loss = 0.3;

bool is_outdated(std::optional<double> recorded_score, double score) {
  return !recorded_score || std::abs(*recorded_score - score) > max_score_change;
}

double scale_distance(double distance, double factor) {
  return std::copysign(std::clamp(std::abs(distance) * factor, min_distance, max_distance),
                       distance);
}

}  // namespace

LocalSearch::LocalSearch() {
  const auto add_candidate = [this](Change::Shape shape, double distance) {
    Change& change = candidates_.emplace_back().change;
    change.set_shape(shape);
    change.set_distance(distance);
  };
  add_candidate(Change::SHORT_TABLE, 0);
  add_candidate(Change::FALLING_TABLE, 0);
  add_candidate(Change::DEFAULT_TABLE, 0);
  add_candidate(Change::PEER_TABLE, 0);
  add_candidate(Change::FAIR_SHARE, fair_share_distance);
  // Shorter timeouts come first, because a search starts only under congestion.
  for (const Change::Shape shape : {Change::LEVEL, Change::FIRST_ENTRY, Change::SLOPE}) {
    add_candidate(shape, -initial_distance);
    add_candidate(shape, initial_distance);
  }
}

std::optional<Change> LocalSearch::find_due_change(
    TimePoint now, double score, bool has_backlog,
    const std::function<bool(const Change&)>& is_useful) const {
  if (now < suspension_end_time_ && score > suspension_score_ - max_suspended_score_loss) {
    return std::nullopt;
  }
  std::optional<Change> earliest;
  TimePoint earliest_time = now;
  for (const Candidate& candidate : candidates_) {
    if (has_backlog &&
        (is_search_step(candidate.change) || candidate.change.shape() == Change::FAIR_SHARE)) {
      continue;
    }
    // An earlier result says nothing about a backlog that has formed since.
    if (has_backlog && !candidate.was_tried_with_backlog && !is_review(candidate.change) &&
        is_useful(candidate.change)) {
      return candidate.change;
    }
    const TimePoint due_time =
        is_outdated(candidate.score, score) ? candidate.min_due_time : candidate.due_time;
    if (due_time >= earliest_time || !is_useful(candidate.change)) continue;
    if (!is_search_step(candidate.change)) return candidate.change;
    earliest = candidate.change;
    earliest_time = due_time;
  }
  return earliest;
}

void LocalSearch::record_result(TimePoint now, const Change& change, const Result& result) {
  Candidate& tried = get_candidate(change.shape(), change.distance());
  if (is_outdated(std::exchange(tried.score, result.score), result.score)) tried.interval = {};
  const double lost_share = -std::expm1(std::min(result.gain.value() + result.gain.noise(), 0.0));
  const auto repayment_time =
      std::chrono::round<Duration>(result.duration * lost_share / max_lost_share);
  tried.interval = std::max(std::clamp(2 * tried.interval, min_interval, max_interval),
                            std::min(repayment_time, max_repayment_time));
  tried.due_time = now + tried.interval;
  tried.min_due_time = now + min_interval;
  tried.has_lost_heavily = lost_share > max_score_change;
  tried.was_tried_with_backlog = result.had_backlog;

  if (change.shape() == Change::DEFAULT_TABLE) return record_review(now, result);
  if (is_search_step(change)) {
    // A step that loses may have passed the optimum, and one without effect was too small.
    tried.change.set_distance(scale_distance(change.distance(), result.outcome == Trial::REJECTED
                                                                    ? 1 / distance_factor
                                                                    : distance_factor));
  }
  if (result.outcome != Trial::ACCEPTED) return;
  suspension_end_time_ = {};

  // The new table is reviewed once it has had the time to do slow harm. Further changes do not
  // postpone that.
  Candidate& review =
      get_candidate(is_balancing(change) ? Change::PEER_TABLE : Change::DEFAULT_TABLE, 0);
  if (result.had_backlog) {
    // The slow harm of the previous table has just been measured, and a review would repeat it.
    review.score = result.score;
    review.due_time = now + max_interval;
    review.min_due_time = now + min_suspension;
  } else if (!review.has_lost_heavily &&
             (std::exchange(review.score, std::nullopt) || review.min_due_time == TimePoint{})) {
    // A candidate that lost heavily cannot win before the score is outdated.
    review.min_due_time = now + min_interval;
  }
  if (!is_search_step(change)) return;
  tried.due_time = tried.min_due_time = TimePoint::min();
  Candidate& opposite = get_candidate(change.shape(), -change.distance());
  opposite.change.set_distance(scale_distance(-change.distance(), 0.5));
  opposite.due_time = opposite.min_due_time = now;
}

// If the default table clearly wins, trials may have been misled, and would be again.
void LocalSearch::record_review(TimePoint now, const Result& result) {
  if (result.outcome == Trial::REJECTED) suspension_ /= 2;
  if (result.gain.value() <= 2 * result.gain.noise()) return;
  suspension_ = std::clamp(4 * suspension_, min_suspension, max_suspension);
  suspension_end_time_ = now + suspension_;
  suspension_score_ = result.score;
}

LocalSearch::Candidate& LocalSearch::get_candidate(Change::Shape shape, double distance) {
  const auto found = std::ranges::find_if(candidates_, [&](const Candidate& candidate) {
    return candidate.change.shape() == shape && candidate.change.distance() * distance >= 0;
  });
  CHECK(found != candidates_.end());
  return *found;
}

}  // namespace interlock::tuner
