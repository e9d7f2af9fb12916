#include "sql/plan/statement.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "sql/bind/column_origins.h"
#include "sql/bind/domain_checks.h"
#include "sql/bind/query_binder.h"
#include "sql/bind/query_parameters.h"
#include "sql/bind/statement_binder.h"
#include "sql/logical/tree_summary.h"
#include "sql/parse/lexer.h"
#include "sql/plan/lock_statement.h"
#include "sql/plan/locked_row_check.h"
#include "sql/plan/placement.h"
#include "sql/plan/planned_statement.h"
#include "sql/plan/staged_insert.h"
#include "sql/plan/target_range.h"
#include "sql/rewrite/effects.h"
#include "sql/rewrite/rewrite.h"
#include "sql/rewrite/statement_visibility.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_parameter_count = 65535;

ExplainMode bind_explain_options(const PgQuery__ExplainStmt& explain) {
  ExplainMode mode = ExplainMode::plan;
  for (const Node* node : NodeList(explain.options, explain.n_options)) {
    const PgQuery__DefElem& option = *node->def_elem;
    refuse_if(std::string_view(option.defname) != "analyze" || option.arg != nullptr,
              "EXPLAIN " + absl::AsciiStrToUpper(option.defname));
    mode = ExplainMode::analyze;
  }
  return mode;
}

// True if PostgreSQL would not write for the rows of `query` that are never fetched.
bool writes_for_each_row(const LogicalPlan& plan, const LogicalNode& query) {
  if (is_incremental_call(query)) return writes_for_each_row(plan, query.inputs.back());
  // These nodes do all their work before their first row.
  if (query.get_if<logical::Sort>() != nullptr || query.get_if<logical::Group>() != nullptr ||
      query.get_if<logical::Call>() != nullptr) {
    return false;
  }
  const auto* with = query.get_if<logical::With>();
  return summarize_tree(plan, LogicalNode{query.operation}).has_write ||
         std::ranges::any_of(
             std::span(query.inputs).subspan(with != nullptr && with->is_eager ? 1 : 0),
             std::bind_front(writes_for_each_row, std::cref(plan)));
}

bool has_scope_changes(const BindContext& context) {
  return context.shared->has_routine && !context.shared->scopes.get_changes().changes.empty();
}

// Computes the outputs of `query`, which is the statement `node`.
StatementDescription describe_statement(BindContext& context, const Node& node, BoundQuery& query) {
  context.get_plan().result_columns = compute_outputs(context, query);
  StatementDescription description{
      .command =
          node.node_case == PG_QUERY__NODE__NODE_INSERT_STMT ? "INSERT 0" : describe_node(node),
      .has_row_count = node.node_case != PG_QUERY__NODE__NODE_CALL_STMT &&
                       node.node_case != PG_QUERY__NODE__NODE_NOTIFY_STMT &&
                       node.node_case != PG_QUERY__NODE__NODE_DO_STMT,
      .effect = context.shared->is_write || context.shared->has_routine_write
                    ? StatementEffect::write
                    : StatementEffect::read,
      .parameter_types = context.parameter_types,
      .returns_rows = node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT || !query.outputs.empty(),
      .columns = describe_outputs(query),
      .column_origins = trace_column_origins(context, query, false),
      .writes_only_in_routines = context.shared->has_routine_write && !context.shared->is_write};
  description.may_change_schema =
      context.shared->schema_change_count != 0 && !uses_table(context.get_plan(), query.node);
  if (node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT) {
    const TreeSummary summary = summarize_tree(context.get_plan(), query.node);
    for (const logical::Scan* scan : summary.scans)
      description.read_table_ids.push_back(scan->table->id);
    description.changes_rows = summary.has_write;
    description.has_routine_reads = summary.has_routine_read && !summary.has_write;
    // A change of scope may have to repeat the statement, which a pause prevents.
    description.pauses_before_rows = (summary.has_side_effects && !summary.has_write) ||
                                     (description.has_routine_reads && !has_scope_changes(context));
    visit_tree(std::as_const(query.node), [&](const LogicalNode& member) {
      description.has_fallible_outputs |= !summary.has_write && is_fallible_projection(member);
    });
    description.writes_for_each_row =
        summary.has_write && writes_for_each_row(context.get_plan(), query.node);
  }
  std::ranges::replace(description.parameter_types, Type(TypeId::unknown), Type(TypeId::text));
  return description;
}

std::shared_ptr<const Statement> finish_plan(BindContext& context,
                                             const PrepareEnvironment& environment,
                                             BoundQuery query, StatementDescription description,
                                             ExplainMode mode = ExplainMode::none,
                                             Rebinder rebind = {}) {
  description.privileges = context.shared->privileges.take_privileges(context.catalog);
  if (description.privileges || !environment.has_only_builtin_names)
    description.names = environment.names;
  if (environment.names && has_scope_changes(context)) {
    for (NameRead& read : environment.names->reads) read.has_dynamic_path = true;
  }
  LogicalPlan plan = std::move(context.get_plan());
  plan.root = std::move(query.node);
  plan.catalog = environment.catalog;
  plan.is_nested = environment.is_nested;
  plan.is_staged = environment.is_staged;
  if (has_scope_changes(context))
    plan.scope_changes =
        std::make_shared<ScopeChanges>(std::move(context.shared->scopes.get_changes()));
  rewrite_plan(plan, environment.estimate_row_count);
  if (plan.is_staged) description.staged_insert = describe_staged_insert(plan);
  description.has_locked_rows = description.command == "SELECT" && !description.changes_rows &&
                                find_locked_rows(plan.root) != nullptr;
  description.index_constants = find_index_constants(plan, context.parameter_types.size());
  return make_planned_statement(std::move(description), std::move(plan), mode, std::move(rebind));
}

