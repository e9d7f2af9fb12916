#pragma once

#include <memory>
#include <string>

#include "sql/plan/statement.h"

namespace interlock::proto {
class JobStatement;
}

// The names and privileges with which a site's leader runs a user's SQL. They are those that a
// session would have. The functions throw Error.
namespace interlock::sql {

class LeaderJobContext;

// Stores in `statement` who runs it in `session`, and how `catalog` resolves its names.
void record_job_scope(StatementContext& session, const std::string& role, const Catalog& catalog,
                      proto::JobStatement& statement);

// Returns the scope of record_job_scope() in `catalog`. Throws 42501 if the user was dropped, or
// may no longer take the roles that its session had taken.
PrepareEnvironment restore_job_scope(const LeaderJobContext& context,
                                     const SystemObjects& system_objects,
                                     const std::shared_ptr<const Catalog>& catalog,
                                     const proto::JobStatement& statement);

// Returns the scope of a new session of `role`, with its own settings, in the database of
// `catalog`.
PrepareEnvironment make_role_scope(const LeaderJobContext& context,
                                   const SystemObjects& system_objects,
                                   const std::shared_ptr<const Catalog>& catalog,
                                   const std::string& role);

}  // namespace interlock::sql
