#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/task.h"
#include "sql/bind/system_objects.h"
#include "sql/plan/statement.h"

namespace interlock::sql {

class Session;

struct VirtualTableDefinition : VirtualTable {
  std::string_view schema;
  Task<std::vector<Row>> (*read)(Session& session, const VirtualTable& table) = nullptr;
  std::optional<RoutineScope> scope;  // See SystemObjects::bind_scope().
  bool shows_catalog = false;         // So read_transaction_catalog() precedes `read`.
};

// Returns `catalog` with the session layer's functions and tables.
PrepareEnvironment make_prepare_environment(std::shared_ptr<const Catalog> catalog);

// As prepare_statement(), in the environment of make_prepare_environment().
std::shared_ptr<const Statement> prepare_query(const ParsedStatement& parsed,
                                               std::shared_ptr<const Catalog> catalog,
                                               std::span<const Type> declared_types,
                                               const Environment* literal_environment,
                                               RowCountEstimator estimate_row_count,
                                               std::optional<std::string> role = {});

}  // namespace interlock::sql
