#include "tuner/local_search.h"

#include <algorithm>
#include <cmath>

#include "tuner/timeout_table.h"

// journal/learner.md has the measurements behind these constants.
namespace interlock::tuner {
namespace {

using Change = proto::TableChange;

constexpr std::array shape_cycle = {Change::LEVEL, Change::SLOPE, Change::FIRST_ENTRY,
                                    Change::LEVEL, Change::SLOPE, Change::NEIGHBOURS};

constexpr double initial_distance = 0.5;
constexpr double min_distance = 0.12;
constexpr double max_distance = 0.7;
constexpr double distance_adaptation_rate = 0.15;
constexpr double long_table_distance = 1;
constexpr double balancing_distance = 0.25;

// A gain's strength is its size in standard errors. Noise alone has a mean strength of 0.8.
constexpr double target_strength = 1;
constexpr double clear_strength = 2;
constexpr double max_strength = 4;
constexpr double step_per_strength = 0.35;
constexpr double balancing_step_per_strength = 0.11;

// The largest multiples of a change to apply.
constexpr double max_first_step = 1;
constexpr double max_repeated_step = 2;
constexpr double max_reversing_step = 0.7;  // The optimum is between the last two tables.
// Timeouts that are too long cost far more than ones that are too short, so only a step that lowers
// the level may go further than this distance.
constexpr double max_lengthening_distance = 0.45;

double draw_sign(Random& random) { return random.draw_chance(0.5) ? 1 : -1; }

}  // namespace

double compute_signal_share(double noise) {
  constexpr double typical_gain = 0.06;
  return 1 / (1 + std::pow(noise / typical_gain, 2));
}

Change make_level_change(double distance) {
  Change change;
  change.set_distance(distance);
  return change;
}

LocalSearch::LocalSearch() { distances_.fill(initial_distance); }

Change LocalSearch::draw_change(Random& random, bool is_table_long,
                                std::uint32_t last_entry) const {
  if (is_table_long) {
    return make_level_change(draw_sign(random) * long_table_distance);
  }
  Change change = winning_change_;
  if (!is_following_direction()) {
    change.set_shape(shape_cycle[shape_index_]);
    change.set_last_entry(last_entry);
    // The waits that matter most are those of transactions that hold many of their locks.
    const double share = change.shape() == Change::SLOPE ? random.draw_uniform(0.4, 0.7)
                                                         : random.draw_uniform(0.3, 1);
    change.set_center(std::max<std::uint32_t>(std::lround(share * last_entry), 1));
    if (last_entry == 1 && change.shape() == Change::SLOPE) change.set_shape(Change::FIRST_ENTRY);
  }
  change.set_distance(draw_sign(random) * distances_[change.shape()]);
  return change;
}

double LocalSearch::record_gain(const Change& change, Gain gain) {
  const double strength = std::abs(gain.value) / gain.noise;
  const double sign = std::copysign(1.0, gain.value);
  const double winning_distance = sign * change.distance();
  // Positive if the same direction won as in the previous trial, and negative if its opposite did.
  const double agreement = winning_distance * winning_change_.distance();
  const bool is_clear = strength > clear_strength;

  if (!is_clear || agreement <= 0) {
    const double error = target_strength - std::min(strength, max_strength);
    double& distance = distances_[change.shape()];
    distance = std::clamp(distance * std::exp(distance_adaptation_rate * error), min_distance,
                          max_distance);
  }
  if (is_clear && agreement >= 0) {
    winning_change_ = change;
    winning_change_.set_distance(winning_distance);
  } else {
    winning_change_.Clear();
    shape_index_ = (shape_index_ + 1) % shape_cycle.size();
  }

  const double distance = std::abs(change.distance());
  double max_step = agreement > 0 || distance > max_distance ? max_repeated_step : max_first_step;
  if (agreement < 0) max_step = max_reversing_step;
  if (change.shape() != Change::LEVEL || winning_distance > 0) {
    max_step = std::min(max_step, max_lengthening_distance / distance);
  }
  // A change of the load also looks like a clear gain, but rarely twice in the same direction.
  const double confidence = is_clear && agreement > 0 ? 1 : compute_signal_share(gain.noise);
  return sign * std::min(confidence * step_per_strength * strength, max_step);
}

Change draw_balancing_change(Random& random) {
  return make_level_change(draw_sign(random) * balancing_distance);
}

double compute_balancing_step(Gain gain) {
  return balancing_step_per_strength *
         std::clamp(gain.value / gain.noise, -max_strength, max_strength);
}

}  // namespace interlock::tuner
