#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "kv/transaction_service.h"
#include "sql/ddl/row_expiry.h"
#include "sql/jobs/job_runner.h"
#include "sql/session/background_transaction.h"
#include "sql/session/commit_rate_cache.h"
#include "sql/session/row_count_cache.h"
#include "sql/session/timer_queue.h"

namespace interlock::sql {

// The job runner of a site's leader, for one term: its context, and the kinds of job that it runs.
// Not thread-safe. Performs no I/O.
class SchemaMaintenance final : private BackgroundJobContext {
 public:
  static constexpr Duration poll_interval = 500ms;
  using TypeFactory = std::function<std::vector<JobType>(LeaderJobContext&)>;

  // What it needs from its process.
  struct Host {
    std::string administrator_name;
    std::function<TimePoint()> get_time;
    std::function<WallTime()> get_wall_time;  // Workers call it too.
    std::function<void(std::string_view)> log_event;
    // As EngineEnvironment::run_on_worker().
    std::function<void(std::function<void()> work, std::function<void()> on_done)> run_on_worker;
  };

  // `transactions` and `resources` must outlive this object. `recovery_term` is that of the site's
  // last forced recovery, or 0. `list_other_types` lets a test add kinds of job, and the last
  // argument lets it make a recovery of small tables take many steps.
  SchemaMaintenance(kv::TransactionService& transactions, kv::QueryResources& resources,
                    std::uint64_t recovery_term, std::uint64_t seed, Host host,
                    const TypeFactory& list_other_types = {},
                    std::uint32_t recovery_step_row_count = max_step_row_count);

  // Call it every poll_interval. See JobRunner::observe_jobs().
  void observe_jobs(const std::vector<KeyValue>& rows) {
    runner_.observe_jobs(rows, host_.get_time());
  }
  // Likewise, while ExpiryDetector finds a table.
  void expire_rows() {
    if (!runner_.is_blocked()) expiry_.start_passes(host_.get_time());
  }

  void run_timers() { timers_.run_timers(host_.get_time()); }
  TimePoint get_next_deadline() const { return timers_.get_next_deadline(); }

 private:
  Environment& get_environment() override { return environment_; }
  double estimate_row_count(const Table& table) override {
    return row_count_cache_.get_row_count(table, host_.get_time());
  }
  double estimate_commit_rate() override {
    return commit_rate_cache_.get_commit_rate(host_.get_time());
  }
  Task<> sleep_for(Duration duration) override;
  void log_event(std::string_view message) override { host_.log_event(message); }
  TimePoint get_time() const override { return host_.get_time(); }
  std::string get_administrator_name() const override { return host_.administrator_name; }
  Task<> run_on_worker(std::function<void()> slice) override;

  const Host host_;
  Environment environment_;
  TimerQueue timers_;
  RowCountCache row_count_cache_;
  CommitRateCache commit_rate_cache_;
  JobRunner runner_;
  RowExpiry expiry_;
};

}  // namespace interlock::sql
