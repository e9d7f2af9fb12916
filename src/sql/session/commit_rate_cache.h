#pragma once

#include <memory>

#include "base/time.h"
#include "kv/transaction_service.h"

namespace interlock::sql {

// A gateway thread's estimate of the cluster's load, to which bulk work yields. Nothing waits for
// it: the home site is asked in the background, and only while such work runs. Not thread-safe.
class CommitRateCache {
 public:
  static constexpr Duration refresh_interval = 1s;

  explicit CommitRateCache(kv::TransactionService& transactions) : transactions_(transactions) {}

  // Returns the commits a second of all sites, or 0 without a recent answer.
  double get_commit_rate(TimePoint now);

 private:
  struct Sample {
    TimePoint time = TimePoint::min();
    double commit_rate = 0;
  };

  kv::TransactionService& transactions_;
  const std::shared_ptr<Sample> sample_ = std::make_shared<Sample>();
  TimePoint refresh_time_ = TimePoint::min();
};

}  // namespace interlock::sql
