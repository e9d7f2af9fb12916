// The part of GatewayCompiler that places the LazyPipeline of a cursor.

#include <algorithm>
#include <cstdint>
#include <ranges>
#include <utility>
#include <vector>

#include "sql/expression/expression_builder.h"
#include "sql/operators/row_operators.h"
#include "sql/plan/cursor_buffer.h"
#include "sql/plan/gateway_operators.h"
#include "sql/plan/placement.h"

namespace interlock::sql {
namespace {

// The nodes of a pipeline without their inputs, from the bottom.
using Steps = std::vector<LogicalNode>;

// Omits the columns that are neither volatile nor needed for `columns`, and adds the used ones.
Steps list_steps(const LazyPipeline& pipeline, ColumnSet& columns) {
  Steps steps;
  for (const LogicalNode* node = pipeline.top;; node = node->inputs.data()) {
    LogicalNode step{node->operation};
    if (auto* project = step.get_if<logical::Project>()) {
      for (const ComputedColumn& column :
           std::exchange(project->columns, {}) | std::views::reverse) {
        if (!columns.contains(column.id) && !is_declared_volatile(column.value)) continue;
        add_used_columns(column.value, columns);
        project->columns.insert(project->columns.begin(), column);
      }
    } else {
      visit_expressions(step, [&](const Expression& value) { add_used_columns(value, columns); });
    }
    steps.insert(steps.begin(), std::move(step));
    if (node == pipeline.bottom) return steps;
  }
}

// Replaces the query reads of `steps` with columns.
std::vector<EarlyRead> take_early_reads(PlanCompiler& compiler, Steps& steps) {
  std::vector<EarlyRead> reads;
  const auto take_read = [&](Expression& read, bool is_conditional) {
    EarlyRead& added = reads.emplace_back(EarlyRead{{compiler.allocate_column(), read}});
    read = make_column(added.column.id, read.type);
    if (!is_conditional) return;
    added.error_column = compiler.allocate_column();
    read = make_guarded_value(read, make_column(*added.error_column, TypeId::text));
  };
  bool follows_condition = false;
  for (LogicalNode& step : steps) {
    if (step.get_if<logical::Limit>() != nullptr) {
      follows_condition = true;
      continue;
    }
    visit_expressions(step, [&](Expression& value) {
      visit_query_reads(compiler.get_plan(), value, follows_condition, take_read);
      follows_condition |= step.get_if<logical::Filter>() != nullptr;
    });
  }
  return reads;
}

// Returns the subqueries that run for each row and call a routine that reads, with those in them.
std::vector<std::uint32_t> list_routine_subqueries(const LogicalPlan& plan, const Steps& steps) {
  std::vector<std::uint32_t> indexes;
  const auto add_node = [&](const Expression& node) {
    if (node.kind != ExpressionKind::subquery) return;
    const Subquery& subquery = plan.subqueries[node.index];
    if ((!subquery.is_call && subquery.inputs.size() == subquery.operand_count) ||
        !classify_reads(plan, subquery.query).has_routine_read) {
      return;
    }
    indexes.push_back(node.index);
    const TreeSummary summary = summarize_tree(plan, subquery.query);
    indexes.insert(indexes.end(), summary.subqueries.begin(), summary.subqueries.end());
  };
  for (const LogicalNode& step : steps)
    visit_expressions(step, [&](const Expression& root) { visit_nodes(root, add_node); });
  return indexes;
}

// Returns `steps` without the limits, the volatile expressions, and those that depend on them.
Steps list_repeatable_steps(const LogicalPlan& plan, Steps steps) {
  std::erase_if(steps,
                [](const LogicalNode& step) { return step.get_if<logical::Limit>() != nullptr; });
  ColumnSet omitted_columns;
  const auto must_omit = [&](const Expression& value) {
    return is_volatile(value) || has_subquery_with_side_effects(plan, value) ||
           uses_any(value, omitted_columns);
  };
  for (LogicalNode& step : steps) {
    auto* project = step.get_if<logical::Project>();
    if (project == nullptr) {
      std::erase_if(step.get_if<logical::Filter>()->conditions, must_omit);
      continue;
    }
    for (ComputedColumn& column : std::exchange(project->columns, {})) {
      if (must_omit(column.value)) {
        omitted_columns.insert(column.id);
      } else {
        project->columns.push_back(std::move(column));
      }
    }
  }
  return steps;
}

void evaluate_steps(Frame& frame, const Steps& steps) {
  for (const LogicalNode& step : steps) {
    if (const auto* project = step.get_if<logical::Project>()) {
      for (const auto& [id, value] : project->columns) frame.values[id] = frame.evaluate(value);
    } else if (!frame.evaluate_all(step.get_if<logical::Filter>()->conditions)) {
      return;
    }
  }
}

std::vector<Expression> list_expressions(const Steps& steps) {
  std::vector<Expression> values;
  for (const LogicalNode& step : steps)
    visit_expressions(step, [&](const Expression& value) { values.push_back(value); });
  return values;
}

}  // namespace

OperatorPointer GatewayCompiler::compile_lazy_pipeline(Demand demand) {
  Steps steps = list_steps(*lazy_pipeline_, demand.columns);
  const LogicalNode* source = lazy_pipeline_->bottom->inputs.data();
  if (auto* filter = steps.front().get_if<logical::Filter>()) {
    source = &derived_nodes_.emplace_back(
        make_filter(*source, take_early_conditions(get_plan(), filter->conditions, *source)));
  }
  ColumnIds bound_columns;  // Of each Limit, from the top.
  for (const LogicalNode& step : steps | std::views::reverse) {
    if (step.get_if<logical::Project>() == nullptr) demand.row_bound.reset();
    const auto* limit = step.get_if<logical::Limit>();
    if (limit == nullptr) continue;
    bound_columns.push_back(allocate_column());
    if (limit->count) demand.row_bound = bound_columns.back();
    demand.may_stop_early |= limit->count.has_value();
  }
  const std::vector<EarlyRead> reads = take_early_reads(*this, steps);
  CursorBufferPlan buffer{.rows = {.columns = select_output_columns(*source, demand.columns),
                                   .row_bound = demand.row_bound,
                                   .may_stop_early = demand.may_stop_early,
                                   .uses_chunk_sizer = has_side_effects(*source)},
                          .routine_subqueries = list_routine_subqueries(get_plan(), steps)};
  std::vector<Expression> read_values;
  for (const auto& [column, error_column] : reads) {
    read_values.push_back(column.value);
    buffer.rows.columns.push_back(column.id);
    if (error_column) buffer.rows.columns.push_back(*error_column);
  }
  if (Steps probed = list_repeatable_steps(get_plan(), steps);
      benefits_from_read_ahead(list_expressions(probed))) {
    buffer.rows.probe = [probed = std::move(probed)](Frame& frame) {
      evaluate_steps(frame, probed);
    };
  }

  OperatorPointer rows = compile(*source, demand);
  if (benefits_from_read_ahead(read_values)) {
    rows = add_read_ahead(std::move(rows), *source, demand,
                          [reads](Frame& frame) { evaluate_early_reads(frame, reads); });
  }
  rows = add_cursor_buffer(add_early_reads(std::move(rows), reads), std::move(buffer));
  for (LogicalNode& step : steps) {
    if (auto* project = step.get_if<logical::Project>()) {
      rows = make_projection(std::move(rows), std::move(project->columns));
    } else if (auto* filter = step.get_if<logical::Filter>()) {
      rows = make_filter(std::move(rows), std::move(filter->conditions));
    } else {
      rows = make_limit(std::move(rows), *step.get_if<logical::Limit>(), bound_columns.back());
      bound_columns.pop_back();
    }
  }
  return rows;
}

}  // namespace interlock::sql
