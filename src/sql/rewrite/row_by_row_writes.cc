#include "sql/rewrite/row_by_row_writes.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "sql/rewrite/effects.h"

namespace interlock::sql {
namespace {

using logical::WriteMode;

// True if the outcome of `inner`, a node of a routine, depends on the rows that `write` has stored.
bool depends_on_write(const LogicalPlan& plan, const LogicalNode& inner, const LogicalNode& write) {
  const Table& table = *find_written_table(write)->table;
  if (const auto* scan = inner.get_if<logical::Scan>()) return scan->table->id == table.id;
  const TableColumns* target = find_written_table(inner);
  if (target == nullptr) return false;
  const auto changes_columns = [](const LogicalNode& node, const auto& columns) {
    return node.get_if<logical::Insert>() != nullptr || may_remove_values(node, columns);
  };
  const auto shares_foreign_key = [&](const LogicalNode& child, const LogicalNode& parent) {
    return std::ranges::any_of(
        find_written_table(child)->table->foreign_keys, [&](const ForeignKey& key) {
          return key.parent_id == find_written_table(parent)->table->id &&
                 changes_columns(child, key.columns) && changes_columns(parent, key.parent_columns);
        });
  };
  return target->table->id == table.id || shares_foreign_key(inner, write) ||
         (may_remove_values(inner, target->table->referenced_columns) &&
          shares_foreign_key(write, inner)) ||
         find_action_tables(plan, inner).contains(table.id);
}

// Chooses the mode of one write.
class ModeSelector {
 public:
  ModeSelector(LogicalPlan& plan, LogicalNode& write) : plan_(plan), write_(write) {}

  void set_mode(LogicalNode& statement) {
    auto* insert = write_.get_if<logical::Insert>();
    if (insert != nullptr && write_.inputs.empty() && insert->templates.size() == 1) return;
    WriteMode mode = WriteMode::batch;
    const auto visit_input = [&](LogicalNode& node) {
      if (node.get_if<logical::Sort>() != nullptr) sort_before_conditions(node);
      if (!has_dependent_call(node)) return;
      mode = WriteMode::row_by_row;
      if (node.get_if<logical::Filter>() != nullptr) isolate_conditions(node);
    };
    visit_statement_nodes(write_, visit_input);
    visit_statement_nodes(statement, [&](LogicalNode& node) {
      const auto* with = node.get_if<logical::With>();
      if (with != nullptr && !with->is_eager) visit_statement_nodes(node.inputs[0], visit_input);
    });
    visit_statement_nodes(statement, [&](LogicalNode& node) {
      if (node.get_if<logical::Project>() == nullptr || !is_returning(node)) return;
      LogicalNode outputs{node.operation};
      if (has_dependent_call(outputs) || find_effects(plan_, outputs).reads_sequence_state ||
          depends_on_routine_write(outputs, write_) || depends_on_routine_write(write_, outputs)) {
        mode = WriteMode::streaming;
      }
    });
    if (insert != nullptr) {
      insert->mode = mode;
      return;
    }
    auto& modify = *write_.get_if<logical::Modify>();
    modify.verifies_rows = has_routine_write(statement, *modify.table);
    modify.mode = modify.verifies_rows ? std::max(mode, WriteMode::row_by_row) : mode;
    if (modify.mode == WriteMode::batch) return;
    LogicalNode& input = write_.inputs.front();
    input = make_filter(std::move(input), std::exchange(modify.conditions, {}));
  }

 private:
  bool is_returning(const LogicalNode& node) const {
    return &node == &write_ || ((node.get_if<logical::Project>() != nullptr ||
                                 node.get_if<logical::AfterTriggers>() != nullptr) &&
                                is_returning(node.inputs.front()));
  }

  // True if `tree` calls a VOLATILE routine that depends on the write.
  bool contains_dependent_call(LogicalNode& tree) { return contains_dependent_call(tree, write_); }

  bool contains_dependent_call(LogicalNode& tree, const LogicalNode& write) {
    bool is_found = false;
    visit_tree_and_subqueries(plan_, tree, [&](LogicalNode& node) {
      const auto* call = node.get_if<logical::Call>();
      if (is_found || call == nullptr || !call->is_volatile) return;
      visit_tree_and_subqueries(plan_, node, [&](const LogicalNode& inner) {
        is_found = is_found || depends_on_write(plan_, inner, write);
      });
    });
    return is_found;
  }

  // True if a VOLATILE routine of `reader` depends on a write in `writer`. So the calls of the two
  // must alternate.
  bool depends_on_routine_write(LogicalNode& reader, LogicalNode& writer) {
    bool is_found = false;
    visit_tree_and_subqueries(plan_, writer, [&](const LogicalNode& node) {
      is_found = is_found || (&node != &write_ && find_written_table(node) != nullptr &&
                              contains_dependent_call(reader, node));
    });
    return is_found;
  }

