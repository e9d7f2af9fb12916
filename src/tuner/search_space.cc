#include "tuner/search_space.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

namespace interlock::tuner {
namespace {

constexpr double min_timeout_ms = 1;
constexpr double max_timeout_ms = 5000;
// Below this, a waiter without locks would only poll the row.
constexpr double min_first_timeout_ms = 20;
constexpr double min_offset_ms = 5;

// The scales give the shapes effects of similar size.
double get_direction(const proto::TableChange& change, std::size_t index) {
  const bool moves_first_entry = change.shape() == proto::TableChange::FIRST_ENTRY;
  if (moves_first_entry || index == 0) return moves_first_entry && index == 0 ? 2.5 : 0;
  const double last_entry = change.last_entry() == 0 ? timeout_table_size - 1 : change.last_entry();
  const double distance = std::min(static_cast<double>(index), last_entry) - change.center();
  switch (change.shape()) {
    case proto::TableChange::SLOPE:
      return 3.6 * distance / last_entry;
    case proto::TableChange::NEIGHBOURS:
      return 1.5 * std::exp(-distance * distance / 2);
    default:
      return 1;
  }
}

// Replaces `values` with the nearest sequence that never falls (pool adjacent violators).
void make_monotone(std::span<double> values) {
  for (auto end = values.begin(); end != values.end();) {
    auto begin = end++;
    double sum = *begin;
    while (begin != values.begin() && *(begin - 1) > sum / (end - begin)) sum += *--begin;
    std::fill(begin, end, sum / (end - begin));
  }
}

}  // namespace

SearchSpace::SearchSpace(Duration round_trip_time)
    : offset_ms_(std::max(to_milliseconds(round_trip_time) / 2, min_offset_ms)) {}

TimeoutsMs SearchSpace::apply_change(const TimeoutsMs& table, const proto::TableChange& change,
                                     double multiple) const {
  Point point = to_point(table);
  for (std::size_t index = 0; index < point.size(); ++index) {
    point[index] += multiple * change.distance() * get_direction(change, index);
  }
  return to_table(point);
}

TimeoutsMs SearchSpace::approach_median(const TimeoutsMs& table,
                                        std::span<const TimeoutsMs> targets, double weight) const {
  if (targets.empty()) return table;
  Point point = to_point(table);
  std::vector<double> values(targets.size());
  for (std::size_t index = 0; index < point.size(); ++index) {
    std::ranges::transform(targets, values.begin(), [&](const TimeoutsMs& target) {
      return std::log(target[index] + offset_ms_);
    });
    std::ranges::sort(values);
    const double median = std::midpoint(values[(values.size() - 1) / 2], values[values.size() / 2]);
    point[index] = std::lerp(point[index], median, weight);
  }
  return to_table(point);
}

double SearchSpace::compute_distance(const TimeoutsMs& first, const TimeoutsMs& second) const {
  const Point first_point = to_point(first);
  const Point second_point = to_point(second);
  double square_sum = 0;
  for (std::size_t index = 0; index < first_point.size(); ++index) {
    square_sum += std::pow(first_point[index] - second_point[index], 2);
  }
  return std::sqrt(square_sum / timeout_table_size);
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

std::string describe_change(const proto::TableChange& change) {
  switch (change.shape()) {
    case proto::TableChange::SLOPE:
      return fmt::format("slope {:+.2f} about entry {}", change.distance(), change.center());
    case proto::TableChange::NEIGHBOURS:
      return fmt::format("entry {} {:+.2f}", change.center(), change.distance());
    case proto::TableChange::FIRST_ENTRY:
      return fmt::format("entry 0 {:+.2f}", change.distance());
    case proto::TableChange::DEFAULT_TABLE:
      return "return to the default table";
    case proto::TableChange::BEST_TABLE:
      return "return to the best table";
    default:
      return fmt::format("level {:+.2f}", change.distance());
  }
}

}  // namespace interlock::tuner
