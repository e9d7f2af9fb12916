#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "sql/execute/access_path.h"
#include "sql/logical/tree_summary.h"
#include "sql/operators/common_table.h"
#include "sql/operators/join.h"
#include "sql/operators/subquery.h"

namespace interlock::sql {

struct SortPlan;

// Immutable, so any number of executions may use it at once.
struct CompiledPlan {
  OperatorPointer root;
  SubqueryPlans subqueries;
  std::uint32_t frame_size = 0;
};

// What the consumer of a node needs.
struct Demand {
  ColumnSet columns;  // May name columns that the node does not have.
  // The column in which a Limit stores the number of rows that it needs.
  std::optional<ColumnId> row_bound;
  bool may_stop_early = false;
  // For the scan at the start of a pipeline: an order of its own columns that it must have, and a
  // join that may search it.
  std::vector<SortKey> order;
  std::shared_ptr<const KeyLookup> lookup;
  // A gateway has already made a fragment for a tree with these scans and no others.
  std::size_t placed_scan_count = 0;
};

// Turns a logical tree into operators. A gateway and a site differ only in how they reach tables.
class PlanCompiler {
 public:
  // `plan` must outlive the compiler.
  explicit PlanCompiler(const LogicalPlan& plan) : plan_(plan), frame_size_(plan.frame_size) {}
  virtual ~PlanCompiler() = default;

  virtual OperatorPointer compile(const LogicalNode& node, const Demand& demand) = 0;
  // Adds the subqueries that the tree of the plan's root evaluates.
  CompiledPlan finish_plan(OperatorPointer root);

  ColumnId allocate_column() { return frame_size_++; }
  std::uint32_t get_frame_size() const { return frame_size_; }
  const LogicalPlan& get_plan() const { return plan_; }
  TreeSummary summarize(const LogicalNode& node) const { return summarize_tree(plan_, node); }

  // Returns `demand` without what only holds for the very rows of a node, and with the columns that
  // `node` uses.
  static Demand make_input_demand(const LogicalNode& node, Demand demand);
  OperatorPointer add_filter(OperatorPointer input, Conditions conditions,
                             const LogicalNode& input_node, const Demand& input_demand);
  OperatorPointer add_projection(const LogicalNode& input_node,
                                 const std::vector<ComputedColumn>& all_columns, Demand demand);
  // Returns the first `row_count` rows of `node`.
  OperatorPointer compile_leading_rows(const LogicalNode& node, Demand demand, int row_count);

 protected:
  using Probe = std::function<void(Frame&)>;

  // Compiles any node but a Scan, an ExternalScan, a write or a Call.
  OperatorPointer compile_node(const LogicalNode& node, const Demand& demand);

  // Sets the chunk sizes of `join`.
  virtual void configure_lookup(JoinPlan& join, bool may_stop_early) const = 0;
  virtual SubqueryPlan::FunctionCall compile_function(const SessionFunction& function) const = 0;
  // `probe` does what the consumer of `input` will do with a row, and reads tables but has no side
  // effects. It may be used to read them for many rows at once.
  virtual OperatorPointer add_read_ahead(OperatorPointer input, const LogicalNode& input_node,
                                         const Demand& input_demand, Probe probe) = 0;

  // As in TreeSummary, or it reads a common table that has some and is not eager.
  bool has_side_effects(const LogicalNode& node) const;

  // True if the plan is that of a cursor, and `node` has side effects or the reads of a VOLATILE
  // routine. It should then compute no row before the client fetches it.
  bool must_wait_for_fetch(const LogicalNode& node) const;

  // True if it reads a common table that writes each row as it is read (With::is_incremental).
  bool reads_streaming_write(const LogicalNode& node) const;
  bool benefits_from_read_ahead(std::span<const Expression> expressions) const;

  virtual bool has_coroutines() const { return false; }  // See Frame::resume_coroutine().
  virtual bool is_for_cursor() const { return false; }
  // Precedes the compilation of the input of `sort`.
  virtual void configure_sort(const LogicalNode& /*sort*/, SortPlan& /*plan*/) {}
  // True if the statement may write between two rows of the node that is being compiled.
  virtual bool has_row_by_row_write() const { return false; }

 private:
  // Reads ahead for `values`, which the consumer of `input` evaluates in order. `columns` has the
  // column that each sets, or is empty if they are conditions.
  OperatorPointer add_probes(OperatorPointer input, const LogicalNode& input_node,
                             const Demand& input_demand, std::vector<Expression> values,
                             ColumnIds columns);
  OperatorPointer compile_sort(const LogicalNode& node, Demand demand);
  OperatorPointer compile_limit(const LogicalNode& input, logical::Limit limit, Demand demand);
  OperatorPointer compile_group(const LogicalNode& node, const Demand& group_demand);
  OperatorPointer compile_join(const LogicalNode& node, const Demand& demand);
  OperatorPointer compile_append(const LogicalNode& node, const Demand& demand);
  OperatorPointer compile_with(const LogicalNode& node, const Demand& demand);
  OperatorPointer compile_recursion(const LogicalNode& node, const Demand& demand);
  std::shared_ptr<const SubqueryPlan> compile_subquery(const Subquery& subquery);
  std::shared_ptr<CommonTablePlan> get_table(std::uint32_t index);
  std::shared_ptr<CommonTablePlan> define_table(std::uint32_t index, const LogicalNode& owner);

  const LogicalPlan& plan_;
  std::uint32_t frame_size_;
  absl::flat_hash_map<std::uint32_t, std::shared_ptr<CommonTablePlan>> tables_;
};

// Returns those of the output columns of `node` that are in `columns`.
ColumnIds select_output_columns(const LogicalNode& node, const ColumnSet& columns);
void add_used_columns(const Expression& expression, ColumnSet& columns);

// Returns the first SKIP LOCKED scan that is not `is_claimed`, and of which `node` only filters,
// joins or sorts the rows, or null.
const logical::Scan* find_skipping_scan(const LogicalNode& node,
                                        absl::FunctionRef<bool(const logical::Scan&)> is_claimed);
// True if `root` has SKIP LOCKED. Its joins must then keep their lookups: a scan would wait for the
// skipped rows, or claim rows that match nothing.
bool has_skipping_scan(const LogicalPlan& plan, const LogicalNode& root);

// Returns the request for `scan` with `conditions`, which are over the frame, and `demand`.
AccessRequest make_access_request(const logical::Scan& scan, Conditions conditions,
                                  const Demand& demand);
// True if `conditions`, which are over the frame, select at most one row of `scan` by a unique key.
bool selects_single_row(const logical::Scan& scan, const Conditions& conditions);
// Returns the conditions of the Filter directly above the Scan at the start of `pipeline`.
Conditions get_scan_conditions(const LogicalNode& pipeline);

}  // namespace interlock::sql