  // True if `node` itself makes a call that depends on the write after it has produced a row.
  bool has_dependent_call(LogicalNode& node) {
    const auto* values = node.get_if<logical::Values>();
    if (node.get_if<logical::Append>() != nullptr ||
        (values != nullptr && values->rows.size() > 1) ||
        (&node == &write_ && node.inputs.empty())) {
      return contains_dependent_call(node);
    }
    bool is_found = node.get_if<logical::Join>() != nullptr &&
                    contains_dependent_call(node.inputs[1]) &&
                    !find_free_columns(node.inputs[1]).empty();
    visit_subquery_expressions(node, [&](const Expression& expression) {
      is_found = is_found ||
                 (expression.value.is_true() && use_subquery(expression, [&](LogicalNode& use) {
                    return contains_dependent_call(use);
                  }));
    });
    return is_found;
  }

  // Calls `function` with a temporary node that only evaluates the subquery of `expression`.
  static bool use_subquery(const Expression& expression,
                           absl::FunctionRef<bool(LogicalNode&)> function) {
    LogicalNode use{logical::Filter{{{.kind = expression.kind, .index = expression.index}}}};
    return function(use);
  }

  bool has_routine_write(LogicalNode& statement, const Table& table) {
    const auto writes_table = [&](LogicalNode& node) {
      return find_effects(plan_, node).write_counts.contains(table.id);
    };
    bool is_found = false;
    visit_statement_nodes(statement, [&](LogicalNode& node) {
      is_found = is_found || (node.get_if<logical::Call>() != nullptr && writes_table(node));
      visit_subquery_expressions(node, [&](const Expression& expression) {
        is_found = is_found || use_subquery(expression, writes_table);
      });
    });
    return is_found;
  }

  // A BEFORE trigger makes a joined write sort its rows, to remove duplicates. If `node` is that
  // Sort, it must not test the conditions that depend on the write for all rows first.
  void sort_before_conditions(LogicalNode& node) {
    const std::vector<SortKey>& keys = node.get_if<logical::Sort>()->keys;
    if (keys.empty() || !find_written_table(write_)->contains(keys.front().column) ||
        node.inputs[0].get_if<logical::Filter>() == nullptr ||
        !has_dependent_call(node.inputs[0])) {
      return;
    }
    LogicalNode filter = std::move(node.inputs[0]);
    isolate_conditions(filter);
    filter.inputs[0].operation = std::move(node.operation);  // Replaces the Limit.
    node = std::move(filter);
  }

  // Puts a Limit, which no condition passes, below the conditions of the Filter `node` that depend
  // on the write. Inside a join they would be tested for many rows before the first is written.
  void isolate_conditions(LogicalNode& node) {
    Conditions& dependent = node.get_if<logical::Filter>()->conditions;
    Conditions others;
    for (Expression& condition : std::exchange(dependent, {})) {
      LogicalNode use{logical::Filter{{condition}}};
      (has_dependent_call(use) ? dependent : others).push_back(std::move(condition));
    }
    LogicalNode& input = node.inputs.front();
    input = make_logical_node(logical::Limit{}, make_filter(std::move(input), std::move(others)));
    // WHERE id = f() tests every row, and must not take a round for each.
    visit_subquery_expressions(node, [&](const Expression& expression) {
      LogicalNode& query = plan_.subqueries[expression.index].query;
      auto* call = query.get_if<logical::Call>();
      if (call == nullptr) return;
      const Effects effects = find_effects(plan_, query);
      call->is_cacheable = !effects.is_volatile() && !effects.reads_settings;
    });
  }

  LogicalPlan& plan_;
  LogicalNode& write_;
};

void set_write_modes(LogicalPlan& plan, LogicalNode& statement) {
  visit_statement_nodes(statement, [&](LogicalNode& node) {
    if (find_written_table(node) != nullptr) ModeSelector(plan, node).set_mode(statement);
  });
}

void rewrite_tree(LogicalPlan& plan, LogicalNode& tree) {
  set_write_modes(plan, tree);
  visit_tree(tree, [&](LogicalNode& node) {
    if (node.get_if<logical::Call>() == nullptr) return;
    for (LogicalNode& statement : node.inputs) set_write_modes(plan, statement);
  });
}

}  // namespace

void write_row_by_row(LogicalPlan& plan) {
  for (Subquery& subquery : plan.subqueries) rewrite_tree(plan, subquery.query);
  rewrite_tree(plan, plan.root);
}

}  // namespace interlock::sql
