#include "sql/catalog/objects.h"

#include <fmt/format.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/keys.h"
#include "sql/catalog/overloads.h"
#include "sql/catalog/pending_change.h"

namespace interlock::sql {
namespace {

constexpr std::uint32_t first_user_oid = 16384;
// An object without a record has an OID from here on, until the next schema change.
constexpr std::uint32_t first_derived_oid = 1 << 30;

std::uint32_t derive_oid(std::string_view identity) {
  std::uint32_t hash = 2166136261;  // FNV-1a.
  for (const char byte : identity) hash = (hash ^ static_cast<unsigned char>(byte)) * 16777619;
  return first_derived_oid + hash % first_derived_oid;
}

std::uint32_t get_next_oid(const Catalog& catalog) {
  return catalog.find_next_oid().value_or(first_user_oid);
}

void append_table(const Table& table, QualifiedName name, std::vector<CatalogObject>& objects) {
  objects.push_back({.kind = ObjectClass::table, .name = name, .table = &table});
  const auto append_parts = [&](ObjectClass kind, const auto& parts, const auto& is_object) {
    for (std::uint32_t position = 0; position < parts.size(); ++position) {
      if (!is_object(parts[position])) continue;
      objects.push_back({.kind = kind,
                         .name = {name.schema, parts[position].name},
                         .table = &table,
                         .position = position});
    }
  };
  const auto is_any = [](const auto&) { return true; };
  append_parts(ObjectClass::column_default, table.columns,
               [](const Column& column) { return !column.default_text.empty(); });
  append_parts(ObjectClass::check_constraint, table.checks,
               [](const CheckConstraint& check) { return check.domain_name.empty(); });
  const std::span indexes(table.indexes.data(),
                          table.pending ? table.pending->index_count : table.indexes.size());
  const std::span foreign_keys(table.foreign_keys.data(), table.pending
                                                              ? table.pending->foreign_key_count
                                                              : table.foreign_keys.size());
  append_parts(ObjectClass::index, indexes, [&](const Index& index) {
    return &index != &table.get_primary_key() || index.is_primary;
  });
  append_parts(ObjectClass::key_constraint, indexes,
               [](const Index& index) { return index.is_constraint; });
  append_parts(ObjectClass::foreign_key, foreign_keys, is_any);
  append_parts(ObjectClass::trigger, table.triggers, is_any);
}

// Returns the stored names of all relations but views, whose own rows are stored by name.
std::set<std::string> list_relation_names(const Catalog& catalog) {
  std::set<std::string> names;
  for (const auto& [id, sequence] : catalog.get_sequences().get_all()) names.insert(sequence->name);
  for (const auto& [name, table] : catalog.get_tables()) {
    names.insert(name);
    if (table->is_internal()) continue;
    const std::string prefix = name.substr(0, name.size() - catalog.split_name(name).name.size());
    for (const Index& index : table->indexes) names.insert(prefix + index.name);
  }
  return names;
}

}  // namespace

std::string CatalogObject::get_identity() const {
  const char tag = static_cast<char>(kind);
  if (sequence != nullptr) return fmt::format("{}{:x}", tag, sequence->id);
  if (kind == ObjectClass::table || kind == ObjectClass::column_default)
    return fmt::format("{}{:x}.{}", tag, table->id, position);
  if (table != nullptr) return fmt::format("{}{:x}.{}", tag, table->id, name.name);
  if (kind == ObjectClass::domain_constraint)
    return fmt::format("{}{}.{}", tag, type->name, position);
  const std::string suffix =
      routine != nullptr ? routine->name.substr(get_shared_name(routine->name).size()) : "";
  return fmt::format("{}{}.{}{}", tag, name.schema, name.name, suffix);
}

std::optional<OwnedObject> CatalogObject::find_owned_object() const {
  if (table != nullptr) return identify_object(*table);
  if (view != nullptr) return identify_object(*view);
  if (sequence != nullptr) return identify_object(*sequence);
  if (routine != nullptr) return identify_object(*routine);
  if (type != nullptr) return identify_object(*type);
  return kind == ObjectClass::schema ? std::optional(identify_schema(name.name)) : std::nullopt;
}

std::string_view CatalogObject::get_column_comment(std::size_t column) const {
  if (record == nullptr || column >= record->column_comments.size()) return {};
  return record->column_comments[column];
}

std::uint32_t get_object_oid(const Catalog& catalog, const CatalogObject& object) {
  const std::string identity = object.get_identity();
  const auto record = catalog.get_object_records().find(identity);
  return record != catalog.get_object_records().end() ? record->second->oid : derive_oid(identity);
}

std::vector<CatalogObject> list_objects(const Catalog& catalog) {
  std::vector<CatalogObject> objects;
  for (const std::string& name : catalog.get_schemas())
    objects.push_back({ObjectClass::schema, {"", name}});
  for (const auto& [name, schema] : catalog.get_extensions())
    objects.push_back({ObjectClass::extension, {schema, name}});
  for (const auto& [name, type] : catalog.get_types()) {
    const QualifiedName type_name = catalog.split_name(name);
    objects.push_back({.kind = ObjectClass::type, .name = type_name, .type = type.get()});
    for (std::uint32_t position = 0; position < type->checks.size(); ++position) {
      if (type->checks[position].domain_name != name) continue;  // It is inherited.
      objects.push_back({.kind = ObjectClass::domain_constraint,
                         .name = {type_name.schema, type->checks[position].name},
                         .type = type.get(),
                         .position = position});
    }
  }
  for (const auto& [id, sequence] : catalog.get_sequences().get_all()) {
    objects.push_back({.kind = ObjectClass::sequence,
                       .name = catalog.split_name(sequence->name),
                       .sequence = sequence.get()});
  }
  for (const auto& [name, table] : catalog.get_tables()) {
    if (!table->is_internal()) append_table(*table, catalog.split_name(name), objects);
  }
  for (const auto& [name, view] : catalog.get_views()) {
    objects.push_back(
        {.kind = ObjectClass::view, .name = catalog.split_name(name), .view = view.get()});
  }
  for (const auto& [name, routine] : catalog.get_routines()) {
    objects.push_back(
        {.kind = ObjectClass::routine, .name = catalog.split_name(name), .routine = routine.get()});
  }

  const auto& records = catalog.get_object_records();
  for (CatalogObject& object : objects) {
    const std::string identity = object.get_identity();
    if (const auto record = records.find(identity); record != records.end())
      object.record = record->second.get();
    object.oid = object.record != nullptr ? object.record->oid : derive_oid(identity);
  }
  return objects;
}

void update_object_records(const Catalog& catalog, CatalogChange& change, bool is_renaming) {
  const Catalog after = catalog.apply_change(change);
  const std::vector<CatalogObject> objects = list_objects(after);
  std::set<const ObjectRecord*> used_records;
  for (const CatalogObject& object : objects) used_records.insert(object.record);
  std::multimap<ObjectClass, const ObjectRecord*> dropped_records;
  // An earlier change may have left a record unused. That is no dropped object of this one, and
  // erasing it would make the change of a temporary object need every site.
  const bool has_temporary_objects =
      catalog.has_temporary_objects() || after.has_temporary_objects();
  std::set<std::string> earlier_identities;
  if (is_renaming || has_temporary_objects) {
    for (const CatalogObject& object : list_objects(catalog))
      earlier_identities.insert(object.get_identity());
  }
  for (const auto& [identity, record] : after.get_object_records()) {
    if (identity.empty() || used_records.contains(record.get())) continue;
    const bool was_used = earlier_identities.contains(identity);
    if (has_temporary_objects && !was_used) continue;
    change.writes[make_object_record_key(identity)] = std::nullopt;
    if (is_renaming && was_used)
      dropped_records.emplace(ObjectClass{identity.front()}, record.get());
  }

  std::uint32_t next_oid = get_next_oid(after);
  for (const CatalogObject& object : objects) {
    if (object.record != nullptr) continue;
    // The counter is shared, so a temporary object keeps its derived OID.
    const bool is_temporary = object.name.schema == temporary_schema;
    ObjectRecord record{is_temporary ? object.oid : next_oid};
    if (const auto dropped = dropped_records.lower_bound(object.kind);
        dropped != dropped_records.end() && dropped->first == object.kind) {
      record = *dropped_records.extract(dropped).mapped();
    }
    change.writes[make_object_record_key(object.get_identity())] = encode_object_record(record);
    if (is_temporary) continue;
    next_oid += object.kind == ObjectClass::type ? 2 : 1;  // A type has an array type.
    change.writes[make_object_record_key("")] = encode_object_record({next_oid});
  }
}

void update_relation_names(const Catalog& catalog, ClusterVersion version, CatalogChange& change) {
  const std::set<std::string> old_names = list_relation_names(catalog);
  const std::set<std::string> new_names = list_relation_names(catalog.apply_change(change));
  for (const std::string& name : old_names) {
    if (!new_names.contains(name)) change.writes[make_table_name_key(name)] = std::nullopt;
  }
  if (version >= ClusterVersion::v5) return;
  for (const std::string& name : new_names) {
    if (!old_names.contains(name)) change.writes[make_table_name_key(name)] = "1";
  }
}

std::uint32_t reserve_database_oid(const Catalog& catalog, CatalogChange& change) {
  const std::uint32_t oid = get_next_oid(catalog);
  change.writes[make_object_record_key("")] = encode_object_record({oid + 1});
  return oid;
}

std::uint32_t reserve_type_oid(const Catalog& catalog, std::string_view name,
                               CatalogChange& change) {
  const std::uint32_t oid = get_next_oid(catalog);
  const CatalogObject type{ObjectClass::type, catalog.split_name(name)};
  change.writes[make_object_record_key(type.get_identity())] = encode_object_record({oid});
  change.writes[make_object_record_key("")] = encode_object_record({oid + 2});
  return oid;
}

}  // namespace interlock::sql
