#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "sql/logical/logical_plan.h"
#include "sql/logical/scope_changes.h"
#include "sql/plan/statement.h"

namespace interlock::sql {

enum class ExplainMode {
  none,
  // The rows describe the rounds of a dry run, which sends no operation. So the description is that
  // of the code that executes.
  plan,
  analyze,  // The plan runs, and the rows describe its rounds.
};

// Prepares a statement again, for the scope changes that an execution has observed.
using Rebinder = std::function<std::shared_ptr<const Statement>(ObservedScopes)>;

std::shared_ptr<const Statement> make_planned_statement(StatementDescription description,
                                                        LogicalPlan plan, ExplainMode explain_mode,
                                                        Rebinder rebind = {});

// See Statement::get_definition_check().
std::optional<kv::Operation> make_definition_check(const LogicalPlan& logical,
                                                   ClusterVersion version);

// Returns `statement`, which has writes_only_in_routines, as a read for a read-only transaction.
std::shared_ptr<const Statement> make_read_only_statement(
    std::shared_ptr<const Statement> statement);

}  // namespace interlock::sql
