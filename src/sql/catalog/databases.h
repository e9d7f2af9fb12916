#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"

namespace interlock::sql {

struct Database {
  DatabaseId id{};
  std::string name;
};

// `initial_name` is the name of initial_database. It hides any other database with that name.
std::vector<Database> list_databases(const Catalog& catalog, std::string_view initial_name);
std::optional<Database> find_database(const Catalog& catalog, std::string_view initial_name,
                                      std::string_view name);
std::optional<Database> find_database(const Catalog& catalog, std::string_view initial_name,
                                      DatabaseId id);
[[noreturn]] void throw_undefined_database(std::string_view name);

// Returns the name of a table for a listing of the whole cluster. Outside initial_database it
// starts with the OID of the table's database and a slash.
std::string format_cluster_name(DatabaseId database, std::string_view table_name);
// Returns the database of the table that has such a name.
DatabaseId get_cluster_name_database(const Catalog& catalog, std::string_view cluster_name);

}  // namespace interlock::sql
