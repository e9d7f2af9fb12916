#include "sql/plan/cursor_buffer.h"

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>

#include "sql/logical/tree_summary.h"
#include "sql/operators/row_operators.h"
#include "sql/operators/spool.h"
#include "sql/plan/execution.h"
#include "sql/plan/placement.h"

namespace interlock::sql {
namespace {

Task<> mark_reads_finished(StatementContext& context) {
  context.mark_reads_finished();
  co_return;
}

class CursorBuffer final : public UnaryOperator {
 public:
  CursorBuffer(OperatorPointer input, ColumnIds columns, std::optional<ColumnId> row_bound)
      : UnaryOperator(std::move(input), Continuation::more_rounds),
        columns_(std::move(columns)),
        row_bound_(row_bound) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    Execution& execution = Execution::from(frame);
    const std::uint64_t max_row_count = get_row_bound(frame, row_bound_);
    std::uint64_t row_count = 0;
    Spool rows(frame);
    std::optional<Error> error;  // It follows `rows`.
    try {
      const bool needs_rows = input_->run(frame, [&] {
        ++row_count;
        if (!execution.must_finish_reads) return consumer();
        rows.add_row(columns_);
        return row_count < max_row_count;
      });
      if (rows.get_record_count() == 0) return needs_rows;
    } catch (const Error& failure) {
      if (rows.get_record_count() == 0 || !execution.can_defer_error(failure)) throw;
      error = failure;
    }
    execution.wait_for_queue();
    execution.use_context(mark_reads_finished);
    execution.send_page();
    if (!rows.replay_rows(columns_, consumer)) return false;
    if (error) throw std::move(*error);
    return true;
  }

  ColumnIds columns_;
  std::optional<ColumnId> row_bound_;
};

}  // namespace

bool reads_rows(const LogicalPlan& plan, const Expression& value) {
  const TreeSummary summary = summarize_tree(plan, {logical::Filter{{value}}});
  bool is_found = !summary.scans.empty() || !summary.free_tables.empty();
  for (const std::uint32_t index : summary.subqueries) {
    visit_tree(plan.subqueries[index].query, [&](const LogicalNode& node) {
      is_found |= node.get_if<logical::ExternalScan>() != nullptr;
    });
  }
  return is_found;
}

const LogicalNode* find_lazy_projection(const LogicalPlan& plan) {
  if (summarize_tree(plan, plan.root).has_write) return nullptr;
  const LogicalNode* lowest = nullptr;
  for (const LogicalNode* node = &plan.root;; node = &node->inputs.back()) {
    // The subqueries of a Limit run when it starts, and a With's query belongs to its references.
    const auto* limit = node->get_if<logical::Limit>();
    if ((limit != nullptr && limit->tie_columns.empty()) ||
        node->get_if<logical::With>() != nullptr)
      continue;
    const auto* project = node->get_if<logical::Project>();
    if (project == nullptr) return lowest;
    ColumnSet own_columns;
    bool has_side_effects = false;
    bool has_read = false;
    for (const auto& [id, value] : project->columns) {
      const bool is_lazy = has_subquery_with_side_effects(plan, value);
      const bool is_read = reads_rows(plan, value);
      if (is_read && (is_lazy || uses_any(value, own_columns))) return lowest;
      own_columns.insert(id);
      has_side_effects |= is_lazy;
      has_read |= is_read;
    }
    if (has_side_effects) lowest = node;
    if (has_read) return lowest;
  }
}

OperatorPointer add_cursor_buffer(OperatorPointer input, ColumnIds columns,
                                  std::optional<ColumnId> row_bound) {
  return std::make_unique<CursorBuffer>(std::move(input), std::move(columns), row_bound);
}

}  // namespace interlock::sql
