#include "sql/rewrite/row_by_row_writes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/stack_guard.h"
#include "sql/expression/builtin_function.h"
#include "sql/rewrite/effects.h"

namespace interlock::sql {
namespace {

using logical::WriteMode;

bool may_write(const LogicalNode& node) {
  return find_written_table(node) != nullptr || is_late_call(node);
}

// True if the outcome of `inner`, a node of a routine, depends on the rows that `write` has stored.
bool depends_on_write(const LogicalPlan& plan, const LogicalNode& inner, const LogicalNode& write) {
  if (is_late_call(inner) || is_late_call(write))
    return is_late_call(inner) || inner.get_if<logical::Scan>() != nullptr ||
           find_written_table(inner) != nullptr;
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

// True if both are INSERTs into one table that store the same rows, or fail, in either order.
bool are_commuting_inserts(const LogicalNode& first, const LogicalNode& second) {
  const auto* left = first.get_if<logical::Insert>();
  const auto* right = second.get_if<logical::Insert>();
  return left != nullptr && right != nullptr && left->table->id == right->table->id &&
         left->conflict_action == ConflictAction::fail &&
         right->conflict_action == ConflictAction::fail &&
         std::ranges::count(left->table->foreign_keys, left->table->id, &ForeignKey::parent_id) ==
             0;
}

// True if `statement` only adds to exact numbers, by amounts and in rows that do not depend on
// them, and returns nothing. Such statements leave the same rows in any order.
bool is_blind_increment(const LogicalNode& statement) {
  const TableColumns* target = find_written_table(statement);
  if (target == nullptr) return false;
  const auto* insert = statement.get_if<logical::Insert>();
  const std::vector<Assignment>& assignments =
      insert != nullptr ? insert->assignments : statement.get_if<logical::Modify>()->assignments;
  ColumnSet counters;
  for (const Assignment& assignment : assignments) {
    const Expression* sum = &assignment.value;
    if (sum->kind == ExpressionKind::cast) sum = sum->arguments.data();
    const ColumnId counter = target->first_column + assignment.column;
    if (sum->kind != ExpressionKind::call || sum->arguments.size() != 2 ||
        (sum->function->name != "+" && sum->function->name != "-") ||
        !(sum->type.is_integer() || sum->type.id == TypeId::numeric) ||
        sum->arguments[0].kind != ExpressionKind::column || sum->arguments[0].index != counter) {
      return false;
    }
    counters.insert(counter);
  }
  std::size_t use_count = 0;
  bool has_other_read = false;
  visit_tree(statement, [&](const LogicalNode& node) {
    const auto* scan = node.get_if<logical::Scan>();
    has_other_read |= scan != nullptr && scan->first_column != target->first_column;
    visit_expressions(node, [&](const Expression& root) {
      has_other_read |= has_subquery(root);
      visit_nodes(root, [&](const Expression& part) {
        if (part.kind == ExpressionKind::column && counters.contains(part.index)) ++use_count;
      });
    });
  });
  return !counters.empty() && use_count == counters.size() && !has_other_read;
}

bool has_exception_handler(const LogicalNode& node) {
  const auto* call = node.get_if<logical::Call>();
  if (call == nullptr || !call->procedure) return false;
  bool is_found = false;
  procedure::visit_steps(call->procedure->block, [&](const procedure::Step& step) {
    is_found |= step.kind == procedure::StepKind::block && !step.alternatives.empty();
  });
  return is_found;
}

// Whether a routine's INSERT depends on another one if are_commuting_inserts(). Their order shows
// only in the values of sequences, which does not justify WriteMode::streaming and its rounds.
enum class InsertOrder : std::uint8_t { kept, ignored };

bool inserts_single_row(const LogicalNode& write) {
  const auto* insert = write.get_if<logical::Insert>();
  return insert != nullptr && write.inputs.empty() && insert->templates.size() == 1;
}

// Calls `function` with a temporary node that only evaluates the subquery of `expression`.
bool use_subquery(const Expression& expression, absl::FunctionRef<bool(LogicalNode&)> function) {
  LogicalNode use{logical::Filter{{{.kind = expression.kind, .index = expression.index}}}};
  return function(use);
}

// Visits `node` if it is a call, and its own subqueries.
void visit_own_calls(LogicalNode& node, absl::FunctionRef<void(LogicalNode&)> visitor) {
  if (node.get_if<logical::Call>() != nullptr) visitor(node);
  visit_subquery_expressions(node, [&](const Expression& expression) {
    use_subquery(expression, [&](LogicalNode& use) {
      visitor(use);
      return true;
    });
  });
}

// Visits the calls and subqueries of `statement`, without its AFTER triggers.
void visit_calls(LogicalNode& statement, absl::FunctionRef<void(LogicalNode&)> visitor) {
  visit_statement_nodes(statement, [&](LogicalNode& node) { visit_own_calls(node, visitor); });
}

// The reads and writes that the VOLATILE routines of some calls make.
class RoutineAccesses {
 public:
  explicit RoutineAccesses(LogicalPlan& plan) : plan_(plan) {}

  void add_call(LogicalNode& call) {
    visit_tree_and_subqueries(plan_, call, [&](LogicalNode& node) {
      const auto* routine = node.get_if<logical::Call>();
      if (routine == nullptr || !routine->is_volatile) return;
      visit_tree_and_subqueries(plan_, node, [&](const LogicalNode& inner) { add_node(inner); });
    });
  }

  // True if the outcome of one of these depends on a write of `others`. Inserts and increments that
  // commute do not, which saves the rounds of triggers that share an audit table or a counter.
  bool depends_on(const RoutineAccesses& others) const {
    return std::ranges::any_of(others.accesses_, [&](const LogicalNode* write) {
      return may_write(*write) && std::ranges::any_of(accesses_, [&](const LogicalNode* access) {
               const bool commutes =
                   are_commuting_inserts(*access, *write) ||
                   (increments_.contains(access) && others.increments_.contains(write));
               return (!commutes || has_handler_) && depends_on_write(plan_, *access, *write);
             });
    });
  }

 private:
  void add_node(const LogicalNode& node) {
    has_handler_ = has_handler_ || has_exception_handler(node);
    if (node.get_if<logical::Scan>() != nullptr || may_write(node)) accesses_.insert(&node);
    if (node.get_if<logical::Call>() == nullptr) return;
    for (const LogicalNode& statement : node.inputs) {
      if (is_blind_increment(statement))
        visit_tree(statement, [&](const LogicalNode& member) { increments_.insert(&member); });
    }
  }

  LogicalPlan& plan_;
  absl::flat_hash_set<const LogicalNode*> accesses_;
  absl::flat_hash_set<const LogicalNode*> increments_;  // The nodes of is_blind_increment().
  bool has_handler_ = false;                            // It can observe a violated constraint.
};

// Chooses the mode of one write.
class ModeSelector {
 public:
  ModeSelector(LogicalPlan& plan, LogicalNode& write, InsertOrder insert_order = InsertOrder::kept)
      : plan_(plan), write_(write), insert_order_(insert_order) {}

  // `mode` is the least that the write gets.
  void set_mode(LogicalNode& statement, WriteMode mode) {
    if (inserts_single_row(write_)) return;
    auto* insert = write_.get_if<logical::Insert>();
    const auto visit_input = [&](LogicalNode& node) {
      if (node.get_if<logical::Sort>() != nullptr) sort_before_conditions(node);
      if (!has_dependent_call(node)) return;
      mode = std::max(mode, WriteMode::row_by_row);
      if (node.get_if<logical::Filter>() != nullptr) isolate_conditions(node);
    };
    visit_statement_nodes(write_, visit_input);
    visit_statement_nodes(statement, [&](LogicalNode& node) {
      auto* with = node.get_if<logical::With>();
      if (with == nullptr || with->is_eager) return;
      visit_statement_nodes(node.inputs[0], [&](LogicalNode& member) {
        with->is_incremental |= has_dependent_call(member);
        visit_input(member);
      });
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
    if (modify.verifies_rows) log_routine_writes(statement, *modify.table);
    modify.mode = modify.verifies_rows ? std::max(mode, WriteMode::row_by_row) : mode;
    if (modify.mode == WriteMode::batch) return;
    LogicalNode& input = write_.inputs.front();
    input = make_filter(std::move(input), std::exchange(modify.conditions, {}));
  }

  // True if `node` itself makes a call that depends on the write after it has produced a row.
  bool has_dependent_call(LogicalNode& node) {
    const auto* values = node.get_if<logical::Values>();
    if (node.get_if<logical::Append>() != nullptr || node.get_if<logical::Zip>() != nullptr ||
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

 private:
  bool is_returning(const LogicalNode& node) const {
    return &node == &write_ || ((node.get_if<logical::Project>() != nullptr ||
                                 node.get_if<logical::Triggers>() != nullptr) &&
                                is_returning(node.inputs.front()));
  }

  // True if `tree` calls a VOLATILE routine that depends on the write.
  bool contains_dependent_call(LogicalNode& tree) {
    return contains_dependent_call(tree, write_, insert_order_);
  }

  bool contains_dependent_call(LogicalNode& tree, const LogicalNode& write,
                               InsertOrder insert_order) {
    bool is_found = false;
    visit_tree_and_subqueries(plan_, tree, [&](LogicalNode& node) {
      const auto* call = node.get_if<logical::Call>();
      if (is_found || call == nullptr || !call->is_volatile) return;
      bool has_commuting_insert = false;
      bool has_handler = false;  // It can observe a duplicate key.
      visit_tree_and_subqueries(plan_, node, [&](const LogicalNode& inner) {
        has_handler = has_handler || has_exception_handler(inner);
        if (insert_order == InsertOrder::ignored && are_commuting_inserts(inner, write)) {
          has_commuting_insert = true;
        } else {
          is_found = is_found || depends_on_write(plan_, inner, write);
        }
      });
      is_found = is_found || (has_commuting_insert && has_handler);
    });
    return is_found;
  }

  // True if a VOLATILE routine of `reader` depends on a write in `writer`. So the calls of the two
  // must alternate.
  bool depends_on_routine_write(LogicalNode& reader, LogicalNode& writer) {
    bool is_found = false;
    visit_tree_and_subqueries(plan_, writer, [&](const LogicalNode& node) {
      is_found = is_found || (&node != &write_ && may_write(node) &&
                              contains_dependent_call(reader, node, InsertOrder::ignored));
    });
    return is_found;
  }

  bool has_routine_write(LogicalNode& statement, const Table& table) {
    bool is_found = false;
    visit_calls(statement, [&](LogicalNode& call) {
      is_found = is_found || find_effects(plan_, call).write_counts.contains(table.id);
    });
    return is_found;
  }

  // Sets `logs_keys` for the routines' writes that may leave a row of `table` as it was.
  void log_routine_writes(LogicalNode& statement, const Table& table) {
    std::vector<logical::Insert*> inserts;
    bool may_remove_row = false;
    visit_calls(statement, [&](LogicalNode& call) {
      visit_tree_and_subqueries(plan_, call, [&](LogicalNode& node) {
        const TableColumns* target = find_written_table(node);
        if (target == nullptr || target->table->id != table.id) return;
        may_remove_row |= may_remove_values(node, table.get_primary_key().columns);
        if (auto* modify = node.get_if<logical::Modify>()) {
          modify->logs_keys = !modify->assignments.empty();
        } else {
          inserts.push_back(node.get_if<logical::Insert>());
        }
      });
    });
    for (logical::Insert* insert : inserts)
      insert->logs_keys |= may_remove_row || !insert->assignments.empty();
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
  InsertOrder insert_order_;
};

// Finds the writing WITH queries whose rows must be written one at a time, as they are read: a
// routine runs between two of them, and depends on that write, on the one that reads them, or on
// another such routine.
class InterleavingFinder {
 public:
  InterleavingFinder(LogicalPlan& plan, LogicalNode& statement) : plan_(plan) {
    std::vector<std::pair<LogicalNode*, LogicalNode*>> sources;  // A With, and its write.
    visit_statement_nodes(statement, [&](LogicalNode& node) {
      const auto* with = node.get_if<logical::With>();
      if (with == nullptr) return;
      tables_[with->table_index] = &node;
      visit_statement_nodes(node.inputs[0], [&](LogicalNode& write) {
        if (find_written_table(write) != nullptr && !inserts_single_row(write))
          sources.emplace_back(&node, &write);
      });
    });
    for (const auto& [with, write] : sources) find_readers(*with, *write);
  }

  WriteMode get_min_mode(const LogicalNode& write) const {
    const auto entry = min_modes_.find(&write);
    return entry != min_modes_.end() ? entry->second : WriteMode::batch;
  }

 private:
  void find_readers(LogicalNode& with, LogicalNode& write) {
    RoutineAccesses source(plan_);
    visit_calls(with.inputs[0], [&](LogicalNode& call) { source.add_call(call); });
    visit_tree_and_subqueries(plan_, with.inputs[1], [&](LogicalNode& node) {
      if (node.inputs.empty() || node.get_if<logical::Call>() != nullptr) return;
      RoutineAccesses reader(plan_);
      const auto add_call = [&](LogicalNode& call) { reader.add_call(call); };
      visit_own_calls(node, add_call);
      if (node.get_if<logical::Join>() != nullptr && !find_free_columns(node.inputs[1]).empty())
        visit_calls(node.inputs[1], add_call);
      bool is_dependent = reader.depends_on(source) || source.depends_on(reader) ||
                          ModeSelector(plan_, write, InsertOrder::ignored).has_dependent_call(node);
      const bool is_write = find_written_table(node) != nullptr;
      if (is_write) {
        visit_statement_nodes(with.inputs[0], [&](LogicalNode& member) {
          is_dependent = is_dependent ||
                         ModeSelector(plan_, node, InsertOrder::ignored).has_dependent_call(member);
        });
      }
      if (!is_dependent) return;
      std::vector<LogicalNode*> path;
      visited_tables_.clear();
      if (!std::ranges::any_of(node.inputs,
                               [&](LogicalNode& input) { return find_path(input, with, path); })) {
        return;
      }
      if (is_write) min_modes_.try_emplace(&node, WriteMode::row_by_row);
      min_modes_[&write] = WriteMode::streaming;
      for (LogicalNode* member : path) {
        if (auto* table = member->get_if<logical::With>()) table->is_incremental = true;
        if (find_written_table(*member) != nullptr) min_modes_[member] = WriteMode::streaming;
      }
    });
  }

  // Returns true if `node` can produce a row before it has read all rows of `source`, a With. Then
  // it adds the writes and With nodes that they pass to `path`.
  bool find_path(LogicalNode& node, LogicalNode& source, std::vector<LogicalNode*>& path) {
    check_stack_depth();
    if (const auto* reference = node.get_if<logical::TableReference>()) {
      const auto table = tables_.find(reference->table_index);
      if (table == tables_.end() || !visited_tables_.insert(table->first).second) return false;
      LogicalNode& with = *table->second;
      if (&with != &source && !find_path(with.inputs[0], source, path)) return false;
      path.push_back(&with);
      return true;
    }
    if (node.get_if<logical::Sort>() != nullptr || node.get_if<logical::Group>() != nullptr ||
        node.get_if<logical::Call>() != nullptr ||
        std::ranges::none_of(node.inputs,
                             [&](LogicalNode& input) { return find_path(input, source, path); })) {
      return false;
    }
    if (find_written_table(node) != nullptr) path.push_back(&node);
    return true;
  }

  LogicalPlan& plan_;
  absl::flat_hash_map<std::uint32_t, LogicalNode*> tables_;  // The With nodes, by table_index.
  absl::flat_hash_set<std::uint32_t> visited_tables_;
  absl::flat_hash_map<const LogicalNode*, WriteMode> min_modes_;
};

void set_write_modes(LogicalPlan& plan, LogicalNode& statement) {
  const InterleavingFinder finder(plan, statement);
  visit_statement_nodes(statement, [&](LogicalNode& node) {
    if (find_written_table(node) != nullptr)
      ModeSelector(plan, node).set_mode(statement, finder.get_min_mode(node));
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
