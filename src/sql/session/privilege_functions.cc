#include "sql/session/privilege_functions.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <string>
#include <vector>

#include "sql/bind/routine_lookup.h"
#include "sql/catalog/objects.h"
#include "sql/parse/relation_name.h"
#include "sql/session/catalog_tables.h"
#include "sql/session/role_tables.h"
#include "sql/session/row_builder.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

// A role or an object is given by its name or its oid.
bool is_oid(const Value& argument) {
  if (argument.get_kind() != ValueKind::integer && argument.get_kind() != ValueKind::string) {
    throw Error(error_code::datatype_mismatch, "expected a name or an oid");
  }
  return argument.get_kind() == ValueKind::integer;
}

std::string resolve_role(Session& session, const Value& argument) {
  if (is_oid(argument)) {
    const std::shared_ptr<const User> role =
        find_role_by_oid(*session.get_catalog(), argument.get_integer());
    return role ? role->name : std::string(public_role);
  }
  std::string role = session.get_authorization().to_role(argument.get_string());
  if (role != public_role && !find_role(*session.get_catalog(), role))
    throw make_undefined_role_error(role);
  return role;
}

std::optional<OwnedObject> find_object_by_oid(Session& session, ObjectKind kind, std::int64_t oid) {
  if (kind == ObjectKind::database) {
    const auto database = find_database(*session.get_catalog(), session.get_engine().database_name,
                                        get_database_id(oid));
    return database ? std::optional(identify_database(*database)) : std::nullopt;
  }
  if (const CatalogObject* object = get_catalog_snapshot(session).find_object(oid))
    return object->find_owned_object();
  if (kind == ObjectKind::schema) return identify_schema(public_schema);
  return std::nullopt;
}

// Returns nullopt for an unknown oid.
std::optional<OwnedObject> resolve_object(Session& session, ObjectKind kind,
                                          const Value& argument) {
  const Catalog& catalog = *session.get_catalog();
  if (is_oid(argument)) return find_object_by_oid(session, kind, argument.get_integer());
  const std::string& name = argument.get_string();
  if (kind == ObjectKind::schema) {
    if (catalog.has_schema(name) || is_system_schema(name)) return identify_schema(name);
    throw_error(error_code::invalid_schema_name, "schema \"{}\" does not exist", name);
  }
  if (kind == ObjectKind::database) {
    const auto database = find_database(catalog, session.get_engine().database_name, name);
    if (!database) throw_undefined_database(name);
    return identify_database(*database);
  }
  if (kind == ObjectKind::function) {
    if (const auto routine = find_routine_by_text(
            catalog, catalog.resolve_text(NameKind::routine, name.substr(0, name.find('('))), name))
      return identify_object(*routine);
    throw_error(error_code::undefined_function, "function \"{}\" does not exist", name);
  }
  std::optional<OwnedObject> relation =
      find_owned_relation(catalog, catalog.resolve_text(NameKind::relation, name));
  if (!relation) throw_error(error_code::undefined_table, "relation \"{}\" does not exist", name);
  if (kind == ObjectKind::sequence && relation->kind != kind) {
    throw_error(error_code::wrong_object_type, "\"{}\" is not a sequence", name);
  }
  return relation;
}

// `list` is such as "SELECT, UPDATE WITH GRANT OPTION". `test` returns nullopt for an unknown
// keyword.
Value test_any_privilege(
    const Value& list,
    absl::FunctionRef<std::optional<bool>(const std::string& keyword, bool needs_option)> test) {
  bool is_granted = false;
  for (const auto item : absl::StrSplit(list.get_string(), ',')) {
    const std::string text(absl::StripAsciiWhitespace(item));
    const std::string upper_case = absl::AsciiStrToUpper(text);
    const std::string keyword(absl::StripSuffix(absl::StripSuffix(upper_case, " WITH GRANT OPTION"),
                                                " WITH ADMIN OPTION"));
    const std::optional<bool> result = test(keyword, keyword != upper_case);
    if (!result)
      throw_error(error_code::invalid_parameter_value, "unrecognized privilege type: \"{}\"", text);
    is_granted |= *result;
  }
  return Value(is_granted);
}

enum class Columns { none, any, named };

