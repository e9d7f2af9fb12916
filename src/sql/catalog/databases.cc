#include "sql/catalog/databases.h"

#include <fmt/format.h>

#include <charconv>

#include "base/error.h"

namespace interlock::sql {

namespace {

// Visits the id and name of each database. An initial database can hide another of its name.
template <typename Visitor>
void visit_databases(const Catalog& catalog, std::string_view initial_name, Visitor visitor) {
  constexpr std::string_view maintenance_name = "postgres";
  visitor(initial_database, initial_name);
  if (initial_name != maintenance_name) visitor(maintenance_database, maintenance_name);
  for (const auto& [id, name] : catalog.get_created_databases()) {
    if (name != initial_name) visitor(id, name);
  }
}

}  // namespace

std::vector<Database> list_databases(const Catalog& catalog, std::string_view initial_name) {
  std::vector<Database> databases;
  visit_databases(catalog, initial_name, [&](DatabaseId id, std::string_view name) {
    databases.push_back({id, std::string(name)});
  });
  return databases;
}

std::optional<Database> find_database(const Catalog& catalog, std::string_view initial_name,
                                      std::string_view name) {
  std::optional<Database> found;
  visit_databases(catalog, initial_name, [&](DatabaseId id, std::string_view other_name) {
    if (other_name == name) found = {id, std::string(name)};
  });
  return found;
}

std::optional<Database> find_database(const Catalog& catalog, std::string_view initial_name,
                                      DatabaseId id) {
  std::optional<Database> found;
  visit_databases(catalog, initial_name, [&](DatabaseId other_id, std::string_view name) {
    if (other_id == id) found = {id, std::string(name)};
  });
  return found;
}

void throw_undefined_database(std::string_view name) {
  throw_error(error_code::invalid_catalog_name, "database \"{}\" does not exist", name);
}

std::string format_cluster_name(DatabaseId database, std::string_view table_name) {
  if (database == initial_database) return std::string(table_name);
  return fmt::format("{}/{}", get_database_oid(database), table_name);
}

DatabaseId get_cluster_name_database(const Catalog& catalog, std::string_view cluster_name) {
  std::uint32_t oid = 0;
  std::from_chars(cluster_name.begin(), cluster_name.end(), oid);
  const DatabaseId id = get_database_id(oid);
  const bool exists = id == maintenance_database || catalog.get_created_databases().contains(id);
  return exists && cluster_name.starts_with(format_cluster_name(id, "")) ? id : initial_database;
}

}  // namespace interlock::sql
