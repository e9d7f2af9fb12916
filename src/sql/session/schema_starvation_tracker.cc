#include "sql/session/schema_starvation_tracker.h"

#include <algorithm>
#include <cstddef>

namespace interlock::sql {
namespace {

// So a short migration is never delayed.
constexpr Duration min_starvation_age = 3s;
constexpr int min_version_count = 3;
// A failure with another version of the catalog scores 1, or this if a change has caused it.
constexpr int conflict_score = 3;
constexpr int min_lock_score = min_version_count * conflict_score;
constexpr int max_score = 2 * min_lock_score;
// Outlasts a client's backoff, and its attempts on other gateway threads.
constexpr Duration record_timeout = 60s;
// A retry is expected within this multiple of the longest time between two failures.
constexpr int max_interval_growth = 3;
constexpr std::size_t max_record_count = 65536;

}  // namespace

void SchemaStarvationTracker::record_failure(std::uint64_t key, const Failure& failure) {
  const auto has_expired = [&](const Record& record) {
    return failure.time >= record.last_failure.time + record_timeout;
  };
  if (failure.time >= next_sweep_time_) {
    next_sweep_time_ = failure.time + record_timeout / 4;
    absl::erase_if(records_, [&](const auto& entry) { return has_expired(entry.second); });
    absl::erase_if(keys_by_group_,
                   [&](const auto& entry) { return !records_.contains(entry.second); });
  }
  if (records_.size() >= max_record_count && !records_.contains(key)) return;
  Record& record = records_[key];
  if (record.version_count == 0 || has_expired(record)) record = {failure.time};
  if (record.version_count > 0)
    record.max_interval = std::max(record.max_interval, failure.time - record.last_failure.time);
  if (record.version_count == 0 || failure.catalog_version != record.last_failure.catalog_version) {
    record.version_count = std::min(record.version_count + 1, min_version_count);
    record.score =
        std::min(record.score + (failure.is_schema_conflict ? conflict_score : 1), max_score);
  } else if (!failure.is_schema_conflict) {
    // A transaction that fails without any change must stop delaying them.
    record.score = std::max(record.score - 1, 0);
  }
  record.last_failure = failure;
}

SchemaStarvationTracker::Starvation SchemaStarvationTracker::find_starvation(std::uint64_t key,
                                                                             TimePoint now) const {
  const auto found = records_.find(key);
  if (found == records_.end()) return {};
  const Record& record = found->second;
  Starvation starvation{.failed_query_id = record.last_failure.query_id};
  // It does not age while nobody retries.
  const Duration age = record.last_failure.time - record.first_failure_time;
  if (record.version_count < min_version_count || age < min_starvation_age ||
      now >= record.last_failure.time + record_timeout) {
    return starvation;
  }
  starvation.age = age;
  starvation.needs_lock = record.score >= min_lock_score;
  return starvation;
}

SchemaStarvationTracker::Starvation SchemaStarvationTracker::find_group_starvation(
    std::uint64_t group, TimePoint now) const {
  const auto key = keys_by_group_.find(group);
  if (key == keys_by_group_.end()) return {};
  const auto found = records_.find(key->second);
  if (found == records_.end() ||
      now > found->second.last_failure.time + max_interval_growth * found->second.max_interval)
    return {};
  return find_starvation(key->second, now);
}

}  // namespace interlock::sql
