#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "base/time.h"
#include "tuner/timeout_table.h"

namespace interlock::tuner {

// How the last few thousand lock waits at one site ended, and after how long. It shows which
// candidates would change nothing, and so are not worth a trial. Not thread-safe.
class WaitHistogram {
 public:
  void record_wait(std::size_t held_lock_count, Duration duration, bool is_granted);

  // Returns the share of the waits under `table` that `candidate` would end sooner, or let end in a
  // grant instead of a timeout. Returns nullopt if too few waits have timed out here.
  std::optional<double> estimate_affected_share(const TimeoutsMs& table,
                                                const TimeoutsMs& candidate) const;

 private:
  struct Bucket {
    double grant_count = 0;
    double abort_count = 0;
  };
  // Bucket N has the durations around 2^(N/2) ms.
  using Buckets = std::array<Bucket, 26>;

  static double count_longer_waits(const Buckets& buckets, double timeout_ms);
  static double estimate_later_grants(const Buckets& buckets, double timeout_ms,
                                      double longer_timeout_ms);

  std::array<Buckets, timeout_table_size> entries_{};
  double wait_count_ = 0;
  double abort_count_ = 0;
};

}  // namespace interlock::tuner
