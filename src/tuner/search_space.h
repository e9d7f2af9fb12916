#pragma once

#include <array>
#include <span>

#include "proto/tuner.pb.h"
#include "tuner/timeout_table.h"

namespace interlock::tuner {

// Moves timeout tables in the coordinates log(timeout + RTT/2). The offset matters because an abort
// costs a round trip anyway: 1 ms and 10 ms behave alike, and a search in log(timeout) stalls
// there. Every step gives a valid table: within bounds, and monotone from entry 1 on.
//
// A waiter that holds more locks blocks more transactions. If an abort also loses more rounds with
// each lock, the best table rises. If it loses one round whatever the locks, the best table can
// fall. Flat tables lie between the two and are worse than both, so steps alone do not cross over.
class SearchSpace {
 public:
  explicit SearchSpace(Duration round_trip_time);

  TimeoutsMs apply_change(const TimeoutsMs& table, const proto::TableChange& change,
                          const TimeoutsMs& peer_table) const;
  // Returns whether a trial could tell the tables apart.
  bool are_distinct(const TimeoutsMs& first, const TimeoutsMs& second) const;

 private:
  using Point = std::array<double, timeout_table_size>;

  TimeoutsMs make_falling_table(std::size_t last_entry) const;
  Point to_point(const TimeoutsMs& table) const;
  TimeoutsMs to_table(Point point) const;

  double offset_ms_;
};

// A step to a neighbour of the table, which has an opposite.
bool is_search_step(const proto::TableChange& change);
// One site changes its table relative to its peers'.
bool is_balancing(const proto::TableChange& change);
// The table must beat the candidate to stay.
bool is_review(const proto::TableChange& change);

}  // namespace interlock::tuner
