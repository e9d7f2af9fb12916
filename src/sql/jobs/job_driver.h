#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "sql/catalog/job_rows.h"
#include "sql/jobs/job.h"

namespace interlock::sql {

// Drives one job: it claims it, calls it again after failures, and decides on its rollback.
//
// Every write of the job's rows checks their previous values and changes the owner row. That fences
// another driver, a step of this one whose outcome was unknown, and every step after a cancel.
class JobDriver final : private JobSteps {
 public:
  // A statement's driver starts a rollback after this many failures without progress, and gives
  // that up after as many. With the backoff, it outlasts a failover and lasts about 6 s.
  static constexpr std::uint32_t max_statement_failure_count = 20;

  enum class Role {
    // Any error but a transient one starts a rollback, a cancel of the statement included. While
    // another driver owns the job, this one waits for it.
    statement,
    // It retries without limit unless the data causes the error, and stops if it loses the job.
    leader,
  };

  enum class Outcome {
    succeeded,
    failed,   // It has rolled back, or is certain to. See get_error().
    unknown,  // It continues with another driver.
    absent,   // Its site has no such job.
  };

  // The job's rows are at the home site of `context`. `context` and `job` must outlive this object.
  JobDriver(JobContext& context, Job& job, JobId id, Role role);
  // Creates a statement's driver that never owns the job, which its site's leader drives at once.
  JobDriver(JobContext& context, JobId id);

  // Returns the operation that creates the job, with this driver as its owner. Call drive_job()
  // once it has committed, or can no longer commit.
  proto::Operation make_creation_operation(const JobDefinition& definition);
  // Lets drive_job() take the job from its silent owner, if the site still has these `rows`.
  void allow_takeover(JobRows rows) { silent_rows_ = std::move(rows); }

  // Throws nothing.
  Task<Outcome> drive_job();
  // Returns the reason for the rollback.
  Error get_error() const;
  // Returns nullopt unless the job has ended.
  std::optional<std::uint64_t> get_changed_row_count() const;
  const std::string& get_record() const { return rows_.record; }  // As last read or written.
  bool is_rolling_back() const;                                   // Likewise.
  bool has_claimed_job() const { return has_claimed_job_; }

 private:
  JobDriver(JobContext& context, Job* job, JobId id, Role role);

  JobId get_job_id() const override { return id_; }
  std::uint32_t get_step_row_count() const override;
  const std::string& get_progress() const override { return rows_.progress; }
  Task<OperationResults> commit_step(SiteOperations operations, JobCheckpoint checkpoint) override;
  Task<> commit_step(JobTransaction& transaction, JobCheckpoint checkpoint) override;
  Task<> commit_last_step(SiteOperations operations) override;
  Task<> commit_last_step(JobTransaction& transaction) override;
  Task<> commit_success() override;
  Task<> delay_chunk(std::uint64_t earlier_row_count) override;
  void set_changed_row_count(std::uint64_t row_count) override { changed_row_count_ = row_count; }
  void reset_failure_count() override { failure_count_ = 0; }

  // Reads the job, records a pending rollback, and claims the job if it may. Returns whether this
  // driver owns it.
  Task<bool> refresh_ownership();
  void watch_other_driver();
  void handle_failure(const Error& error);
  void request_rollback(Error reason);
  bool can_roll_back() const;  // False too if a rollback is already requested.
  Outcome get_outcome() const;
  void report_progress();
  bool should_yield();
  Task<> yield_to_clients();

  JobRows make_owned_rows(double fraction_completed) const;
  JobRows make_checkpoint_rows(JobCheckpoint checkpoint);
  JobRows make_final_rows(bool has_succeeded) const;
  Task<OperationResults> commit_rows(SiteOperations operations, JobRows rows);
  Task<> commit_rows(JobTransaction& transaction, JobRows rows);

  JobContext& context_;
  Job* const job_;  // Null if this driver only observes.
  const JobId id_;
  const Role role_;
  const std::uint64_t driver_id_;
  JobRows rows_;  // As last read or written.
  JobRows silent_rows_;
  bool has_claimed_job_ = false;
  bool has_rollback_step_ = false;  // A step of Job::roll_back() has committed.
  std::optional<Error> rollback_reason_;
  std::uint32_t failure_count_ = 0;  // Since the last progress.
  std::string failure_message_;
  std::uint64_t changed_row_count_ = 0;
  std::int64_t last_report_time_;
  std::int64_t step_start_time_ = 0;
  Duration chunk_delay_{};  // The longest of this step.
};

}  // namespace interlock::sql
