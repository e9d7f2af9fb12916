// The placement of a whole query with ORDER BY and LIMIT at one site.

#include <algorithm>
#include <memory>

#include "sql/plan/colocation.h"
#include "sql/plan/placement.h"

namespace interlock::sql {
namespace {

// Returns the tree of `node` without `limit`, above which it has only Project nodes.
LogicalNode remove_limit(const LogicalNode& node, const LogicalNode& limit) {
  if (&node == &limit) return limit.inputs[0];
  return make_logical_node(*node.get_if<logical::Project>(), remove_limit(node.inputs[0], limit));
}

// A gateway checks or completes the rows of the other scans. Statement index 0 has a number only
// in a cursor, or with LogicalPlan::reads_after_write.
bool is_plain_scan(const logical::Scan* scan) {
  return !scan->is_for_update && !scan->is_for_share && scan->lock_wait == LockWait::wait &&
         scan->statement_index.value_or(0) == 0 && !scan->omits_changed_rows;
}

}  // namespace

std::unique_ptr<const BoundedQuery> GatewayCompiler::place_bounded_query(
    const LogicalNode& limit) const {
  const LogicalPlan& plan = get_plan();
  const LogicalNode* sort = limit.inputs.data();
  while (sort->get_if<logical::Project>() != nullptr) sort = sort->inputs.data();
  if (version_ < ClusterVersion::v5 || is_for_cursor_ || plan.reads_after_write ||
      sort->get_if<logical::Sort>() == nullptr ||
      find_pipeline_source(sort->inputs[0], true).get_if<logical::Scan>() == nullptr) {
    return nullptr;
  }
  const TreeSummary summary = summarize(plan.root);
  const auto has_volatile_query = [&](std::uint32_t index) {
    return has_volatile_expression(plan.subqueries[index].query);
  };
  // A program for one table has its keys chosen here, and declares their locks.
  if (summarize(*sort).scans.size() < 2 || summary.needs_gateway || summary.reads_clock ||
      has_volatile_expression(plan.root) ||
      std::ranges::any_of(summary.subqueries, has_volatile_query) ||
      !std::ranges::all_of(summary.scans, is_plain_scan)) {
    return nullptr;
  }
  LogicalNode root = remove_limit(plan.root, limit);
  const TreeSummary root_summary = summarize(root);
  Fragment fragment = make_fragment(std::move(root), root_summary);
  fragment.plan.result_columns = plan.result_columns;
  const logical::Scan* scan = fragment.find_first_scan();
  std::optional<std::vector<Expression>> required_sites =
      only_site_ != 0
          ? std::vector<Expression>()
          : find_required_sites(plan, fragment.plan.root, scan, root_summary.free_columns);
  if (!required_sites) return nullptr;
  Conditions conditions = get_scan_conditions(sort->inputs[0]);
  std::erase_if(conditions, has_subquery);
  return std::make_unique<const BoundedQuery>(
      fragment, choose_access_path(make_access_request(*scan, std::move(conditions), {})),
      std::move(*required_sites));
}

}  // namespace interlock::sql
