#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "base/time.h"

namespace interlock::sql {

// Finds the transactions that keep failing while the schema keeps changing. The coordinator cannot:
// it recognizes a retry by its operations, which differ for each version of a table.
// Not thread-safe. Reads no clock.
class SchemaStarvationTracker {
 public:
  struct Starvation {
    Duration age{};           // 0 unless it starves.
    bool needs_lock = false;  // The schema lock; see SchemaGuard.
    std::uint64_t failed_query_id = 0;
  };

  struct Failure {
    std::uint64_t query_id = 0;
    std::uint64_t catalog_version = 0;
    bool is_schema_conflict = false;  // Otherwise a schema change may or may not be the cause.
    TimePoint time;
  };

  // `key` stands for the transactions that count as attempts of one.
  void record_failure(std::uint64_t key, const Failure& failure);
  void record_completion(std::uint64_t key) {
    if (!is_empty()) records_.erase(key);
  }
  bool has_record(std::uint64_t key) const { return records_.contains(key); }
  Starvation find_starvation(std::uint64_t key, TimePoint now) const;
  // Until the retry of `key` is overdue, find_group_starvation() returns its starvation for
  // `group`.
  void share_starvation(std::uint64_t key, std::uint64_t group) { keys_by_group_[group] = key; }
  Starvation find_group_starvation(std::uint64_t group, TimePoint now) const;
  bool is_empty() const { return records_.empty(); }

 private:
  struct Record {
    TimePoint first_failure_time;
    Failure last_failure;
    Duration max_interval{};  // Between two failures.
    int version_count = 0;    // Of the catalog, at its failures.
    int score = 0;
  };

  absl::flat_hash_map<std::uint64_t, Record> records_;
  absl::flat_hash_map<std::uint64_t, std::uint64_t> keys_by_group_;
  TimePoint next_sweep_time_;
};

}  // namespace interlock::sql
