#pragma once

#include <memory>

#include "sql/parse/normalizer.h"
#include "sql/session/session.h"

// Statements that differ only in their literals share one plan, which takes those as parameters.
namespace interlock::pgwire {

// Throws Error, and then the original text must run instead.
std::shared_ptr<sql::CachedStatement> get_normalized_statement(
    sql::Session& session, const sql::NormalizedStatement& normalized);

// `statement` is that of get_normalized_statement(), and is replaced if it must keep some literals.
// Sets `parameters` to the values of the others, and returns its plan. Returns null, with no
// parameters, if the original text must run instead. Throws Error if that would fail too.
std::shared_ptr<const sql::Statement> bind_literals(
    sql::Session& session, const sql::NormalizedStatement& normalized,
    std::shared_ptr<sql::CachedStatement>& statement, sql::Row& parameters);

}  // namespace interlock::pgwire
