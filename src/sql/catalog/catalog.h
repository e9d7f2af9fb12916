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

// The writes of one DDL statement, which make_catalog_change_operation() applies at a site.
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
// An object's *stored name* is "schema.name", or only its name in the schema public. Descriptors
// and look-ups use stored names, but Index::name lacks the schema, which is that of its table. No
// schema has a dot in its name, and no object of public starts with another schema's name and a
// dot.
class Catalog {
 public:
  template <typename T>
  using ByName = absl::btree_map<std::string, std::shared_ptr<const T>>;

  // The catalog of a new cluster.
  Catalog() = default;
  // `rows` are those of get_catalog_range(). Throws Error.
  explicit Catalog(std::span<const KeyValue> rows);

  // Returns the catalog as it is after `change`.
  Catalog apply_change(const CatalogChange& change) const;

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
  const absl::btree_set<std::string>& get_schemas() const { return schemas_; }  // Without public.
  // The schema of each installed extension, by the name of the extension.
  const absl::btree_map<std::string, std::string>& get_extensions() const { return extensions_; }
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
  const ByName<UserType>& get_types() const { return types_; }
  const ByName<ObjectRecord>& get_object_records() const {
    return object_records_;
  }  // By identity.

  std::shared_ptr<const Table> find_table(std::string_view name) const;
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

  const SequenceSet& get_sequences() const { return sequences_; }
  const ByName<Table>& get_tables() const { return tables_; }
  const ByName<Routine>& get_routines() const { return routines_; }
  const ByName<View>& get_views() const { return views_; }
  const ByName<User>& get_users() const { return users_; }

 private:
  void add_row(std::string_view key, std::string_view row);
  void remove_row(std::string_view key);

  std::uint64_t version_ = 0;
  std::string topology_row_;
  std::optional<SiteMap> site_map_;
  SequenceSet sequences_;
  ByName<Table> tables_;
  ByName<Routine> routines_;
  ByName<View> views_;
  ByName<UserType> types_;
  ByName<ObjectRecord> object_records_;
  absl::btree_set<std::string> schemas_;
  absl::btree_map<std::string, std::string> extensions_;
  SearchPath search_path_ = {std::string(public_schema)};
  RoleSchemas role_schemas_;
  ByName<User> users_;
  ByName<Access> accesses_;                              // By key.
  absl::btree_map<std::string, std::size_t> row_sizes_;  // By key, and including it.
  std::size_t byte_count_ = 0;                           // Their sum.
};

}  // namespace interlock::sql
