#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "kv/key_range.h"
#include "sql/catalog/descriptors.h"

// The layout of the SQL layer's keys.
namespace interlock::sql {

// Returns a key space for a new table or index, or for one that TRUNCATE replaces.
KeySpace make_key_space(std::uint64_t random_bits, bool is_temporary = false);
std::string make_key_prefix(KeySpace key_space);
kv::KeyRange get_key_range(KeySpace key_space);
// Also has the entries of an exclusion constraint, which follow the ordinary ones.
kv::KeyRange get_index_range(KeySpace key_space);
// True for a key of a table or an index, unless that is temporary.
bool is_table_key(std::string_view key);

enum class CatalogRowKind : char {
  access = 'a',
  catalog_version = 'c',
  database = 'd',  // Cluster version 5. Its row is `schema_row`, and then its name.
  routine = 'f',
  invalidation = 'i',  // Never stored. See sql/catalog/temporary_objects.h.
  schema = 'n',
  object_record = 'o',
  topology = 'p',          // Its only key is kv::topology_key.
  topology_failure = 'P',  // Why the last change of the topology was reversed.
  sequence = 'q',
  table_name = 'r',
  standalone_marker = 's',
  table = 't',
  user = 'u',
  table_version = 'v',
  truncation_marker = 'T',
  view = 'w',
  extension = 'x',  // Cluster version 5. Its row is `schema_row`, and then its schema's name.
  type = 'y',
};

// All the rows from which a Catalog is built.
kv::KeyRange get_catalog_range();
kv::KeyRange get_catalog_range(CatalogRowKind kind);

// The rows that have the id of a temporary table or sequence in their key are outside the catalog
// range, so no other session reads or locks them.
bool is_temporary_catalog_key(std::string_view key);
// Returns nullopt for any other key outside the catalog range.
std::optional<CatalogRowKind> get_catalog_row_kind(std::string_view key);
// Returns what follows the kind in a catalog key: a table id or a name.
std::string_view get_catalog_key_suffix(std::string_view key);

// The functions below return *relative keys*, which are the same in every database. The *stored
// key* of a row also identifies its database, unless that is initial_database, or the row belongs
// to the whole cluster, or its key has a random id.
struct DatabaseKey {
  DatabaseId database{};
  std::string relative_key;
};

// `key` is relative to `database`, or is a result of make_absolute_key().
std::string make_stored_key(DatabaseId database, std::string_view key);
// Returns a key for a row of `database`, in a CatalogChange of any other database.
std::string make_absolute_key(DatabaseId database, std::string_view relative_key);
DatabaseKey split_stored_key(std::string_view key);

std::string make_database_key(DatabaseId id);
std::string make_database_access_key(DatabaseId id);
std::string make_catalog_version_key();
// Never has a row. A schema change that is all of its transaction erases it, which records that
// fact in the prepared writes of every site.
std::string make_standalone_marker_key();
// Never has a row either. TRUNCATE erases it, which tells the readers of the change stream.
std::string make_truncation_marker_key(std::uint64_t table_id);
std::string make_topology_failure_key();
std::string make_sequence_descriptor_key(std::uint64_t sequence_id);
std::string make_invalidation_key(std::string_view descriptor_key);
std::string make_table_key(std::uint64_t table_id);
std::string make_table_version_key(std::uint64_t table_id);
// At cluster version 4, it has a row once a table, an index or a sequence gets `name`, and until
// none has it. So a plan can check that no such relation has appeared. Later versions only erase
// it.
std::string make_table_name_key(std::string_view name);
std::string make_routine_key(std::string_view name);
std::string make_view_key(std::string_view name);
std::string make_schema_key(std::string_view name);
inline constexpr std::string_view schema_row = "\x01";  // Its format version.
std::string make_extension_key(std::string_view name);
std::string make_type_key(std::string_view name);
std::string make_object_record_key(std::string_view identity);
std::string make_user_key(std::string_view name);
// Returns the content of a version row.
std::string encode_version(std::uint64_t version);

// The counter of a sequence. It is outside the catalog range.
std::string make_sequence_key(std::uint64_t table_id, std::uint32_t column);
kv::KeyRange get_sequence_range(std::uint64_t table_id);

// The holders of an advisory lock. It is outside the catalog range.
std::string make_advisory_lock_key(std::string_view name);
kv::KeyRange get_advisory_lock_range();
// Its row, if any, restricts all advisory locks of its site; see sql/execute/advisory_lock.h.
std::string make_lock_service_key();
// Likewise, of a table lease (sql/session/table_leases.h).
std::string make_table_lease_key(std::uint64_t table_id);
bool is_table_lease_key(std::string_view key);

// Never has a row. It is locked at one site; see StatementContext::lock_schema().
std::string make_schema_lock_key();

// The prefix of the keys of recovery_keys.h.
std::string make_recovery_key();
// Its row changes at every site when the repair after a forced recovery starts.
std::string make_recovery_epoch_key();

// Positive as a bigint, and unique in the cluster among unfinished jobs.
enum class JobId : std::uint64_t {};
// The rows of jobs (sql/catalog/job_rows.h).
kv::KeyRange get_job_range();
std::string make_job_record_key(JobId id);
std::string make_job_owner_key(JobId id);
std::string make_job_progress_key(JobId id);
// Returns the job of a key in get_job_range().
JobId get_job_id(std::string_view key);
// The rows by which a job verifies that a site still has the entries of its backfill.
kv::KeyRange get_backfill_marker_range(KeySpace index);

}  // namespace interlock::sql
