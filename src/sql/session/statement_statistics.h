#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>

#include "base/time.h"
#include "sql/catalog/database_id.h"

namespace interlock::proto {
class SessionReport;
}

namespace interlock::sql {

// The indexes of proto::StatementRow::counters, which are part of the peer format.
namespace statement_counter {

enum : std::uint8_t {
  calls,   // Failed ones included.
  aborts,  // With 40001 or 40P01.
  other_errors,
  lock_timeouts,
  rows,
  time_us,
  lock_waits,
  lock_wait_us,
  first_round_trip_cause = 12,  // One for each kv::RoundTripCause.
  count = 28,
};

}  // namespace statement_counter

// What one user's executions of one statement have cost on one gateway thread.
struct StatementTotals {
  void record_call(Duration duration);

  bool is_listed = true;  // False once it has been evicted or reset.
  std::string user_name;
  Duration min_time = Duration::max();
  Duration max_time{};
  double squared_time_sum = 0;
  std::array<std::uint64_t, statement_counter::count> counters{};
  std::string query;
};

// A cached statement keeps it, so that its executions need no look-up.
struct StatementTotalsCache {
  std::uint64_t query_id = 0;
  std::shared_ptr<StatementTotals> totals;
};

// One gateway thread's share of pg_stat_statements, in bounded memory. Not thread-safe.
class StatementStatistics {
 public:
  static constexpr std::size_t max_entry_count = 2000;

  // Makes `cache.totals` those of `text` and `user_name`. A cache belongs to one `database`.
  void update_cache(StatementTotalsCache& cache, std::string_view text,
                    const std::string& user_name, DatabaseId database);
  void append_rows(proto::SessionReport& report) const;
  void reset();

 private:
  void evict_entries();

  absl::btree_map<std::tuple<std::uint64_t, std::string, DatabaseId>,
                  std::shared_ptr<StatementTotals>>
      entries_;
};

// Adds up the rows of `report` that have the same statement, user and database.
void merge_statement_rows(proto::SessionReport& report);

}  // namespace interlock::sql
