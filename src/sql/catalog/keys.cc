#include "sql/catalog/keys.h"

#include "base/big_endian.h"
#include "sql/catalog/recovery_keys.h"

namespace interlock::sql {
namespace {

// The first byte of a key space is 1 for these, 2 for tables and indexes, and 3 for temporary ones.
constexpr KeySpace catalog_key_space{0x0100'0000'0000'0001};
constexpr KeySpace sequence_key_space{0x0100'0000'0000'0002};
constexpr KeySpace job_key_space{0x0100'0000'0000'0010};
constexpr KeySpace backfill_marker_key_space{0x0100'0000'0000'0011};
constexpr KeySpace recovery_key_space{0x0100'0000'0000'0012};
constexpr KeySpace schema_lock_key_space{0x0100'0000'0000'0013};
constexpr KeySpace advisory_lock_key_space{0x0100'0000'0000'0040};
constexpr KeySpace temporary_catalog_key_space{0x0100'0000'0000'0100};
constexpr std::uint64_t first_table_key_space = 0x0200'0000'0000'0000;
constexpr std::uint64_t first_temporary_key_space = 0x0300'0000'0000'0000;

std::string make_catalog_key(CatalogRowKind kind, std::string_view suffix = {},
                             bool is_temporary = false) {
  std::string key = make_key_prefix(is_temporary ? temporary_catalog_key_space : catalog_key_space);
  key += static_cast<char>(kind);
  key += suffix;
  return key;
}

// No suffix starts with 0xff.
kv::KeyRange make_prefix_range(const std::string& prefix) { return {prefix, prefix + '\xff'}; }

std::string encode_table_id(std::uint64_t table_id) { return encode_version(table_id); }

// Release 0.3.1 takes any row that starts with a job's id to mean that the job is unfinished.
constexpr std::string_view job_record_tag = "\xfe";

std::string make_job_key(std::string_view tag, JobId id, char letter) {
  return make_key_prefix(job_key_space).append(tag) +
         encode_version(static_cast<std::uint64_t>(id)) + letter;
}

constexpr std::string_view database_access_suffix = "#database";
// No name contains it. The id of a database follows.
constexpr char database_marker = '\0';

std::string encode_database_id(DatabaseId id) {
  std::string bytes;
  append_big_endian(bytes, static_cast<std::uint32_t>(id), sizeof(id));
  return bytes;
}

// True if each database can have its own row with the relative `key`.
bool is_database_scoped(std::string_view key) {
  const std::optional<CatalogRowKind> kind = get_catalog_row_kind(key);
  if (!kind) return false;
  switch (*kind) {
    case CatalogRowKind::access:
      return !get_catalog_key_suffix(key).starts_with(database_access_suffix);
    case CatalogRowKind::object_record:  // All databases share the counter of OIDs.
      return !get_catalog_key_suffix(key).empty();
    case CatalogRowKind::extension:
    case CatalogRowKind::routine:
    case CatalogRowKind::schema:
    case CatalogRowKind::table_name:
    case CatalogRowKind::type:
    case CatalogRowKind::view:
      return true;
    default:
      return false;
  }
}

bool has_database_marker(std::string_view key) {
  return is_database_scoped(key) && get_catalog_key_suffix(key).starts_with(database_marker);
}

}  // namespace

KeySpace make_key_space(std::uint64_t random_bits, bool is_temporary) {
  return KeySpace{(is_temporary ? first_temporary_key_space : first_table_key_space) |
                  (random_bits >> 8)};
}

std::string make_key_prefix(KeySpace key_space) {
  std::string prefix;
  append_big_endian(prefix, static_cast<std::uint64_t>(key_space), kv::key_space_size);
  return prefix;
}

kv::KeyRange get_key_range(KeySpace key_space) {
  return make_prefix_range(make_key_prefix(key_space));
}

kv::KeyRange get_index_range(KeySpace key_space) {
  kv::KeyRange range = get_key_range(key_space);
  range.end += '\xff';
  return range;
}

bool is_table_key(std::string_view key) {
  return key.starts_with(static_cast<char>(first_table_key_space >> 56));
}

kv::KeyRange get_catalog_range() { return get_key_range(catalog_key_space); }

kv::KeyRange get_catalog_range(CatalogRowKind kind) {
  return {make_catalog_key(kind),
          make_catalog_key(static_cast<CatalogRowKind>(static_cast<char>(kind) + 1))};
}

bool is_temporary_catalog_key(std::string_view key) {
  return key.starts_with(make_key_prefix(temporary_catalog_key_space));
}

std::optional<CatalogRowKind> get_catalog_row_kind(std::string_view key) {
  if (key.size() <= kv::key_space_size ||
      (!key.starts_with(make_key_prefix(catalog_key_space)) && !is_temporary_catalog_key(key))) {
    return std::nullopt;
  }
  return static_cast<CatalogRowKind>(key[kv::key_space_size]);
}

std::string_view get_catalog_key_suffix(std::string_view key) {
  return key.substr(kv::key_space_size + 1);
}

std::string make_absolute_key(DatabaseId database, std::string_view relative_key) {
  std::string key(relative_key);
  if (is_database_scoped(key) && !has_database_marker(key))
    key.insert(kv::key_space_size + 1, database_marker + encode_database_id(database));
  return key;
}

std::string make_stored_key(DatabaseId database, std::string_view key) {
  if (!has_database_marker(key))
    return database == initial_database ? std::string(key) : make_absolute_key(database, key);
  DatabaseKey parts = split_stored_key(key);
  return parts.database == initial_database ? std::move(parts.relative_key) : std::string(key);
}

DatabaseKey split_stored_key(std::string_view key) {
  DatabaseKey parts{initial_database, std::string(key)};
  if (!has_database_marker(key)) return parts;
  parts.database = static_cast<DatabaseId>(
      load_big_endian(get_catalog_key_suffix(key).substr(1, sizeof(DatabaseId))));
  parts.relative_key.erase(kv::key_space_size + 1, 1 + sizeof(DatabaseId));
  return parts;
}

std::string make_database_key(DatabaseId id) {
  return make_catalog_key(CatalogRowKind::database, encode_database_id(id));
}

std::string make_database_access_key(DatabaseId id) {
  return make_catalog_key(CatalogRowKind::access, database_access_suffix) +
         (id == initial_database ? "" : encode_database_id(id));
}

std::string make_catalog_version_key() { return make_catalog_key(CatalogRowKind::catalog_version); }

std::string make_standalone_marker_key() {
  return make_catalog_key(CatalogRowKind::standalone_marker);
}

std::string make_truncation_marker_key(std::uint64_t table_id) {
  return make_catalog_key(CatalogRowKind::truncation_marker, encode_table_id(table_id),
                          is_temporary_id(table_id));
}

std::string make_topology_failure_key() {
  return make_catalog_key(CatalogRowKind::topology_failure);
}

std::string make_sequence_descriptor_key(std::uint64_t sequence_id) {
  return make_catalog_key(CatalogRowKind::sequence, encode_table_id(sequence_id),
                          is_temporary_id(sequence_id));
}

std::string make_invalidation_key(std::string_view descriptor_key) {
  return make_catalog_key(CatalogRowKind::invalidation, descriptor_key, /*is_temporary=*/true);
}

std::string make_table_key(std::uint64_t table_id) {
  return make_catalog_key(CatalogRowKind::table, encode_table_id(table_id),
                          is_temporary_id(table_id));
}

std::string make_table_version_key(std::uint64_t table_id) {
  return make_catalog_key(CatalogRowKind::table_version, encode_table_id(table_id),
                          is_temporary_id(table_id));
}

std::string make_table_name_key(std::string_view name) {
  return make_catalog_key(CatalogRowKind::table_name, name);
}

std::string make_routine_key(std::string_view name) {
  return make_catalog_key(CatalogRowKind::routine, name);
}

std::string make_extension_key(std::string_view name) {
  return make_catalog_key(CatalogRowKind::extension, name);
}

std::string make_schema_key(std::string_view name) {
  return make_catalog_key(CatalogRowKind::schema, name);
}

std::string make_type_key(std::string_view name) {
  return make_catalog_key(CatalogRowKind::type, name);
}

std::string make_object_record_key(std::string_view identity) {
  return make_catalog_key(CatalogRowKind::object_record, identity);
}

std::string make_view_key(std::string_view name) {
  return make_catalog_key(CatalogRowKind::view, name);
}

std::string make_user_key(std::string_view name) {
  return make_catalog_key(CatalogRowKind::user, name);
}

std::string encode_version(std::uint64_t version) {
  std::string row;
  append_big_endian(row, version, sizeof(version));
  return row;
}

std::string make_sequence_key(std::uint64_t table_id, std::uint32_t column) {
  std::string key = get_sequence_range(table_id).begin;
  append_big_endian(key, column, sizeof(column));
  return key;
}

kv::KeyRange get_sequence_range(std::uint64_t table_id) {
  return make_prefix_range(make_key_prefix(sequence_key_space) + encode_table_id(table_id));
}

std::string make_advisory_lock_key(std::string_view name) {
  return make_key_prefix(advisory_lock_key_space).append(name);
}

kv::KeyRange get_advisory_lock_range() { return get_key_range(advisory_lock_key_space); }

std::string make_lock_service_key() {
  return make_advisory_lock_key("state of this site's lock service");
}

// The name is longer than that of any lock on one or two integers.
constexpr std::string_view table_lease_name = "lease on the definition of table ";

std::string make_table_lease_key(std::uint64_t table_id) {
  return make_advisory_lock_key(table_lease_name) + std::to_string(table_id);
}

bool is_table_lease_key(std::string_view key) {
  return key.starts_with(make_advisory_lock_key(table_lease_name));
}

kv::KeyRange get_job_range() { return get_key_range(job_key_space); }

std::string make_job_record_key(JobId id) { return make_job_key(job_record_tag, id, 'r'); }

std::string make_job_owner_key(JobId id) { return make_job_key({}, id, 'o'); }

std::string make_job_progress_key(JobId id) { return make_job_key({}, id, 'p'); }

kv::KeyRange get_backfill_marker_range(KeySpace index) {
  // A marker's suffix is random, so it can start with 0xff.
  const std::string prefix = make_key_prefix(backfill_marker_key_space) + make_key_prefix(index);
  return {prefix, prefix + std::string(sizeof(std::uint64_t) + 1, '\xff')};
}

std::string make_schema_lock_key() { return make_key_prefix(schema_lock_key_space); }

std::string make_recovery_key() { return make_key_prefix(recovery_key_space); }

std::string make_recovery_epoch_key() { return make_recovery_key(RecoveryRowKind::epoch); }

JobId get_job_id(std::string_view key) {
  key.remove_prefix(kv::key_space_size);
  if (key.starts_with(job_record_tag)) key.remove_prefix(job_record_tag.size());
  return JobId{load_big_endian(key.substr(0, sizeof(JobId)))};
}

}  // namespace interlock::sql
