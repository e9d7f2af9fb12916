#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "proto/operation.pb.h"
#include "proto/tuner.pb.h"
#include "tuner/load_history.h"
#include "tuner/timeout_table.h"

namespace interlock::tuner {

// One site's rows of the view interlock_trials: its trials, and every other change of its table.
class TrialLog {
 public:
  struct Entry {
    TimePoint time;
    TimeoutsMs table;  // Before the entry.
    TimeoutsMs candidate;
    std::uint32_t last_used_entry = timeout_table_size - 1;

    // Of a change without a trial.
    std::string_view kind;
    std::string_view cause;

    std::optional<proto::Trial> trial;
    SiteId proposer = 0;
    Duration duration{};
    // The logarithms of the ratios of commits per second, at this site and at all others together.
    std::optional<double> own_gain;
    std::optional<double> neighbour_gain;
  };

  explicit TrialLog(SiteId site) : site_(site) {}

  // Sets the entry's gains from the loads under its table and under its candidate.
  void add_entry(Entry entry, const SiteLoads& before = {}, const SiteLoads& tried = {});
  proto::TextTable get_rows(TimePoint now) const;

 private:
  SiteId site_;
  std::deque<Entry> entries_;
};

inline bool changes_table(const proto::Trial& trial) {
  return trial.outcome() == proto::Trial::ACCEPTED || trial.outcome() == proto::Trial::RESTORED;
}

}  // namespace interlock::tuner
