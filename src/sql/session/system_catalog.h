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
  bool shows_catalog = false;         // So TransactionCatalog::read_listed() precedes `read`.
};

// Returns `catalog` with the session layer's functions and tables.
PrepareEnvironment make_prepare_environment(std::shared_ptr<const Catalog> catalog);

// As make_prepare_environment(), for a client's statement, whose look-ups join the read set.
PrepareEnvironment make_query_environment(std::shared_ptr<const Catalog> catalog);

}  // namespace interlock::sql
