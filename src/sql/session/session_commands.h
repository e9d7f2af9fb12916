#pragma once

#include <span>
#include <string>

#include "base/task.h"
#include "sql/plan/statement.h"

// SET, RESET, SHOW, DISCARD, DEALLOCATE, CLOSE, LISTEN, UNLISTEN, VACUUM and ANALYZE.
namespace interlock::sql {

class Session;
class Settings;

bool is_session_command(const PgQuery__Node& node);
StatementDescription describe_command(const PgQuery__Node& node);
// Runs the command after the pending statements, and delivers its result.
Task<> execute_command(Session& session, const PgQuery__Node& node,
                       const StatementDescription& description);

// Applies the modes of BEGIN or SET TRANSACTION to this transaction, or else as the default.
void apply_transaction_options(Settings& settings, std::span<PgQuery__Node* const> options,
                               bool is_default);

}  // namespace interlock::sql
