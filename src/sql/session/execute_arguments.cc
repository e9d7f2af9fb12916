#include "sql/session/execute_arguments.h"

#include <string>
#include <utility>

#include "sql/parse/deparser.h"
#include "sql/parse/nodes.h"
#include "sql/session/session.h"
#include "sql/types/cast.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

struct TypedValue {
  Value value;
  Type type;
};

// The commonest arguments need no plan. A string literal has the type of its parameter.
std::optional<TypedValue> evaluate_literal(const Node& node, Type parameter_type,
                                           const Environment& environment) {
  if (node.node_case != PG_QUERY__NODE__NODE_A_CONST) return std::nullopt;
  const PgQuery__AConst& constant = *node.a_const;
  if (constant.isnull) return TypedValue{Value(), parameter_type};
  if (constant.val_case == PG_QUERY__A__CONST__VAL_IVAL) {
    return TypedValue{Value(constant.ival->ival), TypeId::integer};
  }
  if (constant.val_case != PG_QUERY__A__CONST__VAL_SVAL) return std::nullopt;
  return TypedValue{parse_text(constant.sval->sval, parameter_type, environment),
                    parameter_type.id};
}

Task<TypedValue> evaluate_expression(Session& session, const Node& node) {
  std::shared_ptr<const Statement> plan;
  const auto plan_query = [&] {
    std::shared_ptr<CachedStatement> query;
    session.run_planning_work([&] {
      query = session.get_engine().statement_cache.get_statement(
          session.get_database().id, "SELECT " + deparse_expression(node), {});
    });
    plan = session.get_plan(*query);
  };
  if (Task<> planning = session.run_planning_step(plan_query)) co_await planning;
  const StatementDescription& description = plan->get_description();
  refuse_if(!description.parameter_types.empty(), "a parameter in an argument of EXECUTE");
  session.get_authorization().check_plan(description);
  RowPage rows;
  {
    // Most expressions end at once, and so need not end the round of the pending statements.
    MergedRound unused_round;
    PendingStatement trial(session, unused_round, plan, {}, false, nullptr);
    if (trial.get_state() == PendingStatement::State::succeeded)
      rows = std::move(trial.get_result().rows);
  }
  if (rows.empty()) {
    const CursorOptions options{.first_fetch_count = 2};
    const std::shared_ptr<Cursor> cursor = co_await session.open_cursor(plan, {}, options);
    rows = co_await cursor->read_forward(2);
    // A repeated EXECUTE would evaluate the argument again, beside this evaluation's effects.
    if (description.effect != StatementEffect::read) session.get_changes().mark_irreversible();
  }
  Row row;
  if (std::string_view bytes = rows.get_bytes(); rows.size() == 1) consume_row(bytes, row);
  refuse_if(row.size() != 1, "an argument of EXECUTE that is not one value");
  co_return TypedValue{std::move(row[0]), description.columns[0].type};
}

}  // namespace

Task<Row> evaluate_arguments(Session& session, const PgQuery__ExecuteStmt& execute,
                             std::span<const Type> types) {
  Row values(types.size());
  if (types.empty()) co_return values;  // As in PostgreSQL, even if there are arguments.
  if (execute.n_params != types.size()) {
    Error error(
        error_code::syntax_error,
        fmt::format("wrong number of parameters for prepared statement \"{}\"", execute.name));
    error.detail =
        fmt::format("Expected {} parameters but got {}.", types.size(), execute.n_params);
    throw error;
  }
  for (std::size_t index = 0; index < types.size(); ++index) {
    const Type type = types[index];
    const Node& node = *execute.params[index];
    std::optional<TypedValue> argument = evaluate_literal(node, type, session.get_environment());
    if (!argument) {
      TypedValue evaluated = co_await evaluate_expression(session, node);
      argument = std::move(evaluated);
    }
    if (!can_cast(argument->type.id, type.id, CastContext::assignment)) {
      throw_error(error_code::datatype_mismatch,
                  "parameter ${} of type {} cannot be coerced to the expected type {}", index + 1,
                  format_type(argument->type), format_type(type));
    }
    values[index] = cast_value(argument->value, argument->type, type, CastContext::assignment,
                               session.get_environment());
  }
  co_return values;
}

}  // namespace interlock::sql
