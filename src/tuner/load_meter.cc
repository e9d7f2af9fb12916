#include "tuner/load_meter.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace interlock::tuner {
namespace {

constexpr double timeout_count_decay = 0.9;
constexpr double last_used_entry_quantile = 0.85;

}  // namespace

void LoadMeter::record_start(TimePoint now, Duration retry_delay) {
  advance_time(now);
  ++running_count_;
  in_flight_time_ += retry_delay;
}

void LoadMeter::record_end(TimePoint now, AttemptOutcome outcome, std::uint32_t round_count,
                           std::uint32_t lock_count) {
  advance_time(now);
  --running_count_;
  if (outcome == AttemptOutcome::committed) {
    counts_.set_commits(counts_.commits() + 1);
    counts_.set_committed_rounds(counts_.committed_rounds() + round_count);
  } else if (outcome == AttemptOutcome::lock_timeout) {
    counts_.set_lock_timeouts(counts_.lock_timeouts() + 1);
    ++timeout_counts_[std::clamp<std::size_t>(lock_count, 1, timeout_table_size) - 1];
  } else {
    counts_.set_other_aborts(counts_.other_aborts() + 1);
  }
}

void LoadMeter::set_waiting_counts(TimePoint now, WaitingCounts counts) {
  advance_time(now);
  waiting_counts_ = counts;
}

proto::WindowCounts LoadMeter::take_counts(TimePoint now) {
  advance_time(now);
  counts_.set_seconds((now - std::exchange(window_start_time_, now)) / 1.0s);
  counts_.set_in_flight_seconds(std::exchange(in_flight_time_, {}) / 1.0s);
  counts_.set_backlog_seconds(std::exchange(backlog_time_, {}) / 1.0s);
  counts_.set_queued_seconds(std::exchange(queued_time_, {}) / 1.0s);
  for (double& count : timeout_counts_) count *= timeout_count_decay;
  return std::exchange(counts_, {});
}

std::uint32_t LoadMeter::get_last_used_entry() const {
  std::array<double, timeout_table_size> sums{};
  std::partial_sum(timeout_counts_.begin() + 1, timeout_counts_.end(), sums.begin() + 1);
  return std::lower_bound(sums.begin() + 2, sums.end(), last_used_entry_quantile * sums.back()) -
         sums.begin();
}

void LoadMeter::advance_time(TimePoint now) {
  const Duration elapsed = now - std::exchange(last_time_, now);
  const Duration queued_time = static_cast<std::int64_t>(waiting_counts_.queued_count) * elapsed;
  queued_time_ += queued_time;
  counts_.set_age_seconds(counts_.age_seconds() +
                          waiting_counts_.total_age / 1.0s * (elapsed / 1.0s));
  in_flight_time_ += running_count_ * elapsed + queued_time;
  backlog_time_ +=
      std::min(static_cast<std::int64_t>(waiting_counts_.backlog_count), running_count_) * elapsed;
}

}  // namespace interlock::tuner
