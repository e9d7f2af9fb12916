#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "kv/row_store.h"
#include "sql/ddl/topology_job.h"
#include "sql/session/service_job_context.h"

namespace interlock::sql {

// Reads the rows from which SchemaMaintenance learns of work. They are read without a transaction,
// so an idle cluster runs none, and they may be stale. Belongs to the thread of the node's store.
class MaintenanceRows {
 public:
  struct Rows {
    std::string topology_row;  // Empty if absent.
    std::vector<KeyValue> job_rows;
  };

  const Rows& read_rows(const kv::RowReader& store);

 private:
  std::optional<std::uint64_t> scanned_batch_count_;
  Rows rows_;
};

// The schema work that no client waits for. One runs on each site's leader, for one term, and does
// nothing unless its site is active.
//  - At its start it repairs the catalogs, because a forced recovery always makes a new leader.
//  - It gives a job to each unfinished index that has none.
//  - It takes over the site's index jobs whose owners are silent, and drives them to their end.
//  - At one site, it drives a running change of the topology to its end.
//  - After such a change, it runs settle_site().
// Not thread-safe. Performs no I/O.
class SchemaMaintenance {
 public:
  static constexpr Duration poll_interval = 500ms;

  // `transactions` must outlive this object. A change of the topology copies `chunk_row_count` rows
  // in each transaction. The default is below lock escalation.
  SchemaMaintenance(kv::TransactionService& transactions, std::uint64_t seed,
                    std::function<TimePoint()> get_time,
                    std::function<void(std::string_view)> log_event,
                    std::uint64_t chunk_row_count = 5000);

  // Call it every poll_interval.
  void observe_rows(const MaintenanceRows::Rows& rows);

  void run_timers() { timers_.run_timers(get_time_()); }
  TimePoint get_next_deadline() const { return timers_.get_next_deadline(); }

 private:
  struct Job {
    std::string progress_row;
    TimePoint change_time;
    Task<> task;  // Set while this node drives the job.
  };

  void observe_jobs(const std::vector<KeyValue>& rows);
  Task<> inspect_schema();
  Task<> create_missing_jobs();
  Task<> take_over_job(KeySpace key_space, std::string progress_row);

  kv::TransactionService& transactions_;
  const std::function<TimePoint()> get_time_;
  const std::function<void(std::string_view)> log_event_;
  const std::uint64_t chunk_row_count_;
  Environment environment_;
  TimerQueue timers_;
  ServiceJobContext context_;
  absl::btree_map<KeySpace, Job> jobs_;
  std::uint64_t inspected_epoch_ = 0;
  Task<> inspection_;
  Task<> topology_job_;
};

}  // namespace interlock::sql
