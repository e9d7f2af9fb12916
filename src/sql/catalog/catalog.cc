#include "sql/catalog/catalog.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/catalog/access.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/overloads.h"
#include "sql/catalog/pending_change.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

template <typename T>
std::shared_ptr<const T> find_by_name(const Catalog::ByName<T>& descriptors,
                                      std::string_view name) {
  const auto entry = descriptors.find(name);
  return entry == descriptors.end() ? nullptr : entry->second;
}

std::string make_stored_name(std::string_view schema, std::string_view name) {
  return schema == public_schema ? std::string(name) : fmt::format("{}.{}", schema, name);
}

}  // namespace

void CatalogChange::put_table(const Table& table) {
  writes[make_table_key(table.id)] = encode_table(table);
  writes[make_table_version_key(table.id)] = encode_version(table.version);
}

void CatalogChange::erase_descriptor(std::uint64_t table_id) {
  writes[make_table_key(table_id)] = std::nullopt;
  writes[make_table_version_key(table_id)] = std::nullopt;
}

void CatalogChange::drop_table(const Table& table) {
  erase_descriptor(table.id);
  for (const KeySpace key_space : list_key_spaces(table)) drop_key_space(key_space);
  dropped_ranges.push_back(get_sequence_range(table.id));
}

void CatalogChange::drop_key_space(KeySpace key_space) {
  dropped_ranges.push_back(get_index_range(key_space));
  drop_job(key_space);
}

void CatalogChange::drop_job(KeySpace key_space) {
  dropped_ranges.push_back(get_backfill_marker_range(key_space));
  writes[make_job_owner_key(static_cast<JobId>(key_space))] = std::nullopt;
  writes[make_job_progress_key(static_cast<JobId>(key_space))] = std::nullopt;
}

void CatalogChange::drop_sequence(const Sequence& sequence) {
  if (get_catalog_row_kind(sequence.defining_key) == CatalogRowKind::sequence)
    writes[sequence.defining_key] = std::nullopt;
  dropped_ranges.push_back({sequence.counter_key, sequence.counter_key + '\0'});
}

void CatalogChange::put_routine(const Routine& routine) {
  writes[make_routine_key(routine.name)] = encode_routine(routine);
}

void CatalogChange::drop_routine(std::string_view name) {
  writes[make_routine_key(name)] = std::nullopt;
}

void CatalogChange::put_type(const UserType& type) {
  writes[make_type_key(type.name)] = encode_user_type(type);
}

void CatalogChange::drop_type(std::string_view name) { writes[make_type_key(name)] = std::nullopt; }

void CatalogChange::put_view(const View& view) {
  writes[make_view_key(view.name)] = encode_view(view);
}

void CatalogChange::drop_view(std::string_view name) { writes[make_view_key(name)] = std::nullopt; }

void CatalogChange::put_user(const User& user) {
  writes[make_user_key(user.name)] = encode_user(user);
}

void CatalogChange::drop_user(std::string_view name) { writes[make_user_key(name)] = std::nullopt; }

void Catalog::check_size(const CatalogChange& change) const {
  const kv::KeyRange range = get_catalog_range();
  std::size_t byte_count = byte_count_;
  for (const auto& [key, row] : change.writes) {
    const std::string stored_key = make_stored_key(database_id_, key);
    if (const auto old = row_sizes_.find(stored_key); old != row_sizes_.end())
      byte_count -= old->second;
    if (row && range.contains(key)) byte_count += stored_key.size() + row->size();
  }
  if (byte_count <= std::max(byte_count_, max_catalog_bytes)) return;
  Error error(error_code::program_limit_exceeded,
              fmt::format("the definitions of all objects would have {} bytes, and the limit is {}",
                          byte_count, max_catalog_bytes));
  error.hint = "Drop large views, routines or comments.";
  throw std::move(error);
}

const std::shared_ptr<const Catalog::Contents>& Catalog::get_contents(DatabaseId database) const {
  static const auto empty = std::make_shared<const Contents>();
  const auto entry = contents_by_database_.find(database);
  return entry != contents_by_database_.end() ? entry->second : empty;
}

Catalog Catalog::select_database(DatabaseId database) const {
  Catalog result = *this;
  result.database_id_ = database;
  result.contents_ = get_contents(database);
  result.search_path_ = {std::string(public_schema)};
  result.role_schemas_ = {};
  return result;
}

std::shared_ptr<const Catalog> select_database(std::shared_ptr<const Catalog> catalog,
                                               DatabaseId database) {
  if (catalog->get_database_id() == database) return catalog;
  return std::make_shared<const Catalog>(catalog->select_database(database));
}

