#pragma once

#include "sql/ddl/schema_context.h"
#include "sql/ddl/staged_load.h"

namespace interlock::sql {

// What a load does to its target.
enum class LoadMode {
  insert,    // The table must still be empty.
  truncate,  // Its transaction has truncated the table, which the publication repeats.
  create,    // CREATE TABLE AS.
};

// True if a load can give `table` new key spaces.
bool is_loadable_table(const Table& table);
// Returns whether `table` is empty, without a lock. It needs every site, as a load does.
Task<bool> is_table_empty(JobContext& context, const Table& table, SiteMap sites);

// Publishes the rows in the transaction of `context`, after StagedLoad::complete_rows(). Throws
// Error. If that is transient and the load has not failed, another transaction may succeed.
Task<> publish_load(SchemaContext& context, StagedLoad& load, LoadMode mode);

}  // namespace interlock::sql
