#include "sql/plan/statement.h"

#include <absl/strings/ascii.h>

#include <charconv>

#include "sql/bind/statement_binder.h"
#include "sql/bind/write_binder.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/lexer.h"
#include "sql/plan/explain.h"
#include "sql/plan/insert_planner.h"
#include "sql/plan/planner.h"
#include "sql/plan/row_sources.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_parameter_count = 65535;

class PlannedStatement final : public Statement {
 public:
  PlannedStatement(StatementDescription description, PlanPointer plan, std::size_t slot_count)
      : plan_(std::move(plan)), slot_count_(slot_count) {
    description_ = std::move(description);
  }

  Task<StatementResult> execute(StatementContext& context, Row parameters) const override {
    if (parameters.size() < slot_count_) parameters.resize(slot_count_);
    GatewayBudget budget;
    const Execution execution{context, context.get_environment(), budget, parameters};
    StatementResult result = co_await plan_->run(execution, Continuation::cannot_fail);
    if (description_.returns_rows) result.row_count = result.rows.size();
    co_return result;
  }

  SiteOperations build_counted_operations(StatementContext& context,
                                          std::span<Value> parameters) const override {
    if (description_.returns_rows || parameters.size() < slot_count_) return {};
    GatewayBudget budget;
    return plan_->build_single_round({context, context.get_environment(), budget, parameters});
  }

 private:
  PlanPointer plan_;
  std::size_t slot_count_;
};

// Returns the greatest n of a $n in `text`, or 0.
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

StatementDescription describe_statement(const Node& node, const BoundStatement& statement,
                                        const BindContext& context) {
  StatementDescription description{
      .has_row_count = node.node_case != PG_QUERY__NODE__NODE_CALL_STMT,
      .effect = context.is_write ? StatementEffect::write : StatementEffect::read,
      .parameter_types = context.parameter_types,
      .returns_rows =
          node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT || !statement.columns.empty(),
      .columns = statement.columns};
  description.command =
      node.node_case == PG_QUERY__NODE__NODE_INSERT_STMT ? "INSERT 0" : describe_node(node);
  std::ranges::replace(description.parameter_types, Type(TypeId::unknown), Type(TypeId::text));
  return description;
}

const Node& get_explained_statement(const PgQuery__ExplainStmt& explain) {
  if (explain.n_options != 0) {
    throw_unsupported("EXPLAIN " + absl::AsciiStrToUpper(explain.options[0]->def_elem->defname));
  }
  return *explain.query;
}

std::vector<std::uint32_t> resolve_copied_columns(const Table& table,
                                                  const PgQuery__CopyStmt& copy) {
  std::vector<std::uint32_t> positions =
      resolve_columns(table, get_strings({copy.attlist, copy.n_attlist}));
  refuse_if(positions.empty(), "COPY of a table without columns");
  return positions;
}

}  // namespace

std::shared_ptr<const Statement> prepare_statement(const ParsedStatement& parsed,
                                                   const PrepareEnvironment& environment,
                                                   std::span<const Type> declared_types) {
  BindBudget budget;
  BindContext context{*environment.catalog, *environment.system_objects, budget, parsed.query};
  context.parameter_types.assign(declared_types.begin(), declared_types.end());
  context.parameter_types.resize(std::max(declared_types.size(), count_parameters(parsed.text)));

  const bool is_explain = parsed.node->node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT;
  const Node& node =
      is_explain ? get_explained_statement(*parsed.node->explain_stmt) : *parsed.node;
  BoundStatement statement = bind_statement(context, node);
  StatementDescription description = describe_statement(node, statement, context);
  PlanPointer plan = plan_statement(std::move(statement));
  if (is_explain) {
    plan = plan_explanation(std::move(plan));
    description = {.command = "EXPLAIN",
                   .parameter_types = description.parameter_types,
                   .returns_rows = true,
                   .columns = {{"QUERY PLAN", TypeId::text}}};
  }
  return std::make_shared<PlannedStatement>(std::move(description), std::move(plan),
                                            context.get_slot_count());
}

std::shared_ptr<const Statement> prepare_copy_from(const PgQuery__CopyStmt& copy,
                                                   const ParsedStatement& parsed,
                                                   const PrepareEnvironment& environment) {
  BindBudget budget;
  const BindContext context{*environment.catalog, *environment.system_objects, budget,
                            parsed.query};
  BoundInsert insert{.table = context.get_table(*copy.relation),
                     .definition = {.kind = ProgramKind::insert}};
  const std::vector<std::uint32_t> targets = resolve_copied_columns(*insert.table, copy);
  StatementDescription description{
      .command = "COPY", .has_row_count = true, .effect = StatementEffect::write};
  std::vector<std::optional<Expression>> values;
  for (const std::uint32_t position : targets) {
    const Column& column = insert.table->columns[position];
    values.emplace_back(make_cast(make_column(values.size(), column.type.id), column.type,
                                  CastContext::assignment));
    description.parameter_types.push_back(column.type);
    description.columns.push_back({column.name, column.type});
  }
  insert.templates.push_back(make_row_template(*insert.table, targets, std::move(values)));
  return std::make_shared<PlannedStatement>(
      std::move(description), plan_insert(std::move(insert), plan_parameter_rows(targets.size())),
      0);
}

std::shared_ptr<const Statement> prepare_copy_to(const PgQuery__CopyStmt& copy,
                                                 const ParsedStatement& parsed,
                                                 const PrepareEnvironment& environment) {
  BindBudget budget;
  BindContext context{*environment.catalog, *environment.system_objects, budget, parsed.query};
  BoundStatement statement;
  if (copy.query != nullptr) {
    statement = bind_statement(context, *copy.query);
    refuse_if(statement.columns.empty(), "COPY of a query without result columns");
  } else {
    const std::shared_ptr<const Table> table = context.get_table(*copy.relation);
    BoundSelect select{
        .from = FromItem{0, static_cast<std::uint32_t>(table->columns.size()), BoundTable{table}}};
    for (const std::uint32_t position : resolve_copied_columns(*table, copy)) {
      const Column& column = table->columns[position];
      select.outputs.push_back(make_column(position, column.type));
      statement.columns.push_back({column.name, column.type});
    }
    statement.body = std::move(select);
  }
  StatementDescription description = describe_statement(*parsed.node, statement, context);
  return std::make_shared<PlannedStatement>(
      std::move(description), plan_statement(std::move(statement)), context.get_slot_count());
}

}  // namespace interlock::sql
