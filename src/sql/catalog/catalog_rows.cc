// The methods of Catalog that build it from its rows.

#include <map>
#include <utility>

#include "base/ascii.h"
#include "base/big_endian.h"
#include "base/error.h"
#include "kv/topology.h"
#include "sql/catalog/access.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/temporary_objects.h"

namespace interlock::sql {
namespace {

template <typename T>
void add_descriptor(Catalog::ByName<T>& descriptors, T descriptor) {
  auto shared = std::make_shared<const T>(std::move(descriptor));
  descriptors.insert_or_assign(shared->name, shared);
}

DatabaseId decode_database_key(std::string_view key) {
  return static_cast<DatabaseId>(load_big_endian(get_catalog_key_suffix(key)));
}

}  // namespace

// Takes stored keys. The catalog is complete after finish_changes().
class Catalog::Editor {
 public:
  explicit Editor(Catalog& catalog) : catalog_(catalog) {}

  void add_row(std::string_view key, std::string_view row) {
    const std::optional<CatalogRowKind> kind = get_catalog_row_kind(key);
    if (!kind) return;
    catalog_.row_sizes_.insert_or_assign(std::string(key), key.size() + row.size());
    catalog_.byte_count_ += key.size() + row.size();
    switch (*kind) {
      case CatalogRowKind::catalog_version:
        catalog_.version_ = load_big_endian(row);
        return;
      case CatalogRowKind::database:
        catalog_.created_databases_[decode_database_key(key)] = row.substr(schema_row.size());
        return;
      case CatalogRowKind::topology:
        catalog_.topology_row_ = row;
        catalog_.site_map_.emplace(kv::decode_topology(kv::parse_topology(row)));
        return;
      case CatalogRowKind::user:
        return add_descriptor(catalog_.users_, decode_user(row));
      case CatalogRowKind::sequence: {
        Sequence sequence = decode_sequence(row);
        Contents& contents = edit_owner(sequence.database_id, sequence.name);
        return contents.sequences.add_sequence(std::move(sequence));
      }
      case CatalogRowKind::table: {
        Table table = decode_table(row);
        Contents& contents = edit_owner(table.database_id, table.name);
        contents.sequences.add_implicit_sequences(table);
        return add_descriptor(contents.tables, std::move(table));
      }
      default:
        return add_scoped_row(*kind, split_stored_key(key), row);
    }
  }

  void remove_row(const std::string& key) {
    const std::optional<CatalogRowKind> kind = get_catalog_row_kind(key);
    if (!kind) return;
    if (const auto size = catalog_.row_sizes_.find(key); size != catalog_.row_sizes_.end())
      catalog_.byte_count_ -= size->second;
    catalog_.row_sizes_.erase(key);
    const std::string_view suffix = get_catalog_key_suffix(key);
    switch (*kind) {
      case CatalogRowKind::database:
        catalog_.created_databases_.erase(decode_database_key(key));
        return;
      case CatalogRowKind::user:
        catalog_.users_.erase(suffix);
        return;
      case CatalogRowKind::sequence:
        for (const auto& [database, contents] : catalog_.contents_by_database_) {
          if (contents->sequences.find_by_id(load_big_endian(suffix)))
            return edit_contents(database).sequences.remove_row(key);
        }
        return;
      case CatalogRowKind::table:
        if (const auto table = catalog_.find_table_by_id(load_big_endian(suffix)))
          edit_contents(table->database_id).tables.erase(table->name);
        return;
      case CatalogRowKind::table_version:  // It defines implicit sequences.
        if (catalog_.contents_by_database_.contains(initial_database))
          edit_contents(initial_database).sequences.remove_row(key);
        return;
      default:
        return remove_scoped_row(*kind, split_stored_key(key));
    }
  }

  void finish_changes() {
    for (const auto& [database, contents] : copies_) contents->sequences.name_implicit_sequences();
    catalog_.contents_ = catalog_.get_contents(catalog_.database_id_);
  }

 private:
  Contents& edit_contents(DatabaseId database) {
    std::shared_ptr<Contents>& copy = copies_[database];
    if (!copy) {
      copy = std::make_shared<Contents>(*catalog_.get_contents(database));
      catalog_.contents_by_database_[database] = copy;
    }
    return *copy;
  }

