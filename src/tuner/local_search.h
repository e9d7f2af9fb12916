#pragma once

#include <array>
#include <cmath>
#include <cstddef>
#include <cstdint>

#include "base/random.h"
#include "proto/tuner.pb.h"

namespace interlock::tuner {

// How much better a change did than its opposite, as a difference of logarithms.
struct Gain {
  double value = 0;
  double noise = 0;  // The standard error of `value`.
};

// Returns the share of the variance of a typical gain with this `noise` that is due to the change.
double compute_signal_share(double noise);

proto::TableChange make_level_change(double distance);

// Chooses the changes to try, and how far to follow each. It cycles through the shapes, and stays
// with one for as long as the same direction clearly wins.
//
// Workloads differ tenfold in how much a change matters, so no fixed distance suits them all. Each
// shape's distance adapts until its gains are just above the noise, and steps are measured in that
// distance. This also bounds the cost of exploration at about half the noise.
class LocalSearch {
 public:
  LocalSearch();

  // The sign of the result is random, which makes the order of a trial's two windows random.
  // Trials of a long table are slow and noisy, so they move only its level, and far.
  // `last_entry` is the highest entry that matters to the load.
  proto::TableChange draw_change(Random& random, bool is_table_long,
                                 std::uint32_t last_entry) const;

  // Takes the result of a trial of `change`, and returns the multiple of it to apply.
  double record_gain(const proto::TableChange& change, Gain gain);

  double get_winning_distance() const { return winning_change_.distance(); }
  // Continues the search of another site, which drew `change` after `winning_distance` had won.
  void adopt_direction(const proto::TableChange& change, double winning_distance) {
    distances_[change.shape()] = std::abs(change.distance());
    winning_change_ = change;
    winning_change_.set_distance(winning_distance);
  }

  // Returns whether the last change clearly won or lost, so that the optimum may be far away.
  bool is_following_direction() const { return winning_change_.distance() != 0; }

 private:
  std::size_t shape_index_ = 0;
  std::array<double, proto::TableChange::Shape_ARRAYSIZE> distances_;
  proto::TableChange winning_change_;
};

// Where joint trials drive the search, a solo trial only balances a site against its peers: it
// changes the level, and its step is small because the other sites' changes add to its noise.
proto::TableChange draw_balancing_change(Random& random);
double compute_balancing_step(Gain gain);

}  // namespace interlock::tuner