// `arguments` are the object, for Columns::named a column, and the privileges.
template <ObjectKind kind, Columns columns = Columns::none>
Value test_object(Session& session, const RolePrivileges& role, std::span<const Value> arguments) {
  const std::optional<OwnedObject> object = resolve_object(session, kind, arguments[0]);
  if (!object) return {};
  std::vector<std::optional<std::uint32_t>> positions = {std::nullopt};
  if (columns != Columns::none) {
    const std::vector<std::string> names = list_column_names(*session.get_catalog(), *object);
    for (std::uint32_t position = 0, number = 0; position < names.size(); ++position) {
      if (names[position].empty()) continue;
      ++number;
      if (columns == Columns::any ||
          (is_oid(arguments[1]) ? arguments[1].get_integer() == number
                                : arguments[1].get_string() == names[position])) {
        positions.emplace_back(position);
      }
    }
  }
  if (columns == Columns::named && positions.size() == 1) {
    if (is_oid(arguments[1])) return {};
    throw_error(error_code::undefined_column, "column \"{}\" of relation \"{}\" does not exist",
                arguments[1].get_string(), object->name);
  }
  const Privileges valid =
      columns == Columns::none ? get_all_privileges(kind) : privilege::all_on_column;
  return test_any_privilege(
      arguments.back(), [&](const std::string& keyword, bool needs_option) -> std::optional<bool> {
        const Privileges privilege = find_privilege(keyword) & valid;
        if (privilege == 0) return std::nullopt;
        return std::ranges::any_of(positions, [&](std::optional<std::uint32_t> position) {
          return (privilege & (needs_option ? role.get_grant_options(*object, position)
                                            : role.get_privileges(*object, position))) != 0;
        });
      });
}

Value test_role(Session& session, const RolePrivileges& role, std::span<const Value> arguments) {
  const std::string other = resolve_role(session, arguments[0]);
  return test_any_privilege(
      arguments[1], [&](const std::string& keyword, bool needs_option) -> std::optional<bool> {
        if (keyword != "MEMBER" && keyword != "USAGE") return std::nullopt;
        if (needs_option) return role.has_admin_option(other);
        return keyword == "MEMBER" ? role.is_member_of(other) : role.has_privileges_of(other);
      });
}

// A further, first argument names the role to test.
template <auto test, std::size_t argument_count>
Task<Value> run_test(Session& session, Row arguments) {
  if (std::ranges::any_of(arguments, &Value::is_null)) co_return Value();
  TransactionCatalog& catalog = session.get_transaction_catalog();
  if ((catalog.get_pinned() ? catalog.has_prepared_change() : !catalog.is_confirmed()) &&
      !session.get_scheduler().has_committed()) {
    co_await catalog.confirm_decided();
  }
  const RolePrivileges role(*session.get_catalog(),
                            arguments.size() > argument_count
                                ? resolve_role(session, arguments[0])
                                : session.get_authorization().get_current_role());
  co_return test(session, role, std::span(arguments).last(argument_count));
}

template <auto test, std::size_t argument_count = 2>
void define_test(std::vector<SessionFunctionDefinition>& functions, const char* name) {
  for (const std::size_t count : {argument_count, argument_count + 1}) {
    std::vector<Type> types(count, TypeId::any);
    types.back() = TypeId::text;
    functions.push_back(
        {{name, std::move(types), TypeId::boolean, true}, run_test<test, argument_count>});
  }
}

Task<Value> get_role_name(Session& session, Row arguments) {
  if (arguments[0].is_null()) co_return Value();
  co_await session.refresh_catalog_once(/*checks_privileges=*/false);
  const std::int64_t oid = arguments[0].get_integer();
  const std::shared_ptr<const User> role = find_role_by_oid(*session.get_catalog(), oid);
  co_return Value(role ? session.get_authorization().to_role_name(role->name)
                       : fmt::format("unknown (OID={})", oid));
}

}  // namespace

std::span<const SessionFunctionDefinition> get_privilege_functions() {
  static const std::vector<SessionFunctionDefinition> definitions = [] {
    using enum ObjectKind;
    std::vector<SessionFunctionDefinition> functions = {
        {{"pg_get_userbyid", {TypeId::oid}, TypeId::name, true}, get_role_name}};
    define_test<test_object<table, Columns::any>>(functions, "has_any_column_privilege");
    define_test<test_object<table, Columns::named>, 3>(functions, "has_column_privilege");
    define_test<test_object<database>>(functions, "has_database_privilege");
    define_test<test_object<function>>(functions, "has_function_privilege");
    define_test<test_object<schema>>(functions, "has_schema_privilege");
    define_test<test_object<sequence>>(functions, "has_sequence_privilege");
    define_test<test_object<table>>(functions, "has_table_privilege");
    define_test<test_role>(functions, "pg_has_role");
    return functions;
  }();
  return definitions;
}

}  // namespace interlock::sql
