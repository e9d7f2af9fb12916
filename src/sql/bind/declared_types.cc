#include "sql/bind/declared_types.h"

#include <algorithm>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/stack_guard.h"
#include "sql/bind/domain_checks.h"
#include "sql/bind/plpgsql_variables.h"
#include "sql/bind/routine_signature.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/parser.h"

namespace interlock::sql {
namespace {

std::size_t find_index(const ColumnIds& columns, ColumnId column) {
  return std::ranges::find(columns, column) - columns.begin();
}

// Makes `common` what it shares with `type`.
void merge_type(std::optional<DeclaredType>& common, const DeclaredType& type) {
  if (!common) common = type;
  if (common->modifier != type.modifier) common->modifier = -1;
  if (common->domain != type.domain) common->domain = nullptr;
  common->may_be_base_type |= type.may_be_base_type;
}

void restore_cast(const BindContext& context, const LogicalNode& query, const Node& source,
                  Expression& output) {
  const bool is_cast = source.node_case == PG_QUERY__NODE__NODE_TYPE_CAST;
  // +weight and int4(weight) have the base type too.
  const bool is_conversion =
      source.node_case == PG_QUERY__NODE__NODE_A_EXPR ||
      (source.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && source.func_call->over == nullptr);
  const bool is_reference =
      output.kind == ExpressionKind::column || output.kind == ExpressionKind::parameter;
  if (output.kind == ExpressionKind::cast || !(is_cast || (is_conversion && is_reference))) return;
  const DeclaredType type = DeclaredTypeFinder(context, query).find_type(output);
  if (!type.domain && !type.may_be_base_type && (!is_cast || type.modifier == output.type.modifier))
    return;
  const Type output_type = output.type;
  output = {.kind = ExpressionKind::cast,
            .type = output_type,
            .index = static_cast<std::uint32_t>(CastContext::explicit_cast),
            .arguments = make_list(std::move(output))};
}

}  // namespace

DeclaredTypeFinder::DeclaredTypeFinder(const BindContext& context, const LogicalNode& query)
    : context_(context) {
  add_tree(query);
}

void DeclaredTypeFinder::add_tree(const LogicalNode& node) {
  check_stack_depth();
  if (const auto* call = node.get_if<logical::Call>()) {
    // Its signature decides, even if the columns are those of a table that its body scans.
    for (const ColumnId column : call->result_columns) sources_[column] = &node;
    return;
  }
  visit_defined_columns(node, [&](ColumnId column) { sources_[column] = &node; });
  const std::vector<ComputedColumn>* columns = nullptr;
  if (const auto* project = node.get_if<logical::Project>()) columns = &project->columns;
  if (const auto* group = node.get_if<logical::Group>()) columns = &group->keys;
  if (columns != nullptr) {
    for (const auto& [column, value] : *columns) values_[column] = &value;
  }
  if (const auto* with = node.get_if<logical::With>()) tables_[with->table_index] = &node;
  if (const auto* recursion = node.get_if<logical::Recursion>())
    tables_[recursion->table_index] = &node;
  for (const LogicalNode& input : node.inputs) add_tree(input);
}

DeclaredType DeclaredTypeFinder::find_type(const Expression& value) {
  check_stack_depth();
  switch (value.kind) {
    case ExpressionKind::column:
      return find_column_type(value.index);
    case ExpressionKind::parameter:
      if (values_.contains(value.index)) return find_column_type(value.index);
      if (context_.variables != nullptr) {
        if (const Variable* variable = context_.variables->find_owner(value))
          return {variable->get_declared_type().modifier, variable->domain};
      }
      return {value.type.modifier};
    case ExpressionKind::subquery: {
      const Subquery& subquery = context_.get_plan().subqueries[value.index];
      if (subquery.use != SubqueryUse::scalar) return {};
      add_tree(subquery.query);
      for (std::size_t index = 0; index < subquery.inputs.size(); ++index)
        values_[subquery.inputs[index]] = &value.arguments[index];
      // Only ARRAY(query) has such a result. It keeps the modifier of the collected values.
      if (const auto* group = subquery.query.get_if<logical::Group>();
          group != nullptr && subquery.result.kind == ExpressionKind::coalesce) {
        return {find_type(group->aggregates.front().argument.arguments.at(1)).modifier};
      }
      return find_type(subquery.result);
    }
    case ExpressionKind::case_when: {
      std::optional<DeclaredType> common = find_merged_type({&value.arguments.back(), 1});
      for (std::size_t index = 1; index < value.arguments.size(); index += 2)
        merge_type(common, find_type(value.arguments[index]));
      return common.value_or(DeclaredType{});
    }
    case ExpressionKind::coalesce:
      return find_merged_type(value.arguments);
    case ExpressionKind::call:
      return find_call_type(value);
    default:
      return {value.type.modifier};
  }
}

DeclaredType DeclaredTypeFinder::find_merged_type(std::span<const Expression> values) {
  std::optional<DeclaredType> common;
  for (const Expression& value : values) merge_type(common, find_type(value));
  DeclaredType type = common.value_or(DeclaredType{});
  type.may_be_base_type = true;
  return type;
}

DeclaredType DeclaredTypeFinder::find_call_type(const Expression& call) {
  const std::string_view name = call.function->name;
  if (name == "greatest" || name == "least") return find_merged_type(call.arguments);
  if (name == array_constructor_name) return {find_merged_type(call.arguments).modifier};
  if (name == array_subscript_name || name == array_slice_name || name == "nullif") {
    const Expression& operand = call.arguments.front();
    const TypeId type = name == array_subscript_name && operand.type.is_array()
                            ? operand.type.get_element().id
                            : operand.type.id;
    if (type == call.type.id) return {find_type(operand).modifier};
  }
  return {};
}

DeclaredType DeclaredTypeFinder::find_column_type(ColumnId column) {
  if (const auto known = column_types_.find(column); known != column_types_.end())
    return known->second;
  check_stack_depth();
  DeclaredType type{.may_be_base_type = true};  // For a column of an enclosing query.
  if (const auto value = values_.find(column); value != values_.end()) {
    type = find_type(*value->second);
  } else if (const auto source = sources_.find(column); source != sources_.end()) {
    type = find_node_type(*source->second, column);
  }
  return column_types_[column] = type;
}

DeclaredType DeclaredTypeFinder::find_node_type(const LogicalNode& node, ColumnId column) {
  const TableColumns* table = node.get_if<logical::Scan>();
  if (table == nullptr) table = node.get_if<logical::Insert>();
  if (table != nullptr && table->contains(column)) {
    const Column& source = table->table->columns[column - table->first_column];
    return {source.type.modifier, find_domain(context_.catalog, source)};
  }
  if (const auto* call = node.get_if<logical::Call>()) return find_result_type(*call, column);
  const logical::Append* append = node.get_if<logical::Append>();
  if (append == nullptr) append = node.get_if<logical::Recursion>();
  if (append != nullptr)
    return find_append_type(*append, find_index(append->columns, column), node.inputs.size());
  if (const auto* reference = node.get_if<logical::TableReference>()) {
    const auto owner = tables_.find(reference->table_index);
    if (owner == tables_.end()) return {.may_be_base_type = true};
    const std::size_t index = find_index(reference->columns, column);
    if (const auto* recursion = owner->second->get_if<logical::Recursion>())
      return find_append_type(*recursion, index, 1);
    return find_column_type(owner->second->get_if<logical::With>()->columns.at(index));
  }
  if (const auto* values = node.get_if<logical::Values>()) {
    const std::size_t index = find_index(values->columns, column);
    std::optional<DeclaredType> common;
    for (const auto& row : values->rows) merge_type(common, find_merged_type({&row.at(index), 1}));
    return common.value_or(DeclaredType{});
  }
  if (const auto* window = node.get_if<logical::Window>()) {
    const auto function =
        std::ranges::find(window->functions, column, &logical::WindowFunction::result);
    if (function != window->functions.end() && function->kind >= logical::WindowFunctionKind::lag)
      return {.domain = find_type(function->arguments.front()).domain, .may_be_base_type = true};
  }
  return {};
}

DeclaredType DeclaredTypeFinder::find_append_type(const logical::Append& append, std::size_t index,
                                                  std::size_t input_count) {
  std::optional<DeclaredType> common;
  for (const ColumnIds& columns : std::span(append.input_columns).first(input_count))
    merge_type(common, find_column_type(columns.at(index)));
  return common.value_or(DeclaredType{});
}

DeclaredType DeclaredTypeFinder::find_result_type(const logical::Call& call, ColumnId column) {
  if (call.routine == nullptr) return {};
  const ParsedStatement parsed = parse_query(call.routine->definition).front();
  const Signature signature =
      bind_routine_signature(context_, *call.routine, *parsed.node->create_function_stmt);
  const std::shared_ptr<const Table> table =
      signature.returns_row ? context_.catalog.find_table(signature.row_relation) : nullptr;
  // All results are stored, so that the definition is parsed once.
  for (std::size_t index = 0; index < signature.results.size(); ++index) {
    const ResultColumn& result = signature.results[index];
    DeclaredType type{result.type.modifier, signature.result_domains[index]};
    if (type.domain) type.modifier = type.domain->column.type.modifier;
    if (table != nullptr) type.domain = find_column_domain(context_.catalog, *table, result.name);
    const auto [entry, is_new] = column_types_.try_emplace(call.result_columns.at(index), type);
    if (!is_new && entry->second.domain != type.domain) entry->second.may_be_base_type = true;
  }
  return column_types_[column];
}

void restore_casts(const BindContext& context, std::span<const Node* const> sources,
                   BoundQuery& query) {
  // In the statement itself, a cast would hide an output from trace_column_origins().
  const auto is_routine = [](std::string_view name) {
    return name.starts_with("routine ") || name == "DO block";
  };
  if (std::ranges::none_of(context.enclosing_objects, is_routine)) return;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    restore_cast(context, query.node, *sources[index], query.outputs[index]);
  }
}

}  // namespace interlock::sql
