#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "sql/bind/system_objects.h"
#include "sql/catalog/objects.h"
#include "sql/parse/nodes.h"

namespace interlock::sql {

class BindBudget;
struct BindContext;

// The OIDs that PostgreSQL's clients assume.
namespace system_oid {
inline constexpr std::uint32_t administrator = 10;
inline constexpr std::uint32_t catalog_schema = 11;
inline constexpr std::uint32_t public_schema = 2200;
inline constexpr std::uint32_t information_schema = 13000;
inline constexpr std::uint32_t temporary_schema = 13100;
inline constexpr std::uint32_t heap = 2;
inline constexpr std::uint32_t btree = 403;
inline constexpr std::uint32_t gist = 783;
inline constexpr std::uint32_t default_collation = 100;
inline constexpr std::uint32_t c_collation = 950;
inline constexpr std::uint32_t internal_language = 12;
inline constexpr std::uint32_t sql_language = 14;
inline constexpr std::uint32_t plpgsql_language = 13001;
inline constexpr std::uint32_t plpgsql_extension = 13002;
inline constexpr std::uint32_t pg_attrdef = 2604;
inline constexpr std::uint32_t pg_class = 1259;
inline constexpr std::uint32_t pg_constraint = 2606;
inline constexpr std::uint32_t pg_extension = 3079;
inline constexpr std::uint32_t pg_namespace = 2615;
inline constexpr std::uint32_t pg_proc = 1255;
inline constexpr std::uint32_t pg_rewrite = 2618;
inline constexpr std::uint32_t pg_trigger = 2620;
inline constexpr std::uint32_t pg_type = 1247;
}  // namespace system_oid

// A catalog whose objects can be found by OID, from which the tables and functions of pg_catalog
// are computed. Immutable.
class CatalogSnapshot {
 public:
  CatalogSnapshot(std::shared_ptr<const Catalog> catalog, const SystemObjects& system_objects,
                  std::string database_name);

  const Catalog& get_catalog() const { return *catalog_; }
  const std::shared_ptr<const Catalog>& get_shared_catalog() const { return catalog_; }
  const std::string& get_initial_database_name() const { return database_name_; }
  BindContext make_bind_context(BindBudget& budget) const;
  // In the order of their OIDs, and so of their creation.
  const std::vector<CatalogObject>& get_objects() const { return objects_; }

  // These return null if there is none.
  const CatalogObject* find_object(std::uint32_t oid) const;
  const CatalogObject* find_object(std::uint32_t oid, ObjectClass kind) const;

  // These return 0 if there is none.
  std::uint32_t get_oid(NameKind kind, std::string_view stored_name) const;
  std::uint32_t get_oid(const Table& table) const {
    return get_oid(NameKind::relation, table.name);
  }
  std::uint32_t get_oid(const Table& table, const Index& index) const;
  std::uint32_t get_schema_oid(std::string_view name) const;
  std::uint32_t get_type_oid(const Column& column) const;
  std::uint32_t get_type_oid(const PgQuery__TypeName& type_name) const;

  // As PostgreSQL's format_type(). Returns "???" for an unknown `oid`.
  std::string format_type_name(std::uint32_t oid, std::int32_t modifier = -1) const;

 private:
  std::shared_ptr<const Catalog> catalog_;
  const SystemObjects& system_objects_;
  std::string database_name_;
  std::vector<CatalogObject> objects_;
  std::map<std::tuple<NameKind, std::string_view, std::string_view>, std::uint32_t> oids_;
};

// Returns the namespace in which the name of such an object is unique within its schema, if any.
std::optional<NameKind> get_name_kind(ObjectClass kind);
// Returns the OID of the table of pg_catalog that lists such objects.
std::uint32_t get_class_oid(ObjectClass kind);

// A result type of routines that no value has.
struct PseudoType {
  std::uint32_t oid;
  std::string_view name;
};
inline constexpr auto pseudo_types =
    std::to_array<PseudoType>({{2249, "record"}, {2278, "void"}, {2279, "trigger"}});

}  // namespace interlock::sql
