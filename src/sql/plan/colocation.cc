#include "sql/plan/colocation.h"

#include <ranges>

#include "sql/expression/expression_builder.h"
#include "sql/rewrite/estimation.h"

namespace interlock::sql {
namespace {

// The value of a column, unless that is NULL.
struct SiteValue {
  std::optional<Expression> expression;  // If absent, the site that runs the fragment.
};

using SiteValues = absl::flat_hash_map<ColumnId, SiteValue>;

// Returns the column or parameter whose value `expression` has, if there is one.
std::optional<ColumnId> find_source_column(const Expression& expression) {
  if (expression.kind == ExpressionKind::cast && expression.type.is_integer() &&
      expression.arguments.front().type.is_integer()) {
    return find_source_column(expression.arguments.front());
  }
  const bool is_leaf =
      expression.kind == ExpressionKind::column || expression.kind == ExpressionKind::parameter;
  return is_leaf ? std::optional(expression.index) : std::nullopt;
}

const std::vector<ComputedColumn>* find_computed_columns(const LogicalNode& node) {
  if (const auto* project = node.get_if<logical::Project>()) return &project->columns;
  const auto* group = node.get_if<logical::Group>();
  return group != nullptr ? &group->keys : nullptr;
}

class ColocationCheck {
 public:
  ColocationCheck(const LogicalPlan& plan, const logical::Scan* first_scan,
                  const ColumnSet& free_columns)
      : plan_(plan), first_scan_(first_scan), free_columns_(free_columns) {}

  // The rows of `node` matter only if they have the values of `required`.
  bool check_node(const LogicalNode& node, SiteValues required) {
    if (const auto* scan = node.get_if<logical::Scan>()) return check_scan(*scan, required);
    const auto* join = node.get_if<logical::Join>();
    const auto* computed = find_computed_columns(node);
    if (const auto* filter = node.get_if<logical::Filter>()) {
      add_requirements(filter->conditions, required);
    } else if (computed != nullptr) {
      for (const auto& [id, value] : *computed | std::views::reverse) {
        const std::optional<ColumnId> source = find_source_column(value);
        if (source && required.contains(id)) required.emplace(*source, SiteValue(required[id]));
      }
    } else if ((join == nullptr || join->kind == logical::JoinKind::full) &&
               node.get_if<logical::Sort>() == nullptr) {
      required.clear();
      join = nullptr;
    }
    for (const LogicalNode& input : node.inputs) {
      if (!check_node(input, required)) return false;
      // Only for the right input: an outer join returns every left row.
      if (join != nullptr) add_requirements(join->conditions, required);
    }
    for (const auto& [id, value] : computed != nullptr ? *computed : no_columns_) learn(id, value);
    if (const auto* group = node.get_if<logical::Group>()) learn_extremes(*group);
    bool are_subqueries_local = true;
    visit_expressions(node, [&](const Expression& expression) {
      are_subqueries_local = are_subqueries_local && check_subqueries(expression);
    });
    return are_subqueries_local;
  }

  std::vector<Expression> take_sites() { return std::move(sites_); }

 private:
  bool check_scan(const logical::Scan& scan, const SiteValues& required) {
    const bool is_first = &scan == first_scan_;
    if (scan.table->is_replicated) return true;
    if (scan.table->fixed_site != 0) {
      if (!is_first)
        add_site(make_constant(Value(std::int64_t{scan.table->fixed_site}), TypeId::integer));
      return true;
    }
    const ColumnId site_column = scan.first_column + scan.table->get_primary_key().columns.front();
    known_[site_column] = {};
    if (is_first) return true;
    const auto site = required.find(site_column);
    if (site == required.end()) return false;
    if (site->second.expression) add_site(*site->second.expression);
    return true;
  }

