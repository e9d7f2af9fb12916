#include "sql/bind/column_origins.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>
#include <variant>

#include "base/stack_guard.h"
#include "sql/catalog/objects.h"
#include "sql/expression/builtin_function.h"

namespace interlock::sql {
namespace {

// A marked cast is a COALESCE of one value, whose `index` evaluation ignores.
constexpr std::uint32_t first_cast_index = 1U << 31;

// A value that is one of `choices` has a domain only if all of them have that one.
ColumnOrigin merge_origins(std::span<const ColumnOrigin> choices) {
  ColumnOrigin merged{.domain_name = choices.front().domain_name};
  for (const ColumnOrigin& choice : choices) {
    if (choice.domain_name != merged.domain_name) return {};
    merged.may_be_missing |= choice.may_be_missing;
  }
  return merged;
}

class OriginTracer {
 public:
  explicit OriginTracer(const BindContext& context) : context_(context) {}

  void trace_node(const LogicalNode& node) {
    check_stack_depth();
    const auto* with = node.get_if<logical::With>();
    if (with != nullptr) common_tables_[with->table_index] = &with->columns;
    if (const auto* recursion = node.get_if<logical::Recursion>())
      common_tables_[recursion->table_index] = &recursion->input_columns.front();
    // The inputs of a call are the statements of its routine.
    if (node.get_if<logical::Call>() == nullptr) {
      for (const LogicalNode& input : node.inputs) trace_node(input);
    }
    std::visit([&](const auto& operation) { trace_operation(operation, node); }, node.operation);
  }

  ColumnOrigin trace_expression(const Expression& value) {
    if (value.kind == ExpressionKind::column) return get_origin(value.index);
    if (!context_.shared->cast_domains) return {};  // Only a column has a relation.
    if (value.kind == ExpressionKind::subquery) return trace_subquery(value);
    if (value.kind == ExpressionKind::coalesce && value.index >= first_cast_index)
      return {.domain_name = context_.shared->cast_domains->at(value.index - first_cast_index)};
    const bool is_case = value.kind == ExpressionKind::case_when;
    const std::string_view name = value.function != nullptr ? value.function->name : "";
    if (!is_case && value.kind != ExpressionKind::coalesce && name != "greatest" && name != "least")
      return {};
    std::vector<ColumnOrigin> choices;
    for (std::size_t index = 0; index < value.arguments.size(); ++index) {
      if (!is_case || index % 2 == 1 || index + 1 == value.arguments.size())
        choices.push_back(trace_expression(value.arguments[index]));
    }
    return merge_origins(choices);
  }

 private:
  ColumnOrigin get_origin(ColumnId column) const {
    const auto traced = origins_.find(column);
    ColumnOrigin origin = traced != origins_.end() ? traced->second : ColumnOrigin();
    const auto& declared_origins = context_.shared->declared_origins;
    if (const auto declared = declared_origins.find(column); declared != declared_origins.end()) {
      origin.relation_oid = declared->second.relation_oid;
      origin.column_number = declared->second.column_number;
      if (!declared->second.domain_name.empty()) {
        origin.domain_name = declared->second.domain_name;
        origin.may_be_missing |= declared->second.may_be_missing;
      }
    }
    return origin;
  }

  // `origin` is a copy, because the insertion may move the entry that it was read from.
  void set_origin(ColumnId column, ColumnOrigin origin) { origins_[column] = std::move(origin); }

  ColumnOrigin trace_subquery(const Expression& value) {
    const Subquery& subquery = context_.get_plan().subqueries[value.index];
    if (subquery.use != SubqueryUse::scalar) return {};
    if (!subquery_origins_.contains(value.index)) {
      trace_node(subquery.query);
      const ColumnOrigin result = trace_expression(subquery.result);
      subquery_origins_[value.index] = {
          .domain_name = result.domain_name,
          .may_be_missing = result.may_be_missing || !subquery.is_call};
    }
    return subquery_origins_.at(value.index);
  }

  void trace_columns(const std::vector<ComputedColumn>& columns) {
    for (const auto& [id, value] : columns) set_origin(id, trace_expression(value));
  }

  void trace_operation(const std::derived_from<TableColumns> auto& source, const LogicalNode&) {
    const Table& table = *source.table;
    const std::uint32_t oid =
        get_object_oid(context_.catalog, {.kind = ObjectClass::table, .table = &table});
    for (std::uint32_t position = 0; position < table.columns.size(); ++position) {
      set_origin(source.first_column + position,
                 {oid, position + 1, table.columns[position].domain_name,
                  !table.columns[position].is_not_null});
    }
  }

