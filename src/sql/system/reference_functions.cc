#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/error.h"
#include "sql/bind/routine_lookup.h"
#include "sql/parse/quoting.h"
#include "sql/system/stored_text.h"
#include "sql/system/system_functions.h"
#include "sql/system/system_tables.h"
#include "sql/types/object_reference.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

// The built-in functions that clients compare pg_type.typinput with.
constexpr auto input_functions = std::to_array<std::pair<std::uint32_t, std::string_view>>(
    {{750, "array_in"}, {3506, "enum_in"}});

std::uint32_t find_type_oid(const CatalogSnapshot& snapshot, const std::string& text) {
  // Only a type's name can follow these words, so `text` cannot be read as anything else.
  const std::vector<ParsedStatement> parsed = parse_query("DROP TYPE " + text);
  const PgQuery__DropStmt& statement = *parsed.front().node->drop_stmt;
  if (parsed.size() != 1 || statement.n_objects != 1)
    throw_error(error_code::syntax_error, "invalid type name \"{}\"", text);
  return snapshot.get_type_oid(*statement.objects[0]->type_name);
}

// Returns 0 if `text` names no object.
std::uint32_t find_oid(const CatalogSnapshot& snapshot, TypeId type, const std::string& text) {
  if (type == TypeId::regtype) return find_type_oid(snapshot, text);
  const auto [schema, name] = snapshot.get_catalog().parse_local_name(
      type == TypeId::regprocedure ? text.substr(0, text.rfind('(')) : text);
  if (type == TypeId::regnamespace) return snapshot.get_schema_oid(name);
  if (schema.empty() || schema == "pg_catalog") {
    for (const SystemTable& table : get_system_tables()) {
      if (type == TypeId::regclass && table.name == name) return table.oid;
    }
    for (const auto& [oid, function_name] : input_functions) {
      if (type != TypeId::regclass && function_name == name) return oid;
    }
  }
  const NameKind kind = type == TypeId::regclass ? NameKind::relation : NameKind::routine;
  const std::string stored_name = snapshot.get_catalog().resolve_name(kind, {schema, name});
  if (kind == NameKind::relation) return snapshot.get_oid(kind, stored_name);
  const auto routine = find_routine_by_text(snapshot.get_catalog(), stored_name, text);
  return routine ? snapshot.get_oid(kind, routine->name) : 0;
}

std::string format_reference(const CatalogSnapshot& snapshot, TypeId type, std::uint32_t oid) {
  const Catalog& catalog = snapshot.get_catalog();
  const CatalogObject* object = snapshot.find_object(oid);
  if (type == TypeId::regtype) {
    if (std::string name = snapshot.format_type_name(oid); name != "???") return name;
  } else if (type == TypeId::regnamespace) {
    for (const char* name : {"public", "pg_catalog", "information_schema"}) {
      if (snapshot.get_schema_oid(name) == oid) return name;
    }
    if (object != nullptr && object->kind == ObjectClass::schema)
      return quote_identifier(object->name.name);
  } else if (type == TypeId::regclass) {
    if (object != nullptr && get_name_kind(object->kind) == NameKind::relation) {
      return catalog.format_name(NameKind::relation, catalog.make_new_name(object->name));
    }
    const auto table = std::ranges::find(get_system_tables(), oid, &SystemTable::oid);
    if (table != get_system_tables().end()) return table->name;
  } else if (object != nullptr && object->routine != nullptr) {
    std::string name = catalog.format_name(NameKind::routine, object->routine->name);
    std::vector<std::string> types;
    for (const auto& parameter : RoutineDescription(snapshot, *object->routine).parameters) {
      if (parameter.mode == 'i' || parameter.mode == 'b') types.push_back(parameter.type_text);
    }
    return type == TypeId::regproc ? name : fmt::format("{}({})", name, fmt::join(types, ","));
  } else {
    for (const auto& [function_oid, name] : input_functions) {
      if (function_oid == oid) return std::string(name);
    }
  }
  return oid == 0 ? "-" : std::to_string(oid);
}

Value find_reference(TypeId type, const CatalogSnapshot& snapshot, const Row& arguments) {
  const std::uint32_t oid = find_oid(snapshot, type, arguments[0].get_string());
  return oid == 0 ? Value() : make_object_reference(oid, format_reference(snapshot, type, oid));
}

Value cast_to_reference(TypeId type, const CatalogSnapshot& snapshot, const Row& arguments) {
  const std::string& text = arguments[0].get_string();
  if (text == "-") return make_object_reference(0, text);
  if (!text.empty() && std::ranges::all_of(text, absl::ascii_isdigit)) {
    const auto oid = static_cast<std::uint32_t>(parse_text(text, TypeId::oid, {}).get_integer());
    return make_object_reference(oid, format_reference(snapshot, type, oid));
  }
  if (Value reference = find_reference(type, snapshot, arguments); !reference.is_null())
    return reference;
  if (type == TypeId::regnamespace) throw_undefined_schema(text);
  if (type == TypeId::regtype)
    throw_error(error_code::undefined_object, "type \"{}\" does not exist", text);
  if (type != TypeId::regclass)
    throw_error(error_code::undefined_function, "function \"{}\" does not exist", text);
  throw_error(error_code::undefined_table, "relation \"{}\" does not exist",
              snapshot.get_catalog().resolve_text(NameKind::relation, text));
}

Value cast_to_references(TypeId type, const CatalogSnapshot& snapshot, const Row& arguments) {
  Array array = arguments[0].get_array();
  for (Value& element : array.elements) {
    if (!element.is_null()) element = cast_to_reference(type, snapshot, {element});
  }
  return Value(std::move(array));
}

}  // namespace

std::vector<SystemFunction> define_reference_functions() {
  std::vector<SystemFunction> functions;
  for (const TypeInfo& type : get_type_infos()) {
    if (type.category != TypeCategory::object_reference) continue;
    functions.push_back({{std::string(type.name), {TypeId::text}, type.id},
                         std::bind_front(cast_to_reference, type.id)});
    functions.push_back(
        {{fmt::format("{}[]", type.name), {TypeId::text_array}, get_array_type(type.id)},
         std::bind_front(cast_to_references, type.id)});
    functions.push_back({{fmt::format("to_{}", type.name), {TypeId::text}, type.id},
                         std::bind_front(find_reference, type.id)});
  }
  return functions;
}

}  // namespace interlock::sql
