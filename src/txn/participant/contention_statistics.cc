#include "txn/participant/contention_statistics.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/ascii.h"
#include "kv/text_table.h"

namespace interlock::txn {
namespace {

constexpr std::size_t recent_timeout_count = 100;
constexpr std::size_t hot_row_count = 20;
constexpr std::size_t max_tracked_key_count = 8192;

}  // namespace

ContentionStatistics::KeyCounts& ContentionStatistics::get_key_counts(std::string_view key) {
  // Halving evicts the keys that were waited for once, and lets old contention fade.
  while (key_counts_.size() >= max_tracked_key_count) {
    for (auto& [tracked_key, counts] : key_counts_) {
      counts = {counts.wait_count / 2, counts.timeout_count / 2};
    }
    absl::erase_if(key_counts_, [](const auto& entry) { return entry.second.wait_count == 0; });
  }
  return key_counts_[to_absl(key)];
}

void ContentionStatistics::record_timeout(LockTimeout timeout) {
  ++get_key_counts(timeout.key).timeout_count;
  ++abort_counts_[{get_home_site(timeout.holder), get_home_site(timeout.waiter)}];
  if (recent_timeouts_.size() == recent_timeout_count) recent_timeouts_.pop_front();
  recent_timeouts_.push_back(std::move(timeout));
}

proto::TextTable ContentionStatistics::get_recent_timeout_rows(TimePoint now,
                                                               KeyDescriber describe_key) const {
  proto::TextTable table;
  for (const LockTimeout& timeout : std::views::reverse(recent_timeouts_)) {
    const kv::KeyDescription key = describe_key(timeout.key);
    kv::add_text_row(table, site_, to_milliseconds(now - timeout.time), to_integer(timeout.waiter),
                     get_home_site(timeout.waiter), key.table_name, key.key_text,
                     to_integer(timeout.holder), get_home_site(timeout.holder),
                     timeout.held_lock_count, to_milliseconds(timeout.timeout));
  }
  return table;
}

proto::TextTable ContentionStatistics::get_hot_row_rows(KeyDescriber describe_key) const {
  std::vector<std::pair<std::string_view, KeyCounts>> keys(key_counts_.begin(), key_counts_.end());
  const auto hot_end = keys.begin() + std::min(keys.size(), hot_row_count);
  std::partial_sort(keys.begin(), hot_end, keys.end(), [](const auto& left, const auto& right) {
    return std::pair(right.second.wait_count, left.first) <
           std::pair(left.second.wait_count, right.first);
  });
  keys.erase(hot_end, keys.end());
  proto::TextTable table;
  for (const auto& [key, counts] : keys) {
    const kv::KeyDescription description = describe_key(key);
    kv::add_text_row(table, site_, description.table_name, description.key_text, counts.wait_count,
                     counts.timeout_count);
  }
  return table;
}

proto::TextTable ContentionStatistics::get_abort_cause_rows() const {
  proto::TextTable table;
  for (const auto& [sites, abort_count] : abort_counts_) {
    kv::add_text_row(table, site_, sites.first, sites.second, abort_count);
  }
  return table;
}

}  // namespace interlock::txn
