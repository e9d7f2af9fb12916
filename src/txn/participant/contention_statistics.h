#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "kv/operation_executor.h"
#include "proto/operation.pb.h"

namespace interlock::txn {

struct LockTimeout {
  TimePoint time;
  TransactionId waiter;
  TransactionId holder;
  std::string key;
  std::size_t held_lock_count;
  Duration timeout;
};

// The recent lock conflicts of one site, in bounded memory, for the system views.
class ContentionStatistics {
 public:
  using KeyDescriber = absl::FunctionRef<kv::KeyDescription(std::string_view key)>;

  explicit ContentionStatistics(SiteId site) : site_(site) {}

  void record_wait(std::string_view key, TimePoint now);
  void record_timeout(LockTimeout timeout);

  proto::TextTable get_recent_timeout_rows(TimePoint now, KeyDescriber describe_key) const;
  // These count from `start_time`, to within 5 s, and at most the last 30 minutes that had waits.
  // Without it, the second counts since this object was made.
  proto::TextTable get_hot_row_rows(TimePoint now, std::optional<TimePoint> start_time,
                                    KeyDescriber describe_key) const;
  proto::TextTable get_abort_cause_rows(std::optional<TimePoint> start_time) const;

 private:
  struct KeyCounts {
    std::uint64_t wait_count = 0;
    std::uint64_t timeout_count = 0;
    TimePoint last_wait_time;
  };

  using CountsByKey = absl::flat_hash_map<std::string, KeyCounts>;
  // By the holder's home site, then the victim's.
  using AbortCounts = absl::btree_map<std::pair<SiteId, SiteId>, std::uint64_t>;

  struct Interval {
    TimePoint end_time;
    CountsByKey key_counts;  // Only the hottest, once the interval has ended.
    AbortCounts abort_counts;
  };

  static std::vector<std::pair<std::string, KeyCounts>> find_hottest_keys(
      const CountsByKey& counts);
  CountsByKey sum_key_counts(std::optional<TimePoint> start_time) const;
  KeyCounts& get_key_counts(std::string_view key, TimePoint now);

  SiteId site_;
  std::deque<LockTimeout> recent_timeouts_;
  std::deque<Interval> intervals_;  // Oldest first.
  AbortCounts abort_counts_;
};

}  // namespace interlock::txn
