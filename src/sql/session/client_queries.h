#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace interlock::sql {

// The catalog queries of psql, pgbench, asyncpg and SQLAlchemy use arrays, regclass, regular
// expressions and correlated subqueries. If `query` is one of them, returns a query with the same
// meaning over the tables of catalog_tables.h. A fragment that is not known stays as it is, so the
// planner refuses it.
std::optional<std::string> translate_client_query(std::string_view query);

}  // namespace interlock::sql