std::vector<DatabaseId> Catalog::list_database_ids() const {
  std::vector<DatabaseId> ids = {initial_database, maintenance_database};
  for (const auto& [id, name] : created_databases_) ids.push_back(id);
  return ids;
}

std::vector<std::shared_ptr<const Table>> Catalog::list_cluster_tables() const {
  std::vector<std::shared_ptr<const Table>> tables;
  for (const auto& [database, contents] : contents_by_database_) {
    for (const auto& [name, table] : contents->tables) tables.push_back(table);
  }
  return tables;
}

absl::btree_map<std::uint64_t, SequenceSet::Pointer> Catalog::list_cluster_sequences() const {
  absl::btree_map<std::uint64_t, SequenceSet::Pointer> sequences;
  for (const auto& [database, contents] : contents_by_database_)
    sequences.insert(contents->sequences.get_all().begin(), contents->sequences.get_all().end());
  return sequences;
}

std::optional<std::uint32_t> Catalog::find_next_oid() const {
  const auto record = find_by_name(get_contents(initial_database)->object_records, "");
  return record ? std::optional(record->oid) : std::nullopt;
}

std::vector<std::string> Catalog::list_scoped_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, size] : row_sizes_) {
    DatabaseKey parts = split_stored_key(key);
    if (parts.database == database_id_ && parts.relative_key != key)
      keys.push_back(std::move(parts.relative_key));
  }
  return keys;
}

std::uint64_t Catalog::make_next_version(std::uint64_t random_bits) const {
  return ((version_ >> 32) + 1) << 32 | random_bits >> 32;
}

bool Catalog::is_later_version(std::uint64_t version, std::uint64_t other) {
  constexpr std::uint32_t max_distance = 1 << 20;
  const auto distance = static_cast<std::uint32_t>((version >> 32) - (other >> 32));
  return distance > 0 && distance < max_distance;
}

SearchPath Catalog::resolve_search_path(std::string_view setting,
                                        std::string_view role_name) const {
  SearchPath path;
  for (std::string& schema : parse_identifier_list(setting).value_or(SearchPath())) {
    if (schema == "$user") schema = role_name;
    if ((has_schema(schema) || schema == "pg_catalog") && std::ranges::count(path, schema) == 0)
      path.push_back(std::move(schema));
  }
  return path;
}

bool Catalog::has_schema(std::string_view name) const {
  return name == public_schema || name == temporary_schema || get_schemas().contains(to_absl(name));
}

bool Catalog::is_missing_schema(std::string_view name) const {
  return !name.empty() && name != "$user" && !name.starts_with("pg_") && !is_system_schema(name) &&
         !has_schema(name);
}

QualifiedName Catalog::split_name(std::string_view stored_name) const {
  if (stored_name.find(overload_separator) != std::string_view::npos && find_routine(stored_name))
    stored_name = get_shared_name(stored_name);
  const std::size_t dot = stored_name.find('.');
  if (dot == std::string_view::npos ||
      (!is_temporary_name(stored_name) &&
       !get_schemas().contains(to_absl(stored_name.substr(0, dot)))))
    return {public_schema, stored_name};
  return {stored_name.substr(0, dot), stored_name.substr(dot + 1)};
}

std::string Catalog::resolve_name(NameKind kind, QualifiedName name, const SearchPath& path) const {
  if (has_temporary_objects() && kind == NameKind::relation && name.schema.empty() &&
      std::ranges::count(path, temporary_schema) == 0) {
    std::string stored_name = make_stored_name(temporary_schema, name.name);
    if (has_object(kind, stored_name)) return stored_name;
  }
  return resolve_in_path(kind, name, path);
}

std::string Catalog::resolve_in_path(NameKind kind, QualifiedName name,
                                     const SearchPath& path) const {
  const std::string own_schema(name.schema);
  for (const std::string& schema :
       own_schema.empty() ? std::span(path) : std::span(&own_schema, 1)) {
    // Otherwise any user could take the calls of a SECURITY DEFINER routine.
    if (kind == NameKind::routine && own_schema.empty() && schema == temporary_schema) continue;
    std::string stored_name = make_stored_name(schema, name.name);
    if (split_name(stored_name).schema == schema && has_object(kind, stored_name))
      return stored_name;
  }
  // Messages show it, so it stays close to what the statement has.
  std::string unused_name =
      make_stored_name(own_schema.empty() ? public_schema : name.schema, name.name);
  while (has_object(kind, unused_name)) unused_name += ' ';
  return unused_name;
}

