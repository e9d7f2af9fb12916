#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "sql/catalog/job_rows.h"
#include "sql/jobs/job.h"

// The transactions that read and change a job's rows. The tasks throw Error.
namespace interlock::sql {

// Returns a random id, apart from those of index builds and recoveries.
inline JobId draw_job_id(Environment& environment) {
  return JobId{0x0300'0000'0000'0000 | environment.draw_random_bits() >> 8};
}

// Returns the rows of a new job. With a `driver_id` of 0 any driver may claim it.
JobRows make_job_rows(const JobDefinition& definition, std::uint64_t driver_id,
                      std::int64_t start_time);

// Replaces the rows `before` with `after`, or fails with stale_catalog if the site has others.
// If `before` is running under a recovery epoch, it also requires that.
proto::Operation make_job_update_operation(JobId id, const JobRows& before, const JobRows& after);

// Ends the job as succeeded, whoever drives it. Fails with stale_catalog unless it still has
// `record`, which is that of a running job, and its recovery epoch.
proto::Operation make_job_success_operation(JobId id, const std::string& record,
                                            std::int64_t end_time, std::uint64_t changed_row_count);

// Reads the rows under locks, so it waits for a transaction that has prepared a change of them.
Task<JobRows> read_job_rows(JobContext& context, SiteId site, JobId id);

// Returns the row of make_recovery_epoch_key() at `site`, or an empty string.
Task<std::string> read_recovery_epoch(JobContext& context, SiteId site);

struct UnfinishedJob {
  SiteId site = 0;
  proto::JobRecord record;
};
// Looks for the job at every site, without locks. Unless it finds the job, it needs all sites.
Task<std::optional<UnfinishedJob>> find_unfinished_job(JobContext& context, JobId id);

// Returns the operation that creates the job without an owner, so that the leader of its site takes
// it at once. It fails with stale_catalog if that site has a job with this id.
SiteOperation make_job_creation_operation(JobContext& context, const JobDefinition& definition);
// Creates the job without an owner, unless its site has an unfinished one with that id.
Task<> create_job_if_absent(JobContext& context, JobDefinition definition);

// Decides that the job rolls back because of `reason`. Afterwards no step of Job::run() commits.
// `rows` are those of a cancelable job that is running. Fails with stale_catalog if its state has
// changed since.
Task<> record_job_rollback(JobContext& context, SiteId site, JobId id, JobRows rows, Error reason);

// Calls record_job_rollback() for a user, and repeats it after a transient failure. Returns false
// if the job does not exist, has ended, or is not cancelable.
Task<bool> cancel_job(JobContext& context, SiteId site, JobId id);

}  // namespace interlock::sql
