#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/catalog/databases.h"

// Who owns each object, and which privileges on it are granted.
//
// They are in a catalog row of their own, so a GRANT changes no table's version and so neither
// waits for transactions nor aborts them. An object without such a row has the initial access of
// its kind, and belongs to the bootstrap administrator.
namespace interlock::sql {

// Roles are stored by name. The bootstrap administrator's is in the nodes' configuration, where it
// can change.
inline constexpr std::string_view bootstrap_role;
inline constexpr std::string_view public_role = "public";

// A set of the bits below, which are stored.
using Privileges = std::uint32_t;

namespace privilege {

inline constexpr Privileges insert = 1 << 0;
inline constexpr Privileges select = 1 << 1;
inline constexpr Privileges update = 1 << 2;
inline constexpr Privileges delete_rows = 1 << 3;
inline constexpr Privileges truncate = 1 << 4;
inline constexpr Privileges references = 1 << 5;
inline constexpr Privileges trigger = 1 << 6;
inline constexpr Privileges execute = 1 << 7;
inline constexpr Privileges usage = 1 << 8;
inline constexpr Privileges create = 1 << 9;
inline constexpr Privileges temporary = 1 << 10;
inline constexpr Privileges connect = 1 << 11;

inline constexpr Privileges all_on_column = insert | select | update | references;

}  // namespace privilege

struct PrivilegeName {
  Privileges privilege;
  std::string_view keyword;
  char letter;  // In PostgreSQL's aclitem.
};

std::span<const PrivilegeName> get_privilege_names();
// Case-insensitive. Returns 0 for an unknown `keyword`.
Privileges find_privilege(std::string_view keyword);

// The values are stored in the keys of default privileges.
enum class ObjectKind : char {
  table = 'r',
  view = 'v',
  sequence = 'S',
  function = 'f',
  procedure = 'p',
  schema = 'n',
  database = 'd',
  type = 'T',
};

std::string_view get_kind_name(ObjectKind kind);
Privileges get_all_privileges(ObjectKind kind);

// Anything that has an owner.
struct OwnedObject {
  bool operator==(const OwnedObject&) const = default;

  ObjectKind kind{};
  std::string name;
  std::string access_key;  // Of the catalog row with its Access.
};

OwnedObject identify_object(const Table& table);
OwnedObject identify_object(const View& view);
OwnedObject identify_object(const Sequence& sequence);
OwnedObject identify_object(const Routine& routine);
OwnedObject identify_object(const UserType& type);
OwnedObject identify_schema(std::string_view name);
OwnedObject identify_database(Database database);
// For a caller that does not know the name of initial_database.
OwnedObject identify_shown_database(const Catalog& catalog);
// Returns the table, view or sequence `name`.
std::optional<OwnedObject> find_owned_relation(const Catalog& catalog, std::string_view name);
// Omits the schema public and the database.
std::vector<OwnedObject> list_owned_objects(const Catalog& catalog);
// By position. A hidden column has an empty name. Only tables and views have columns.
std::vector<std::string> list_column_names(const Catalog& catalog, const OwnedObject& object);
// Returns the access_key of the object whose descriptor is the catalog row at `descriptor_key`.
std::string make_access_key(std::string_view descriptor_key);

struct Grant {
  bool operator==(const Grant&) const = default;

  std::string grantee;
  std::string grantor;
  Privileges privileges = 0;
  Privileges grant_options = 0;         // A subset of `privileges`.
  std::optional<std::uint32_t> column;  // Its position, unless the grant is on the whole object.
};

struct Access {
  bool operator==(const Access&) const = default;

  // Merges `grant` with that of the same grantee, grantor and column.
  void add_grant(const Grant& grant);
  // Removes the privileges and grant options of `grant`, and then every grant that rested on a
  // removed grant option. Returns true if there was such a dependent grant.
  bool revoke_grant(const Grant& grant);
  // As the owner, a grantee and a grantor.
  void replace_role(const std::string& old_role, const std::string& new_role);
  bool has_role(std::string_view role) const;

  std::string owner;
  std::vector<Grant> grants;
};

// The owner has every privilege, and PUBLIC has those that PostgreSQL 15 gives it.
Access make_initial_access(ObjectKind kind, std::string_view owner);
// PUBLIC can use no schema but public, so the others always have a row.
Access make_initial_access(const OwnedObject& object, std::string_view owner);
// The result lives as long as `catalog`.
const Access& get_access(const Catalog& catalog, const OwnedObject& object);

// The objects of one ALTER DEFAULT PRIVILEGES. Its grants replace the initial access or, with IN
// SCHEMA, add to it.
struct DefaultAccessScope {
  std::string make_key() const;
  Access make_initial_value() const;

  std::string owner;
  ObjectKind kind{};   // table, sequence or function.
  std::string schema;  // Empty for all.
};

std::vector<DefaultAccessScope> list_default_access_scopes(const Catalog& catalog,
                                                           const std::string& owner);
// Returns the access of an object that `owner` creates now.
Access make_default_access(const Catalog& catalog, const OwnedObject& object,
                           const std::string& owner);

std::string encode_access(const Access& access);
Access decode_access(std::string_view row);  // Throws Error.

}  // namespace interlock::sql