std::string Catalog::resolve_bound_name(NameKind kind, QualifiedName name,
                                        const NameBindings& bindings) const {
  if (kind == NameKind::relation) {
    const auto entry = bindings.relations.find(get_binding_key(name, bindings.search_path));
    if (entry != bindings.relations.end()) return entry->second.current_name;
  } else if (name.schema.empty()) {
    for (const std::string& schema : bindings.search_path) {
      std::string candidate = resolve_name(kind, {schema, name.name});
      if (kind == NameKind::routine ? !list_bound_overloads(*this, candidate, bindings).empty()
                                    : bindings.types.contains(candidate))
        return candidate;
    }
  }
  return resolve_in_path(kind, name, bindings.search_path);
}

std::pair<std::string, std::string> Catalog::parse_local_name(std::string_view text) const {
  std::string database_name;
  auto name = parse_qualified_name(text, &database_name);
  if (database_name.empty()) return name;
  // The name of initial_database is unknown here, so any unused one stands for it.
  const std::optional<Database> database = find_database(*this, "", database_name);
  if ((database ? database->id : initial_database) == database_id_) return name;
  throw_error(error_code::feature_not_supported,
              "cross-database references are not implemented: {}", text);
}

std::string Catalog::resolve_text(NameKind kind, std::string_view text) const {
  const auto [schema, name] = parse_local_name(text);
  if (!schema.empty() && !has_schema(schema) && !is_system_schema(schema))
    throw_undefined_schema(schema);
  return resolve_name(kind, {schema, name});
}

std::string Catalog::make_new_name(QualifiedName name) const {
  if (name.schema.empty() && search_path_.empty())
    throw Error(error_code::invalid_schema_name, "no schema has been selected to create in");
  const std::string_view schema = name.schema.empty() ? search_path_.front() : name.schema;
  if (is_system_schema(schema)) {
    throw_error(error_code::insufficient_privilege, "permission denied to create \"{}.{}\"", schema,
                name.name);
  }
  if (!has_schema(schema)) throw_undefined_schema(schema);
  std::string stored_name = make_stored_name(schema, name.name);
  if (stored_name.find(overload_separator) != std::string::npos)
    throw Error(error_code::feature_not_supported,
                "a name with the character U+001F is not supported");
  if (split_name(stored_name).schema == schema) return stored_name;
  throw_error(error_code::feature_not_supported,
              "the name \"{}\", which starts with that of a schema, is not supported", name.name);
}

std::string Catalog::format_name(NameKind kind, std::string_view stored_name) const {
  const std::string_view name = split_name(stored_name).name;
  return resolve_name(kind, {"", name}) == get_shared_name(stored_name)
             ? quote_identifier(name)
             : format_qualified_name(stored_name);
}

std::string Catalog::format_qualified_name(std::string_view stored_name) const {
  const auto [schema, name] = split_name(stored_name);
  return quote_identifier(schema) + '.' + quote_identifier(name);
}

bool Catalog::has_object(NameKind kind, std::string_view stored_name) const {
  if (kind == NameKind::routine) return !list_overloads(*this, stored_name).empty();
  if (kind == NameKind::type) return find_type(stored_name) != nullptr;
  return find_table(stored_name) || find_view(stored_name) ||
         contents_->sequences.find_by_name(stored_name) || find_indexed_table(stored_name);
}

std::shared_ptr<const UserType> Catalog::find_type(std::string_view name) const {
  return find_by_name(contents_->types, name);
}

std::shared_ptr<const Table> Catalog::find_table(std::string_view name) const {
  return find_by_name(contents_->tables, name);
}

std::shared_ptr<const Table> Catalog::find_table_by_id(std::uint64_t id) const {
  for (const auto& [database, contents] : contents_by_database_) {
    for (const auto& [name, table] : contents->tables) {
      if (table->id == id) return table;
    }
  }
  return nullptr;
}

std::shared_ptr<const Table> Catalog::find_indexed_table(std::string_view index_name) const {
  const QualifiedName index = split_name(index_name);
  for (const auto& [name, table] : contents_->tables) {
    if (std::ranges::count(table->indexes, index.name, &Index::name) > 0 &&
        split_name(name).schema == index.schema && !table->is_internal())
      return table;
  }
  return nullptr;
}

std::shared_ptr<const Routine> Catalog::find_routine(std::string_view name) const {
  return find_by_name(contents_->routines, name);
}

std::shared_ptr<const View> Catalog::find_view(std::string_view name) const {
  return find_by_name(contents_->views, name);
}

std::shared_ptr<const User> Catalog::find_user(std::string_view name) const {
  return find_by_name(users_, name);
}

const Access* Catalog::find_access(std::string_view key) const {
  const bool is_of_database = key.starts_with(make_database_access_key(initial_database));
  return find_by_name((is_of_database ? get_contents(initial_database) : contents_)->accesses, key)
      .get();
}

}  // namespace interlock::sql
