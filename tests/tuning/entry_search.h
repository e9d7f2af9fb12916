#pragma once

#include <cstdint>
#include <vector>

#include "base/random.h"
#include "tuner/timeout_table.h"

namespace interlock::tuning {

// The simplest learner, for comparison: one site at a time changes one entry, and keeps the change
// if the cluster's throughput rose from one window to the next.
class EntrySearch {
 public:
  EntrySearch(std::size_t site_count, double initial_timeout_ms, std::uint64_t seed)
      : random_(seed), tables_(site_count) {
    for (tuner::TimeoutTable& table : tables_) table.fill(from_milliseconds(initial_timeout_ms));
  }

  const tuner::TimeoutTable& get_timeouts(int site) const { return tables_[site]; }

  // Call at the end of each second. The first second of each window is discarded.
  void record_second(double commit_count) {
    const int second = second_count_++ % (2 * window_seconds);
    if (second % window_seconds != 0)
      gain_ += second < window_seconds ? -commit_count : commit_count;
    if (second + 1 == window_seconds) {
      tuner::TimeoutTable& table = tables_[random_.draw_below(tables_.size())];
      entry_ = &table[random_.draw_below(table.size())];
      previous_timeout_ = *entry_;
      *entry_ = random_.draw_chance(0.5) ? *entry_ * 2 : *entry_ / 2;
    } else if (second + 1 == 2 * window_seconds) {
      if (gain_ <= 0) *entry_ = previous_timeout_;
      gain_ = 0;
    }
  }

 private:
  static constexpr int window_seconds = 2;

  Random random_;
  std::vector<tuner::TimeoutTable> tables_;
  int second_count_ = 0;
  double gain_ = 0;
  Duration* entry_ = nullptr;
  Duration previous_timeout_{};
};

}  // namespace interlock::tuning
