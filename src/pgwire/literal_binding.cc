#include "pgwire/literal_binding.h"

#include <algorithm>
#include <vector>

#include "sql/types/text_format.h"

namespace interlock::pgwire {
namespace {

sql::Type get_literal_type(sql::LiteralKind kind) {
  switch (kind) {
    case sql::LiteralKind::int4:
      return sql::TypeId::integer;
    case sql::LiteralKind::int8:
      return sql::TypeId::bigint;
    case sql::LiteralKind::numeric:
      return sql::TypeId::numeric;
    default:
      return sql::TypeId::unknown;
  }
}

// Sets `parameters` to `literals`. Returns the indexes of those that are intervals, which stay
// NULL: see normalize_query().
std::vector<std::uint32_t> convert_literals(sql::Session& session, const sql::Statement& plan,
                                            const std::vector<sql::Literal>& literals,
                                            sql::Row& parameters) {
  const std::vector<sql::Type>& types = plan.get_description().parameter_types;
  std::vector<std::uint32_t> interval_indexes;
  parameters.clear();
  parameters.reserve(types.size());
  for (std::uint32_t index = 0; index < types.size(); ++index) {
    if (types[index].id == sql::TypeId::interval) {
      interval_indexes.push_back(index);
      parameters.emplace_back();
    } else {
      parameters.push_back(
          sql::parse_text(literals.at(index).text, types[index], session.get_environment()));
    }
  }
  return interval_indexes;
}

}  // namespace

std::shared_ptr<sql::CachedStatement> get_normalized_statement(
    sql::Session& session, const sql::NormalizedStatement& normalized) {
  absl::InlinedVector<sql::Type, 16> types;
  for (const sql::Literal& literal : normalized.literals)
    types.push_back(get_literal_type(literal.kind));
  return session.get_engine().statement_cache.get_statement(session.get_database().id,
                                                            normalized.text, types);
}

std::shared_ptr<const sql::Statement> bind_literals(
    sql::Session& session, const sql::NormalizedStatement& normalized,
    std::shared_ptr<sql::CachedStatement>& statement, sql::Row& parameters) {
  try {
    // A copy, because another session may replace it.
    std::shared_ptr<const sql::Statement> plan = session.get_plan(*statement);
    std::vector<std::uint32_t> kept_indexes =
        convert_literals(session, *plan, normalized.literals, parameters);
    if (const auto& constants = plan->get_description().index_constants; !constants.empty()) {
      std::ranges::copy(
          sql::find_matching_parameters(constants, parameters, session.get_environment()),
          std::back_inserter(kept_indexes));
      std::ranges::sort(kept_indexes);
    }
    if (kept_indexes.empty()) return plan;
    const sql::NormalizedStatement restored = sql::restore_literals(normalized, kept_indexes);
    statement = get_normalized_statement(session, restored);
    plan = session.get_plan(*statement);
    if (convert_literals(session, *plan, restored.literals, parameters).empty()) return plan;
  } catch (Error& error) {
    error.position = 0;
    // Otherwise the original text may be valid, or gives the right error position.
    if (error.code == error_code::statement_too_complex) throw;
  }
  parameters.clear();
  return nullptr;
}

}  // namespace interlock::pgwire
