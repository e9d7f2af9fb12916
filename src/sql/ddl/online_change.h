#pragma once

#include <memory>

#include "sql/ddl/table_editor.h"

// A statement's part in an online schema change (docs/online_changes.md). The tasks throw Error.
namespace interlock::sql {

// If the statement is a whole transaction, the table is large, and `edit` can be applied online,
// this starts the job, waits for its success and returns true. After any error but 40003, the job
// will never switch.
Task<bool> try_online_change(SchemaContext& context, const TableEdit& edit);

// Waits for the end of the pending change of `table`, and then throws OutdatedSchemaChange. Inside
// a transaction block it fails with 40001.
Task<> wait_for_pending_change(SchemaContext& context, std::shared_ptr<const Table> table);

}  // namespace interlock::sql
