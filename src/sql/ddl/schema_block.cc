#include "sql/ddl/schema_block.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/ddl/schema_statement.h"
#include "sql/logical/procedure.h"
#include "sql/parse/plpgsql_parser.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

using Step = plpgsql::Statement;
using StepKind = plpgsql::StatementKind;

plpgsql::Program parse_block(const PgQuery__DoStmt& node) {
  std::string_view text;
  for (const Node* option : NodeList(node.args, node.n_args)) {
    const std::string_view value = get_string(*option->def_elem->arg);
    if (std::string_view(option->def_elem->defname) == "as") {
      text = value;
    } else {
      refuse_if(value != "plpgsql", fmt::format("DO in LANGUAGE {}", value));
    }
  }
  return plpgsql::parse_program(text);
}

bool is_access_statement(const Node& node) {
  constexpr std::array kinds = {PG_QUERY__NODE__NODE_CREATE_ROLE_STMT,
                                PG_QUERY__NODE__NODE_ALTER_ROLE_STMT,
                                PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT,
                                PG_QUERY__NODE__NODE_DROP_ROLE_STMT,
                                PG_QUERY__NODE__NODE_GRANT_ROLE_STMT,
                                PG_QUERY__NODE__NODE_GRANT_STMT,
                                PG_QUERY__NODE__NODE_ALTER_DEFAULT_PRIVILEGES_STMT,
                                PG_QUERY__NODE__NODE_REASSIGN_OWNED_STMT,
                                PG_QUERY__NODE__NODE_DROP_OWNED_STMT};
  return std::ranges::count(kinds, node.node_case) != 0;
}

bool is_schema_change(const Node& node) {
  return is_schema_statement(node) || is_access_statement(node);
}

bool contains_statement(const Step& step, bool (*matches)(const Node&)) {
  const auto contains = [&](const Step& nested) { return contains_statement(nested, matches); };
  return (step.kind == StepKind::query && matches(*step.sql[0].value().node)) ||
         std::ranges::any_of(step.body, contains) ||
         std::ranges::any_of(step.alternatives, contains);
}

// `step` is a RAISE with a literal and no arguments.
std::string get_raised_message(const Step& step) {
  const Node& literal = *step.sql[0].value().node->select_stmt->target_list[0]->res_target->val;
  if (literal.node_case != PG_QUERY__NODE__NODE_A_CONST ||
      literal.a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL) {
    throw_error(error_code::syntax_error, "the format of RAISE must be a string literal");
  }
  const std::string format = literal.a_const->sval->sval;
  if (absl::StrContains(absl::StrReplaceAll(format, {{"%%", ""}}), '%'))
    throw_error(error_code::syntax_error, "too few parameters specified for RAISE");
  return absl::StrReplaceAll(format, {{"%%", "%"}});
}

bool returns_rows(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return node.insert_stmt->n_returning_list != 0;
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      return node.update_stmt->n_returning_list != 0;
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      return node.delete_stmt->n_returning_list != 0;
    default:
      return node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT ||
             node.node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT;
  }
}

void check_supported(const Step& step) {
  const bool is_supported =
      step.kind == StepKind::block || step.kind == StepKind::handler ||
      (step.kind == StepKind::conditional && step.word != "case") ||
      (step.kind == StepKind::query && step.targets.empty()) ||
      (step.kind == StepKind::raise && step.words == std::vector<std::string>{"format"});
  refuse_if(!is_supported,
            "anything but SQL, IF, EXCEPTION and RAISE of a literal in a DO block that changes the "
            "schema");
  if (step.kind == StepKind::raise) get_raised_message(step);
  if (step.kind == StepKind::handler) {
    for (const std::string& condition : step.words) {
      if (condition != "others") procedure::resolve_condition(condition);
    }
  }
  std::ranges::for_each(step.body, check_supported);
  std::ranges::for_each(step.alternatives, check_supported);
}

bool handles_error(const Step& handler, const Error& error) {
  return std::ranges::any_of(handler.words, [&](const std::string& condition) {
    const std::string code = procedure::find_sqlstate(condition).value_or("");
    return condition == "others" || code == error.code || code == error.code.substr(0, 2) + "000";
  });
}

