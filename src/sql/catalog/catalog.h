#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "kv/key_range.h"
#include "sql/catalog/descriptors.h"
#include "sql/catalog/sequence.h"
#include "sql/catalog/shared_map.h"
#include "sql/catalog/site_map.h"
#include "sql/parse/relation_name.h"

namespace interlock::sql {

struct Access;

// Of all keys and rows. One round can read a catalog of this size, with the encoding's overhead.
inline constexpr std::size_t max_catalog_bytes = std::size_t{48} << 20;

struct KeyValue {
  std::string key;
  std::string value;
};

// The writes of one DDL statement, which make_catalog_change_operation() applies at a site. Their
// keys are relative to the database of the statement's Catalog; see sql/catalog/keys.h.
struct CatalogChange {
  void put_table(const Table& table);
  // Also drops its rows and indexes.
  void drop_table(const Table& table);
  // Keeps its rows, whose key spaces another table takes.
  void erase_descriptor(std::uint64_t table_id);
  // For an index that is dropped, or a key space that TRUNCATE replaces.
  void drop_key_space(KeySpace key_space);
  // Erases the rows of the job that builds the index `key_space`.
  void drop_job(KeySpace key_space);
  void drop_sequence(const Sequence& sequence);  // With its counters.
  void put_routine(const Routine& routine);
  void drop_routine(std::string_view name);
  void put_view(const View& view);
  void drop_view(std::string_view name);
  void put_type(const UserType& type);
  void drop_type(std::string_view name);
  void put_user(const User& user);
  void drop_user(std::string_view name);

  // The new version of the catalog, from Catalog::make_next_version().
  std::uint64_t version = 0;
  absl::btree_map<std::string, std::optional<std::string>> writes;  // nullopt erases the row.
  std::vector<kv::KeyRange> dropped_ranges;
};

// Tables, indexes, views and sequences are relations.
enum class NameKind { relation, routine, type };

// The schemas that "$user" in a search path can stand for. Each is empty if it does not exist.
struct RoleSchemas {
  auto operator<=>(const RoleSchemas&) const = default;

  std::string current_role;
  std::string administrator;  // The catalog does not store the name of the bootstrap role.
  // The search path with the schemas that the current role may not use. Empty if it has none.
  SearchPath unfiltered_path;
  // The names in the setting search_path. Empty unless one, other than "$user", has no schema.
  SearchPath declared_path;
  // The schemas that the current role may not use, for the search paths of routines. Empty if no
  // routine sets one, so that roles share their plans.
  std::vector<std::string> unusable_schemas;
};

// An immutable snapshot of the schema. Thread-safe. Look-ups return null for an unknown name.
//
// It holds every database, but shows the objects of one, which is at first initial_database. Only
// the methods that say so cover the whole cluster. Roles and the topology belong to no database.
//
// An object's *stored name* is "schema.name", or only its name in the schema public. Descriptors
// and look-ups use stored names, but Index::name lacks the schema, which is that of its table. No
// schema has a dot in its name, and no object of public starts with another schema's name and a
// dot.
class Catalog {
 public:
  template <typename T>
  using ByName = SharedMap<std::string, std::shared_ptr<const T>>;

  // The catalog of a new cluster.
  Catalog() = default;
  // `rows` are those of get_catalog_range(). Throws Error.
  explicit Catalog(std::span<const KeyValue> rows);

  // Returns the catalog as it is after `change`.
  Catalog apply_change(const CatalogChange& change) const;

  DatabaseId get_database_id() const { return database_id_; }
  // Returns a copy that shows `database`, with the default search path. A dropped one is empty.
  Catalog select_database(DatabaseId database) const;
  // The names of those that CREATE DATABASE has made. See sql/catalog/databases.h.
  const absl::btree_map<DatabaseId, std::string>& get_created_databases() const {
    return created_databases_;
  }
  std::vector<DatabaseId> list_database_ids() const;
  // These cover the whole cluster.
  std::vector<std::shared_ptr<const Table>> list_cluster_tables() const;
  absl::btree_map<std::uint64_t, SequenceSet::Pointer> list_cluster_sequences() const;
  // Returns nullopt until an object has an OID of its own.
  std::optional<std::uint32_t> find_next_oid() const;
  // Returns the relative keys of the shown database's rows whose stored keys identify it.
  std::vector<std::string> list_scoped_keys() const;

  // The rows of the temporary objects, by relative key. Only a session's own copy has any. Null
  // unless a change of this catalog has written one. See sql/catalog/temporary_objects.h.
  using TemporaryRows = absl::btree_map<std::string, std::string>;
  const std::shared_ptr<const TemporaryRows>& get_temporary_rows() const { return temporary_rows_; }
  bool has_temporary_objects() const { return temporary_rows_ && !temporary_rows_->empty(); }
  Catalog remove_temporary_objects() const;

  // Throws Error if `change` enlarges the catalog, and leaves it above max_catalog_bytes.
  void check_size(const CatalogChange& change) const;

  // 0 until the first change.
  std::uint64_t get_version() const { return version_; }
  // The upper half of a version counts the changes, so that a repair can tell which of two catalogs
  // is newer. The lower half is random, so that the version of an aborted change does not recur.
  std::uint64_t make_next_version(std::uint64_t random_bits) const;
  // False if the versions are unordered, as those of release 0.2.0 are.
  static bool is_later_version(std::uint64_t version, std::uint64_t other);

