#include "sql/rewrite/statement_visibility.h"

#include <algorithm>

#include "base/stack_guard.h"
#include "sql/expression/expression_builder.h"
#include "sql/logical/procedure.h"
#include "sql/logical/tree_summary.h"
#include "sql/parse/nodes.h"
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

// Returns the rows of `rows`, the Scan `scan` or a Filter above it, that existed unchanged at the
// start of the statement `statement_index`.
LogicalNode select_unchanged_rows(LogicalPlan& plan, LogicalNode rows, const logical::Scan& scan,
                                  std::uint32_t statement_index) {
  const Table& table = *scan.table;
  logical::Scan earlier = scan;
  earlier.first_column = plan.allocate_columns(table.columns.size());
  earlier.statement_index = statement_index;
  earlier.needs_later_writes = false;
  Conditions is_unchanged;
  for (std::uint32_t position = 0; position < table.columns.size(); ++position) {
    const Type type = table.columns[position].type;
    const bool is_key = table.columns[position].is_not_null &&
                        std::ranges::count(table.get_primary_key().columns, position) != 0;
    is_unchanged.push_back({.kind = is_key ? ExpressionKind::equal : ExpressionKind::is_distinct,
                            .type = TypeId::boolean,
                            .arguments = {make_column(scan.first_column + position, type),
                                          make_column(earlier.first_column + position, type)}});
    if (!is_key) is_unchanged.back() = make_not(std::move(is_unchanged.back()));
  }
  return make_join(logical::JoinKind::semi, std::move(rows), make_logical_node(earlier),
                   std::move(is_unchanged));
}

// Returns the effects of `statement`, without those of the WITH queries that nothing else reads.
// PostgreSQL runs these last. Only `write_counts` and `referenced_common_tables` are complete.
Effects find_main_query_effects(LogicalPlan& plan, LogicalNode& statement) {
  check_stack_depth();
  const auto* with = statement.get_if<logical::With>();
  if (with == nullptr) return find_effects(plan, statement);
  Effects effects = find_main_query_effects(plan, statement.inputs[1]);
  if (!effects.referenced_common_tables.contains(with->table_index)) return effects;
  const Effects added = find_effects(plan, statement.inputs[0]);
  for (const auto& [table_id, count] : added.write_counts) effects.write_counts[table_id] += count;
  effects.referenced_common_tables.insert(added.referenced_common_tables.begin(),
                                          added.referenced_common_tables.end());
  return effects;
}

// Sets the statement_index of the scans of one statement, without those of its VOLATILE routines.
class ScanMarker {
 public:
  ScanMarker(LogicalPlan& plan, std::uint32_t statement_index)
      : plan_(plan), statement_index_(statement_index) {}

  // Returns true if a scan might follow a write of `writer`, which is or contains `statement`.
  bool mark_scans(LogicalNode& statement, LogicalNode& writer, bool is_cursor = false) {
    const WriteCounts writes = find_effects(plan_, writer).write_counts;
    may_have_cursor_ = is_cursor || (writes.empty() && &writer == &plan_.root);
    if (writes.empty() && !may_have_cursor_) return false;
    if (!writes.empty()) main_query_writes_ = find_main_query_effects(plan_, writer).write_counts;
    visit_statement_nodes(statement, [&](const LogicalNode& node) {
      if (const TableColumns* target = find_written_table(node)) ++own_writes_[target->table->id];
    });
    visit_node(statement, writes);
    return reads_after_write_ || is_cursor;
  }

 private:
  // The Scan of a Modify.
  struct Target {
    logical::WriteMode mode{};
    bool verifies_rows = false;
    bool precedes_write = false;  // The write is row by row, but follows all of the Scan.
  };