// As in PL/pgSQL, a value of another type is converted through its text.
Task<Value> evaluate_condition(SchemaContext& context, const plpgsql::Sql& sql) {
  Task<StatementResult> query =
      context.run_query(fmt::format("SELECT ({}\n)::text::boolean", sql.value().text));
  const StatementResult result = co_await query;
  Row row;
  std::string_view bytes = result.rows.get_bytes();
  consume_row(bytes, row);
  co_return row.front();
}

Task<> run_steps(SchemaContext& context, const std::vector<Step>& steps);

Task<> run_protected_block(SchemaContext& context, const Step& block) {
  StatementContext& session = context.get_session();
  const Catalog catalog = context.get_catalog();
  const std::uint64_t savepoint = co_await session.add_savepoint();
  std::optional<Error> failure;
  bool is_outdated = false;
  try {
    co_await run_steps(context, block.body);
  } catch (const OutdatedSchemaChange&) {
    is_outdated = true;
  } catch (const Error& error) {
    if (!session.can_recover_from(error)) throw;
    failure = error;
  }
  co_await session.end_savepoint(savepoint, failure.has_value());
  if (is_outdated) throw OutdatedSchemaChange();
  if (!failure) co_return;
  context.set_catalog(catalog);
  const auto handler = std::ranges::find_if(
      block.alternatives, [&](const Step& step) { return handles_error(step, *failure); });
  if (handler == block.alternatives.end()) throw *failure;
  co_await run_steps(context, handler->body);
}

Task<> run_conditional(SchemaContext& context, const Step& step) {
  for (const Step& branch : step.alternatives) {
    Value condition(true);
    if (branch.sql[0]) condition = co_await evaluate_condition(context, branch.sql[0]);
    if (!condition.is_true()) continue;
    co_await run_steps(context, branch.body);
    break;
  }
}

Task<> raise_message(SchemaContext& context, const Step& step) {
  const std::string message = get_raised_message(step);
  if (step.word == "exception") throw Error("P0001", message);
  if (step.word == "warning") {
    context.has_side_effects = true;
    context.get_session().add_warning(message);
  }
  if (step.word == "notice" || step.word == "info") context.get_session().add_notice(message);
  co_return;
}

Task<> run_sql(SchemaContext& context, const Step& step) {
  const ParsedStatement& parsed = step.sql[0].value();
  if (is_access_statement(*parsed.node)) {
    Task<> change = context.run_access_statement(parsed);
    co_await change;
    co_return;
  }
  if (!is_schema_statement(*parsed.node)) {
    context.has_side_effects = true;  // The block discards its result.
    Task<StatementResult> query = context.run_query(std::string(parsed.text));
    co_await query;
    if (step.word != "perform" && returns_rows(*parsed.node))
      throw_error(error_code::syntax_error, "query has no destination for result data");
    co_return;
  }
  const PrepareEnvironment environment = context.make_environment();
  SchemaContext nested(context.get_session(), parsed, environment);
  nested.get_bind_context().query = {};
  co_await execute_schema_statement(nested);
  context.set_catalog(nested.get_catalog());
}

Task<> run_step(SchemaContext& context, const Step& step) {
  context.update_scope();
  if (step.kind == StepKind::query) return run_sql(context, step);
  if (step.kind == StepKind::conditional) return run_conditional(context, step);
  if (step.kind == StepKind::raise) return raise_message(context, step);
  return step.alternatives.empty() ? run_steps(context, step.body)
                                   : run_protected_block(context, step);
}

Task<> run_steps(SchemaContext& context, const std::vector<Step>& steps) {
  for (const Step& step : steps) co_await run_step(context, step);
}

}  // namespace

bool is_schema_block(const Node& node) {
  try {
    return node.node_case == PG_QUERY__NODE__NODE_DO_STMT &&
           contains_statement(parse_block(*node.do_stmt).block, is_schema_change);
  } catch (const Error&) {
    return false;  // Planning the block reports it.
  }
}

Task<> run_schema_block(SchemaContext& context) {
  const plpgsql::Program program = parse_block(*context.get_node().do_stmt);
  check_supported(program.block);
  try {
    co_await run_step(context, program.block);
  } catch (const OutdatedSchemaChange&) {
    if (!context.has_side_effects) throw;
    throw Error(error_code::stale_catalog, "the catalog changed concurrently");
  }
}

}  // namespace interlock::sql
