#pragma once

#include "sql/jobs/job.h"

namespace interlock::sql {

// The job of REINDEX INDEX (sql/ddl/reindex_command.cc). It rebuilds the entries of the global key
// in its progress's cursor, and makes the key ready. At the first duplicate it fails, and leaves
// the key invalid. `context` must outlive the result.
JobType make_global_key_rebuild_type(LeaderJobContext& context);

}  // namespace interlock::sql
