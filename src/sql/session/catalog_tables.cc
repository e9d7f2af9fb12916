#include "sql/session/catalog_tables.h"

#include <algorithm>
#include <array>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "sql/bind/object_literals.h"
#include "sql/catalog/role_privileges.h"
#include "sql/parse/quoting.h"
#include "sql/session/role_tables.h"
#include "sql/session/session.h"
#include "sql/system/system_functions.h"
#include "sql/system/system_tables.h"
#include "sql/system/system_views.h"

namespace interlock::sql {
namespace {

// Makes the statement's first look at the catalog follow the changes that it has waited for, and
// agree with the rows that the transaction has seen.
Task<> confirm_first_look(Session& session) {
  TransactionCatalog& catalog = session.get_transaction_catalog();
  if (catalog.get_statement_snapshot() || catalog.get_listed() || catalog.get_pinned() ||
      session.get_scheduler().has_committed()) {
    co_return;
  }
  if (!catalog.is_confirmed()) co_await catalog.confirm();
  if (!catalog.has_advanced()) co_return;
  if (Task<> validation = session.get_scheduler().validate_earlier_results()) co_await validation;
}

// Sets the owners and the access control lists, which name roles as only a session can.
void add_access(Session& session, const VirtualTable& table, std::vector<Row>& rows) {
  const CatalogSnapshot& snapshot = get_catalog_snapshot(session);
  const Catalog& catalog = snapshot.get_catalog();
  const auto number_column =
      std::ranges::find(table.columns, "attnum", &ResultColumn::name) - table.columns.begin();
  for (std::size_t column = 0; column < table.columns.size(); ++column) {
    const std::string& name = table.columns[column].name;
    const bool is_owner = name.ends_with("owner") || name == "datdba";
    if (!is_owner && !name.ends_with("acl")) continue;
    for (Row& row : rows) {
      const std::int64_t oid = row.front().get_integer();
      const CatalogObject* object = snapshot.find_object(oid);
      std::optional<OwnedObject> owned =
          object != nullptr ? object->find_owned_object() : std::nullopt;
      if (table.oid == system_oid::pg_namespace && oid == system_oid::public_schema)
        owned = identify_schema(public_schema);
      if (table.name == "pg_database") owned = identify_database({get_database_id(oid)});
      if (!owned) continue;
      if (is_owner) {
        row[column] = Value(get_role_oid(catalog, get_access(catalog, *owned).owner));
      } else if (object == nullptr || object->kind != ObjectClass::index) {
        row[column] = name == "attacl" ? format_grants(session, catalog, *owned,
                                                       row[number_column].get_integer() - 1)
                                       : format_grants(session, catalog, *owned);
      }
    }
  }
}

Task<std::vector<Row>> read_table(Session& session, const VirtualTable& table) {
  co_await confirm_first_look(session);
  std::vector<Row> rows = read_system_table(get_catalog_snapshot(session), table.oid);
  add_access(session, table, rows);
  co_return rows;
}

Task<Value> call_function(const SystemFunction* function, Session& session, Row arguments) {
  if (function->is_strict && std::ranges::any_of(arguments, &Value::is_null)) co_return Value();
  co_await confirm_first_look(session);
  if (is_name_lookup(*function) &&
      session.get_routine_scope().sequence_check == SequenceCheck::schema_and_sequence) {
    for (const std::string& schema : list_named_schemas(*function, arguments[0])) {
      if (session.get_unrecorded_catalog()->has_schema(schema))
        session.get_authorization().get_privileges().check_privilege(
            {identify_schema(schema), privilege::usage});
    }
  }
  if (function->takes_interval_style)
    arguments.emplace_back(session.get_environment().output_style.has_iso_intervals);
  const CatalogSnapshot& snapshot = get_catalog_snapshot(session);
  TransactionCatalog& catalog = session.get_transaction_catalog();
  try {
    Value result = function->call(snapshot, arguments);
    catalog.record_call(snapshot, *function, arguments, &result);
    co_return result;
  } catch (const Error&) {
    catalog.record_call(snapshot, *function, arguments, nullptr);
    throw;
  }
}

// Returns the list that NULL stands for, given the letter of a kind of object and the owner's OID.
Task<Value> get_default_grants(Session& session, Row arguments) {
  if (std::ranges::any_of(arguments, &Value::is_null)) co_return Value();
  const auto role = find_role_by_oid(*session.get_catalog(), arguments[1].get_integer());
  const std::string owner = quote_identifier(
      role && role->name != bootstrap_role ? role->name : session.get_engine().administrator_name);
  // The kind, and the privileges of PUBLIC and of the owner.
  static constexpr auto defaults =
      std::to_array<std::array<std::string_view, 3>>({{"r", "", "arwdDxt"},
                                                      {"s", "", "rwU"},
                                                      {"f", "X", "X"},
                                                      {"n", "", "UC"},
                                                      {"d", "Tc", "CTc"},
                                                      {"T", "U", "U"},
                                                      {"l", "U", "U"}});
  Row items;
  for (const auto& [kind, public_letters, owner_letters] : defaults) {
    if (kind != arguments[0].get_string()) continue;
    if (!public_letters.empty()) items.emplace_back(fmt::format("={}/{}", public_letters, owner));
    items.emplace_back(fmt::format("{0}={1}/{0}", owner, owner_letters));
  }
  co_return make_array(std::move(items));
}

std::shared_ptr<const CatalogSnapshot> make_snapshot(Session& session,
                                                     std::shared_ptr<const Catalog> catalog) {
  return std::make_shared<CatalogSnapshot>(std::move(catalog),
                                           *make_prepare_environment(nullptr).system_objects,
                                           session.get_engine().database_name);
}

}  // namespace

std::vector<VirtualTableDefinition> define_catalog_tables() {
  std::vector<VirtualTableDefinition> tables;
  for (const SystemTable& table : get_system_tables()) {
    tables.push_back({table, "pg_catalog", read_table});
    tables.back().shows_catalog = true;
  }
  for (const SystemView& view : get_system_views()) {
    tables.push_back({{.name = std::string(view.name), .query = view.query}, view.schema});
  }
  return tables;
}

std::span<const SessionFunctionDefinition> get_catalog_functions() {
  static const auto functions = [] {
    std::vector<SessionFunctionDefinition> definitions = {
        {{"acldefault", {TypeId::single_byte_char, TypeId::oid}, TypeId::text_array, true},
         get_default_grants,
         true}};
    for (const SystemFunction& function : get_system_functions()) {
      definitions.push_back({function, std::bind_front(call_function, &function)});
      definitions.back().is_stable = true;
    }
    return definitions;
  }();
  return functions;
}

const std::shared_ptr<const Catalog>& get_visible_catalog(Session& session) {
  const TransactionCatalog& catalog = session.get_transaction_catalog();
  if (catalog.get_listed() && !catalog.get_changed())
    return session.apply_search_path(catalog.get_listed());
  return session.get_planning_catalog();
}

bool has_seen_other_catalog(Session& session, std::uint64_t version) {
  const auto& snapshot = session.get_transaction_catalog().get_statement_snapshot();
  return snapshot && snapshot->get_catalog().get_version() != version;
}

Type find_user_type_by_oid(Session& session, std::uint32_t oid) {
  for (const auto& [name, type] : session.get_unrecorded_catalog()->get_types()) {
    if (type->is_domain) continue;
    for (const Type candidate : {type->column.type.id, get_array_type(type->column.type.id)}) {
      if (candidate.get_oid() == oid) return candidate;
    }
  }
  const CatalogSnapshot snapshot(session.get_unrecorded_catalog(),
                                 *make_prepare_environment(nullptr).system_objects,
                                 session.get_engine().database_name);
  const CatalogObject* object = snapshot.find_object(oid);
  return object != nullptr && object->kind == ObjectClass::type ? object->type->column.type
                                                                : TypeId::unknown;
}

const CatalogSnapshot& get_catalog_snapshot(Session& session) {
  constexpr std::size_t max_variant_count = 8;
  std::shared_ptr<const CatalogSnapshot>& snapshot =
      session.get_transaction_catalog().get_statement_snapshot();
  if (!snapshot) snapshot = make_snapshot(session, get_visible_catalog(session));
  const SearchPath& path = session.get_unrecorded_catalog()->get_search_path();
  if (snapshot->get_catalog().get_search_path() == path) return *snapshot;

  auto& variants = session.get_statement_memo().catalog_snapshots;
  if (variants.size() == max_variant_count && !variants.contains(path)) variants.clear();
  std::shared_ptr<const CatalogSnapshot>& variant = variants[path];
  if (!variant || variant->get_catalog().get_version() != snapshot->get_catalog().get_version()) {
    const auto copy = std::make_shared<Catalog>(snapshot->get_catalog());
    copy->set_search_path(path);
    variant = make_snapshot(session, copy);
  }
  return *variant;
}

}  // namespace interlock::sql
