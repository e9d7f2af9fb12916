#pragma once

#include <algorithm>

#include "net/event_loop.h"

namespace interlock::node {

// Decides how soon one client's input wakes its gateway thread. A request that needs another site
// waits for the leader's tick anyway, so a client that sends almost only those is read on ticks. See
// journal/event_loop.md.
class ReadUrgency {
 public:
  net::Urgency get_urgency() const {
    return score_ >= min_batched_score ? net::Urgency::next_tick : net::Urgency::immediate;
  }

  // `is_cross_site`: the input at once started a round with a part for another site.
  void record_input(bool is_cross_site) {
    score_ = std::clamp(score_ + (is_cross_site ? 1 : -local_input_penalty), 0, max_score);
  }

 private:
  // The score falls unless over four fifths of the inputs are cross-site. Two other inputs in a row
  // may wait for a tick, and the third does not.
  static constexpr int local_input_penalty = 4;
  static constexpr int min_batched_score = 6;
  static constexpr int max_score = min_batched_score + 2 * local_input_penalty - 1;

  int score_ = 0;
};

}  // namespace interlock::node
