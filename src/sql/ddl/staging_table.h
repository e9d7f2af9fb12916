#pragma once

#include <memory>
#include <string>

#include "sql/catalog/keys.h"
#include "sql/ddl/schema_context.h"

// The internal table that holds the rows of a staged load until they are published. It has the
// columns, checks and indexes of the load's *target*, and a pending change that names the job.
namespace interlock::sql {

Table define_staging_table(const Table& target, JobId job_id, Environment& environment);

// Makes `change` drop the table with its rows, the entries of its global keys, and its markers.
void drop_staging_table(SchemaContext& context, const Table& staging, CatalogChange& change);

// Returns the key of the row which shows that a chunk of the job has committed.
std::string make_chunk_marker_key(JobId job_id, std::uint64_t chunk_number);
kv::KeyRange get_chunk_marker_range(JobId job_id);

// Returns `catalog` with a copy of `staging` that a statement can name, with all its columns. The
// copy is no internal table, so an insert checks its site column.
std::shared_ptr<const Catalog> reveal_staging_table(const Catalog& catalog, const Table& staging);

// Makes `error`, of a statement on `staging`, name the target instead.
void restore_target_name(const Table& staging, Error& error);

// True if the tables differ at most in their rows and in the foreign keys that refer to them.
bool has_same_definition(const Table& first, const Table& second);

// Returns the change that gives `target` the rows of `staging`, and drops its own.
CatalogChange make_publication_change(SchemaContext& context, Table target, const Table& staging);

}  // namespace interlock::sql
