#include "tuner/wait_histogram.h"

#include <algorithm>
#include <cmath>

namespace interlock::tuner {
namespace {

// All counts are halved when the total reaches this.
constexpr double max_wait_count = 2048;
constexpr double min_abort_count = 20;
constexpr double min_relative_change = 0.05;

double get_bucket_ms(std::size_t index) { return std::exp2(static_cast<double>(index) / 2); }

}  // namespace

void WaitHistogram::record_wait(std::size_t held_lock_count, Duration duration, bool is_granted) {
  Buckets& buckets = entries_[std::min(held_lock_count, entries_.size() - 1)];
  const std::size_t index = std::lround(2 * std::log2(std::max(to_milliseconds(duration), 1.0)));
  Bucket& bucket = buckets[std::min(index, buckets.size() - 1)];
  ++(is_granted ? bucket.grant_count : bucket.abort_count);
  abort_count_ += is_granted ? 0 : 1;
  if (++wait_count_ < max_wait_count) return;
  wait_count_ /= 2;
  abort_count_ /= 2;
  for (Buckets& entry : entries_) {
    for (Bucket& old : entry) old = {old.grant_count / 2, old.abort_count / 2};
  }
}

std::optional<double> WaitHistogram::estimate_affected_share(const TimeoutsMs& table,
                                                             const TimeoutsMs& candidate) const {
  if (abort_count_ < min_abort_count) return std::nullopt;
  double affected_count = 0;
  for (std::size_t entry = 0; entry < entries_.size(); ++entry) {
    if (std::abs(candidate[entry] / table[entry] - 1) < min_relative_change) continue;
    if (candidate[entry] < table[entry]) {
      affected_count += count_longer_waits(entries_[entry], candidate[entry]);
    } else {
      affected_count += estimate_later_grants(entries_[entry], table[entry], candidate[entry]);
    }
  }
  return affected_count / wait_count_;
}

double WaitHistogram::count_longer_waits(const Buckets& buckets, double timeout_ms) {
  double count = 0;
  for (std::size_t index = 0; index < buckets.size(); ++index) {
    if (get_bucket_ms(index) > timeout_ms)
      count += buckets[index].grant_count + buckets[index].abort_count;
  }
  return count;
}

// Assumes that grants would go on at their rate from half of the timeout on. That rate is near zero
// if the long waits are deadlocks.
double WaitHistogram::estimate_later_grants(const Buckets& buckets, double timeout_ms,
                                            double longer_timeout_ms) {
  Bucket late;
  double late_wait_ms = 0;
  for (std::size_t index = 0; index < buckets.size(); ++index) {
    const double late_ms = get_bucket_ms(index) - timeout_ms / 2;
    if (late_ms <= 0) continue;
    late.grant_count += buckets[index].grant_count;
    late.abort_count += buckets[index].abort_count;
    late_wait_ms += late_ms * (buckets[index].grant_count + buckets[index].abort_count);
  }
  if (late_wait_ms == 0) return 0;
  return late.abort_count *
         -std::expm1(-late.grant_count / late_wait_ms * (longer_timeout_ms - timeout_ms));
}

}  // namespace interlock::tuner