std::shared_ptr<const Statement> prepare_in_scopes(const ParsedStatement& parsed,
                                                   const PrepareEnvironment& environment,
                                                   std::span<const Type> declared_types,
                                                   ObservedScopes observed,
                                                   ColumnSet untyped_call_locations = {}) {
  BindBudget budget;
  BindContext context{*environment.catalog, *environment.system_objects, budget, parsed.query};
  context.shared->names = environment.names;
  context.shared->privileges.set_role(environment.role);
  context.shared->scopes.get_changes().observed = std::move(observed);
  if (environment.literal_environment != nullptr)
    context.literal_environment = *environment.literal_environment;
  if (parsed.node->node_case == PG_QUERY__NODE__NODE_LOCK_STMT)
    return prepare_lock_statement(context, *parsed.node->lock_stmt);
  context.parameter_types.assign(declared_types.begin(), declared_types.end());
  // A prepared statement keeps its parameter types, but an enum may have gained labels.
  for (Type& type : context.parameter_types) type = find_current_type(context.catalog, type);
  if (environment.query_parameters) {
    environment.query_parameters->declare_in(context);
  } else {
    context.parameter_types.resize(std::max(declared_types.size(), count_parameters(parsed.text)));
    context.get_plan().allocate_columns(context.parameter_types.size());
  }
  context.untyped_call_locations = std::move(untyped_call_locations);

  const bool is_explain = parsed.node->node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT;
  const ExplainMode mode =
      is_explain ? bind_explain_options(*parsed.node->explain_stmt) : ExplainMode::none;
  const Node& node = is_explain ? *parsed.node->explain_stmt->query : *parsed.node;
  BoundQuery query = bind_statement(context, node);
  if (environment.target_range)
    restrict_target(*environment.catalog, context.get_plan(), query.node,
                    *environment.target_range);
  StatementDescription description = describe_statement(context, node, query);
  if (is_explain) {
    description = {
        .command = "EXPLAIN",
        .effect = mode == ExplainMode::analyze ? description.effect : StatementEffect::read,
        .parameter_types = description.parameter_types,
        .returns_rows = true,
        .columns = {{"QUERY PLAN", TypeId::text}}};
  }
  Rebinder rebind;
  if (has_scope_changes(context)) {
    rebind = [parsed, catalog = environment.catalog, system_objects = environment.system_objects,
              is_nested = environment.is_nested, literals = context.literal_environment,
              types = description.parameter_types, target_range = environment.target_range,
              query_parameters = environment.query_parameters,
              untyped = context.untyped_call_locations](ObservedScopes scopes) {
      return prepare_in_scopes(parsed,
                               {.catalog = catalog,
                                .system_objects = system_objects,
                                .is_nested = is_nested,
                                .literal_environment = literals ? &*literals : nullptr,
                                .target_range = target_range,
                                .query_parameters = query_parameters},
                               types, std::move(scopes), untyped);
    };
  }
  return finish_plan(context, environment, std::move(query), std::move(description), mode,
                     std::move(rebind));
}

}  // namespace

std::size_t count_parameters(std::string_view text) {
  std::size_t count = 0;
  Lexer lexer(text);
  for (Token token = lexer.read_token(); token.kind != TokenKind::end; token = lexer.read_token()) {
    if (token.kind != TokenKind::parameter) continue;
    std::size_t number = max_parameter_count + 1;
    std::from_chars(token.text.begin() + 1, token.text.end(), number);
    if (number > max_parameter_count) {
      throw_error(error_code::undefined_parameter, "there is no parameter {}", token.text);
    }
    count = std::max(count, number);
  }
  return count;
}

std::shared_ptr<const Statement> prepare_statement(const ParsedStatement& parsed,
                                                   const PrepareEnvironment& environment,
                                                   std::span<const Type> declared_types) {
  return prepare_in_scopes(parsed, environment, declared_types, {});
}

std::shared_ptr<const Statement> prepare_copy_from(const PgQuery__CopyStmt& copy,
                                                   const ParsedStatement& parsed,
                                                   const PrepareEnvironment& environment) {
  BindBudget budget;
  BindContext context{*environment.catalog, *environment.system_objects, budget, parsed.query};
  context.shared->names = environment.names;
  BoundQuery query = bind_copy_from(context, copy);
  StatementDescription description{.command = "COPY",
                                   .has_row_count = true,
                                   .effect = StatementEffect::write,
                                   .columns = describe_outputs(query)};
  for (const ResultColumn& column : description.columns) {
    description.parameter_types.push_back(column.type);
  }
  return finish_plan(context, environment, std::move(query), std::move(description));
}

std::shared_ptr<const Statement> prepare_copy_to(const PgQuery__CopyStmt& copy,
                                                 const ParsedStatement& parsed,
                                                 const PrepareEnvironment& environment) {
  BindBudget budget;
  BindContext context{*environment.catalog, *environment.system_objects, budget, parsed.query};
  context.shared->names = environment.names;
  BoundQuery query = bind_copy_to(context, copy);
  StatementDescription description = describe_statement(context, *parsed.node, query);
  description.returns_rows = true;
  return finish_plan(context, environment, std::move(query), std::move(description));
}

}  // namespace interlock::sql
