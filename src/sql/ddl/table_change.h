#pragma once

#include <functional>

#include "sql/ddl/schema_context.h"
#include "sql/ddl/table_editor.h"
#include "sql/jobs/job_context.h"

// Applying a TableEdit to a table that may have rows. The tasks throw Error.
namespace interlock::sql {

// Changes the catalog, validates the rows and fills new indexes. Unless a job can do that
// (online_change.h), it uses the statement's transaction, and blocks the table until that ends.
Task<> apply_table_edit(SchemaContext& context, TableEdit edit);

// For an edit that adds one index, and at most NOT NULL on its columns. If the statement is a whole
// transaction, the index is built online (index_build.h). After any error but 40003 it will never
// be published.
Task<> apply_index_addition(SchemaContext& context, TableEdit edit);

// `operations` change the catalog and create a job. Returns once they have committed, or can no
// longer commit. Throws `unknown_outcome` if it cannot tell.
Task<> commit_job_creation(JobContext& context, SiteOperations operations,
                           const Error& unknown_outcome);

// Fails with 40001 if `index` is unfinished. A new key space would publish it, and fail its job.
void check_index_is_built(const Index& index);

// Returns once no unfinished index matches `is_awaited` in the catalog of `context`. A statement
// must not rely on such an index, which may still be removed. Inside a transaction block it cannot
// wait, and fails with 40001.
Task<> wait_for_index_builds(SchemaContext& context,
                             std::function<bool(const Table&, const Index&)> is_awaited);

}  // namespace interlock::sql
