#include "sql/execute/update_plan.h"

#include <algorithm>
#include <utility>

#include "sql/catalog/pending_change.h"
#include "sql/execute/access_path.h"
#include "sql/execute/changed_rows.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

// An exact set of a table's columns, unlike kv::ColumnMask.
class TableColumnSet {
 public:
  explicit TableColumnSet(const Table& table) : is_member_(table.columns.size()) {}

  // In an upsert, the columns of the proposed row follow the table's. They are never members.
  bool contains(std::uint32_t column) const {
    return column < is_member_.size() && is_member_[column];
  }
  void add_column(std::uint32_t column) {
    if (column < is_member_.size()) is_member_[column] = true;
  }
  // Adds the columns of `expression`, except those of `excluded`.
  void add_columns(const Expression& expression, const TableColumnSet* excluded = nullptr) {
    visit_nodes(expression, [&](const Expression& node) {
      if (node.kind != ExpressionKind::column) return;
      if (excluded == nullptr || !excluded->contains(node.index)) add_column(node.index);
    });
  }

  bool is_used_by(const Expression& expression) const {
    bool is_used = false;
    visit_nodes(expression, [&](const Expression& node) {
      is_used |= node.kind == ExpressionKind::column && contains(node.index);
    });
    return is_used;
  }

  kv::ColumnMask get_mask() const {
    kv::ColumnMask mask;
    for (std::uint32_t column = 0; column < is_member_.size(); ++column) {
      if (is_member_[column]) mask |= kv::ColumnMask::from_column(column);
    }
    return mask;
  }

 private:
  std::vector<bool> is_member_;
};

// Completes `update`. `reads` has the columns that indexes and RETURNING need. Returns false if the
// statement needs the old value of a column that it changes, and so excludes its like anyway.
bool plan_reserving_update(const ProgramDefinition& definition,
                           const std::vector<CheckedCondition>& checks,
                           const TableColumnSet& assigned, TableColumnSet reads,
                           ReservingUpdate& update) {
  ReservationRule& rule = update.rule;
  const auto mentions_counter = [&](const Expression& node) { return rule.mentions_counter(node); };
  if (!rule.has_counters() || std::ranges::any_of(definition.outputs, mentions_counter))
    return false;
  for (const Assignment& assignment : definition.assignments) {
    const bool is_counter = rule.is_counter(assignment.column);
    (is_counter ? update.access.adds : update.access.assigns) |=
        kv::ColumnMask::from_column(assignment.column);
    if (!is_counter) reads.add_columns(update.assignments.emplace_back(assignment).value);
  }
  for (const CheckedCondition& check : checks) {
    if (!mentions_counter(check.condition)) {
      reads.add_columns(update.checks.emplace_back(check).condition, &assigned);
    } else if (!rule.add_condition(check.condition, /*is_check=*/true)) {
      return false;
    }
  }
  if (definition.filter) {
    // After a refusal the filter is evaluated again.
    if (is_volatile(*definition.filter)) return false;
    for (const Expression* conjunct : split_conjuncts(*definition.filter)) {
      if (!mentions_counter(*conjunct)) {
        reads.add_columns(update.conditions.emplace_back(*conjunct));
      } else if (!rule.add_condition(*conjunct, /*is_check=*/false)) {
        return false;
      }
    }
  }
  rule.visit_factors([&](const Expression& factor) { reads.add_columns(factor); });
  update.access.reads = reads.get_mask() | kv::ColumnMask::existence;
  return std::ranges::none_of(definition.assignments, [&](const Assignment& assignment) {
    return reads.contains(assignment.column);
  });
}

}  // namespace

