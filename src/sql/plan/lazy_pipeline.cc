#include "sql/plan/lazy_pipeline.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/stack_guard.h"
#include "sql/logical/tree_summary.h"
#include "sql/plan/placement.h"

namespace interlock::sql {
namespace {

bool locks_rows(const TreeSummary& summary) {
  return std::ranges::any_of(summary.scans, [](const logical::Scan* scan) {
    return scan->is_for_update || scan->is_for_share;
  });
}

class ReadClassifier {
 public:
  explicit ReadClassifier(const LogicalPlan& plan) : plan_(plan) {}

  void add_node(const LogicalNode& node, bool is_in_routine) {
    check_stack_depth();
    const auto* scan = node.get_if<logical::Scan>();
    if (scan != nullptr || node.get_if<logical::ExternalScan>() != nullptr ||
        (!is_in_routine && node.get_if<logical::TableReference>() != nullptr)) {
      const bool is_locking = scan != nullptr && (scan->is_for_update || scan->is_for_share);
      (is_in_routine && !is_locking ? kinds.has_routine_read : kinds.has_query_read) = true;
    }
    const auto* call = node.get_if<logical::Call>();
    const bool is_volatile_call = call != nullptr && call->is_volatile;
    // The arguments belong to the caller, and the steps of a procedure to the routine.
    if (is_volatile_call) {
      for (const auto& [id, value] : call->arguments) add_expression(value, is_in_routine);
    }
    is_in_routine |= is_volatile_call;
    visit_expressions(node, [&](const Expression& root) { add_expression(root, is_in_routine); });
    for (const LogicalNode& input : node.inputs) add_node(input, is_in_routine);
  }

  void add_expression(const Expression& expression, bool is_in_routine) {
    visit_nodes(expression, [&](const Expression& node) {
      if (node.kind == ExpressionKind::subquery) add_subquery(node.index, is_in_routine);
    });
  }

  void add_subquery(std::uint32_t index, bool is_in_routine) {
    if (!visited_subqueries_.insert(index).second) return;
    add_node(plan_.subqueries[index].query, is_in_routine);
    add_expression(plan_.subqueries[index].result, is_in_routine);
  }

  ReadKinds kinds;

 private:
  const LogicalPlan& plan_;
  absl::btree_set<std::uint32_t> visited_subqueries_;
};

bool is_lazy_output(const LogicalPlan& plan, const Expression& value) {
  return has_subquery_with_side_effects(plan, value) ||
         classify_reads(plan, value).has_routine_read;
}

// A subquery that is not volatile and uses no column runs once, so that its value can select keys.
bool is_lazy_condition(const LogicalPlan& plan, const Expression& condition) {
  bool is_found = false;
  visit_nodes(condition, [&](const Expression& node) {
    is_found = is_found ||
               (node.kind == ExpressionKind::subquery &&
                (is_volatile(node) || !find_columns(node).empty()) && is_lazy_output(plan, node));
  });
  return is_found;
}

}  // namespace

ReadKinds classify_reads(const LogicalPlan& plan, const LogicalNode& tree) {
  ReadClassifier classifier(plan);
  classifier.add_node(tree, false);
  return classifier.kinds;
}

ReadKinds classify_reads(const LogicalPlan& plan, const Expression& expression) {
  ReadClassifier classifier(plan);
  classifier.add_expression(expression, false);
  return classifier.kinds;
}

void visit_query_reads(const LogicalPlan& plan, Expression& expression, bool is_conditional,
                       absl::FunctionRef<void(Expression&, bool)> visitor) {
  if (expression.kind == ExpressionKind::subquery) {
    ReadClassifier classifier(plan);
    classifier.add_subquery(expression.index, false);
    if (classifier.kinds.has_query_read) return visitor(expression, is_conditional);
  }
  const bool evaluates_all = expression.kind == ExpressionKind::call ||
                             expression.kind == ExpressionKind::cast ||
                             expression.kind == ExpressionKind::subquery;
  for (Expression& argument : expression.arguments) {
    visit_query_reads(plan, argument, is_conditional, visitor);
    is_conditional |= !evaluates_all;
  }
}

std::optional<LazyPipeline> find_lazy_pipeline(const LogicalPlan& plan) {
  const TreeSummary summary = summarize_tree(plan, plan.root);
  if (summary.has_write) return std::nullopt;
  std::optional<LazyPipeline> lowest;
  const LogicalNode* top = nullptr;
  bool has_read = false;
  ColumnSet read_columns;  // Those that the query reads use.
  for (const LogicalNode* node = &plan.root;; node = &node->inputs.back()) {
    // The subqueries of a Limit run when it starts, and a With's query belongs to its references.
    const auto* limit = node->get_if<logical::Limit>();
    if ((limit != nullptr && limit->tie_columns.empty()) ||
        node->get_if<logical::With>() != nullptr) {
      if (!has_read) top = nullptr;
      if (has_read && limit == nullptr) return lowest;
      continue;
    }
    // A row is locked or claimed only if it satisfies the conditions.
    const auto* project = node->get_if<logical::Project>();
    if (project == nullptr && (node->get_if<logical::Filter>() == nullptr || locks_rows(summary)))
      return lowest;
    if (top == nullptr) top = node;
    bool is_lazy = false;
    bool can_read_early = true;
    visit_expressions(*node, [&](Expression value) {
      is_lazy |= project != nullptr ? is_lazy_output(plan, value) : is_lazy_condition(plan, value);
      const ReadKinds kinds = classify_reads(plan, value);
      has_read |= kinds.has_query_read || kinds.has_routine_read;
      visit_query_reads(plan, value, false, [&](const Expression& read, bool) {
        can_read_early &= !has_subquery_with_side_effects(plan, read);
        add_used_columns(read, read_columns);
      });
    });
    visit_defined_columns(*node,
                          [&](ColumnId id) { can_read_early &= !read_columns.contains(id); });
    if (!can_read_early) return lowest;
    if (is_lazy) lowest = LazyPipeline{top, node};
  }
}

Conditions take_early_conditions(const LogicalPlan& plan, Conditions& conditions,
                                 const LogicalNode& input) {
  // Without a cursor too, a site tests its conditions before the gateway tests any.
  const auto* scan = input.get_if<logical::Scan>();
  const auto is_for_site = [&](const Expression& condition) {
    bool is_correlated = false;
    visit_nodes(condition, [&](const Expression& node) {
      is_correlated |= node.kind == ExpressionKind::subquery && !find_columns(node).empty();
    });
    return scan != nullptr && !is_correlated;
  };
  Conditions early;
  for (Expression& condition : std::exchange(conditions, {})) {
    const bool is_early =
        !is_lazy_condition(plan, condition) && (conditions.empty() || is_for_site(condition));
    (is_early ? early : conditions).push_back(std::move(condition));
  }
  return early;
}

}  // namespace interlock::sql
