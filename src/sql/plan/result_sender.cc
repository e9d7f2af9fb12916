#include "sql/plan/result_sender.h"

#include "sql/logical/node_builder.h"

namespace interlock::sql {
namespace {

constexpr std::size_t min_withheld_bytes = std::size_t{64} << 10;
constexpr std::size_t max_withheld_bytes = std::size_t{2} << 20;

// True if evaluating the node's own expressions can read a table.
bool has_reading_expression(const LogicalNode& node, const LogicalPlan& plan) {
  bool can_read = false;
  visit_expressions(node, [&](const Expression& expression) {
    visit_nodes(expression, [&](const Expression& part) {
      if (part.kind != ExpressionKind::subquery || can_read) return;
      visit_tree(plan.subqueries[part.index].query, [&](const LogicalNode& nested) {
        can_read = can_read || nested.get_if<logical::Scan>() != nullptr ||
                   nested.get_if<logical::TableReference>() != nullptr ||
                   nested.get_if<logical::Call>() != nullptr ||
                   has_reading_expression(nested, plan);
      });
    });
  });
  return can_read;
}

// True if every read of `node` precedes a sort or a grouping that consumes its input first.
bool finishes_reads_first(const LogicalNode& node, const LogicalPlan& plan) {
  if (node.get_if<logical::Sort>() != nullptr || node.get_if<logical::Group>() != nullptr)
    return true;
  return node.inputs.size() == 1 && node.get_if<logical::Call>() == nullptr &&
         !has_reading_expression(node, plan) && finishes_reads_first(node.inputs.front(), plan);
}

Error make_restart_error() {
  Error error(error_code::stale_catalog, "the statement's snapshot may be too early to stream");
  error.hint = "Run the statement in a transaction block.";
  return error;
}

Task<> make_finished_task() { co_return; }

}  // namespace

LateReads predict_late_reads(const LogicalPlan& plan) {
  // A single scan reads all its sites in its first round.
  bool has_several_reads = !plan.subqueries.empty();
  visit_tree(plan.root, [&](const LogicalNode& node) {
    has_several_reads |= node.inputs.size() > 1 || node.get_if<logical::Call>() != nullptr;
  });
  if (!has_several_reads) return LateReads::none;
  return finishes_reads_first(plan.root, plan) ? LateReads::unlikely : LateReads::possible;
}

void ResultSender::check_withheld_rows() {
  const std::size_t size = execution_.result.rows.get_bytes().size();
  if (size < (initial_round_count_ ? max_withheld_bytes : min_withheld_bytes)) return;
  execution_.use_context([this](StatementContext& context) {
    // Starting over would repeat a finished sort.
    const bool has_finished_reading =
        late_reads_ == LateReads::unlikely && initial_round_count_ == context.get_round_count();
    if (has_finished_reading || !context.has_tentative_snapshot()) {
      late_reads_ = LateReads::none;
    } else if (!initial_round_count_) {
      initial_round_count_ = context.get_round_count();
    } else {
      throw make_restart_error();
    }
    return make_finished_task();
  });
}

}  // namespace interlock::sql
