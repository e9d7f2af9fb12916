#include "sql/plan/target_range.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "sql/logical/node_builder.h"
#include "sql/parse/nodes.h"

namespace interlock::sql {
namespace {

void check_range_table(const Table& table, const TargetRange& range) {
  if (table.id == range.table_id) return;
  throw_error(error_code::undefined_table,
              "the statement's table name has come to mean another table, \"{}\"", table.name);
}

LogicalNode& find_modified_scan(LogicalNode& write, const TargetRange& range) {
  const logical::Modify& modify = *write.get_if<logical::Modify>();
  check_range_table(*modify.table, range);
  LogicalNode* target = nullptr;
  visit_tree(write, [&](LogicalNode& node) {
    const auto* scan = node.get_if<logical::Scan>();
    if (scan != nullptr && scan->first_column == modify.first_column) target = &node;
  });
  return *target;
}

// True if the rows of `node` are the union of its rows for each part of its first input.
bool is_distributive(const LogicalNode& node) {
  if (const auto* join = node.get_if<logical::Join>()) return join->kind != logical::JoinKind::full;
  return node.get_if<logical::Filter>() != nullptr || node.get_if<logical::Project>() != nullptr ||
         node.get_if<logical::Sort>() != nullptr;
}

LogicalNode& find_inserted_scan(LogicalNode& write, const TargetRange& range) {
  // A later range would find the rows that an earlier one has inserted.
  refuse_if(write.get_if<logical::Insert>()->table->id == range.table_id,
            "a partitioned INSERT into the first table of its FROM clause");
  LogicalNode* source = &write.inputs.at(0);
  while (is_distributive(*source)) source = &source->inputs.at(0);
  refuse_if(
      source->get_if<logical::Scan>() == nullptr,
      "an aggregate, a window function, DISTINCT, LIMIT, WITH or a full join in a partitioned "
      "INSERT");
  check_range_table(*source->get_if<logical::Scan>()->table, range);
  return *source;
}

// Refuses each write that can give the divided table a row with a new key, whether the statement,
// a trigger, a routine or the action of a foreign key makes it. A later range could visit that row,
// and an earlier one has missed it.
class KeyWriteChecker {
 public:
  KeyWriteChecker(const Catalog& catalog, const LogicalPlan& plan, const Table& divided_table)
      : catalog_(catalog), plan_(plan), divided_table_(divided_table) {}

  void check_tree(LogicalNode& root) {
    visit_tree(root, [&](LogicalNode& node) {
      if (const auto* insert = node.get_if<logical::Insert>()) {
        refuse_if(insert->table->id == divided_table_.id,
                  fmt::format("a partitioned statement that may insert into the table that it "
                              "visits, \"{}\",",
                              divided_table_.name));
        check_assignments(*insert->table, insert->assignments);
      } else if (const auto* modify = node.get_if<logical::Modify>()) {
        if (modify->assignments.empty()) check_write(*modify->table, std::nullopt);
        check_assignments(*modify->table, modify->assignments);
      }
    });
  }

 private:
  void check_assignments(const Table& table, const std::vector<Assignment>& assignments) {
    for (const Assignment& assignment : assignments) check_write(table, assignment.column);
  }

  // `column` is the one that is assigned, or nullopt for a deletion.
  void check_write(const Table& table, std::optional<std::uint32_t> column) {
    if (!checked_writes_.emplace(table.id, column).second) return;
    if (column && table.id == divided_table_.id &&
        std::ranges::count(table.get_primary_key().columns, *column) != 0) {
      throw_unsupported(fmt::format("a partitioned statement that may change the key column \"{}\"",
                                    table.columns[*column].name));
    }
    for (std::uint32_t position = 0; column && position < table.columns.size(); ++position) {
      const std::optional<Expression>& generated = table.columns[position].generated_value;
      if (generated && std::ranges::count(get_used_columns(*generated), *column) != 0)
        check_write(table, position);
    }
    if (table.referencing_key_ids.empty()) return;
    for (const auto& [name, child] : catalog_.get_tables()) {
      for (const ForeignKey& key : child->foreign_keys) {
        if (key.parent_id == table.id &&
            (!column || std::ranges::count(key.parent_columns, *column) != 0))
          check_action(*child, key, column);
      }
    }
  }

  void check_action(const Table& child, const ForeignKey& key,
                    std::optional<std::uint32_t> parent_column) {
    const bool is_deletion = !parent_column;
    const ReferentialAction action = is_deletion ? key.delete_action : key.update_action;
    if (action == ReferentialAction::no_action || action == ReferentialAction::restrict) return;
    if (is_deletion && action == ReferentialAction::cascade)
      return check_write(child, std::nullopt);
    const auto assigns_column = [&](std::size_t index) {
      if (action == ReferentialAction::cascade) return key.parent_columns[index] == parent_column;
      return !is_deletion || key.cleared_columns.empty() ||
             std::ranges::count(key.cleared_columns, key.columns[index]) != 0;
    };
    for (std::size_t index = 0; index < key.columns.size(); ++index) {
      if (assigns_column(index)) check_write(child, key.columns[index]);
    }
    const auto triggers = plan_.action_triggers.find({key.id, is_deletion});
    if (triggers == plan_.action_triggers.end()) return;
    for (const Assignment& assignment : triggers->second.assignments) {
      if (std::ranges::count(key.columns, assignment.column) == 0)
        check_write(child, assignment.column);
    }
  }

  const Catalog& catalog_;
  const LogicalPlan& plan_;
  const Table& divided_table_;
  std::set<std::pair<std::uint64_t, std::optional<std::uint32_t>>> checked_writes_;
};

}  // namespace

void restrict_target(const Catalog& catalog, LogicalPlan& plan, LogicalNode& root,
                     const TargetRange& range) {
  LogicalNode* write = &root;
  while (write->get_if<logical::Modify>() == nullptr && write->get_if<logical::Insert>() == nullptr)
    write = &write->inputs.at(0);
  LogicalNode& scan = write->get_if<logical::Modify>() != nullptr
                          ? find_modified_scan(*write, range)
                          : find_inserted_scan(*write, range);
  if (range.is_partition) {
    KeyWriteChecker checker(catalog, plan, *scan.get_if<logical::Scan>()->table);
    checker.check_tree(root);
    for (Subquery& subquery : plan.subqueries) checker.check_tree(subquery.query);
  }
  Expression condition = range.condition;
  rewrite_nodes(condition, [&](Expression& node) {
    if (node.kind == ExpressionKind::column)
      node.index += scan.get_if<logical::Scan>()->first_column;
  });
  Conditions conditions;
  append_conjuncts(std::move(condition), conditions);
  scan = make_filter(std::move(scan), std::move(conditions));
}

}  // namespace interlock::sql
