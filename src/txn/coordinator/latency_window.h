#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"

namespace interlock::txn {

// The latest latencies, from the last 10 s at most.
class LatencyWindow {
 public:
  void add_sample(TimePoint now, Duration latency) {
    if (samples_.size() == max_sample_count) samples_.pop_front();
    samples_.emplace_back(now, latency);
  }

  // Returns nullopt if there is no recent sample.
  std::optional<Duration> compute_percentile(TimePoint now, std::size_t percent) const {
    std::vector<Duration> latencies;
    for (const auto& [time, latency] : samples_) {
      if (time + max_age >= now) latencies.push_back(latency);
    }
    if (latencies.empty()) return std::nullopt;
    const auto position =
        latencies.begin() + static_cast<std::ptrdiff_t>((latencies.size() - 1) * percent / 100);
    std::ranges::nth_element(latencies, position);
    return *position;
  }

 private:
  static constexpr Duration max_age = 10s;
  static constexpr std::size_t max_sample_count = 8192;

  std::deque<std::pair<TimePoint, Duration>> samples_;
};

}  // namespace interlock::txn
