#include "sql/catalog/databases.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"

namespace interlock::sql {

std::vector<Database> list_databases(const Catalog& catalog, std::string_view initial_name) {
  std::vector<Database> databases = {{initial_database, std::string(initial_name)}};
  const auto add_database = [&](DatabaseId id, const std::string& name) {
    if (std::ranges::count(databases, name, &Database::name) == 0) databases.push_back({id, name});
  };
  add_database(maintenance_database, "postgres");
  for (const auto& [id, name] : catalog.get_created_databases()) add_database(id, name);
  return databases;
}

std::optional<Database> find_database(const Catalog& catalog, std::string_view initial_name,
                                      std::string_view name) {
  const std::vector<Database> databases = list_databases(catalog, initial_name);
  const auto found = std::ranges::find(databases, name, &Database::name);
  return found != databases.end() ? std::optional(*found) : std::nullopt;
}

std::optional<Database> find_database(const Catalog& catalog, std::string_view initial_name,
                                      DatabaseId id) {
  const std::vector<Database> databases = list_databases(catalog, initial_name);
  const auto found = std::ranges::find(databases, id, &Database::id);
  return found != databases.end() ? std::optional(*found) : std::nullopt;
}

void throw_undefined_database(std::string_view name) {
  throw_error(error_code::invalid_catalog_name, "database \"{}\" does not exist", name);
}

std::string format_cluster_name(DatabaseId database, std::string_view table_name) {
  if (database == initial_database) return std::string(table_name);
  return fmt::format("{}/{}", get_database_oid(database), table_name);
}

DatabaseId get_cluster_name_database(const Catalog& catalog, std::string_view cluster_name) {
  for (const DatabaseId id : catalog.list_database_ids()) {
    if (id != initial_database && cluster_name.starts_with(format_cluster_name(id, ""))) return id;
  }
  return initial_database;
}

std::shared_ptr<const Table> find_table_by_cluster_name(const Catalog& catalog,
                                                        std::string_view cluster_name) {
  const DatabaseId database = get_cluster_name_database(catalog, cluster_name);
  if (database != catalog.get_database_id()) return nullptr;
  return catalog.find_table(cluster_name.substr(format_cluster_name(database, "").size()));
}

}  // namespace interlock::sql
