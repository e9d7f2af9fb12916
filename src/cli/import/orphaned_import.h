#pragma once

#include "cli/import/chunk_loader.h"

namespace interlock::cli {

// Release 0.3.0 gave a rewritten table a new relfilenode, so the log cannot tell whether its chunks
// of an unknown table are in the target, or were truncated or dropped. This looks for their rows.
//
// It adds the chunks to `source.log` if the table has all their rows, and none from a later import.
// Throws std::runtime_error if it has some, if there are too many to compare, or if they have
// changed in the file. Call it only if `source.log` has no chunks.
void adopt_orphaned_import(SqlConnection& connection, const ImportSource& source);

}  // namespace interlock::cli
