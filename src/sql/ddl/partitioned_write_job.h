#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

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
std::shared_ptr<const Statement> prepare_checked_statement(const ParsedStatement& parsed,
                                                           const PrepareEnvironment& environment,
                                                           std::span<const Type> parameter_types);

// A write of some rows of a table.
struct ChunkStatement {
  ParsedStatement parsed;
  std::vector<Type> parameter_types;
  PrepareEnvironment scope;            // From sql/jobs/job_scope.h.
  std::shared_ptr<const Table> table;  // From reveal_hidden_columns().
  std::string condition;               // SQL over `table`, whose names need no search path.
  bool is_partition = false;           // See TargetRange.
};

// As prepare_checked_statement(), but on a worker, because a user's SQL can take any time.
Task<std::shared_ptr<const Statement>> prepare_chunk_statement(LeaderJobContext& context,
                                                               ChunkStatement chunk);

// Runs `statement` and its deferred checks, and returns its row count. Fails with stale_catalog
// unless `catalog` is current. Throws Error.
Task<std::uint64_t> run_chunk_statement(JobTransaction& transaction,
                                        std::shared_ptr<const Catalog> catalog,
                                        std::shared_ptr<const Statement> statement, Row parameters);

// The arguments must outlive the result.
JobType make_partitioned_write_type(LeaderJobContext& context, const SystemObjects& system_objects);

}  // namespace interlock::sql
