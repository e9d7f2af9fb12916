#include "sql/rewrite/statement_visibility.h"

#include <algorithm>

#include "sql/expression/expression_builder.h"
#include "sql/rewrite/effects.h"

namespace interlock::sql {
namespace {

bool is_volatile_call(const LogicalNode& node) {
  const auto* call = node.get_if<logical::Call>();
  return call != nullptr && call->is_volatile;
}

// Returns the client's statement, and those of the volatile routines, the inner ones first.
std::vector<LogicalNode*> list_statements(LogicalPlan& plan) {
  std::vector<LogicalNode*> statements = {&plan.root};
  visit_tree_and_subqueries(plan, plan.root, [&](LogicalNode& node) {
    if (!is_volatile_call(node)) return;
    for (LogicalNode& statement : node.inputs) statements.push_back(&statement);
  });
  std::ranges::reverse(statements);
  return statements;
}

// Returns the writes that may precede a read below `node`, given those that may precede `node`. A
// write in WriteMode::batch follows all of its own input.
WriteCounts exclude_own_write(const LogicalNode& node, WriteCounts writes) {
  const TableColumns* target = find_written_table(node);
  if (target != nullptr && get_write_mode(node) == logical::WriteMode::batch) {
    const auto entry = writes.find(target->table->id);
    if (entry != writes.end() && --entry->second == 0) writes.erase(entry);
  }
  return writes;
}

bool reads_written_table(const Effects& effects, const WriteCounts& writes) {
  return std::ranges::any_of(effects.read_tables,
                             [&](std::uint64_t table_id) { return writes.contains(table_id); });
}

// `changes_settings` is true if the statement may call set_config() between two evaluations.
void update_flags(LogicalPlan& plan, LogicalNode& node, const WriteCounts& outer_writes,
                  bool changes_settings) {
  const WriteCounts writes = exclude_own_write(node, outer_writes);
  const auto update_node = [&](LogicalNode& inner) {
    update_flags(plan, inner, writes, changes_settings);
  };
  visit_subquery_expressions(node, [&](Expression& expression) {
    Subquery& subquery = plan.subqueries[expression.index];
    update_node(subquery.query);
    visit_result(subquery, update_node);
    if (!expression.value.is_true() && !(changes_settings && subquery.is_call)) return;
    LogicalNode use{logical::Filter{{expression}}};
    use.get_if<logical::Filter>()->conditions.front().arguments.clear();
    const Effects effects = find_effects(plan, use);
    if (changes_settings && effects.reads_settings) {
      expression.value = Value(true);
    } else if (expression.value.is_true()) {
      expression.value = Value(effects.is_volatile() || reads_written_table(effects, writes));
    }
  });
  if (!is_volatile_call(node)) std::ranges::for_each(node.inputs, update_node);
}

// True if `node` reads all of the Scan of `target` before it produces a row.
bool precedes_first_row(const TableColumns& target, const LogicalNode& node) {
  if (node.inputs.empty() || node.get_if<logical::Unique>() != nullptr)
    return get_output_set(node).contains(target.first_column);  // A Unique follows a Sort.
  return precedes_first_row(target, node.inputs.front());
}

// Replaces reads with references to With nodes, which it puts above the statement. A reference has
// the ids of the tree that it replaces, so the nodes above it stay as they are.
class ReadHoister {
 public:
  explicit ReadHoister(LogicalPlan& plan) : plan_(plan) {}

  void hoist_reads(LogicalNode& statement) {
    const WriteCounts writes = find_effects(plan_, statement).write_counts;
    if (writes.empty()) return;
    visit_statement_nodes(statement, [&](const LogicalNode& node) {
      if (const TableColumns* target = find_written_table(node)) ++own_writes_[target->table->id];
    });
    visit_node(statement, writes);
    for (; !hoisted_.empty(); hoisted_.pop_back()) {
      hoisted_.back().inputs.push_back(std::move(statement));
      statement = std::move(hoisted_.back());
    }
  }

 private:
  void visit_node(LogicalNode& node, const WriteCounts& outer_writes) {
    const WriteCounts writes = exclude_own_write(node, outer_writes);
    if (!reads_written_table(find_effects(plan_, node), writes)) return;
    if (can_run_first(node)) return hoist_tree(node);
    if (node.get_if<logical::Modify>() != nullptr) add_target(node);
    const auto* call = node.get_if<logical::Call>();
    for (std::size_t index = 0; call != nullptr && index < call->arguments.size(); ++index) {
      inner_parameters_.insert(call->arguments[index].id);
    }
    if (call != nullptr && call->procedure) {
      inner_parameters_.insert(call->procedure->variables.begin(),
                               call->procedure->variables.end());
    }
    visit_subquery_expressions(node, [&](const Expression& expression) {
      if (!visited_subqueries_.insert(expression.index).second) return;
      Subquery& subquery = plan_.subqueries[expression.index];
      inner_parameters_.insert(subquery.inputs.begin(), subquery.inputs.end());
      visit_node(subquery.query, writes);
      visit_result(subquery, [&](LogicalNode& result) { visit_node(result, writes); });
    });
    if (is_volatile_call(node)) return;
    const bool is_filter = node.get_if<logical::Filter>() != nullptr && !node.inputs.empty();
    if (const auto* scan = (is_filter ? node.inputs.front() : node).get_if<logical::Scan>()) {
      const auto entry = writes.find(scan->table->id);
      const int later_write_count = leading_targets_.contains(scan->first_column) ? 1 : 0;
      if (entry != writes.end() && entry->second > later_write_count) hoist_scan(node, *scan);
      return;
    }
    for (LogicalNode& input : node.inputs) visit_node(input, writes);
  }

