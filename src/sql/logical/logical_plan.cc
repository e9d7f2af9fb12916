#include "sql/logical/logical_plan.h"

#include <algorithm>
#include <span>

#include "base/overloaded.h"
#include "base/stack_guard.h"

namespace interlock::sql {
namespace {

using ColumnVisitor = absl::FunctionRef<void(ColumnId)>;

void visit_table_columns(const Table& table, ColumnId first_column, ColumnVisitor visitor) {
  for (ColumnId position = 0; position < table.columns.size(); ++position) {
    visitor(first_column + position);
  }
}

}  // namespace

bool is_late_call(const LogicalNode& node) {
  const auto* call = node.get_if<logical::Call>();
  return call != nullptr && call->procedure && call->procedure->is_late;
}

void visit_expressions(LogicalNode& node, absl::FunctionRef<void(Expression&)> visitor) {
  check_stack_depth();
  const auto visit_list = [&](std::vector<Expression>& list) {
    std::ranges::for_each(list, visitor);
  };
  const auto visit_values = [&](auto& list) {
    for (auto& element : list) visitor(element.value);
  };
  const auto visit_optional = [&](std::optional<Expression>& expression) {
    if (expression) visitor(*expression);
  };
  std::visit(
      Overloaded{[&](logical::Values& values) { std::ranges::for_each(values.rows, visit_list); },
                 [&](logical::Series& series) {
                   for (Expression* bound : {&series.first, &series.last, &series.step})
                     visitor(*bound);
                 },
                 [&](logical::Unnest& unnest) { visitor(unnest.array); },
                 [&](logical::Filter& filter) { visit_list(filter.conditions); },
                 [&](logical::Project& project) { visit_values(project.columns); },
                 [&](logical::Join& join) { visit_list(join.conditions); },
                 [&](logical::Group& group) {
                   visit_values(group.keys);
                   for (Aggregate& aggregate : group.aggregates) visitor(aggregate.argument);
                 },
                 [&](logical::Limit& limit) {
                   visit_optional(limit.count);
                   visit_optional(limit.offset);
                 },
                 [&](logical::Window& window) {
                   for (logical::WindowFunction& function : window.functions) {
                     visit_list(function.arguments);
                     if (function.aggregate) visitor(function.aggregate->argument);
                     visit_optional(function.start_offset);
                     visit_optional(function.end_offset);
                   }
                 },
                 [&](logical::Insert& insert) {
                   for (logical::RowTemplate& row : insert.templates) visit_list(row.columns);
                   visit_values(insert.assignments);
                   visit_list(insert.conditions);
                 },
                 [&](logical::Modify& modify) {
                   visit_values(modify.assignments);
                   visit_list(modify.conditions);
                 },
                 [&](logical::Call& call) {
                   visit_values(call.arguments);
                   if (!call.procedure) return;
                   procedure::visit_steps(call.procedure->block,
                                          [&](procedure::Step& step) { visit_list(step.values); });
                 },
                 [](auto&) {}},
      node.operation);
}

void visit_expressions(const LogicalNode& node,
                       absl::FunctionRef<void(const Expression&)> visitor) {
  visit_expressions(const_cast<LogicalNode&>(node), [&](Expression& root) { visitor(root); });
}

void visit_read_columns(const LogicalNode& node, ColumnVisitor visitor) {
  const auto visit_list = [&](const ColumnIds& list) { std::ranges::for_each(list, visitor); };
  const auto visit_keys = [&](const std::vector<SortKey>& keys) {
    std::ranges::for_each(keys, visitor, &SortKey::column);
  };
  const auto visit_primary_key = [&](const TableColumns& target) {
    for (const ColumnId position : target.table->get_primary_key().columns)
      visitor(target.first_column + position);
  };
  const auto visit_append = [&](const logical::Append& append) {
    std::ranges::for_each(append.input_columns, visit_list);
  };
  std::visit(Overloaded{[&](const logical::Sort& sort) { visit_keys(sort.keys); },
                        [&](const logical::Limit& limit) { visit_list(limit.tie_columns); },
                        [&](const logical::Unique& unique) { visit_list(unique.columns); },
                        [&](const logical::Append& append) { visit_append(append); },
                        [&](const logical::Recursion& recursion) { visit_append(recursion); },
                        [&](const logical::Window& window) {
                          visit_list(window.partition_columns);
                          visit_keys(window.order);
                        },
                        [&](const logical::With& with) { visit_list(with.columns); },
                        [&](const logical::Modify& modify) { visit_primary_key(modify); },
                        [&](const logical::UnwrittenRows& rows) { visit_primary_key(rows); },
                        [](const auto&) {}},
             node.operation);
}

void visit_defined_columns(const LogicalNode& node, ColumnVisitor visitor) {
  const auto visit_list = [&](const ColumnIds& list) { std::ranges::for_each(list, visitor); };
  const auto visit_computed = [&](const std::vector<ComputedColumn>& columns) {
    std::ranges::for_each(columns, visitor, &ComputedColumn::id);
  };
  std::visit(
      Overloaded{
          [&](const logical::Scan& scan) {
            visit_table_columns(*scan.table, scan.first_column, visitor);
          },
          [&](const logical::Insert& insert) {
            visit_table_columns(*insert.table, insert.first_column, visitor);
            if (insert.conflict_action != ConflictAction::do_update) return;
            visit_table_columns(*insert.table, insert.first_excluded_column, visitor);
          },
          [&](const logical::Values& values) { visit_list(values.columns); },
          [&](const logical::Series& series) { visitor(series.column); },
          [&](const logical::Unnest& unnest) { std::ranges::for_each(unnest.columns, visitor); },
          [&](const logical::ExternalScan& scan) { visit_list(scan.columns); },
          [&](const logical::Project& project) { visit_computed(project.columns); },
          [&](const logical::Group& group) {
            visit_computed(group.keys);
            visit_list(group.results);
          },
          [&](const logical::Append& append) { visit_list(append.columns); },
          [&](const logical::Recursion& recursion) { visit_list(recursion.columns); },
          [&](const logical::Window& window) {
            std::ranges::for_each(window.functions, visitor, &logical::WindowFunction::result);
          },
          [&](const logical::TableReference& reference) { visit_list(reference.columns); },
          [&](const logical::Triggers& triggers) {
            for (const auto& [source, event, rows] : triggers.calls) {
              if (source != logical::TriggerSource::upserted_row &&
                  source != logical::TriggerSource::action_row)
                continue;
              visit_table_columns(*rows.table, rows.first_column, visitor);
              visit_table_columns(*rows.table, rows.first_column + rows.table->columns.size(),
                                  visitor);
            }
          },
          [&](const logical::Call& call) {
            visit_computed(call.arguments);
            if (call.procedure) visit_list(call.procedure->variables);
          },
          [](const auto&) {}},
      node.operation);
}

ColumnIds get_output_columns(const LogicalNode& node) {
  check_stack_depth();
  if (node.get_if<logical::With>() != nullptr) return get_output_columns(node.inputs[1]);
  if (const auto* call = node.get_if<logical::Call>()) {
    if (call->procedure) return call->result_columns;
    return call->returns_rows ? get_output_columns(node.inputs.back()) : ColumnIds();
  }
  ColumnIds columns;
  const auto add_column = [&](ColumnId id) { columns.push_back(id); };
  if (const auto* insert = node.get_if<logical::Insert>()) {
    visit_table_columns(*insert->table, insert->first_column, add_column);
    return columns;
  }
  const bool hides_inputs = node.get_if<logical::Group>() != nullptr ||
                            node.get_if<logical::Append>() != nullptr ||
                            node.get_if<logical::Recursion>() != nullptr;
  if (!hides_inputs && !node.inputs.empty()) columns = get_output_columns(node.inputs[0]);
  const auto* join = node.get_if<logical::Join>();
  if ((join != nullptr && join->kind < logical::JoinKind::semi) ||
      node.get_if<logical::Zip>() != nullptr) {
    for (const LogicalNode& input : std::span(node.inputs).subspan(1))
      std::ranges::for_each(get_output_columns(input), add_column);
  }
  visit_defined_columns(node, add_column);
  return columns;
}

}  // namespace interlock::sql
