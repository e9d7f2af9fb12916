#include "txn/participant/contention_statistics.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <vector>

#include "base/ascii.h"
#include "kv/text_table.h"

namespace interlock::txn {
namespace {

constexpr std::size_t recent_timeout_count = 100;
constexpr std::size_t hot_row_count = 20;
constexpr std::size_t max_tracked_key_count = 8192;
constexpr Duration interval_duration = 5s;
constexpr Duration retention = 30min;

}  // namespace

std::vector<std::pair<std::string, ContentionStatistics::KeyCounts>>
ContentionStatistics::find_hottest_keys(const CountsByKey& counts) {
  std::vector<std::pair<std::string, KeyCounts>> keys(std::min(counts.size(), hot_row_count));
  std::partial_sort_copy(counts.begin(), counts.end(), keys.begin(), keys.end(),
                         [](const auto& left, const auto& right) {
                           return std::tie(right.second.wait_count, left.first) <
                                  std::tie(left.second.wait_count, right.first);
                         });
  return keys;
}

ContentionStatistics::KeyCounts& ContentionStatistics::get_key_counts(std::string_view key,
                                                                      TimePoint now) {
  if (intervals_.empty() || now >= intervals_.back().end_time) {
    if (!intervals_.empty()) {
      const auto hottest = find_hottest_keys(intervals_.back().key_counts);
      intervals_.back().key_counts = CountsByKey(hottest.begin(), hottest.end());
    }
    intervals_.push_back({now + interval_duration});
    while (intervals_.front().end_time + retention < now) intervals_.pop_front();
  }
  CountsByKey& key_counts = intervals_.back().key_counts;
  // Halving evicts the keys that were waited for once.
  while (key_counts.size() >= max_tracked_key_count) {
    for (auto& [tracked_key, counts] : key_counts) {
      counts = {counts.wait_count / 2, counts.timeout_count / 2};
    }
    absl::erase_if(key_counts, [](const auto& entry) { return entry.second.wait_count == 0; });
  }
  return key_counts[to_absl(key)];
}

void ContentionStatistics::record_wait(std::string_view key, TimePoint now) {
  KeyCounts& counts = get_key_counts(key, now);
  ++counts.wait_count;
  counts.last_wait_time = now;
}

void ContentionStatistics::record_timeout(LockTimeout timeout) {
  KeyCounts& counts = get_key_counts(timeout.key, timeout.time);
  ++counts.timeout_count;
  counts.last_wait_time = timeout.time;
  const std::pair sites(get_home_site(timeout.holder), get_home_site(timeout.waiter));
  ++intervals_.back().abort_counts[sites];
  ++abort_counts_[sites];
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
                     timeout.held_lock_count, to_milliseconds(timeout.timeout))
        .set_table_id(key.table_id);
  }
  return table;
}

ContentionStatistics::CountsByKey ContentionStatistics::sum_key_counts(
    std::optional<TimePoint> start_time) const {
  CountsByKey totals;
  for (const Interval& interval : intervals_) {
    if (interval.end_time <= start_time) continue;
    for (const auto& [key, counts] : interval.key_counts) {
      KeyCounts& total = totals[key];
      total.wait_count += counts.wait_count;
      total.timeout_count += counts.timeout_count;
      total.last_wait_time = std::max(total.last_wait_time, counts.last_wait_time);
    }
  }
  return totals;
}

proto::TextTable ContentionStatistics::get_hot_row_rows(TimePoint now,
                                                        std::optional<TimePoint> start_time,
                                                        KeyDescriber describe_key) const {
  const CountsByKey totals = sum_key_counts(start_time);
  const CountsByKey recent_totals =
      sum_key_counts(std::max(start_time, std::optional(now - interval_duration)));
  // A row that has just become hot is listed before its total has caught up.
  auto keys = find_hottest_keys(totals);
  for (const auto& [key, counts] : find_hottest_keys(recent_totals)) {
    if (std::ranges::count(std::views::keys(keys), key) == 0)
      keys.emplace_back(key, totals.at(key));
  }
  proto::TextTable table;
  for (const auto& [key, counts] : keys) {
    const kv::KeyDescription description = describe_key(key);
    const auto recent = recent_totals.find(key);
    kv::add_text_row(table, site_, description.table_name, description.key_text, counts.wait_count,
                     counts.timeout_count,
                     recent != recent_totals.end() ? recent->second.wait_count : 0,
                     to_milliseconds(now - counts.last_wait_time))
        .set_table_id(description.table_id);
  }
  return table;
}

proto::TextTable ContentionStatistics::get_abort_cause_rows(
    std::optional<TimePoint> start_time) const {
  AbortCounts totals;
  for (const Interval& interval : intervals_) {
    if (!start_time || interval.end_time <= *start_time) continue;
    for (const auto& [sites, abort_count] : interval.abort_counts) totals[sites] += abort_count;
  }
  proto::TextTable table;
  for (const auto& [sites, abort_count] : start_time ? totals : abort_counts_) {
    kv::add_text_row(table, site_, sites.first, sites.second, abort_count);
  }
  return table;
}

}  // namespace interlock::txn
