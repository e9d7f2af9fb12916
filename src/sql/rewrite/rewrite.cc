#include "sql/rewrite/rewrite.h"

#include "base/error.h"
#include "sql/rewrite/effects.h"
#include "sql/rewrite/global_lookups.h"
#include "sql/rewrite/inlining.h"
#include "sql/rewrite/invariant_sources.h"
#include "sql/rewrite/pushdown.h"
#include "sql/rewrite/row_by_row_writes.h"
#include "sql/rewrite/simplification.h"
#include "sql/rewrite/statement_visibility.h"

namespace interlock::sql {
namespace {

// Rewriting and compiling recurse, on the gateway's stack.
void check_depth(const LogicalNode& node, std::size_t depth) {
  constexpr std::size_t max_plan_depth = 1500;
  if (depth > max_plan_depth) {
    throw_error(error_code::statement_too_complex, "the plan exceeds max_plan_depth={}",
                max_plan_depth);
  }
  for (const LogicalNode& input : node.inputs) check_depth(input, depth + 1);
}

void add_row_counts(LogicalPlan& plan, const RowCountEstimator& estimate_row_count) {
  std::vector<logical::Scan*> scans;
  bool has_choice = false;
  visit_tree_and_subqueries(plan, plan.root, [&](LogicalNode& node) {
    if (auto* scan = node.get_if<logical::Scan>()) scans.push_back(scan);
    has_choice |= node.get_if<logical::Join>() != nullptr;
    visit_subquery_expressions(node, [&](const Expression& expression) {
      const SubqueryUse use = plan.subqueries[expression.index].use;
      has_choice |= use == SubqueryUse::any || use == SubqueryUse::exists;
    });
  });
  if (!has_choice) return;
  for (logical::Scan* scan : scans) scan->row_count = estimate_row_count(*scan->table);
}

}  // namespace

void rewrite_plan(LogicalPlan& plan, const RowCountEstimator& estimate_row_count) {
  check_depth(plan.root, 0);
  for (const Subquery& subquery : plan.subqueries) check_depth(subquery.query, 0);
  write_row_by_row(plan);
  infer_volatility(plan);
  inline_routines(plan);
  inline_common_tables(plan);
  hoist_invariant_sources(plan);
  simplify_expressions(plan);
  if (estimate_row_count) add_row_counts(plan, estimate_row_count);
  push_conditions_and_limits(plan);
  limit_extreme_aggregates(plan);
  assign_statement_indexes(plan);
  route_by_global_keys(plan);
}

}  // namespace interlock::sql
