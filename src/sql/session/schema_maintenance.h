#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "kv/transaction_service.h"
#include "sql/ddl/catalog_repair.h"
#include "sql/jobs/job_context.h"
#include "sql/session/timer_queue.h"

namespace interlock::sql {

// The schema work that no client waits for. One runs on each site's leader, for one term.
//  - At its start it repairs the catalogs, because a forced recovery always makes a new leader.
//  - It gives a job to each unfinished index that has none.
//  - It takes over the site's index jobs whose owners are silent, and drives them to their end.
// Not thread-safe. Performs no I/O.
class SchemaMaintenance final : private RepairContext {
 public:
  static constexpr Duration poll_interval = 500ms;

  // `transactions` and `resources` must outlive this object. `recovery_term` is that of the site's
  // last forced recovery, or 0.
  SchemaMaintenance(kv::TransactionService& transactions, kv::QueryResources& resources,
                    std::uint64_t recovery_term, std::uint64_t seed,
                    std::function<TimePoint()> get_time,
                    std::function<void(std::string_view)> log_event);

  // Call it every poll_interval with the rows of get_job_range() in this node's store. They are
  // read without a transaction, so an idle cluster runs none, and they may be stale.
  void observe_jobs(const std::vector<KeyValue>& rows);

  void run_timers() { timers_.run_timers(get_time_()); }
  TimePoint get_next_deadline() const { return timers_.get_next_deadline(); }

 private:
  struct Job {
    std::string progress_row;
    TimePoint change_time;
    Task<> task;  // Set while this node drives the job.
  };

  SiteId get_home_site() const override { return transactions_.get_home_site(); }
  SiteId get_site_count() const override { return transactions_.get_site_count(); }
  ClusterVersion get_cluster_version() const override {
    return transactions_.get_cluster_version();
  }
  Environment& get_environment() override { return environment_; }
  Task<RoundResults> run_transactions(std::vector<SiteOperations> rounds) override;
  Task<> sleep_for(Duration duration) override;
  std::unique_ptr<JobTransaction> begin_transaction() override;
  Task<proto::TextTable> call_site(proto::SiteCall call) override;
  void log_event(std::string_view message) override { log_event_(message); }

  Task<> inspect_schema();
  Task<> create_missing_jobs();
  Task<> take_over_job(KeySpace key_space, std::string progress_row);

  kv::TransactionService& transactions_;
  kv::QueryResources& resources_;
  const std::uint64_t recovery_term_;
  const std::function<TimePoint()> get_time_;
  const std::function<void(std::string_view)> log_event_;
  Environment environment_;
  TimerQueue timers_;
  absl::btree_map<KeySpace, Job> jobs_;
  Task<> inspection_;
};

}  // namespace interlock::sql
