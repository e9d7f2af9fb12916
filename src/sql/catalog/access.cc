#include "sql/catalog/access.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/ascii.h"
#include "sql/catalog/keys.h"

namespace interlock::sql {
namespace {

using namespace privilege;

constexpr auto privilege_names =
    std::to_array<PrivilegeName>({{insert, "INSERT", 'a'},
                                  {privilege::select, "SELECT", 'r'},
                                  {update, "UPDATE", 'w'},
                                  {delete_rows, "DELETE", 'd'},
                                  {privilege::truncate, "TRUNCATE", 'D'},
                                  {references, "REFERENCES", 'x'},
                                  {trigger, "TRIGGER", 't'},
                                  {execute, "EXECUTE", 'X'},
                                  {usage, "USAGE", 'U'},
                                  {create, "CREATE", 'C'},
                                  {temporary, "TEMPORARY", 'T'},
                                  {privilege::connect, "CONNECT", 'c'}});

struct KindDefinition {
  ObjectKind kind;
  std::string_view name;
  Privileges all_privileges;
  Privileges public_privileges = 0;
};

constexpr Privileges all_on_table = all_on_column | delete_rows | privilege::truncate | trigger;
constexpr auto kind_definitions = std::to_array<KindDefinition>({
    {ObjectKind::table, "table", all_on_table},
    {ObjectKind::view, "view", all_on_table},
    {ObjectKind::sequence, "sequence", privilege::select | update | usage},
    {ObjectKind::function, "function", execute, execute},
    {ObjectKind::procedure, "procedure", execute, execute},
    {ObjectKind::type, "type", usage, usage},
    {ObjectKind::schema, "schema", usage | create, usage},
    {ObjectKind::database, "database", create | temporary | privilege::connect,
     temporary | privilege::connect},
});

const KindDefinition& get_definition(ObjectKind kind) {
  return *std::ranges::find(kind_definitions, kind, &KindDefinition::kind);
}

// No CatalogRowKind is '#', so these keys differ from those of objects that have a descriptor.
std::string make_fixed_access_key(std::string_view name) {
  return get_catalog_range(CatalogRowKind::access).begin.append("#").append(name);
}

bool has_same_parties(const Grant& first, const Grant& second) {
  return first.grantee == second.grantee && first.grantor == second.grantor &&
         first.column == second.column;
}

// Returns, for each grant, its privileges that a chain of grant options connects to the owner.
// Grant options that only support each other in a cycle have no such chain.
std::vector<Privileges> find_supported_privileges(const Access& access) {
  const std::vector<Grant>& grants = access.grants;
  std::vector<Privileges> supported(grants.size());
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (std::size_t index = 0; index < grants.size(); ++index) {
      const Grant& grant = grants[index];
      const bool is_from_owner = grant.grantor == access.owner;
      Privileges options = is_from_owner ? grant.privileges : 0;
      for (std::size_t source = 0; !is_from_owner && source < grants.size(); ++source) {
        if (grants[source].grantee == grant.grantor &&
            (!grants[source].column || grants[source].column == grant.column)) {
          options |= grants[source].grant_options & supported[source] & grant.privileges;
        }
      }
      has_grown |= std::exchange(supported[index], options) != options;
    }
  }
  return supported;
}

}  // namespace

std::span<const PrivilegeName> get_privilege_names() { return privilege_names; }

Privileges find_privilege(std::string_view keyword) {
  for (const PrivilegeName& name : privilege_names) {
    if (equals_ignoring_case(keyword, name.keyword)) return name.privilege;
  }
  return equals_ignoring_case(keyword, "TEMP") ? temporary : 0;
}

std::string_view get_kind_name(ObjectKind kind) { return get_definition(kind).name; }

Privileges get_all_privileges(ObjectKind kind) { return get_definition(kind).all_privileges; }

std::string make_access_key(std::string_view descriptor_key) {
  return get_catalog_range(CatalogRowKind::access)
      .begin.append(descriptor_key.substr(kv::key_space_size));
}

OwnedObject identify_object(const Table& table) {
  return {ObjectKind::table, table.name, make_access_key(make_table_key(table.id))};
}

OwnedObject identify_object(const View& view) {
  return {ObjectKind::view, view.name, make_access_key(make_view_key(view.name))};
}

OwnedObject identify_object(const Sequence& sequence) {
  return {ObjectKind::sequence, sequence.name,
          make_access_key(make_sequence_descriptor_key(sequence.id))};
}

OwnedObject identify_object(const Routine& routine) {
  return {routine.is_procedure ? ObjectKind::procedure : ObjectKind::function, routine.name,
          make_access_key(make_routine_key(routine.name))};
}

OwnedObject identify_object(const UserType& type) {
  return {ObjectKind::type, type.name, make_access_key(make_type_key(type.name))};
}

OwnedObject identify_schema(std::string_view name) {
  return {ObjectKind::schema, std::string(name),
          name == public_schema ? make_fixed_access_key("schema")
                                : make_access_key(make_schema_key(name))};
}

OwnedObject identify_database(Database database) {
  return {ObjectKind::database, std::move(database.name), make_database_access_key(database.id)};
}

OwnedObject identify_shown_database(const Catalog& catalog) {
  const std::optional<Database> database =
      find_database(catalog, "of this cluster", catalog.get_database_id());
  return identify_database(database.value_or(Database{catalog.get_database_id()}));
}

std::optional<OwnedObject> find_owned_relation(const Catalog& catalog, std::string_view name) {
  if (const auto table = catalog.find_table(name)) return identify_object(*table);
  if (const auto view = catalog.find_view(name)) return identify_object(*view);
  if (const auto sequence = catalog.get_sequences().find_by_name(name))
    return identify_object(*sequence);
  return std::nullopt;
}

