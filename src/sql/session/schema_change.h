#pragma once

#include <memory>
#include <vector>

#include "sql/parse/parser.h"
#include "sql/plan/statement.h"

namespace interlock::sql {

class Session;

// Prepares a change of the schema, of a role or of a privilege. It takes the schema lock at its
// first write to the catalog, and plans again under that lock if the catalog has changed meanwhile.
// So a statement that fails or changes nothing locks nothing.
//
// `routine_plan` is null, or the plan of `parsed`, which has may_change_schema. Such a *block* may
// have other effects by then. It fails with stale_catalog if so, or if
// `may_repeat_batch`. In a repeated batch it takes the lock before it starts. Throws Error.
std::shared_ptr<const Statement> prepare_schema_change(
    const ParsedStatement& parsed, Session& session, bool may_repeat_batch,
    std::shared_ptr<const Statement> routine_plan, std::vector<Type> parameter_types);

// Returns the plan of one attempt of the schema change `parsed`. Throws Error.
std::shared_ptr<const Statement> plan_schema_change(const ParsedStatement& parsed, Session& session,
                                                    std::shared_ptr<QueryParameters> parameters);

}  // namespace interlock::sql
