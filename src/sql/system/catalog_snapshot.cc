#include "sql/system/catalog_snapshot.h"

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "sql/bind/bind_context.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/overloads.h"
#include "sql/catalog/pending_change.h"
#include "sql/types/time_unit.h"

namespace interlock::sql {

CatalogSnapshot::CatalogSnapshot(std::shared_ptr<const Catalog> catalog,
                                 const SystemObjects& system_objects, std::string database_name)
    : catalog_(hide_pending_changes(std::move(catalog))),
      system_objects_(system_objects),
      database_name_(std::move(database_name)),
      objects_(list_objects(*catalog_)) {
  std::ranges::sort(objects_, {}, &CatalogObject::oid);
  for (const CatalogObject& object : objects_) {
    // A schema is listed as a relation without a schema.
    if (const auto kind =
            object.kind == ObjectClass::schema ? NameKind::relation : get_name_kind(object.kind)) {
      oids_[{*kind, object.name.schema, object.name.name}] = object.oid;
    }
  }
}

BindContext CatalogSnapshot::make_bind_context(BindBudget& budget) const {
  return {*catalog_, system_objects_, budget};
}

const CatalogObject* CatalogSnapshot::find_object(std::uint32_t oid) const {
  const auto object = std::ranges::lower_bound(objects_, oid, {}, &CatalogObject::oid);
  return object != objects_.end() && object->oid == oid ? &*object : nullptr;
}

const CatalogObject* CatalogSnapshot::find_object(std::uint32_t oid, ObjectClass kind) const {
  const CatalogObject* object = find_object(oid);
  return object != nullptr && object->kind == kind ? object : nullptr;
}

std::uint32_t CatalogSnapshot::get_oid(NameKind kind, std::string_view stored_name) const {
  if (kind == NameKind::routine &&
      list_overloads(*catalog_, get_shared_name(stored_name)).size() > 1) {
    const auto routine = catalog_->find_routine(stored_name);
    return routine ? std::ranges::find(objects_, routine.get(), &CatalogObject::routine)->oid : 0;
  }
  const auto [schema, name] = catalog_->split_name(stored_name);
  const auto entry = oids_.find({kind, schema, name});
  return entry == oids_.end() ? 0 : entry->second;
}

std::uint32_t CatalogSnapshot::get_oid(const Table& table, const Index& index) const {
  return get_oid(NameKind::relation, catalog_->make_sibling_name(table.name, index.name));
}

std::uint32_t CatalogSnapshot::get_schema_oid(std::string_view name) const {
  if (name == public_schema) return system_oid::public_schema;
  if (name == temporary_schema) return system_oid::temporary_schema;
  if (name == "pg_catalog") return system_oid::catalog_schema;
  if (name == "information_schema") return system_oid::information_schema;
  const auto entry = oids_.find({NameKind::relation, "", name});
  return entry == oids_.end() ? 0 : entry->second;
}

std::uint32_t CatalogSnapshot::get_type_oid(const Column& column) const {
  return column.domain_name.empty() ? column.type.get_oid()
                                    : get_oid(NameKind::type, column.domain_name);
}

std::uint32_t CatalogSnapshot::get_type_oid(const PgQuery__TypeName& type_name) const {
  const NodeList names(type_name.names, type_name.n_names);
  const std::string_view name = get_string(*names.back());
  if (type_name.pct_type != 0) {
    const auto table = catalog_->find_table(catalog_->resolve_name(
        NameKind::relation, get_qualified_name(names.first(names.size() - 1))));
    const std::optional<std::uint32_t> column = table ? table->find_column(name) : std::nullopt;
    return column ? get_type_oid(table->columns[*column]) : 0;
  }
  const bool is_array = type_name.n_array_bounds != 0;
  BindBudget budget;
  if (const auto type = make_bind_context(budget).find_user_type(type_name)) {
    return get_oid(NameKind::type, type->name) + (is_array ? 1 : 0);
  }
  if (names_citext(*catalog_, get_qualified_name(names)))
    return Type(is_array ? TypeId::citext_array : TypeId::citext).get_oid();
  if (const std::optional<TypeId> id = find_type_by_name(name))
    return Type(is_array ? get_array_type(*id) : *id).get_oid();
  if (name.starts_with('_') && !is_array) {
    // The name of an array type in pg_type.
    const std::string element =
        catalog_->resolve_name(NameKind::type, {get_qualified_name(names).schema, name.substr(1)});
    if (catalog_->find_type(element) != nullptr) return get_oid(NameKind::type, element) + 1;
  }
  const auto* pseudo_type = std::ranges::find(pseudo_types, name, &PseudoType::name);
  return pseudo_type == pseudo_types.end() ? 0 : pseudo_type->oid;
}

std::string CatalogSnapshot::format_type_name(std::uint32_t oid, std::int32_t modifier) const {
  if (const std::optional<TypeId> id = find_type_by_oid(oid)) {
    const TypeId element = Type(*id).is_array() ? get_element_type(*id) : *id;
    if (element == TypeId::citext)
      return format_citext_name(*catalog_) + (element == *id ? "" : "[]");
    const bool has_modifier =
        Type(element).is_bit_string() || element == TypeId::character ||
        element == TypeId::varchar || element == TypeId::numeric ||
        (element != TypeId::date && get_type_info(element).category == TypeCategory::datetime) ||
        (element == TypeId::interval &&
         find_interval_field(Type(element, modifier).get_field_mask()));
    return format_type({*id, has_modifier ? modifier : -1});
  }
  for (const std::uint32_t element_oid : {oid, oid - 1}) {
    if (const CatalogObject* object = find_object(element_oid, ObjectClass::type)) {
      return catalog_->format_name(NameKind::type, object->type->name) +
             (element_oid == oid ? "" : "[]");
    }
  }
  const auto* pseudo_type = std::ranges::find(pseudo_types, oid, &PseudoType::oid);
  if (pseudo_type != pseudo_types.end()) return std::string(pseudo_type->name);
  return oid == 0 ? "-" : "???";
}

std::optional<NameKind> get_name_kind(ObjectClass kind) {
  if (kind == ObjectClass::routine) return NameKind::routine;
  if (kind == ObjectClass::type) return NameKind::type;
  return get_class_oid(kind) == system_oid::pg_class ? std::optional(NameKind::relation)
                                                     : std::nullopt;
}

std::uint32_t get_class_oid(ObjectClass kind) {
  switch (kind) {
    case ObjectClass::schema:
      return system_oid::pg_namespace;
    case ObjectClass::table:
    case ObjectClass::view:
    case ObjectClass::sequence:
    case ObjectClass::index:
      return system_oid::pg_class;
    case ObjectClass::column_default:
      return system_oid::pg_attrdef;
    case ObjectClass::trigger:
      return system_oid::pg_trigger;
    case ObjectClass::routine:
      return system_oid::pg_proc;
    case ObjectClass::type:
      return system_oid::pg_type;
    case ObjectClass::extension:
      return system_oid::pg_extension;
    default:
      return system_oid::pg_constraint;
  }
}

}  // namespace interlock::sql