  void trace_operation(const logical::Project& project, const LogicalNode&) {
    trace_columns(project.columns);
  }

  void trace_operation(const logical::Group& group, const LogicalNode&) {
    trace_columns(group.keys);
  }

  void trace_operation(const logical::Join& join, const LogicalNode& node) {
    if (!context_.shared->cast_domains) return;
    const auto mark_missing = [&](const LogicalNode& input) {
      for (const ColumnId column : get_output_columns(input))
        origins_[column].may_be_missing = true;
    };
    if (join.kind == logical::JoinKind::full) mark_missing(node.inputs[0]);
    if (join.kind == logical::JoinKind::full || join.kind == logical::JoinKind::left)
      mark_missing(node.inputs[1]);
  }

  void trace_operation(const logical::Values& values, const LogicalNode&) {
    if (!context_.shared->cast_domains) return;
    for (std::size_t index = 0; !values.rows.empty() && index < values.columns.size(); ++index) {
      std::vector<ColumnOrigin> choices;
      choices.reserve(values.rows.size());
      for (const auto& row : values.rows) choices.push_back(trace_expression(row[index]));
      set_origin(values.columns[index], merge_origins(choices));
    }
  }

  void trace_operation(const std::derived_from<logical::Append> auto& append, const LogicalNode&) {
    for (std::size_t index = 0; index < append.columns.size(); ++index) {
      std::vector<ColumnOrigin> choices;
      choices.reserve(append.input_columns.size());
      for (const ColumnIds& input : append.input_columns)
        choices.push_back(get_origin(input[index]));
      set_origin(append.columns[index], merge_origins(choices));
    }
  }

  void trace_operation(const logical::Window& window, const LogicalNode&) {
    for (const logical::WindowFunction& function : window.functions) {
      if (function.kind < logical::WindowFunctionKind::lag) continue;
      std::vector<ColumnOrigin> choices = {trace_expression(function.arguments.front())};
      if (function.arguments.size() == 3)  // The last is the default of lag() or lead().
        choices.push_back(trace_expression(function.arguments.back()));
      set_origin(function.result,
                 {.domain_name = merge_origins(choices).domain_name, .may_be_missing = true});
    }
  }

  void trace_operation(const logical::Call& call, const LogicalNode&) {
    if (!context_.shared->cast_domains || !call.routine || !call.routine->header) return;
    const std::vector<std::string>& names = call.routine->header->domain_names;
    std::size_t index = call.routine->parameters.size();
    for (const ColumnId column : call.result_columns) {
      if (index < names.size()) set_origin(column, {.domain_name = names[index++]});
    }
  }

  void trace_operation(const logical::TableReference& reference, const LogicalNode&) {
    const auto table = common_tables_.find(reference.table_index);
    if (table == common_tables_.end()) return;
    for (std::size_t index = 0; index < reference.columns.size(); ++index)
      set_origin(reference.columns[index], get_origin(table->second->at(index)));
  }

  void trace_operation(const auto& /*other*/, const LogicalNode& /*node*/) {}

  const BindContext& context_;
  absl::flat_hash_map<ColumnId, ColumnOrigin> origins_;
  absl::flat_hash_map<std::uint32_t, const ColumnIds*> common_tables_;
  absl::flat_hash_map<std::uint32_t, ColumnOrigin> subquery_origins_;
};

}  // namespace

std::vector<ColumnOrigin> trace_column_origins(const BindContext& context,
                                               const BoundQuery& query) {
  std::vector<ColumnOrigin> origins;
  if (query.outputs.empty()) return origins;
  OriginTracer tracer(context);
  tracer.trace_node(query.node);
  origins.reserve(query.outputs.size());
  for (const Expression& output : query.outputs) origins.push_back(tracer.trace_expression(output));
  return origins;
}

Expression mark_cast(const BindContext& context, Expression value, const std::string& domain_name) {
  if (!context.shared->cast_domains ||
      (domain_name.empty() && value.kind == ExpressionKind::constant))
    return value;
  std::vector<std::string>& names = *context.shared->cast_domains;
  const std::size_t index = std::ranges::find(names, domain_name) - names.begin();
  if (index == names.size()) names.push_back(domain_name);
  return {.kind = ExpressionKind::coalesce,
          .type = value.type,
          .index = static_cast<std::uint32_t>(first_cast_index + index),
          .arguments = {std::move(value)}};
}

}  // namespace interlock::sql