  // A session's copy has that session's path, so that plans are cached by catalog alone.
  const SearchPath& get_search_path() const { return search_path_; }
  void set_search_path(SearchPath path) { search_path_ = std::move(path); }
  const RoleSchemas& get_role_schemas() const { return role_schemas_; }
  void set_role_schemas(RoleSchemas schemas) { role_schemas_ = std::move(schemas); }
  // Returns the existing schemas of `setting`, a valid value of search_path, with `role_name` in
  // place of "$user".
  SearchPath resolve_search_path(std::string_view setting, std::string_view role_name) const;
  bool has_schema(std::string_view name) const;
  // True if a new schema could give a meaning to `name`, an element of the setting search_path.
  bool is_missing_schema(std::string_view name) const;
  const absl::btree_set<std::string>& get_schemas() const {
    return *contents_->schemas;
  }  // Without public.
  // The schema of each installed extension, by the name of the extension.
  const absl::btree_map<std::string, std::string>& get_extensions() const {
    return contents_->extensions;
  }
  // The result points into `stored_name`.
  QualifiedName split_name(std::string_view stored_name) const;
  // Returns the stored name of the object that `name` refers to, or one that no object has.
  std::string resolve_name(NameKind kind, QualifiedName name, const SearchPath& path) const;
  std::string resolve_name(NameKind kind, QualifiedName name) const {
    return resolve_name(kind, name, search_path_);
  }
  // As resolve_name(), for stored text. No later object hides one that `bindings` record.
  std::string resolve_bound_name(NameKind kind, QualifiedName name,
                                 const NameBindings& bindings) const;
  // As parse_qualified_name(), but throws Error (0A000) if `text` names another database.
  std::pair<std::string, std::string> parse_local_name(std::string_view text) const;
  // As resolve_name(), for a function's argument such as 'public."Orders"'. Throws Error.
  std::string resolve_text(NameKind kind, std::string_view text) const;
  // Returns the stored name for an object that is being created. Throws Error.
  std::string make_new_name(QualifiedName name) const;
  // As make_new_name(), for `name` in the schema of the object `stored_name`.
  std::string make_sibling_name(std::string_view stored_name, std::string_view name) const {
    return make_new_name({split_name(stored_name).schema, name});
  }
  // Returns the SQL text for an object, with its schema unless the search path finds it.
  std::string format_name(NameKind kind, std::string_view stored_name) const;
  std::string format_qualified_name(std::string_view stored_name) const;
  bool has_object(NameKind kind, std::string_view stored_name) const;

  std::shared_ptr<const UserType> find_type(std::string_view name) const;
  const ByName<UserType>& get_types() const { return contents_->types; }
  const ByName<ObjectRecord>& get_object_records() const {
    return contents_->object_records;
  }  // By identity.

  std::shared_ptr<const Table> find_table(std::string_view name) const;
  // Covers the whole cluster.
  std::shared_ptr<const Table> find_table_by_id(std::uint64_t id) const;
  // Returns the table that has an index named `index_name`.
  std::shared_ptr<const Table> find_indexed_table(std::string_view index_name) const;
  std::shared_ptr<const Routine> find_routine(std::string_view name) const;
  std::shared_ptr<const View> find_view(std::string_view name) const;
  std::shared_ptr<const User> find_user(std::string_view name) const;
  // `key` is that of a row of sql/catalog/access.h.
  const Access* find_access(std::string_view key) const;

  // `founding_site_count` serves until the catalog has a topology.
  SiteMap get_site_map(SiteId founding_site_count) const {
    return site_map_ ? *site_map_ : SiteMap(founding_site_count);
  }

  const std::string& get_topology_row() const { return topology_row_; }  // Empty if it has none.

  const SequenceSet& get_sequences() const { return contents_->sequences; }
  const ByName<Table>& get_tables() const { return contents_->tables; }
  const ByName<Routine>& get_routines() const { return contents_->routines; }
  const ByName<View>& get_views() const { return contents_->views; }
  const ByName<User>& get_users() const { return users_; }

 private:
  // The objects of one database. The copies of a catalog share those that they do not change, so
  // one with a session's temporary objects is small.
  struct Contents {
    SequenceSet sequences;
    ByName<Table> tables;
    ByName<Routine> routines;
    ByName<View> views;
    ByName<UserType> types;
    ByName<ObjectRecord> object_records;
    std::shared_ptr<const absl::btree_set<std::string>> schemas =
        std::make_shared<absl::btree_set<std::string>>();
    absl::btree_map<std::string, std::string> extensions;
    ByName<Access> accesses;  // By relative key.
  };
  using RowSizes = SharedMap<std::string, std::size_t>;  // By stored key, and including it.
  class Editor;

  std::string resolve_in_path(NameKind kind, QualifiedName name, const SearchPath& path) const;
  const std::shared_ptr<const Contents>& get_contents(DatabaseId database) const;

  std::uint64_t version_ = 0;
  std::string topology_row_;
  std::optional<SiteMap> site_map_;
  absl::btree_map<DatabaseId, std::string> created_databases_;
  absl::btree_map<DatabaseId, std::shared_ptr<const Contents>> contents_by_database_;
  DatabaseId database_id_ = initial_database;
  std::shared_ptr<const Contents> contents_ = get_contents(database_id_);
  SearchPath search_path_ = {std::string(public_schema)};
  RoleSchemas role_schemas_;
  ByName<User> users_;
  std::shared_ptr<const TemporaryRows> temporary_rows_;
  RowSizes row_sizes_;
  std::size_t byte_count_ = 0;  // Their sum.
};

// Returns `catalog` itself if it shows `database`.
std::shared_ptr<const Catalog> select_database(std::shared_ptr<const Catalog> catalog,
                                               DatabaseId database);

}  // namespace interlock::sql