  void add_target(const LogicalNode& write) {
    const auto& modify = *write.get_if<logical::Modify>();
    if (modify.mode == logical::WriteMode::batch || own_writes_[modify.table->id] > 1)
      targets_.insert(modify.first_column);
    if (modify.verifies_rows) verified_targets_.insert(modify.first_column);
    if (modify.mode != logical::WriteMode::batch && precedes_first_row(modify, write))
      leading_targets_.insert(modify.first_column);
  }

  bool can_run_first(LogicalNode& node) {
    if (node.inputs.empty() && node.get_if<logical::Scan>() == nullptr) return false;
    bool is_pinned = false;
    visit_tree_and_subqueries(plan_, node, [&](const LogicalNode& member) {
      const auto* scan = member.get_if<logical::Scan>();
      is_pinned |=
          is_volatile_call(member) || (scan != nullptr && targets_.contains(scan->first_column));
    });
    const Effects effects = find_effects(plan_, node);
    return !is_pinned && !effects.is_volatile() && effects.referenced_common_tables.empty() &&
           std::ranges::none_of(effects.parameters,
                                [&](ColumnId id) { return inner_parameters_.contains(id); }) &&
           find_free_columns(node).empty();
  }

  void hoist_tree(LogicalNode& node) {
    const logical::With with{plan_.allocate_columns(), get_output_columns(node), true};
    LogicalNode reference =
        make_logical_node(logical::TableReference{with.table_index, with.columns});
    hoisted_.push_back(make_logical_node(with, std::exchange(node, std::move(reference))));
  }

  // `node` is `scan`, or a Filter above it.
  void hoist_scan(LogicalNode& node, logical::Scan scan) {
    const logical::Scan original = scan;
    const bool is_target = targets_.contains(scan.first_column);
    const bool keeps_scan = is_target && !verified_targets_.contains(scan.first_column);
    if (keeps_scan) scan.first_column = plan_.allocate_columns(scan.table->columns.size());
    Conditions is_unchanged;
    for (std::uint32_t position = 0; position < scan.table->columns.size(); ++position) {
      const Type type = scan.table->columns[position].type;
      const Expression column = make_column(original.first_column + position, type);
      const Expression copy = make_column(scan.first_column + position, type);
      const bool is_key = scan.table->columns[position].is_not_null &&
                          std::ranges::count(scan.table->get_primary_key().columns, position) != 0;
      is_unchanged.push_back({.kind = is_key ? ExpressionKind::equal : ExpressionKind::is_distinct,
                              .type = TypeId::boolean,
                              .arguments = {column, copy}});
      if (!is_key) is_unchanged.back() = make_not(std::move(is_unchanged.back()));
    }
    Conditions independent;
    Conditions dependent;
    if (const auto* filter = node.get_if<logical::Filter>()) {
      for (const Expression& condition : filter->conditions) {
        Expression copy = condition;
        move_columns(copy, original, scan.first_column);
        LogicalNode candidate = make_filter(make_logical_node(scan), {copy});
        if (can_run_first(candidate)) {
          independent.push_back(std::move(copy));
        } else {
          dependent.push_back(condition);
        }
      }
    }
    LogicalNode rows = make_filter(make_logical_node(scan), std::move(independent));
    hoist_tree(rows);
    // An UPDATE or DELETE needs its own Scan. It skips the rows that the statement has written.
    node = keeps_scan ? make_join(logical::JoinKind::semi, std::move(node), std::move(rows),
                                  std::move(is_unchanged))
                      : make_filter(std::move(rows), std::move(dependent));
    if (is_target && own_writes_[scan.table->id] > 1)
      node = make_logical_node(logical::UnwrittenRows{{original.table, original.first_column}},
                               std::move(node));
  }

  LogicalPlan& plan_;
  std::vector<LogicalNode> hoisted_;  // They lack their second input.
  ColumnSet inner_parameters_;        // Those that have no value at the start of the statement.
  // The first column of each Modify that keeps its Scan. Any other takes its rows as they were at
  // the start of the statement, so that it can tell whether a routine has changed them.
  ColumnSet targets_;
  ColumnSet leading_targets_;   // Of the row-by-row writes that follow all of their own Scan.
  ColumnSet verified_targets_;  // These keep no Scan even if they are in `targets_`.
  WriteCounts own_writes_;      // Without those of routines.
  absl::flat_hash_set<std::uint32_t> visited_subqueries_;
};

}  // namespace

void infer_volatility(LogicalPlan& plan) {
  if (plan.subqueries.empty()) return;
  for (LogicalNode* statement : list_statements(plan)) {
    const Effects effects = find_effects(plan, *statement);
    update_flags(plan, *statement, effects.write_counts, effects.changes_settings);
  }
}

void hoist_reads_before_writes(LogicalPlan& plan) {
  for (LogicalNode* statement : list_statements(plan)) ReadHoister(plan).hoist_reads(*statement);
}

}  // namespace interlock::sql
