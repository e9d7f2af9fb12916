#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "base/time.h"
#include "kv/transaction_service.h"

namespace interlock::sql {

// A gateway thread's estimate of the cluster's load, to which jobs yield. Nothing waits for it: the
// sites are asked in the background, and only while a job runs. Not thread-safe.
class CommitRateCache {
 public:
  static constexpr Duration refresh_interval = 1s;

  explicit CommitRateCache(kv::TransactionService& transactions) : transactions_(transactions) {}

  // Returns the commits a second of all sites. A site counts once it has answered twice in a row.
  double get_commit_rate(TimePoint now);

 private:
  struct Sample {
    TimePoint time = TimePoint::min();
    std::uint64_t commit_count = 0;
    double commit_rate = 0;
  };
  using Samples = std::map<SiteId, Sample>;

  kv::TransactionService& transactions_;
  const std::shared_ptr<Samples> samples_ = std::make_shared<Samples>();
  TimePoint refresh_time_ = TimePoint::min();
};

}  // namespace interlock::sql