  void visit_node(LogicalNode& node, const WriteCounts& outer_writes) {
    check_stack_depth();
    const WriteCounts writes = exclude_own_write(node, outer_writes);
    if (const auto* modify = node.get_if<logical::Modify>()) {
      targets_[modify->first_column] = {
          modify->mode, modify->verifies_rows,
          modify->mode != logical::WriteMode::batch && precedes_first_row(*modify, node)};
    }
    if (is_volatile_call(node)) {
      LogicalNode arguments{logical::Project{node.get_if<logical::Call>()->arguments}};
      return visit_subqueries(arguments, writes);
    }
    if (node.get_if<logical::Triggers>() != nullptr) check_triggers(node);
    // Its scans would need this statement's number.
    refuse_if(
        is_late_call(node) && (!writes.empty() || (may_have_cursor_ && statement_index_ != 0)),
        "a STABLE function with EXECUTE that may follow a write of its calling statement");
    visit_subqueries(node, writes);
    const bool is_filter = node.get_if<logical::Filter>() != nullptr && !node.inputs.empty();
    if (auto* scan = (is_filter ? node.inputs.front() : node).get_if<logical::Scan>())
      return mark_scan(node, *scan, writes);
    for (LogicalNode& input : node.inputs) visit_node(input, writes);
  }

  // Refuses the statements in which the triggers of `node` would differ from PostgreSQL's.
  void check_triggers(LogicalNode& node) {
    using enum logical::TriggerSource;
    const std::uint64_t table_id = find_written_table(node.inputs.front())->table->id;
    auto input = node.inputs.begin();
    for (const logical::TriggerCall& call : node.get_if<logical::Triggers>()->calls) {
      ++input;
      if (call.source == written_row || call.source == action_row) continue;
      refuse_if(
          own_writes_[table_id] > 1,
          "a second write of a table beside its statement trigger, or an upsert's AFTER trigger,");
      refuse_if(call.source == before_statement &&
                    (own_writes_.size() > 1 ||
                     find_effects(plan_, *input).write_counts.contains(table_id)),
                "a BEFORE statement trigger that may write its own table, or runs beside a writing "
                "WITH query,");
    }
  }

  void visit_subqueries(LogicalNode& node, const WriteCounts& writes) {
    visit_subquery_expressions(node, [&](const Expression& expression) {
      // Several expressions may refer to it, which follow different writes.
      std::vector<WriteCounts>& visits = subquery_visits_[expression.index];
      if (std::ranges::count(visits, writes) != 0) return;
      visits.push_back(writes);
      Subquery& subquery = plan_.subqueries[expression.index];
      visit_node(subquery.query, writes);
      visit_result(subquery, [&](LogicalNode& result) { visit_node(result, writes); });
    });
  }

  // `node` is `scan`, or a Filter above it.
  void mark_scan(LogicalNode& node, logical::Scan& scan, const WriteCounts& writes) {
    if (may_have_cursor_) {
      scan.statement_index = statement_index_;
      reads_after_write_ |= statement_index_ != 0;  // A cursor takes the number of index 0 itself.
    }
    const auto write_count = writes.find(scan.table->id);
    const auto entry = targets_.find(scan.first_column);
    const Target* target = entry != targets_.end() ? &entry->second : nullptr;
    const int later_write_count = target != nullptr && target->precedes_write ? 1 : 0;
    if (write_count == writes.end() || write_count->second <= later_write_count) return;

    // An UPDATE or DELETE skips the rows that another write of the statement has stored or deleted.
    // One that verifies its rows needs them as they were, to tell whether a routine changed them.
    const bool skips_rows = target != nullptr && own_writes_[scan.table->id] > 1;
    const bool is_batch = target != nullptr && target->mode == logical::WriteMode::batch;
    scan.needs_later_writes = skips_rows && !target->verifies_rows;
    if (!scan.needs_later_writes && !is_batch) scan.statement_index = statement_index_;
    reads_after_write_ |= !is_batch;
    scan.omits_changed_rows = target == nullptr && (scan.is_for_update || scan.is_for_share) &&
                              main_query_writes_.contains(scan.table->id);
    if (!skips_rows) return;
    const logical::Scan original = scan;
    // The keys of a row-by-row write are recorded too late for its own Scan.
    if (original.needs_later_writes && !is_batch)
      node = select_unchanged_rows(plan_, std::move(node), original, statement_index_);
    node = make_logical_node(logical::UnwrittenRows{{original.table, original.first_column}},
                             std::move(node));
  }

