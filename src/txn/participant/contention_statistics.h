#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <utility>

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

  void record_wait(std::string_view key) { ++get_key_counts(key).wait_count; }
  void record_timeout(LockTimeout timeout);

  proto::TextTable get_recent_timeout_rows(TimePoint now, KeyDescriber describe_key) const;
  proto::TextTable get_hot_row_rows(KeyDescriber describe_key) const;
  proto::TextTable get_abort_cause_rows() const;

 private:
  struct KeyCounts {
    std::uint64_t wait_count = 0;
    std::uint64_t timeout_count = 0;
  };

  KeyCounts& get_key_counts(std::string_view key);

  SiteId site_;
  std::deque<LockTimeout> recent_timeouts_;
  absl::flat_hash_map<std::string, KeyCounts> key_counts_;
  // By the holder's home site, then the victim's.
  absl::btree_map<std::pair<SiteId, SiteId>, std::uint64_t> abort_counts_;
};

}  // namespace interlock::txn
