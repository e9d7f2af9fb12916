#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "kv/key_range.h"
#include "sql/catalog/descriptors.h"
#include "sql/catalog/sequence.h"

namespace interlock::sql {

struct Access;

struct KeyValue {
  std::string key;
  std::string value;
};

// The writes of one DDL statement, which make_catalog_change_operation() applies at a site.
struct CatalogChange {
  void put_table(const Table& table);
  // Also drops its rows and indexes.
  void drop_table(const Table& table);
  // For an index that is dropped, or a key space that TRUNCATE replaces.
  void drop_key_space(KeySpace key_space);
  // Erases the rows of the job that builds the index `key_space`.
  void drop_job(KeySpace key_space);
  void put_routine(const Routine& routine);
  void drop_routine(std::string_view name);
  void put_view(const View& view);
  void drop_view(std::string_view name);
  void put_user(const User& user);
  void drop_user(std::string_view name);

  // The new version of the catalog, from Catalog::make_next_version().
  std::uint64_t version = 0;
  absl::btree_map<std::string, std::optional<std::string>> writes;  // nullopt erases the row.
  std::vector<kv::KeyRange> dropped_ranges;
};

// An immutable snapshot of the schema. Thread-safe. Look-ups return null for an unknown name.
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

  // 0 until the first change.
  std::uint64_t get_version() const { return version_; }
  // The upper half of a version counts the changes, so that a repair can tell which of two catalogs
  // is newer. The lower half is random, so that the version of an aborted change does not recur.
  std::uint64_t make_next_version(std::uint64_t random_bits) const;
  // False if the versions are unordered, as those of release 0.2.0 are.
  static bool is_later_version(std::uint64_t version, std::uint64_t other);

  std::shared_ptr<const Table> find_table(std::string_view name) const;
  // Returns the table that has an index named `index_name`.
  std::shared_ptr<const Table> find_indexed_table(std::string_view index_name) const;
  std::shared_ptr<const Routine> find_routine(std::string_view name) const;
  std::shared_ptr<const View> find_view(std::string_view name) const;
  std::shared_ptr<const User> find_user(std::string_view name) const;
  // `key` is that of a row of sql/catalog/access.h.
  const Access* find_access(std::string_view key) const;

  const SequenceSet& get_sequences() const { return sequences_; }
  const ByName<Table>& get_tables() const { return tables_; }
  const ByName<Routine>& get_routines() const { return routines_; }
  const ByName<View>& get_views() const { return views_; }
  const ByName<User>& get_users() const { return users_; }

 private:
  void add_row(std::string_view key, std::string_view row);
  void remove_row(std::string_view key);

  std::uint64_t version_ = 0;
  SequenceSet sequences_;
  ByName<Table> tables_;
  ByName<Routine> routines_;
  ByName<View> views_;
  ByName<User> users_;
  ByName<Access> accesses_;  // By key.
};

}  // namespace interlock::sql
