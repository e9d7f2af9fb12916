#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "base/task.h"
#include "sql/bind/system_objects.h"
#include "sql/session/pending_statement.h"
#include "sql/types/value.h"

namespace interlock::sql {

class Session;

struct SessionFunctionDefinition : SessionFunction {
  std::function<Task<Value>(Session& session, Row arguments)> call;
  // It neither waits nor changes anything, so it need not follow the pending statements.
  bool is_immediate = false;
  PendingStatement::TaskOrder order =
      PendingStatement::TaskOrder::after_earlier_statements;  // Unless it is immediate.
  std::optional<RoutineScope> scope;                          // See SystemObjects::bind_scope().
};

std::span<const SessionFunctionDefinition> get_session_functions();

}  // namespace interlock::sql
