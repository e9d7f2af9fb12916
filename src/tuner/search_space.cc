#include "tuner/search_space.h"

#include <algorithm>
#include <cmath>

namespace interlock::tuner {
namespace {

using Change = proto::TableChange;

constexpr double min_timeout_ms = 1;
constexpr double max_timeout_ms = 5000;
// Below this, a waiter without locks would only poll the row.
constexpr double min_first_timeout_ms = 20;
constexpr double min_offset_ms = 5;
constexpr double min_distinct_distance = 0.1;
// In units of the offset. A holder that is not blocked itself mostly commits within this time.
constexpr double falling_table_level = 1.2;

// The scales give the shapes effects of similar size.
double get_direction(const Change& change, std::size_t index) {
  if (change.shape() == Change::FIRST_ENTRY) return index == 0 ? 3 : 0;
  if (index == 0) return 0;
  if (change.shape() != Change::SLOPE) return 1;
  return 3.6 * (std::min(static_cast<double>(index) / change.last_entry(), 1.0) - 0.6);
}

// Replaces `values` with the nearest sequence that is monotone in the direction from its first to
// its last value (pool adjacent violators).
void make_monotone(std::span<double> values) {
  const double sign = values.back() < values.front() ? -1 : 1;
  for (auto end = values.begin(); end != values.end();) {
    auto begin = end++;
    double sum = *begin;
    while (begin != values.begin() && sign * (*(begin - 1) - sum / (end - begin)) > 0) {
      sum += *--begin;
    }
    std::fill(begin, end, sum / (end - begin));
  }
}

}  // namespace

SearchSpace::SearchSpace(Duration round_trip_time)
    : offset_ms_(std::max(to_milliseconds(round_trip_time) / 2, min_offset_ms)) {}

TimeoutsMs SearchSpace::apply_change(const TimeoutsMs& table, const Change& change,
                                     const TimeoutsMs& peer_table) const {
  if (change.shape() == Change::DEFAULT_TABLE) return default_timeouts_ms;
  if (change.shape() == Change::SHORT_TABLE) return short_timeouts_ms;
  if (change.shape() == Change::PEER_TABLE) return peer_table;
  if (change.shape() == Change::FALLING_TABLE) return make_falling_table(change.last_entry());
  Point point = to_point(table);
  for (std::size_t index = 0; index < point.size(); ++index) {
    point[index] += change.distance() * get_direction(change, index);
  }
  return to_table(point);
}

bool SearchSpace::are_distinct(const TimeoutsMs& first, const TimeoutsMs& second) const {
  return !std::ranges::equal(to_point(first), to_point(second), [](double left, double right) {
    return std::abs(left - right) < min_distinct_distance;
  });
}

TimeoutsMs SearchSpace::make_falling_table(std::size_t last_entry) const {
  TimeoutsMs table = default_timeouts_ms;
  for (std::size_t index = 1; index < table.size(); ++index) {
    table[index] = index < last_entry ? falling_table_level * offset_ms_ : min_timeout_ms;
  }
  return table;
}

SearchSpace::Point SearchSpace::to_point(const TimeoutsMs& table) const {
  Point point;
  std::ranges::transform(table, point.begin(),
                         [this](double timeout_ms) { return std::log(timeout_ms + offset_ms_); });
  return point;
}

TimeoutsMs SearchSpace::to_table(Point point) const {
  make_monotone(std::span(point).subspan(1));
  TimeoutsMs table;
  std::ranges::transform(point, table.begin(), [this](double coordinate) {
    return std::clamp(std::exp(coordinate) - offset_ms_, min_timeout_ms, max_timeout_ms);
  });
  table.front() = std::max(table.front(), min_first_timeout_ms);
  return table;
}

bool is_search_step(const Change& change) {
  return change.shape() == Change::LEVEL || change.shape() == Change::SLOPE ||
         change.shape() == Change::FIRST_ENTRY;
}

bool is_balancing(const Change& change) {
  return change.shape() == Change::FAIR_SHARE || change.shape() == Change::PEER_TABLE;
}

bool is_review(const Change& change) {
  return change.shape() == Change::DEFAULT_TABLE || change.shape() == Change::PEER_TABLE;
}

}  // namespace interlock::tuner