UpdatePlan::UpdatePlan(const Table& table, const ProgramDefinition& definition) {
  TableColumnSet assigned(table);
  for (const Assignment& assignment : definition.assignments)
    assigned.add_column(assignment.column);
  for (std::uint32_t column = 0; column < table.columns.size(); ++column) {
    const std::optional<Expression>& value = table.columns[column].generated_value;
    if (!value || !(assigned.contains(column) || assigned.is_used_by(*value))) continue;
    generated_columns.push_back({column, *value});
    assigned.add_column(column);
  }
  for (std::size_t position = 0; position < table.checks.size(); ++position) {
    for (const Expression* conjunct : split_conjuncts(table.checks[position].condition)) {
      if (assigned.is_used_by(*conjunct) || uses_environment(*conjunct) ||
          table.checks[position].is_not_valid) {
        checks.push_back({position, *conjunct});
      }
    }
  }
  // A row whose key changes may pass from the rows that a job has yet to validate to the others.
  const bool may_change_key =
      std::ranges::any_of(table.get_primary_key().columns,
                          [&](std::uint32_t column) { return assigned.contains(column); });
  for (std::size_t index = 0; table.pending && index < table.pending->checks.size(); ++index) {
    const Expression& condition = table.pending->checks[index].check.condition;
    for (const Expression* conjunct : split_conjuncts(condition)) {
      if (may_change_key || assigned.is_used_by(*conjunct))
        checks.push_back({table.checks.size() + index, *conjunct});
    }
  }
  TableColumnSet reads(table);
  for (const Index& index : table.indexes) {
    const std::vector<std::uint32_t> columns = index.list_used_columns();
    changes_index.push_back(std::ranges::any_of(
        columns, [&](std::uint32_t column) { return assigned.contains(column); }));
    if (!changes_index.back()) continue;
    for (const std::uint32_t column : columns) reads.add_column(column);
  }
  // The other copies get whole rows, as if the key had changed.
  if (table.is_replicated) changes_index.front() = true;
  const ShadowTable* shadow = find_shadow_table(table, /*moves_rows=*/false);
  if (shadow != nullptr && std::ranges::any_of(shadow->input_columns, [&](std::uint32_t column) {
        return assigned.contains(column);
      })) {
    changes_index.front() = true;
  }
  if (changes_index.front()) {
    access = kv::Access::exclusive;
    return;
  }
  // RETURNING and constraints see the new row, whose assigned columns need no read.
  for (const Expression& output : definition.outputs) reads.add_columns(output, &assigned);
  for (const Assignment& generated : generated_columns)
    reads.add_columns(generated.value, &assigned);
  const ChangeReporter reporter(table, definition);
  for (std::uint32_t column = 0; column < table.columns.size(); ++column) {
    if (reporter.reports_column(column)) reads.add_column(column);
  }

  reserving = ReservingUpdate{ReservationRule(table, definition.assignments)};
  // In a wide table, columns that share a bit can make the access conflict with itself.
  if (!generated_columns.empty() || definition.reports_whole_rows ||
      !plan_reserving_update(definition, checks, assigned, reads, *reserving) ||
      reserving->access.conflicts_with_own_reservation()) {
    reserving.reset();
  }
  // It locks the copy before it reserves, so it must already exclude the row's chunk then.
  if (reserving && shadow != nullptr) reserving->access.reads |= kv::ColumnMask::row_lock;
  is_pure_reservation_ = reserving &&
                         reserving->access.omit_reservation() == kv::Access::existence &&
                         reserving->conditions.empty() && reserving->checks.empty() &&
                         definition.outputs.empty() && shadow == nullptr;

  for (const CheckedCondition& check : checks) reads.add_columns(check.condition, &assigned);
  for (const Assignment& assignment : definition.assignments) reads.add_columns(assignment.value);
  if (definition.filter) reads.add_columns(*definition.filter);
  access = {reads.get_mask() | kv::ColumnMask::existence, assigned.get_mask()};
}

// Statements that exclude each other on a row queue at its entry. One that waited for the row
// instead would block the holder's later change of the entry.
kv::Access UpdatePlan::get_index_access(const kv::Access& row_access) const {
  if (std::ranges::count(changes_index, true) != 0) return kv::Access::exclusive;
  return row_access.conflicts_with(row_access) ? kv::Access::for_update : kv::Access::existence;
}

kv::Access estimate_update_access(const logical::Modify& modify) {
  if (modify.assignments.empty()) return kv::Access::exclusive;
  ProgramDefinition definition{.kind = ProgramKind::update, .assignments = modify.assignments};
  if (!modify.conditions.empty()) definition.filter = make_and(modify.conditions);
  visit_expressions(definition, [&](Expression& expression) {
    rewrite_nodes(expression, [](Expression& node) {
      if (node.kind == ExpressionKind::subquery) node.kind = ExpressionKind::parameter;
    });
    localize_columns(expression, modify);
  });
  return UpdatePlan(*modify.table, definition).get_initial_access();
}

}  // namespace interlock::sql
