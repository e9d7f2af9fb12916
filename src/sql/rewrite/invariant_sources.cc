#include "sql/rewrite/invariant_sources.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/stack_guard.h"
#include "sql/rewrite/effects.h"

namespace interlock::sql {
namespace {

bool is_source(const LogicalNode& node) {
  const auto* with = node.get_if<logical::With>();
  const auto* call = node.get_if<logical::Call>();
  return (with != nullptr && !with->is_eager) || (call != nullptr && call->is_in_from);
}

// Rewrites one statement, without the bodies of its routines.
class SourceHoister {
 public:
  explicit SourceHoister(LogicalPlan& plan) : plan_(plan) {}

  // The sources stay below the statement's own WITH queries, which they may read.
  void hoist_sources(LogicalNode& query) {
    check_stack_depth();
    if (const auto* with = query.get_if<logical::With>()) {
      hoist_sources(query.inputs[0]);
      invariant_tables_.insert(with->table_index);
      return hoist_sources(query.inputs[1]);
    }
    visit_node(query, false);
    for (; !hoisted_.empty(); hoisted_.pop_back()) {
      hoisted_.back().inputs.push_back(std::move(query));
      query = std::move(hoisted_.back());
    }
  }

 private:
  void visit_node(LogicalNode& node, bool is_repeated) {
    check_stack_depth();
    const auto* with = node.get_if<logical::With>();
    // A With also moves if only its body is volatile, because a source there may read it.
    if (is_repeated && is_source(node) && is_invariant(with != nullptr ? node.inputs[0] : node) &&
        find_effects(plan_, node).is_volatile()) {
      if (with == nullptr) return hoist_call(node);
      visit_node(node.inputs[0], false);
      invariant_tables_.insert(with->table_index);
      LogicalNode body = std::move(node.inputs[1]);
      node.inputs.pop_back();
      hoisted_.push_back(std::exchange(node, std::move(body)));
      return visit_node(node, true);
    }
    visit_subquery_expressions(node, [&](const Expression& expression) {
      if (!visited_subqueries_.insert(expression.index).second) return;
      Subquery& subquery = plan_.subqueries[expression.index];
      subquery_inputs_.insert(subquery.inputs.begin(), subquery.inputs.end());
      visit_node(subquery.query, is_correlated(subquery));
      visit_result(subquery, [&](LogicalNode& result) { visit_node(result, false); });
    });
    if (node.get_if<logical::Call>() != nullptr) return;
    for (LogicalNode& input : node.inputs)
      visit_node(input, is_repeated || repeats_input(node, input));
  }

  bool is_invariant(LogicalNode& source) {
    const Effects effects = find_effects(plan_, source);
    return find_free_columns(source).empty() &&
           std::ranges::none_of(effects.parameters,
                                [&](ColumnId id) { return subquery_inputs_.contains(id); }) &&
           std::ranges::all_of(effects.referenced_common_tables, [&](std::uint32_t index) {
             return invariant_tables_.contains(index);
           });
  }

  void hoist_call(LogicalNode& call) {
    visit_node(call, false);
    const logical::With with{plan_.allocate_columns(), get_output_columns(call)};
    LogicalNode reference =
        make_logical_node(logical::TableReference{with.table_index, with.columns});
    hoisted_.push_back(make_logical_node(with, std::exchange(call, std::move(reference))));
  }

  LogicalPlan& plan_;
  std::vector<LogicalNode> hoisted_;  // They lack their second input.
  ColumnSet subquery_inputs_;
  absl::flat_hash_set<std::uint32_t> invariant_tables_;
  absl::flat_hash_set<std::uint32_t> visited_subqueries_;
};

}  // namespace

bool is_correlated(const Subquery& subquery) {
  return !subquery.is_call && subquery.inputs.size() > subquery.operand_count;
}

bool repeats_input(const LogicalNode& node, const LogicalNode& input) {
  return &input != &node.inputs.front() &&
         (node.get_if<logical::Recursion>() != nullptr ||
          (node.get_if<logical::Join>() != nullptr && !find_free_columns(input).empty()));
}

void hoist_invariant_sources(LogicalPlan& plan) {
  std::vector<LogicalNode*> statements = {&plan.root};
  bool has_source = false;
  visit_tree_and_subqueries(plan, plan.root, [&](LogicalNode& node) {
    has_source |= is_source(node);
    if (node.get_if<logical::Call>() == nullptr) return;
    for (LogicalNode& statement : node.inputs) statements.push_back(&statement);
  });
  for (; has_source && !statements.empty(); statements.pop_back())
    SourceHoister(plan).hoist_sources(*statements.back());
}

}  // namespace interlock::sql
