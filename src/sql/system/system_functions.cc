#include "sql/system/system_functions.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/catalog/expression_text.h"
#include "sql/catalog/overloads.h"
#include "sql/system/definition_text.h"
#include "sql/system/stored_text.h"
#include "sql/system/system_tables.h"
#include "sql/types/object_reference.h"

namespace interlock::sql {
namespace {

std::uint32_t get_oid_argument(const Row& arguments) {
  return static_cast<std::uint32_t>(arguments[0].get_integer());
}

bool get_flag(const Row& arguments, std::size_t index) {
  return index < arguments.size() && arguments[index].is_true();
}

Value make_optional_text(std::string_view text) {
  return text.empty() ? Value() : Value(std::string(text));
}

Value get_type_name(const CatalogSnapshot& snapshot, const Row& arguments) {
  if (arguments[0].is_null()) return {};
  const std::uint32_t oid = get_oid_argument(arguments);
  if (arguments[1].is_null()) return Value(snapshot.format_type_name(oid));
  const auto modifier = static_cast<std::int32_t>(arguments[1].get_integer());
  return Value((TypeId{oid} == TypeId::character || TypeId{oid} == TypeId::bit) && modifier < 0
                   ? format_exact_type(TypeId{oid})
                   : snapshot.format_type_name(oid, modifier));
}

// The first argument is a letter and the OID of the expression's object.
Value get_expression(const CatalogSnapshot& snapshot, const Row& arguments) {
  const std::string_view handle = arguments[0].get_string();
  std::uint32_t oid = 0;
  if (!handle.empty()) std::from_chars(handle.begin() + 1, handle.end(), oid);
  const CatalogObject* object = snapshot.find_object(oid);
  if (object == nullptr) return {};
  const bool is_pretty = arguments.size() > 3 && get_flag(arguments, 2);
  const bool has_iso_intervals = arguments.back().is_true();
  const Table* table = object->table;
  if (object->kind == ObjectClass::column_default)
    return Value(format_column_default(snapshot, *table, table->columns[object->position],
                                       is_pretty, has_iso_intervals));
  if (object->kind == ObjectClass::type)
    return Value(format_default(snapshot.get_catalog(), {}, object->type->column, is_pretty,
                                has_iso_intervals));
  if (object->kind == ObjectClass::check_constraint ||
      object->kind == ObjectClass::domain_constraint) {
    return Value(format_check_condition(snapshot, *object, is_pretty));
  }
  if (object->kind == ObjectClass::table && table->expiry) {
    const auto& [value, text] = *table->expiry;
    return Value(fmt::format("({} <= now())", format_expression(snapshot.get_catalog(), value, text,
                                                                *table, is_pretty)));
  }
  if (object->kind != ObjectClass::index) return {};
  const Index& index = table->indexes[object->position];
  std::vector<std::string> texts;
  for (const auto& [value, text] : handle.starts_with('p') && index.predicate
                                       ? std::span(&*index.predicate, 1)
                                       : std::span(index.expressions)) {
    texts.push_back(format_expression(snapshot.get_catalog(), value, text, *table, is_pretty));
  }
  return Value(fmt::to_string(fmt::join(texts, ", ")));
}

Value get_index_definition(const CatalogSnapshot& snapshot, const Row& arguments) {
  const CatalogObject* object =
      snapshot.find_object(get_oid_argument(arguments), ObjectClass::index);
  if (object == nullptr) return {};
  const Index& index = object->table->indexes[object->position];
  const bool is_pretty = get_flag(arguments, 2);
  if (!get_flag(arguments, 1))
    return Value(format_index(snapshot, *object->table, index, is_pretty));
  return Value(format_index_column(snapshot, *object->table, index, arguments[1].get_integer() - 1,
                                   is_pretty));
}

Value get_constraint_definition(const CatalogSnapshot& snapshot, const Row& arguments) {
  const CatalogObject* object = snapshot.find_object(get_oid_argument(arguments));
  if (object == nullptr || get_class_oid(object->kind) != system_oid::pg_constraint) return {};
  return Value(format_constraint(snapshot, *object, get_flag(arguments, 1)));
}

Value get_trigger_definition(const CatalogSnapshot& snapshot, const Row& arguments) {
  const CatalogObject* object =
      snapshot.find_object(get_oid_argument(arguments), ObjectClass::trigger);
  if (object == nullptr) return {};
  return Value(format_trigger(snapshot, *object->table, object->table->triggers[object->position],
                              get_flag(arguments, 1)));
}

Value get_view_definition(const CatalogSnapshot& snapshot, const Row& arguments) {
  const CatalogObject* object =
      snapshot.find_object(get_referenced_oid(arguments[0]), ObjectClass::view);
  return object == nullptr ? Value() : Value(format_view_query(snapshot, *object->view));
}

SystemFunction define_routine_function(std::string name,
                                       std::string (*format_part)(const RoutineDescription&)) {
  return {{std::move(name), {TypeId::oid}, TypeId::text},
          [format_part](const CatalogSnapshot& snapshot, const Row& arguments) {
            const CatalogObject* object =
                snapshot.find_object(get_oid_argument(arguments), ObjectClass::routine);
            return object == nullptr ? Value() : Value(format_part({snapshot, *object->routine}));
          }};
}

template <std::string RoutineDescription::* part>
Value get_optional_routine_part(const CatalogSnapshot& snapshot, const Row& arguments) {
  const CatalogObject* object =
      snapshot.find_object(get_oid_argument(arguments), ObjectClass::routine);
  return object == nullptr
             ? Value()
             : make_optional_text(RoutineDescription(snapshot, *object->routine).*part);
}

// OIDs are unique among all kinds of objects, so the name of the catalog is not needed.
Value get_comment(const CatalogSnapshot& snapshot, const Row& arguments) {
  if (get_oid_argument(arguments) == system_oid::public_schema)
    return make_optional_text("standard public schema");
  const CatalogObject* object = snapshot.find_object(get_oid_argument(arguments));
  return object == nullptr || object->record == nullptr
             ? Value()
             : make_optional_text(object->record->comment);
}

Value get_column_comment(const CatalogSnapshot& snapshot, const Row& arguments) {
  if (arguments[1].get_integer() == 0) return get_comment(snapshot, arguments);
  const CatalogObject* object = snapshot.find_object(get_oid_argument(arguments));
  return object == nullptr
             ? Value()
             : make_optional_text(object->get_column_comment(arguments[1].get_integer() - 1));
}

template <NameKind kind>
Value test_visibility(const CatalogSnapshot& snapshot, const Row& arguments) {
  const std::uint32_t oid = get_oid_argument(arguments);
  if (TypeId{oid} < TypeId::first_user_type) return Value(true);
  const CatalogObject* object = snapshot.find_object(oid);
  if (object == nullptr)
    object = snapshot.find_object(oid - 1, ObjectClass::type);  // An array type.
  if (object == nullptr || get_name_kind(object->kind) != kind) return {};
  const std::string visible_name =
      snapshot.get_catalog().resolve_name(kind, {"", object->name.name});
  return Value(kind == NameKind::routine ? visible_name == get_shared_name(object->routine->name)
                                         : snapshot.get_oid(kind, visible_name) == object->oid);
}

Value get_current_schema(const CatalogSnapshot& snapshot, const Row&) {
  const SearchPath& path = snapshot.get_catalog().get_search_path();
  return path.empty() ? Value() : Value(path.front());
}

Value list_current_schemas(const CatalogSnapshot& snapshot, const Row& arguments) {
  Row names;
  const SearchPath& path = snapshot.get_catalog().get_search_path();
  const bool has_temporary_schema = snapshot.get_catalog().has_temporary_objects();
  if (arguments[0].is_true() && has_temporary_schema &&
      std::ranges::count(path, temporary_schema) == 0)
    names.emplace_back(std::string(temporary_schema));
  if (arguments[0].is_true() && std::ranges::count(path, "pg_catalog") == 0)
    names.emplace_back(std::string("pg_catalog"));
  for (const std::string& name : path) {
    if (name != temporary_schema || has_temporary_schema) names.emplace_back(name);
  }
  return make_array(std::move(names));
}

Value get_temporary_schema(const CatalogSnapshot& snapshot, const Row&) {
  return Value(std::int64_t{
      snapshot.get_catalog().has_temporary_objects() ? system_oid::temporary_schema : 0});
}

Value get_encoding_name(const CatalogSnapshot&, const Row& arguments) {
  return Value(std::string(arguments[0].get_integer() == 6 ? "UTF8" : ""));
}

// For kinds of objects of which there are none, PostgreSQL returns NULL too.
Value get_null(const CatalogSnapshot&, const Row&) { return {}; }

std::vector<SystemFunction> define_functions() {
  using enum TypeId;
  using Description = RoutineDescription;
  std::vector<SystemFunction> functions = {
      {{"col_description", {oid, integer}, text}, get_column_comment},
      {{"current_schema", {}, name}, get_current_schema},
      {{"current_schemas", {boolean}, name_array}, list_current_schemas},
      {{"format_type", {oid, integer}, text}, get_type_name, false},
      {{"pg_my_temp_schema", {}, oid}, get_temporary_schema},
      {{"obj_description", {oid}, text}, get_comment},
      {{"obj_description", {oid, name}, text}, get_comment},
      {{"pg_collation_is_visible", {oid}, boolean}, test_visibility<NameKind::type>},
      {{"pg_encoding_to_char", {integer}, name}, get_encoding_name},
      {{"pg_function_is_visible", {oid}, boolean}, test_visibility<NameKind::routine>},
      {{"pg_get_constraintdef", {oid}, text}, get_constraint_definition},
      {{"pg_get_constraintdef", {oid, boolean}, text}, get_constraint_definition},
      {{"pg_get_expr", {text, oid}, text}, get_expression, true, true},
      {{"pg_get_expr", {text, oid, boolean}, text}, get_expression, true, true},
      define_routine_function(
          "pg_get_function_arguments",
          [](const Description& routine) { return routine.format_arguments(true); }),
      define_routine_function(
          "pg_get_function_identity_arguments",
          [](const Description& routine) { return routine.format_arguments(false); }),
      define_routine_function(
          "pg_get_functiondef",
          [](const Description& routine) { return routine.format_definition(); }),
      {{"pg_get_function_result", {oid}, text},
       get_optional_routine_part<&Description::result_text>},
      {{"pg_get_function_sqlbody", {oid}, text}, get_optional_routine_part<&Description::sql_body>},
      {{"pg_get_indexdef", {oid}, text}, get_index_definition},
      {{"pg_get_indexdef", {oid, integer, boolean}, text}, get_index_definition},
      {{"pg_get_partkeydef", {oid}, text}, get_null},
      {{"pg_get_ruledef", {oid}, text}, get_null},
      {{"pg_get_ruledef", {oid, boolean}, text}, get_null},
      {{"pg_get_statisticsobjdef_columns", {oid}, text}, get_null},
      {{"pg_get_triggerdef", {oid}, text}, get_trigger_definition},
      {{"pg_get_triggerdef", {oid, boolean}, text}, get_trigger_definition},
      {{"pg_get_viewdef", {regclass}, text}, get_view_definition},
      {{"pg_get_viewdef", {regclass, any}, text}, get_view_definition},
      {{"pg_relation_is_publishable", {regclass}, boolean},
       [](const CatalogSnapshot&, const Row&) { return Value(false); }},
      {{"pg_table_is_visible", {oid}, boolean}, test_visibility<NameKind::relation>},
      {{"pg_tablespace_location", {oid}, text},
       [](const CatalogSnapshot&, const Row&) { return Value(std::string()); }},
      {{"pg_type_is_visible", {oid}, boolean}, test_visibility<NameKind::type>},
      {{"shobj_description", {oid, name}, text}, get_null},
  };
  std::ranges::move(define_reference_functions(), std::back_inserter(functions));
  return functions;
}

}  // namespace

std::span<const SystemFunction> get_system_functions() {
  static const std::vector<SystemFunction> functions = define_functions();
  return functions;
}

}  // namespace interlock::sql