  bool check_subqueries(const Expression& expression) {
    bool is_local = true;
    visit_nodes(expression, [&](const Expression& node) {
      if (node.kind != ExpressionKind::subquery || !is_local) return;
      const Subquery& subquery = plan_.subqueries[node.index];
      for (std::size_t index = 0; index < node.arguments.size(); ++index) {
        learn(subquery.inputs[index], node.arguments[index]);
      }
      is_local = check_node(subquery.query, {}) && check_subqueries(subquery.result);
    });
    return is_local;
  }

  void add_requirements(const Conditions& conditions, SiteValues& required) const {
    for (const Expression& condition : conditions) {
      const bool is_equality =
          condition.kind == ExpressionKind::equal ||
          (condition.kind == ExpressionKind::in_list && condition.arguments.size() == 2);
      for (std::size_t side = 0; is_equality && side < 2; ++side) {
        const std::optional<ColumnId> column = find_source_column(condition.arguments[side]);
        const std::optional<SiteValue> value = find_value(condition.arguments[1 - side]);
        if (!column || !value) continue;
        // The fragment's own site is the weaker condition.
        SiteValue& entry = required.try_emplace(*column, *value).first->second;
        if (!value->expression) entry = {};
      }
    }
  }

  std::optional<SiteValue> find_value(const Expression& expression) const {
    if (const std::optional<ColumnId> column = find_source_column(expression)) {
      if (const auto known = known_.find(*column); known != known_.end()) return known->second;
    }
    // The gateway evaluates it even if the query would not, so it must not fail.
    const std::optional<ColumnId> column = find_source_column(expression);
    const bool is_free =
        column ? free_columns_.contains(*column) : expression.kind == ExpressionKind::constant;
    if (!is_free) return std::nullopt;
    return SiteValue{column ? make_parameter(*column, expression.type) : expression};
  }

  void learn(ColumnId column, const Expression& value) {
    const std::optional<SiteValue> known = find_value(value);
    known_.erase(column);
    if (known) known_[column] = *known;
  }

  // The least or greatest of values that are all equal is that value.
  void learn_extremes(const logical::Group& group) {
    for (std::size_t index = 0; index < group.results.size(); ++index) {
      const Aggregate& aggregate = group.aggregates[index];
      if (aggregate.kind == AggregateKind::min || aggregate.kind == AggregateKind::max) {
        learn(group.results[index], aggregate.argument);
      }
    }
  }

  void add_site(const Expression& site) {
    if (std::ranges::count(sites_, site) == 0) sites_.push_back(site);
  }

  const LogicalPlan& plan_;
  const logical::Scan* first_scan_;
  const ColumnSet& free_columns_;
  const std::vector<ComputedColumn> no_columns_;
  SiteValues known_;
  std::vector<Expression> sites_;
};

// A mirror lacks its source's copy of a replicated table, so it could not answer a fragment that
// joins one. In parts, a small join needs no round trip.
bool is_better_joined_at_home(const LogicalPlan& plan, const LogicalNode& root) {
  constexpr double max_row_count = 1000;
  bool has_mirrored_table = false;
  bool has_replicated_table = false;
  for (const logical::Scan* scan : summarize_tree(plan, root).scans) {
    if (!scan->table->is_mirrored && !scan->table->is_replicated) return false;
    (scan->table->is_mirrored ? has_mirrored_table : has_replicated_table) = true;
  }
  const LogicalNode& input = root.get_if<logical::Group>() != nullptr ? root.inputs[0] : root;
  return has_mirrored_table && has_replicated_table &&
         estimate_node(input).row_count <= max_row_count;
}

}  // namespace

std::optional<std::vector<Expression>> find_required_sites(const LogicalPlan& plan,
                                                           const LogicalNode& root,
                                                           const logical::Scan* first_scan,
                                                           const ColumnSet& free_columns) {
  ColocationCheck check(plan, first_scan, free_columns);
  if (!check.check_node(root, {}) || is_better_joined_at_home(plan, root)) return std::nullopt;
  return check.take_sites();
}

}  // namespace interlock::sql