std::vector<OwnedObject> list_owned_objects(const Catalog& catalog) {
  std::vector<OwnedObject> objects;
  const auto add_objects = [&](const auto& descriptors) {
    for (const auto& [key, descriptor] : descriptors)
      objects.push_back(identify_object(*descriptor));
  };
  for (const auto& [name, table] : catalog.get_tables()) {
    if (!table->is_internal()) objects.push_back(identify_object(*table));
  }
  for (const std::string& name : catalog.get_schemas()) objects.push_back(identify_schema(name));
  add_objects(catalog.get_views());
  add_objects(catalog.get_sequences().get_all());
  add_objects(catalog.get_routines());
  add_objects(catalog.get_types());
  return objects;
}

std::vector<std::string> list_column_names(const Catalog& catalog, const OwnedObject& object) {
  std::vector<std::string> names;
  if (object.kind == ObjectKind::table) {
    for (const Column& column : catalog.find_table(object.name)->columns) {
      names.push_back(column.is_hidden ? "" : column.name);
    }
  } else if (object.kind == ObjectKind::view) {
    for (const ViewColumn& column : catalog.find_view(object.name)->columns)
      names.push_back(column.name);
  }
  return names;
}

void Access::add_grant(const Grant& grant) {
  for (Grant& existing : grants) {
    if (!has_same_parties(existing, grant)) continue;
    existing.privileges |= grant.privileges;
    existing.grant_options |= grant.grant_options;
    return;
  }
  if (grant.privileges != 0) grants.push_back(grant);
}

bool Access::revoke_grant(const Grant& grant) {
  for (Grant& existing : grants) {
    // Revoking a privilege on a table also revokes it on each column.
    if (existing.grantee != grant.grantee || existing.grantor != grant.grantor ||
        (grant.column && existing.column != grant.column)) {
      continue;
    }
    existing.privileges &= ~grant.privileges;
    existing.grant_options &= ~(grant.privileges | grant.grant_options);
  }
  const std::vector<Privileges> supported = find_supported_privileges(*this);
  bool had_dependents = false;
  for (std::size_t index = 0; index < grants.size(); ++index) {
    had_dependents |= std::exchange(grants[index].privileges, supported[index]) != supported[index];
    grants[index].grant_options &= supported[index];
  }
  std::erase_if(grants, [](const Grant& existing) { return existing.privileges == 0; });
  return had_dependents;
}

void Access::replace_role(const std::string& old_role, const std::string& new_role) {
  for (Grant& grant : std::exchange(grants, {})) {
    if (grant.grantee == old_role) grant.grantee = new_role;
    if (grant.grantor == old_role) grant.grantor = new_role;
    add_grant(grant);
  }
  if (owner == old_role) owner = new_role;  // Last, because `old_role` may refer to it.
}

bool Access::has_role(std::string_view role) const {
  return owner == role || std::ranges::any_of(grants, [&](const Grant& grant) {
           return grant.grantee == role || grant.grantor == role;
         });
}

Access make_initial_access(ObjectKind kind, std::string_view owner) {
  Access access{std::string(owner)};
  access.add_grant(
      {std::string(public_role), access.owner, get_definition(kind).public_privileges});
  access.add_grant({access.owner, access.owner, get_all_privileges(kind)});
  return access;
}

Access make_initial_access(const OwnedObject& object, std::string_view owner) {
  Access access = make_initial_access(object.kind, owner);
  if (object.kind == ObjectKind::schema && object.name != public_schema) {
    std::erase_if(access.grants, [](const Grant& grant) { return grant.grantee == public_role; });
  }
  return access;
}

const Access& get_access(const Catalog& catalog, const OwnedObject& object) {
  static const auto initial_accesses = [] {
    absl::btree_map<ObjectKind, Access> accesses;
    for (const KindDefinition& definition : kind_definitions) {
      accesses[definition.kind] = make_initial_access(definition.kind, bootstrap_role);
    }
    return accesses;
  }();
  const Access* stored = catalog.find_access(object.access_key);
  return stored != nullptr ? *stored : initial_accesses.at(object.kind);
}

std::string DefaultAccessScope::make_key() const {
  return make_fixed_access_key(std::string{'=', static_cast<char>(kind)} + schema + '\0' + owner);
}

Access DefaultAccessScope::make_initial_value() const {
  return schema.empty() ? make_initial_access(kind, owner) : Access{owner};
}

std::vector<DefaultAccessScope> list_default_access_scopes(const Catalog& catalog,
                                                           const std::string& owner) {
  std::vector<DefaultAccessScope> scopes;
  for (const ObjectKind kind : {ObjectKind::table, ObjectKind::sequence, ObjectKind::function}) {
    scopes.push_back({owner, kind});
    scopes.push_back({owner, kind, std::string(public_schema)});
    for (const std::string& schema : catalog.get_schemas()) scopes.push_back({owner, kind, schema});
  }
  return scopes;
}

Access make_default_access(const Catalog& catalog, const OwnedObject& object,
                           const std::string& owner) {
  ObjectKind kind = object.kind;
  if (kind == ObjectKind::schema) return make_initial_access(object, owner);
  if (kind == ObjectKind::view) kind = ObjectKind::table;
  if (kind == ObjectKind::procedure) kind = ObjectKind::function;
  const Access* global = catalog.find_access(DefaultAccessScope{owner, kind}.make_key());
  Access access = global != nullptr ? *global : make_initial_access(kind, owner);
  const std::string schema(catalog.split_name(object.name).schema);
  if (const Access* added =
          catalog.find_access(DefaultAccessScope{owner, kind, schema}.make_key())) {
    for (const Grant& grant : added->grants) access.add_grant(grant);
  }
  return access;
}

}  // namespace interlock::sql
