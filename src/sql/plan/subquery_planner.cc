#include "sql/plan/subquery_planner.h"

#include "sql/expression/expression_builder.h"
#include "sql/parse/nodes.h"
#include "sql/plan/planner.h"
#include "sql/plan/round_merger.h"
#include "sql/plan/row_stages.h"

namespace interlock::sql {
namespace {

// The planner needs the values of an IN list to choose keys, and each site receives all of them.
constexpr std::size_t max_value_list_size = 100'000;

// A call may write, and returns exactly one row.
bool is_call(const Subquery& subquery) {
  const auto& body = subquery.query->body;
  return std::holds_alternative<BoundRoutineCall>(body) ||
         std::holds_alternative<BoundSessionCall>(body);
}

// Returns what remains to be done for `statement` once its subqueries have run.
Continuation get_body_continuation(const BoundStatement& statement) {
  const auto* select = std::get_if<BoundSelect>(&statement.body);
  if (select == nullptr || select->from) return Continuation::more_rounds;
  const bool is_infallible = std::ranges::all_of(statement.subqueries, is_call) &&
                             !can_fail(select->outputs) && !can_fail(select->conditions) &&
                             !select->is_aggregate && !select->limit.count && !select->limit.offset;
  return is_infallible ? Continuation::cannot_fail : Continuation::may_fail;
}

// Replaces the item of `test`, the parameter for a subquery or a cast of it, with `rows`.
void expand_value_list(Expression& test, const std::vector<Row>& rows, Environment& environment) {
  if (rows.empty()) {
    test = make_constant(Value(false), TypeId::boolean);
    return;
  }
  const Expression item = std::move(test.arguments.back());
  test.arguments.pop_back();
  for (const Row& row : rows) {
    rewrite_nodes(test.arguments.emplace_back(item), [&](Expression& node) {
      if (node.kind == ExpressionKind::parameter) node = make_constant(row.front(), node.type);
    });
  }
  // The operand is left out: the slots of its own subqueries may not be set yet.
  Expression operand = std::exchange(test.arguments.front(), make_column(0, item.type));
  fold_constants(test, {.environment = environment});
  test.arguments.front() = std::move(operand);
}

bool is_value_list_test(const Expression& node, std::uint32_t slot) {
  if (node.kind != ExpressionKind::in_list) return false;
  const Expression* item = &node.arguments.back();
  while (item->kind == ExpressionKind::cast) item = &item->arguments.front();
  return item->kind == ExpressionKind::parameter && item->index == slot;
}

void substitute_value_list(BoundStatement& statement, std::uint32_t slot,
                           const std::vector<Row>& rows, Environment& environment) {
  if (rows.size() > max_value_list_size) {
    throw_error(
        error_code::program_limit_exceeded,
        "an array or IN subquery has {} distinct values, which exceeds max_value_list_size={}",
        rows.size(), max_value_list_size);
  }
  visit_expressions(statement, [&](Expression& expression) {
    rewrite_nodes(expression, [&](Expression& node) {
      if (is_value_list_test(node, slot)) expand_value_list(node, rows, environment);
    });
  });
}

class SubqueryNode final : public PlanNode {
 public:
  explicit SubqueryNode(BoundStatement statement)
      : body_continuation_(get_body_continuation(statement)),
        order_(std::ranges::any_of(statement.subqueries, is_call) ? PlanOrder::sequential
                                                                  : PlanOrder::concurrent),
        subqueries_(std::exchange(statement.subqueries, {})) {
    bool has_value_list = false;
    for (Subquery& subquery : subqueries_) {
      PlanPointer plan = plan_statement(*std::exchange(subquery.query, nullptr));
      const bool is_value_list = subquery.use == SubqueryUse::value_list;
      plans_.push_back(is_value_list ? add_distinct(std::move(plan)) : std::move(plan));
      has_value_list |= is_value_list;
    }
    if (has_value_list) {
      unplanned_body_ = std::move(statement);
    } else {
      body_ = plan_statement(std::move(statement));
    }
  }

  Task<StatementResult> run(Execution execution, Continuation continuation) const override {
    std::vector<PlanRun> runs = make_runs(plans_, execution.parameters);
    std::vector<StatementResult> results = co_await run_in_merged_rounds(
        execution, std::move(runs), order_, std::min(continuation, body_continuation_));
    const PlanPointer planned_body = apply_results(results, execution);
    const PlanNode& body = body_ != nullptr ? *body_ : *planned_body;
    co_return co_await body.run(execution, continuation);
  }

 private:
  // Stores the results in their slots. Returns the body's plan if it depends on a value list.
  PlanPointer apply_results(std::span<StatementResult> results, const Execution& execution) const {
    std::optional<BoundStatement> statement = unplanned_body_;
    for (std::size_t index = 0; index < subqueries_.size(); ++index) {
      const Subquery& subquery = subqueries_[index];
      std::vector<Row>& rows = results[index].rows;
      if (subquery.use == SubqueryUse::value_list) {
        substitute_value_list(*statement, subquery.slot, rows, execution.environment);
      } else {
        execution.parameters[subquery.slot] = take_subquery_value(subquery.use, rows);
      }
    }
    return statement ? plan_statement(std::move(*statement)) : nullptr;
  }

  Continuation body_continuation_;
  PlanOrder order_;
  std::vector<Subquery> subqueries_;
  std::vector<PlanPointer> plans_;
  // Exactly one of these.
  PlanPointer body_;
  std::optional<BoundStatement> unplanned_body_;
};

}  // namespace

Value take_subquery_value(SubqueryUse use, std::span<Row> rows) {
  if (use == SubqueryUse::exists) return Value(!rows.empty());
  if (rows.size() <= 1) return rows.empty() ? Value() : std::move(rows.front().front());
  throw_error(error_code::cardinality_violation,
              "more than one row returned by a subquery used as an expression");
}

PlanPointer plan_with_subqueries(BoundStatement statement) {
  return std::make_unique<SubqueryNode>(std::move(statement));
}

}  // namespace interlock::sql