  LogicalPlan& plan_;
  std::uint32_t statement_index_;
  bool may_have_cursor_ = false;
  bool reads_after_write_ = false;
  absl::flat_hash_map<ColumnId, Target> targets_;  // By first column.
  WriteCounts main_query_writes_;                  // See find_main_query_effects().
  WriteCounts own_writes_;                         // Without those of routines.
  absl::flat_hash_map<std::uint32_t, std::vector<WriteCounts>> subquery_visits_;
};

// True if the routine `call` could tell that the query of its step `step` is computed whole.
bool shows_row_timing(LogicalPlan& plan, LogicalNode& call, const procedure::Step& step) {
  LogicalNode& query = call.inputs[step.index];
  bool is_write = false;  // As in PostgreSQL, it then runs to its end.
  bool has_limit = false;
  bool has_locked_scan = false;
  visit_statement_nodes(query, [&](const LogicalNode& node) {
    const auto* scan = node.get_if<logical::Scan>();
    is_write |= find_written_table(node) != nullptr;
    has_limit |= node.get_if<logical::Limit>() != nullptr;
    has_locked_scan |= scan != nullptr && (scan->is_for_update || scan->is_for_share);
  });
  if (is_write) return false;
  const TreeSummary summary = summarize_tree(plan, query);
  if (summary.has_side_effects) return true;
  if (summary.has_routine_read &&
      (step.kind == procedure::StepKind::open_cursor || step.is_cursor_loop))
    return true;
  return (summary.has_routine_read || (has_limit && has_locked_scan)) &&
         reads_written_table(find_effects(plan, query), find_effects(plan, call).write_counts);
}

// Sets RoutineStatement::is_lazy_cursor for the Call `node`.
void mark_lazy_cursors(LogicalPlan& plan, LogicalNode& node) {
  auto& call = *node.get_if<logical::Call>();
  if (!call.procedure) return;
  procedure::visit_steps(call.procedure->block, [&](const procedure::Step& step) {
    // RETURN QUERY is a loop that sets the status.
    if (step.kind == procedure::StepKind::open_cursor ||
        (step.kind == procedure::StepKind::query_loop && !step.sets_status))
      call.statements[step.index].is_lazy_cursor = shows_row_timing(plan, node, step);
  });
}

}  // namespace

void infer_volatility(LogicalPlan& plan) {
  if (plan.subqueries.empty()) return;
  for (LogicalNode* statement : list_statements(plan)) {
    const Effects effects = find_effects(plan, *statement);
    update_flags(plan, *statement, effects.write_counts, effects.changes_settings);
  }
}

bool is_incremental_call(const LogicalNode& node) {
  const auto* call = node.get_if<logical::Call>();
  if (call == nullptr || !call->returns_set || !call->returns_rows || call->is_in_from ||
      call->procedure) {
    return false;
  }
  bool has_write = false;
  visit_statement_nodes(node.inputs.back(), [&](const LogicalNode& member) {
    has_write |= find_written_table(member) != nullptr;
  });
  return !has_write;
}

void assign_statement_indexes(LogicalPlan& plan) {
  std::vector<LogicalNode*> calls;
  visit_tree_and_subqueries(plan, plan.root, [&](LogicalNode& node) {
    if (is_volatile_call(node)) calls.push_back(&node);
  });
  std::uint32_t next_index = 1;
  for (LogicalNode* call : calls) {
    mark_lazy_cursors(plan, *call);
    for (std::size_t position = 0; position < call->inputs.size(); ++position) {
      LogicalNode& statement = call->inputs[position];
      const bool is_suspended = &statement == &call->inputs.back() && is_incremental_call(*call) &&
                                summarize_tree(plan, statement).has_side_effects;
      auto& source = call->get_if<logical::Call>()->statements[position];
      if (ScanMarker(plan, next_index)
              .mark_scans(statement, is_suspended ? plan.root : statement, source.is_lazy_cursor))
        source.index = next_index++;
    }
  }
  plan.statement_index_count = next_index;
  plan.reads_after_write = ScanMarker(plan, 0).mark_scans(plan.root, plan.root);
}

}  // namespace interlock::sql
