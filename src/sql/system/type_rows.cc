#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>

#include "sql/catalog/expression_text.h"
#include "sql/catalog/extensions.h"
#include "sql/system/stored_text.h"
#include "sql/system/system_rows.h"
#include "sql/types/enum_type.h"
#include "sql/types/object_reference.h"

namespace interlock::sql {
namespace {

// Clients recognize arrays, enums and ranges by these input functions.
constexpr std::uint32_t array_input_oid = 750;
constexpr std::uint32_t enum_input_oid = 3506;
constexpr std::uint32_t range_input_oid = 3834;

void add_type(std::uint32_t oid, std::string_view name, std::uint32_t schema_oid, Type type,
              SystemRows& rows) {
  const TypeInfo& info = get_type_info(type.id);
  const bool is_plain_array = type.is_array() && !type.is_vector();
  rows.add_row(
      {{"oid", oid},
       {"typname", name},
       {"typnamespace", schema_oid},
       {"typowner", system_oid::administrator},
       {"typlen", info.size},
       {"typbyval", info.size > 0 && info.size <= 8},
       {"typtype", info.category == TypeCategory::pseudo || type.id == TypeId::unknown ? 'p' : 'b'},
       {"typcategory", type.is_object_reference()  ? 'N'
                       : type.id == TypeId::citext ? 'S'
                                                   : static_cast<char>(info.category)},
       {"typisdefined", true},
       {"typdelim", ','},
       {"typinput", is_plain_array ? make_object_reference(array_input_oid, "array_in")
                                   : make_object_reference(0, fmt::format("{}in", name))},
       {"typalign", 'i'},
       {"typstorage", get_storage_code(type)},
       {"typtypmod", -1},
       {"typcollation", get_collation_oid(type)}});
}

void set_domain_fields(const CatalogSnapshot& snapshot, const CatalogObject& object,
                       SystemRows& rows) {
  const Column& column = object.type->column;
  rows.set_fields({{"typtype", 'd'},
                   {"typinput", make_object_reference(0, "domain_in")},
                   {"typnotnull", column.is_not_null},
                   {"typbasetype", snapshot.get_type_oid(column)},
                   {"typtypmod", column.domain_name.empty() ? column.type.modifier : -1}});
  if (column.default_text.empty()) return;
  rows.set_fields({{"typdefaultbin", fmt::format("e{}", object.oid)},
                   {"typdefault", format_default(snapshot.get_catalog(), {}, column, false)}});
}

}  // namespace

std::uint32_t get_collation_oid(Type type) {
  const TypeId id = type.is_array() ? get_element_type(type.id) : type.id;
  if (id == TypeId::name) return system_oid::c_collation;
  return id == TypeId::text || id == TypeId::varchar || id == TypeId::character ||
                 id == TypeId::citext
             ? system_oid::default_collation
             : 0;
}

char get_storage_code(Type type) {
  if (type.id == TypeId::numeric || get_type_info(type.id).category == TypeCategory::network)
    return 'm';
  return get_type_info(type.id).size == -1 && !type.is_vector() ? 'x' : 'p';
}

void list_types(const CatalogSnapshot& snapshot, SystemRows& rows) {
  for (const TypeInfo& info : get_type_infos()) {
    // void is one of `pseudo_types`.
    if (info.id == TypeId::void_type || info.id == TypeId::opaque_text) continue;
    const Type type = info.id;
    if (get_scalar_type(info.id) == TypeId::citext &&
        !snapshot.get_catalog().get_extensions().contains(std::string(citext_extension)))
      continue;
    add_type(type.get_oid(), info.catalog_name, system_oid::catalog_schema, type, rows);
    if (type.is_range())
      rows.set_fields(
          {{"typtype", 'r'}, {"typinput", make_object_reference(range_input_oid, "range_in")}});
    if (type.is_array()) {
      rows.set_fields({{"typelem", type.get_element().get_oid()}});
    } else if (info.category != TypeCategory::pseudo && info.id != TypeId::unknown) {
      rows.set_fields({{"typarray", Type(get_array_type(info.id)).get_oid()}});
    }
  }
  for (const auto& [oid, name] : pseudo_types)
    add_type(oid, name, system_oid::catalog_schema, TypeId::any, rows);
  std::set<std::pair<std::string, std::string>> used_names;  // With their schemas.
  for (const CatalogObject& object : snapshot.get_objects()) {
    if (object.kind == ObjectClass::type) used_names.emplace(object.name.schema, object.name.name);
  }
  for (const CatalogObject& object : snapshot.get_objects()) {
    if (object.kind != ObjectClass::type) continue;
    const Type type = object.type->column.type;
    const std::uint32_t schema_oid = snapshot.get_schema_oid(object.name.schema);
    add_type(object.oid, object.name.name, schema_oid, type, rows);
    rows.set_fields({{"typarray", object.oid + 1},
                     {"typtype", 'e'},
                     {"typinput", make_object_reference(enum_input_oid, "enum_in")}});
    if (object.type->is_domain) set_domain_fields(snapshot, object, rows);
    std::string array_name = fmt::format("_{}", object.name.name);
    while (!used_names.emplace(object.name.schema, array_name).second) array_name.insert(0, 1, '_');
    add_type(object.oid + 1, array_name, schema_oid, get_array_type(type.id), rows);
    rows.set_fields({{"typelem", object.oid}});
  }
}

void list_range_types(const CatalogSnapshot&, SystemRows& rows) {
  for (const TypeInfo& info : get_type_infos()) {
    if (info.category != TypeCategory::range) continue;
    rows.add_row({{"rngtypid", Type(info.id).get_oid()},
                  {"rngsubtype", Type(info.subtype).get_oid()},
                  {"rngsubopc", operator_class_oid}});
  }
}

void list_enum_labels(const CatalogSnapshot& snapshot, SystemRows& rows) {
  // A label has no stored OID. Clients only sort by it.
  std::uint32_t oid = 1U << 31;
  for (const CatalogObject& object : snapshot.get_objects()) {
    if (object.kind != ObjectClass::type || object.type->is_domain) continue;
    double order = 0;
    const auto definition = get_enum_type(object.type->column.type.id);
    for (const std::string& label : definition->labels) {
      rows.add_row({{"oid", ++oid},
                    {"enumtypid", object.oid},
                    {"enumsortorder", Value(++order)},
                    {"enumlabel", label}});
    }
  }
}

void list_routines(const CatalogSnapshot& snapshot, SystemRows& rows) {
  for (const CatalogObject& object : snapshot.get_objects()) {
    if (object.kind != ObjectClass::routine) continue;
    const RoutineDescription routine(snapshot, *object.routine);
    Row input_types;
    Row types;
    Row modes;
    Row names;
    std::size_t default_count = 0;
    for (const RoutineDescription::Parameter& parameter : routine.parameters) {
      if (parameter.mode == 'i' || parameter.mode == 'b')
        input_types.emplace_back(parameter.type_oid);
      types.emplace_back(parameter.type_oid);
      modes.emplace_back(std::string(1, parameter.mode));
      names.emplace_back(parameter.name);
      default_count += parameter.default_text.empty() ? 0 : 1;
    }
    rows.add_row({{"oid", object.oid},
                  {"proname", object.name.name},
                  {"pronamespace", snapshot.get_schema_oid(object.name.schema)},
                  {"proowner", system_oid::administrator},
                  {"prolang", routine.language == "sql" ? system_oid::sql_language
                                                        : system_oid::plpgsql_language},
                  {"procost", Value(100.0)},
                  {"prorows", Value(routine.returns_set ? 1000.0 : 0.0)},
                  {"prokind", routine.is_procedure ? 'p' : 'f'},
                  {"prosecdef", routine.is_security_definer},
                  {"proisstrict", routine.is_strict},
                  {"proretset", routine.returns_set},
                  {"provolatile", routine.volatility},
                  {"proparallel", 'u'},
                  {"pronargs", input_types.size()},
                  {"pronargdefaults", default_count},
                  {"prorettype", routine.result_oid},
                  {"proargtypes", make_array(input_types, 0)},
                  {"prosrc", routine.source}});
    if (std::ranges::count(modes, "i", &Value::get_string) != std::ssize(modes)) {
      rows.set_fields({{"proallargtypes", make_array(types)}, {"proargmodes", make_array(modes)}});
    }
    if (std::ranges::count(names, "", &Value::get_string) != std::ssize(names))
      rows.set_fields({{"proargnames", make_array(names)}});
    if (routine.search_path)
      rows.set_fields({{"proconfig", make_array({Value("search_path=" + *routine.search_path)})}});
    if (!routine.sql_body.empty()) rows.set_fields({{"prosqlbody", routine.sql_body}});
  }
}

}  // namespace interlock::sql
