#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/cluster_version.h"
#include "sql/execute/plan_compiler.h"
#include "sql/plan/clock_conditions.h"
#include "sql/plan/program_builder.h"
#include "sql/plan/site_read.h"
#include "sql/plan/statement_scope.h"
#include "sql/plan/write_completion.h"

namespace interlock::sql {

class LockedRowCheck;

// Compiles a plan for a gateway, and decides which parts of it run at sites.
//
// From the root down, the largest part that can run at the sites of its first scan goes there: as a
// fragment if it has several scans, and as a program if it has one. A fragment is right only for
// some values of the parameters, so it has an alternative that is placed in smaller parts.
class GatewayCompiler final : public PlanCompiler {
 public:
  // A site computes a page at a time, and its error ends the transaction. So if `is_for_cursor`,
  // the gateway computes the outputs that may fail.
  GatewayCompiler(const LogicalPlan& plan, ClusterVersion version, SiteId only_site,
                  bool is_for_cursor = false);

  OperatorPointer compile(const LogicalNode& node, const Demand& demand) override;
  // For the plan's root: projections of `limit`, which is above a sort of a join. Returns null if
  // that always needs an Execution. Defined in bounded_query.cc.
  std::unique_ptr<const BoundedQuery> place_bounded_query(const LogicalNode& limit) const;
  ClusterVersion get_cluster_version() const { return version_; }
  // True if the operators so far need Execution::write_footprint.
  bool has_locked_row_check() const { return has_locked_row_check_; }

 private:
  // The result of a write: RETURNING at the site, and columns of its input.
  struct Returning {
    ColumnIds columns;
    std::vector<Expression> outputs;  // One for each of `columns`, localized.
    ColumnSet input_columns;
    bool passes_input_columns = false;  // The consumer uses some, and not only `outputs`.
    bool advances_clock = false;        // See ProgramDefinition.
  };

  OperatorPointer compile_statement(const LogicalNode& node, const Demand& demand);
  OperatorPointer compile_query(const LogicalNode& node, const Demand& demand);
  OperatorPointer place_query(const LogicalNode& node, const Demand& demand);
  std::shared_ptr<const LockedRowCheck> make_locked_row_check(
      std::span<const logical::Scan* const> scans, std::uint32_t statement_index);
  // Each further place_ method returns null if `node` does not have its form.
  OperatorPointer place_locked_row_check(const LogicalNode& node, Demand demand);
  OperatorPointer place_fragment(const LogicalNode& node, const Demand& demand);
  OperatorPointer compile_in_parts(const LogicalNode& node, const Demand& demand);
  OperatorPointer place_program(const LogicalNode& node, const Demand& demand);
  OperatorPointer place_global_lookup(const LogicalNode& node, const Demand& demand);
  OperatorPointer place_select(const LogicalNode& node, const Demand& demand);
  OperatorPointer place_claim(const LogicalNode& node, const Demand& demand);
  OperatorPointer place_partial_filter(const LogicalNode& node, const Demand& demand);
  OperatorPointer place_limited_filter(const LogicalNode& node, const Demand& demand);
  OperatorPointer place_group(const LogicalNode& node);
  OperatorPointer place_single_row(const LogicalNode& node, const Demand& demand);
  OperatorPointer compile_procedure(const LogicalNode& node);
  OperatorPointer compile_call(const LogicalNode& node, const Demand& demand);

  // These are defined in write_placement.cc.
  OperatorPointer place_write(const LogicalNode& node, const Demand& demand);
  OperatorPointer compile_insert(const LogicalNode& node, Returning returning,
                                 SubqueryExtractor& subqueries,
                                 const WriteCompletion::TablePlan* completion);
  OperatorPointer compile_triggers(const LogicalNode& node, const Demand& demand);
  OperatorPointer place_series_insert(const LogicalNode& node, ProgramDefinition definition,
                                      const ColumnIds& columns);
  OperatorPointer add_write_fragment(const LogicalNode& node, const Returning& returning,
                                     OperatorPointer alternative);
  OperatorPointer place_modify(const LogicalNode& node, const Returning& returning);
  OperatorPointer compile_keyed_modify(const LogicalNode& node, Returning returning);

  // Makes `expression`, over the columns of `table`, one that a program can have.
  bool convert_expression(Expression& expression, const TableColumns& table,
                          SubqueryExtractor& subqueries) const;
  bool convert_list(std::vector<Expression>& expressions, const TableColumns& table,
                    SubqueryExtractor& subqueries) const;
  // `conditions` and `optional_conditions` are converted.
  SiteReadPlan plan_read(const logical::Scan& scan, Conditions conditions, const Demand& demand,
                         Conditions optional_conditions = {}) const;
  // If `columns` of `node` are exactly the statement's result, orders them so and returns true.
  bool arrange_as_result(const LogicalNode& node, ColumnIds& columns) const;
  Fragment make_fragment(LogicalNode root, const TreeSummary& summary) const;
  bool allows_read_ahead(const LogicalNode& input, bool may_stop_early) const;
  void probe_before_side_effects(const LogicalNode& node, const Demand& demand);
  ColumnIds allocate_partial_columns(const logical::Group& group);

  void configure_lookup(JoinPlan& join, bool may_stop_early) const override;
  SubqueryPlan::FunctionCall compile_function(const SessionFunction& function) const override;
  OperatorPointer add_read_ahead(OperatorPointer input, const LogicalNode& input_node,
                                 const Demand& input_demand, Probe probe) override;
  bool has_coroutines() const override { return true; }
  bool is_for_cursor() const override { return is_for_cursor_; }
  bool has_row_by_row_write() const override { return scope_ && scope_->has_row_by_row_write; }

  ClusterVersion version_;
  SiteId only_site_;  // As SiteMap::find_only_site().
  bool allows_paging_;
  bool is_for_cursor_;
  ClockConditions clock_conditions_;
  const LogicalNode* locked_cursor_rows_ = nullptr;  // See find_locked_rows().
  std::uint32_t cursor_index_ = 0;                   // The statement_index of that cursor.
  bool has_scan_that_omits_rows_ = false;
  bool has_locked_row_check_ = false;
  std::uint32_t next_statement_index_ = get_plan().statement_index_count;
  ColumnSet checked_scans_;  // By first column: those with a check above the current node.
  // Set while the two plans of make_subquery_fallback() are compiled.
  enum class SubqueryTiming { undecided, eager, lazy };
  SubqueryTiming subquery_timing_ = SubqueryTiming::undecided;
  std::deque<LogicalNode> derived_nodes_;  // Compiled in place of nodes of the plan.
  std::shared_ptr<WriteCompletion> completion_ = std::make_shared<WriteCompletion>();
  // The root and the inputs of calls, each with its index if it needs a number.
  absl::flat_hash_map<const LogicalNode*, std::optional<std::uint32_t>> statements_;
  absl::flat_hash_map<const LogicalNode*, Probe> early_probes_;  // By the node that they follow.
  std::optional<StatementScope> scope_;  // Of the statement that is being compiled.
};

// True for a Project with an expression that may fail.
bool is_fallible_projection(const LogicalNode& node);

// Such a subquery must not run before its statement, which may have no row that evaluates it.
bool has_subquery_with_side_effects(const LogicalPlan& plan, const Expression& expression);

// True if `subquery` can run for each row, and a VOLATILE routine in it reads a table.
bool has_repeated_routine_read(const LogicalPlan& plan, const Subquery& subquery);

// True for an INSERT, UPDATE or DELETE. A routine evaluates any other statement only for the rows
// that it needs.
bool must_run_to_end(const LogicalNode& statement);

}  // namespace interlock::sql
