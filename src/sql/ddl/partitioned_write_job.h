#pragma once

#include <memory>
#include <span>

#include "sql/jobs/job.h"

// The job that runs an UPDATE, DELETE or INSERT ... SELECT in one transaction for each chunk of its
// table. Its progress is a proto::PartitionedWriteJob. Only leaders drive it.
//
// The chunks of a step run concurrently, and are not idempotent. So the step that plans a chunk
// creates a *token* row for it at the job's site. The chunk's transaction requires an unused token,
// and stores its row count there. A later step erases the token, which excludes any earlier
// attempt.
namespace interlock::sql {

// As prepare_statement(), and checks the privileges of `environment.role`. Throws Error.
std::shared_ptr<const Statement> prepare_chunk_statement(const ParsedStatement& parsed,
                                                         const PrepareEnvironment& environment,
                                                         std::span<const Type> parameter_types);

// `condition` is SQL over `table`, which has no hidden columns. Throws Error.
TargetRange bind_target_range(const Catalog& catalog, const SystemObjects& system_objects,
                              const Table& table, std::string_view condition);
// Runs `statement` and its deferred checks, and returns its row count. Fails with stale_catalog
// unless `catalog` is current. Throws Error.
Task<std::uint64_t> run_chunk_statement(JobTransaction& transaction,
                                        std::shared_ptr<const Catalog> catalog,
                                        std::shared_ptr<const Statement> statement, Row parameters);

// The arguments must outlive the result.
JobType make_partitioned_write_type(LeaderJobContext& context, const SystemObjects& system_objects);

}  // namespace interlock::sql
