#include "sql/logical/tree_summary.h"

#include "sql/expression/builtin_function.h"

namespace interlock::sql {
namespace {

class Summarizer {
 public:
  explicit Summarizer(const LogicalPlan& plan) : plan_(plan) {}

  void add_node(const LogicalNode& node) {
    visit_defined_columns(node, [&](ColumnId column) { defined_columns_.push_back(column); });
    visit_read_columns(node, [&](ColumnId column) { summary_.free_columns.insert(column); });
    const auto* call = node.get_if<logical::Call>();
    const bool is_write =
        node.get_if<logical::Insert>() != nullptr || node.get_if<logical::Modify>() != nullptr;
    if (call != nullptr) {
      for (const ComputedColumn& argument : call->arguments) add_expression(argument.value);
    }
    const bool was_in_write_or_body = is_in_write_or_body_;
    is_in_write_or_body_ |= is_write || call != nullptr;
    const bool was_in_routine = is_in_volatile_routine_;
    is_in_volatile_routine_ |= call != nullptr && call->is_volatile;
    summary_.has_routine_read |=
        is_in_volatile_routine_ && (node.get_if<logical::Scan>() != nullptr ||
                                    node.get_if<logical::ExternalScan>() != nullptr);
    visit_expressions(node, [&](const Expression& expression) { add_expression(expression); });
    if (const auto* scan = node.get_if<logical::Scan>()) {
      summary_.scans.push_back(scan);
      summary_.needs_gateway |= scan->omits_changed_rows;
    }
    if (const auto* reference = node.get_if<logical::TableReference>()) {
      summary_.free_tables.insert(reference->table_index);
    }
    if (const auto* with = node.get_if<logical::With>())
      defined_tables_.push_back(with->table_index);
    if (const auto* recursion = node.get_if<logical::Recursion>()) {
      defined_tables_.push_back(recursion->table_index);
    }
    summary_.has_write |= is_write;
    if (is_late_call(node)) {
      summary_.has_write |= is_in_volatile_routine_;
      summary_.has_routine_read |= is_in_volatile_routine_;
      summary_.reads_clock = summary_.has_upsert = true;
    }
    if (const auto* insert = node.get_if<logical::Insert>())
      summary_.has_upsert |= insert->conflict_action == ConflictAction::do_update;
    summary_.has_side_effects |= is_write || (call != nullptr && call->procedure &&
                                              procedure::has_side_effects(*call->procedure));
    summary_.needs_gateway |= is_write || call != nullptr ||
                              node.get_if<logical::ExternalScan>() != nullptr ||
                              node.get_if<logical::UnwrittenRows>() != nullptr;
    const bool was_in_first_source = is_in_first_source_;
    for (const LogicalNode& input : node.inputs) {
      add_node(input);
      is_in_first_source_ = false;
    }
    is_in_first_source_ = was_in_first_source;
    is_in_volatile_routine_ = was_in_routine;
    is_in_write_or_body_ = was_in_write_or_body;
  }

  TreeSummary take_summary() {
    for (const ColumnId column : defined_columns_) summary_.free_columns.erase(column);
    for (const std::uint32_t table : defined_tables_) summary_.free_tables.erase(table);
    summary_.needs_gateway |= !summary_.free_tables.empty();
    return std::move(summary_);
  }

 private:
  void add_expression(const Expression& expression) {
    summary_.uses_environment |= uses_environment(expression);
    visit_nodes(expression, [&](const Expression& node) {
      if (node.kind == ExpressionKind::column || node.kind == ExpressionKind::parameter) {
        summary_.free_columns.insert(node.index);
      }
      if (node.function != nullptr) {
        const bool is_clock = node.function->volatility == Volatility::clock;
        summary_.reads_clock |= is_clock;
        summary_.observes_clock |= is_clock && !is_in_write_or_body_;
        summary_.shares_volatile_value |=
            !is_in_first_source_ && node.function->volatility == Volatility::per_call;
      }
      if (node.kind != ExpressionKind::subquery || !summary_.subqueries.insert(node.index).second) {
        return;
      }
      const Subquery& subquery = plan_.subqueries[node.index];
      defined_columns_.insert(defined_columns_.end(), subquery.inputs.begin(),
                              subquery.inputs.end());
      if (subquery.use == SubqueryUse::session_function) {
        summary_.needs_gateway = true;
        summary_.has_side_effects |= node.value.is_true();
        return;
      }
      const bool was_in_first_source = std::exchange(is_in_first_source_, false);
      add_node(subquery.query);
      add_expression(subquery.result);
      is_in_first_source_ = was_in_first_source;
    });
  }

  const LogicalPlan& plan_;
  TreeSummary summary_;
  bool is_in_first_source_ = true;
  bool is_in_volatile_routine_ = false;
  bool is_in_write_or_body_ = false;
  ColumnIds defined_columns_;
  std::vector<std::uint32_t> defined_tables_;
};

}  // namespace

TreeSummary summarize_tree(const LogicalPlan& plan, const LogicalNode& node) {
  Summarizer summarizer(plan);
  summarizer.add_node(node);
  return summarizer.take_summary();
}

std::optional<std::uint32_t> find_statement_index(const TreeSummary& summary) {
  for (const logical::Scan* scan : summary.scans) {
    if (scan->statement_index) return scan->statement_index;
  }
  return std::nullopt;
}

const LogicalNode& find_pipeline_source(const LogicalNode& node, bool enters_joins) {
  const auto* join = node.get_if<logical::Join>();
  const bool is_streaming =
      node.get_if<logical::Filter>() != nullptr || node.get_if<logical::Project>() != nullptr ||
      (enters_joins && join != nullptr && join->kind != logical::JoinKind::full);
  return is_streaming ? find_pipeline_source(node.inputs[0], enters_joins) : node;
}

}  // namespace interlock::sql
