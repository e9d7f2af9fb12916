#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/task.h"
#include "sql/catalog/keys.h"
#include "sql/jobs/job_context.h"

// The contract between the job runner and each kind of job. docs/jobs.md has the design.
//
// A job is a series of short transactions, its *steps*. Its rows are at one site. One *driver* owns
// it at a time: the statement that created it, or else that site's leader. Every task throws Error.
namespace interlock::sql {

// The values are stored. A kind other than index_build needs cluster version 5, unless a leader of
// an earlier release can safely ignore its jobs.
enum class JobKind : std::uint32_t {
  index_build = 0,
  forced_recovery = 1,
  foreign_key_check = 2,
  global_key_rebuild = 3,
  topology_change = 4,
  online_change = 10,
  partitioned_write = 11,
  staged_load = 12,
  definition_check = 20,  // It only writes to the log, so no job of this kind is stored.
};

inline constexpr std::uint32_t max_step_row_count = 5000;  // Below lock escalation.

// What is stored when a job is created.
struct JobDefinition {
  JobId id{};
  JobKind kind{};
  SiteId site = 0;          // It stores the job.
  std::string description;  // For interlock_jobs.
  std::string user_name;    // Empty for a job that the cluster starts by itself.
  // If false, the job never rolls back: it cannot be canceled, and every error is retried.
  bool is_cancelable = true;
  std::string progress;  // The first value of JobSteps::get_progress().
  std::uint32_t step_row_count = max_step_row_count;  // The setting interlock.job_step_rows.
  // For a cancelable job that cannot tell whether a forced recovery has lost its steps or changed
  // its rows: the result of read_recovery_epoch(). No step of run() commits once the job's site has
  // another epoch, and the job rolls back.
  std::optional<std::string> recovery_epoch;
};

// What a step stores together with its own writes.
struct JobCheckpoint {
  std::string progress;  // In the format of the job's kind. Keep it to a few kilobytes.
  double fraction_completed = 0;
  bool is_heartbeat = false;  // The job has not advanced, so its failures keep counting.
};

// Thrown by Job::run() to end the job with `error`, whatever its code.
struct JobFailure {
  Error error;
};

// How a job commits its steps. A step commits only if, since the driver last read the job, no other
// driver has claimed it, no other step has committed, and nobody has canceled it. Otherwise it
// throws a transient error. So a step's writes take effect exactly once, even if its outcome is
// unknown. Await one step at a time, and let its errors propagate out of Job::run().
//
// A job may also run transactions of its own through its JobContext. Nothing fences those, so they
// must be idempotent, and harmless after the job has ended.
class JobSteps {
 public:
  virtual ~JobSteps() = default;

  virtual JobId get_job_id() const = 0;
  // Returns how many rows of one site a transaction of the job should lock.
  virtual std::uint32_t get_step_row_count() const = 0;
  // Returns the progress of the last committed step.
  virtual const std::string& get_progress() const = 0;

  // Commits `operations`, which may be empty, and `checkpoint` in one transaction. Returns the
  // results of `operations`.
  virtual Task<OperationResults> commit_step(SiteOperations operations,
                                             JobCheckpoint checkpoint) = 0;
  // Adds `checkpoint` to `transaction`, and commits it.
  virtual Task<> commit_step(JobTransaction& transaction, JobCheckpoint checkpoint) = 0;

  // As commit_step(), but the same transaction ends the job and erases its progress.
  virtual Task<> commit_last_step(SiteOperations operations) = 0;
  virtual Task<> commit_last_step(JobTransaction& transaction) = 0;
  // Ends the job as succeeded, even during its rollback, because its work is found complete. A
  // driver of release 0.3.1 can have completed it, which neither reads nor writes the job's state.
  virtual Task<> commit_success() = 0;

  // A step with concurrent chunks awaits this before each, so that they reach their site one by one
  // while clients need it. `earlier_row_count` counts the rows of the site's earlier chunks.
  virtual Task<> delay_chunk(std::uint64_t earlier_row_count) = 0;

  // The last step stores it in the job's record.
  virtual void set_changed_row_count(std::uint64_t row_count) = 0;
  // Counts as progress, for a statement that gives up after a series of failures.
  virtual void reset_failure_count() = 0;
};

// The work of one job, for one driver. The object lasts until that driver stops, so it may keep
// hints such as a page size. Anything that correctness needs belongs in the progress.
class Job {
 public:
  virtual ~Job() = default;

  // Continues from steps.get_progress(), and ends with commit_last_step(). It holds no locks
  // between steps. It may be destroyed at any suspension, as when its leader is deposed.
  //
  // After an error the driver backs off, reads the job again and calls run() again. To restart the
  // work, commit a step with the initial progress. A cancelable job rolls back instead after a
  // JobFailure, a cancel, or an error that its data causes, such as a unique violation.
  virtual Task<> run(JobSteps& steps) = 0;

  // Removes what run() has left, and ends with commit_last_step(). It is called once the decision
  // to roll back is durable, and again after every error. No step of run() commits afterwards.
  virtual Task<> roll_back(JobSteps& steps) {
    Task<> step = steps.commit_last_step(SiteOperations());
    co_await step;
  }
};

// How a site's leader handles the jobs of one kind. The functions outlive their tasks.
struct JobType {
  JobKind kind{};
  // Returns the work with which the leader resumes a job of this kind.
  std::function<std::unique_ptr<Job>()> create_job;
  // Optional. Returns the jobs that must exist, whether or not they do. A new leader calls it until
  // it succeeds, and creates each job unless its site has an unfinished one with that id.
  std::function<Task<std::vector<JobDefinition>>()> list_required_jobs;
  // The leader drives the required jobs, which must be of its own site, at once and to their end.
  // Until then it neither lists the jobs of later types nor resumes any other job.
  bool blocks_other_jobs = false;
};

}  // namespace interlock::sql