  absl::btree_set<std::string>& edit_schemas(DatabaseId database) {
    auto& copy = schema_copies_[database];
    if (!copy) {
      Contents& contents = edit_contents(database);
      contents.schemas = copy = std::make_shared<absl::btree_set<std::string>>(*contents.schemas);
    }
    return *copy;
  }

  // Only a catalog that shows initial_database can take the objects of others.
  Contents& edit_owner(DatabaseId database, std::string_view object_name) {
    if (catalog_.database_id_ != initial_database && database != catalog_.database_id_) {
      throw_error(error_code::internal_error, "\"{}\" has database OID {} instead of {}",
                  object_name, get_database_oid(database), get_database_oid(catalog_.database_id_));
    }
    return edit_contents(database);
  }

  void add_scoped_row(CatalogRowKind kind, const DatabaseKey& key, std::string_view row) {
    const std::string name(get_catalog_key_suffix(key.relative_key));
    const auto edit = [&]() -> Contents& { return edit_contents(key.database); };
    if (kind == CatalogRowKind::routine) add_descriptor(edit().routines, decode_routine(row));
    if (kind == CatalogRowKind::view) add_descriptor(edit().views, decode_view(row));
    if (kind == CatalogRowKind::type) add_descriptor(edit().types, decode_user_type(row));
    if (kind == CatalogRowKind::schema) edit_schemas(key.database).insert(name);
    if (kind == CatalogRowKind::extension) edit().extensions[name] = row.substr(schema_row.size());
    if (kind == CatalogRowKind::object_record)
      edit().object_records.insert_or_assign(
          name, std::make_shared<const ObjectRecord>(decode_object_record(row)));
    if (kind == CatalogRowKind::access)
      edit().accesses.insert_or_assign(key.relative_key,
                                       std::make_shared<Access>(decode_access(row)));
  }

  void remove_scoped_row(CatalogRowKind kind, const DatabaseKey& key) {
    const std::string name(get_catalog_key_suffix(key.relative_key));
    const auto edit = [&]() -> Contents& { return edit_contents(key.database); };
    if (kind == CatalogRowKind::routine) edit().routines.erase(name);
    if (kind == CatalogRowKind::view) edit().views.erase(name);
    if (kind == CatalogRowKind::type) edit().types.erase(name);
    if (kind == CatalogRowKind::schema) edit_schemas(key.database).erase(name);
    if (kind == CatalogRowKind::extension) edit().extensions.erase(name);
    if (kind == CatalogRowKind::object_record) edit().object_records.erase(name);
    if (kind == CatalogRowKind::access) edit().accesses.erase(key.relative_key);
  }

  Catalog& catalog_;
  // No other catalog shares these.
  std::map<DatabaseId, std::shared_ptr<Contents>> copies_;
  std::map<DatabaseId, std::shared_ptr<absl::btree_set<std::string>>> schema_copies_;
};

Catalog::Catalog(std::span<const KeyValue> rows) {
  Editor editor(*this);
  for (const KeyValue& row : rows) editor.add_row(row.key, row.value);
  editor.finish_changes();
}

Catalog Catalog::apply_change(const CatalogChange& change) const {
  Catalog result = *this;
  result.version_ = change.version;
  Editor editor(result);
  // All removals come first, because a new table may take the name of a dropped one.
  for (const auto& [key, row] : change.writes)
    editor.remove_row(make_stored_key(database_id_, key));
  for (const auto& [key, row] : change.writes) {
    if (row) editor.add_row(make_stored_key(database_id_, key), *row);
  }
  editor.finish_changes();

  std::shared_ptr<TemporaryRows> temporary_rows;
  for (const auto& [key, row] : change.writes) {
    if (!is_temporary_row(key)) continue;
    if (!temporary_rows) {
      result.temporary_rows_ = temporary_rows =
          std::make_shared<TemporaryRows>(temporary_rows_ ? *temporary_rows_ : TemporaryRows());
    }
    temporary_rows->erase(key);
    if (row) temporary_rows->emplace(key, *row);
  }
  return result;
}

Catalog Catalog::remove_temporary_objects() const {
  CatalogChange removal{.version = version_};
  for (const auto& [key, row] : temporary_rows_ ? *temporary_rows_ : TemporaryRows())
    removal.writes[key] = std::nullopt;
  Catalog result = apply_change(removal);
  result.temporary_rows_.reset();
  return result;
}

}  // namespace interlock::sql
