#pragma once

#include <cstddef>
#include <map>
#include <vector>

#include "base/time.h"
#include "sql/catalog/job_rows.h"
#include "sql/jobs/job.h"
#include "sql/jobs/job_driver.h"

namespace interlock::sql {

// Runs a site's jobs on its leader, for one term.
//  - At its start it creates the required jobs of each type, in the order of the types.
//  - It takes over each job that has no owner or a silent one, and drives it to its end.
//  - It interrupts a driver whose step is too busy to notice a cancel.
//  - It erases the records of jobs that ended long ago.
// Not thread-safe. Performs no I/O.
class JobRunner {
 public:
  // Longer than a live owner's slowest step, which waits 4 s for a site that has failed.
  static constexpr Duration owner_timeout = 5s;
  static constexpr Duration record_retention = 24h;
  static constexpr std::size_t max_finished_job_count = 200;

  // `context` must outlive this object. The types that block other jobs come first in `types`.
  JobRunner(LeaderJobContext& context, std::vector<JobType> types);

  // Call it periodically with the rows of get_job_range() in this node's store. They are read
  // without a transaction, so an idle cluster runs none, and they may be stale.
  void observe_jobs(const std::vector<KeyValue>& rows, TimePoint now);
  // True while a recovery must precede all other work.
  bool is_blocked() const { return is_blocked_; }

 private:
  struct ObservedJob {
    JobRows rows;
    TimePoint change_time;
    Task<> task;  // Set while this node drives the job.
  };

  bool has_missed_cancel(JobId id, const JobRows& rows);
  Task<> start_required_jobs();
  Task<> start_required_jobs(const JobType& type);
  // Returns false if the job is still unfinished.
  Task<bool> take_over_job(const JobType& type, JobId id, JobRows rows);
  Task<> resume_job(JobId id, JobRows rows);
  Task<> erase_expired_jobs(std::map<JobId, JobRows> jobs);

  LeaderJobContext& context_;
  const std::vector<JobType> types_;
  bool is_blocked_ = true;
  std::map<JobId, const JobDriver*> drivers_;  // Those that are running.
  std::map<JobId, ObservedJob> jobs_;          // The unfinished ones.
  Task<> erasure_;
  Task<> startup_;
};

}  // namespace interlock::sql
