#pragma once

#include <memory>
#include <optional>

#include "sql/jobs/job.h"

// The job that takes a pending change (sql/catalog/pending_change.h) to its switch or its rollback.
// Its progress is a proto::OnlineChangeJob. Only leaders drive it.
namespace interlock::sql {

// The arguments must outlive the result.
JobType make_online_change_type(LeaderJobContext& context, const SystemObjects& system_objects);

// Returns the table whose pending change has the job `id`, or null.
std::shared_ptr<const Table> find_changing_table(const Catalog& catalog, JobId id);

// Returns a job that rolls back the pending change of `table`, if a site has lost its own.
Task<std::optional<JobDefinition>> find_missing_online_change(JobContext& context,
                                                              const Table& table);

// Job::roll_back() for any job that a pending change names.
Task<> roll_back_pending_change(LeaderJobContext& context, const SystemObjects& system_objects,
                                JobSteps& steps);

}  // namespace interlock::sql
