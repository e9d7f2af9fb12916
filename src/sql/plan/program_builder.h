#pragma once

#include <cstddef>
#include <vector>

#include "sql/execute/plan_compiler.h"

// The two steps that turn logical nodes into the expressions of a one-table program.
namespace interlock::sql {

// The Filter and Project nodes above a source, as expressions over that source alone.
class FlatPipeline {
 public:
  explicit FlatPipeline(const LogicalNode& node) { add_node(node); }

  const LogicalNode& get_source() const { return *source_; }
  const Conditions& get_conditions() const { return conditions_; }
  bool defines_column(ColumnId column) const { return definitions_.contains(column); }
  // Replaces the computed columns of `expression` with their values.
  Expression expand(Expression expression);
  // False if the expansions so far are too large, or changed how often something volatile runs, or
  // a computed column reads the clock.
  bool is_valid() const { return is_valid_; }

 private:
  void add_node(const LogicalNode& node);

  const LogicalNode* source_ = nullptr;
  Conditions conditions_;
  ColumnValues definitions_;
  ColumnSet expanded_volatile_columns_;
  std::size_t copied_node_count_ = 0;
  bool is_valid_ = true;
};

// Moves subqueries out of expressions, so that they run first and share their rounds.
class SubqueryExtractor {
 public:
  enum class Policy {
    // Those that need no row, have no side effect, and are not in a branch of CASE or COALESCE.
    constant,
    // For expressions that are evaluated exactly once: all that they certainly evaluate.
    certain,
    // As `constant`, but in any branch.
    forced,
  };

  explicit SubqueryExtractor(PlanCompiler& compiler) : compiler_(compiler) {}

  // Replaces subqueries with parameters. Returns false, and changes nothing, unless it can replace
  // all. A subquery cannot move if it uses a column for which `is_row_column` is true.
  bool extract(Expression& expression, absl::FunctionRef<bool(ColumnId)> is_row_column,
               Policy policy = Policy::constant);
  // As extract() with Policy::forced, but only evaluating the replacement raises a subquery's
  // error.
  bool extract_guarded(Expression& expression, absl::FunctionRef<bool(ColumnId)> is_row_column);
  // As add_leading_subqueries().
  OperatorPointer add_subqueries(OperatorPointer input,
                                 std::optional<Continuation> input_work = std::nullopt);

 private:
  bool can_extract(const Expression& expression, absl::FunctionRef<bool(ColumnId)> is_row_column,
                   Policy policy, bool is_conditional) const;
  void replace_subqueries(Expression& expression, bool is_guarded);

  PlanCompiler& compiler_;
  std::vector<ComputedColumn> subqueries_;
  std::vector<std::pair<ComputedColumn, ColumnId>> guarded_subqueries_;  // With their errors.
};

}  // namespace interlock::sql
