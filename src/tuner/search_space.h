#pragma once

#include <array>
#include <span>
#include <string>

#include "proto/tuner.pb.h"
#include "tuner/timeout_table.h"

namespace interlock::tuner {

// Moves timeout tables in the coordinates log(timeout + RTT/2). The offset matters because an abort
// costs a round trip anyway: 1 ms and 10 ms behave alike, and a search in log(timeout) stalls
// there. Every result is a valid table: within bounds, and never falling from entry 1 on.
class SearchSpace {
 public:
  explicit SearchSpace(Duration round_trip_time);

  // Returns `table` moved by `multiple` times `change`.
  TimeoutsMs apply_change(const TimeoutsMs& table, const proto::TableChange& change,
                          double multiple) const;
  // Returns `table` moved by the share `weight` of its distance to the median of `targets`, if
  // there are any.
  TimeoutsMs approach_median(const TimeoutsMs& table, std::span<const TimeoutsMs> targets,
                             double weight) const;
  // Returns the root mean square of the differences of the coordinates.
  double compute_distance(const TimeoutsMs& first, const TimeoutsMs& second) const;

 private:
  using Point = std::array<double, timeout_table_size>;

  Point to_point(const TimeoutsMs& table) const;
  TimeoutsMs to_table(Point point) const;

  double offset_ms_;
};

// Returns a text for the view interlock_trials, such as "level +0.30".
std::string describe_change(const proto::TableChange& change);

}  // namespace interlock::tuner
