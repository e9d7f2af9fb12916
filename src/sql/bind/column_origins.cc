#include "sql/bind/column_origins.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <concepts>
#include <optional>
#include <string_view>
#include <utility>
#include <variant>

#include "base/stack_guard.h"
#include "sql/bind/plpgsql_variables.h"
#include "sql/bind/routine_signature.h"
#include "sql/bind/view_binder.h"
#include "sql/catalog/objects.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/parser.h"

namespace interlock::sql {
namespace {

std::size_t find_index(const ColumnIds& columns, ColumnId column) {
  return std::ranges::find(columns, column) - columns.begin();
}

const TableColumns* find_table_columns(const LogicalNode& node) {
  return std::visit(
      []<typename Operation>(const Operation& operation) -> const TableColumns* {
        if constexpr (std::derived_from<Operation, TableColumns>) return &operation;
        return nullptr;
      },
      node.operation);
}

// A value that is one of several choices has a modifier or a domain only if all of them have it.
void merge_origin(std::optional<ColumnOrigin>& common, const ColumnOrigin& choice) {
  if (!common) common = {.modifier = choice.modifier, .domain_name = choice.domain_name};
  if (common->modifier != choice.modifier) common->modifier = -1;
  if (common->domain_name != choice.domain_name) common->domain_name.clear();
  common->may_be_missing |= choice.may_be_missing;
}

bool is_cast_result(const Expression& value) {
  return value.origin_mark == origin_mark::base_type_cast ||
         value.origin_mark >= origin_mark::first_domain_cast;
}

// A view stores only base types, so its query is bound, outside the statement's plan.
std::vector<ColumnOrigin> trace_view(const BindContext& context, const View& view) {
  auto& traced_views = context.shared->traced_views;
  // The entry also ends a recursion through the result type of a routine.
  if (const auto [entry, is_new] = traced_views.try_emplace(view.name); !is_new)
    return entry->second;
  BindBudget budget;
  BindContext scratch{context.catalog, context.system_objects, budget};
  scratch.shared->traces_types = true;
  std::swap(traced_views, scratch.shared->traced_views);
  std::vector<ColumnOrigin> origins;
  try {
    const absl::Cleanup restore_views = [&] {
      std::swap(traced_views, scratch.shared->traced_views);
    };
    NameBindings bindings;  // With these, the bodies of routines are not bound.
    origins = trace_column_origins(scratch, bind_view(scratch, view, &bindings), true);
  } catch (const Error& error) {
    // The row type of a view whose query has become invalid remains usable.
    const auto has_class = [&](std::string_view name) { return error.code.starts_with(name); };
    if (std::ranges::none_of(std::array{"0A", "22", "42", "54"}, has_class)) throw;
  }
  return traced_views[view.name] = std::move(origins);
}

}  // namespace

OriginTracer::OriginTracer(const BindContext& context, const LogicalNode& query, bool traces_types)
    : context_(context), traces_types_(traces_types) {
  add_tree(query);
}

void OriginTracer::add_tree(const LogicalNode& node) {
  check_stack_depth();
  if (const auto* call = node.get_if<logical::Call>()) {
    // Its signature decides, even if the columns are those of a table that its body scans.
    for (const ColumnId column : call->result_columns) sources_[column] = &node;
    return;
  }
  for (const LogicalNode& input : node.inputs) add_tree(input);
  const auto add_column = [&](ColumnId column) {
    sources_[column] = &node;
    values_.erase(column);
  };
  visit_defined_columns(node, add_column);
  if (const TableColumns* table = find_table_columns(node)) {
    for (std::size_t position = 0; position < table->table->columns.size(); ++position)
      add_column(table->first_column + position);
  }
  const std::vector<ComputedColumn>* columns = nullptr;
  if (const auto* project = node.get_if<logical::Project>()) columns = &project->columns;
  if (const auto* group = node.get_if<logical::Group>()) columns = &group->keys;
  if (columns != nullptr) {
    for (const auto& [column, value] : *columns) values_[column] = &value;
  }
  if (const auto* with = node.get_if<logical::With>()) tables_[with->table_index] = &node;
  if (const auto* recursion = node.get_if<logical::Recursion>())
    tables_[recursion->table_index] = &node;
  if (const auto* join = node.get_if<logical::Join>(); join != nullptr && traces_types_) {
    const auto add_outer_columns = [&](const LogicalNode& input) {
      for (const ColumnId column : get_output_columns(input)) outer_join_columns_.insert(column);
    };
    if (join->kind == logical::JoinKind::full) add_outer_columns(node.inputs[0]);
    if (join->kind == logical::JoinKind::full || join->kind == logical::JoinKind::left)
      add_outer_columns(node.inputs[1]);
  }
}

ColumnOrigin OriginTracer::trace_value(const Expression& value) {
  check_stack_depth();
  // Only a column has a relation.
  if (!traces_types_)
    return value.kind == ExpressionKind::column ? trace_column(value.index) : ColumnOrigin();
  if (is_cast_result(value)) {
    ColumnOrigin origin{.modifier = value.type.modifier};
    if (value.origin_mark == origin_mark::base_type_cast) return origin;
    origin.domain_name =
        context_.shared->cast_domains.at(value.origin_mark - origin_mark::first_domain_cast);
    return origin;
  }
  switch (value.kind) {
    case ExpressionKind::column:
      return trace_column(value.index);
    case ExpressionKind::parameter:
      if (values_.contains(value.index)) return trace_column(value.index);
      if (context_.variables != nullptr) {
        if (const Variable* variable = context_.variables->find_owner(value)) {
          return {.modifier = variable->get_declared_type().modifier,
                  .domain_name = variable->domain ? variable->domain->name : ""};
        }
      }
      return {.modifier = value.type.modifier};
    case ExpressionKind::subquery:
      return trace_subquery(value);
    case ExpressionKind::case_when: {
      std::vector<const Expression*> results = {&value.arguments.back()};
      for (std::size_t index = 1; index < value.arguments.size(); index += 2)
        results.push_back(&value.arguments[index]);
      return trace_choices(results);
    }
    case ExpressionKind::coalesce:
      return trace_arguments(value);
    case ExpressionKind::call:
      return trace_call(value);
    default:
      return {.modifier = value.type.modifier};
  }
}

ColumnOrigin OriginTracer::trace_subquery(const Expression& value) {
  const Subquery& subquery = context_.get_plan().subqueries[value.index];
  if (subquery.use != SubqueryUse::scalar) return {};
  add_tree(subquery.query);
  for (std::size_t index = 0; index < subquery.inputs.size(); ++index)
    values_[subquery.inputs[index]] = &value.arguments[index];
  // Only ARRAY(query) has such a result. It keeps the modifier of the collected values.
  if (const auto* group = subquery.query.get_if<logical::Group>();
      group != nullptr && subquery.result.kind == ExpressionKind::coalesce) {
    return {.modifier = trace_value(group->aggregates.front().argument.arguments.at(1)).modifier};
  }
  ColumnOrigin origin = trace_value(subquery.result);
  return {.modifier = origin.modifier,
          .domain_name = std::move(origin.domain_name),
          .may_be_missing = origin.may_be_missing || !subquery.is_call};
}

ColumnOrigin OriginTracer::trace_choices(std::span<const Expression* const> choices) {
  std::optional<ColumnOrigin> common;
  bool has_missing_value = false;
  for (const Expression* choice : choices) {
    if (choice->origin_mark == origin_mark::missing_value) {
      has_missing_value = true;
    } else {
      merge_origin(common, trace_value(*choice));
    }
  }
  ColumnOrigin origin = common.value_or(ColumnOrigin());
  origin.may_be_missing |= has_missing_value;
  return origin;
}

ColumnOrigin OriginTracer::trace_arguments(const Expression& value) {
  std::vector<const Expression*> arguments;
  arguments.reserve(value.arguments.size());
  for (const Expression& argument : value.arguments) arguments.push_back(&argument);
  return trace_choices(arguments);
}

ColumnOrigin OriginTracer::trace_call(const Expression& call) {
  const std::string_view name = call.function->name;
  if (name == "greatest" || name == "least") return trace_arguments(call);
  if (name == array_constructor_name) return {.modifier = trace_arguments(call).modifier};
  if (name == array_subscript_name || name == array_slice_name || name == "nullif") {
    const Expression& operand = call.arguments.front();
    const TypeId type = name == array_subscript_name && operand.type.is_array()
                            ? operand.type.get_element().id
                            : operand.type.id;
    if (type == call.type.id) return {.modifier = trace_value(operand).modifier};
  }
  return {};
}

ColumnOrigin OriginTracer::trace_column(ColumnId column) {
  if (const auto [entry, is_new] = origins_.try_emplace(column); !is_new) return entry->second;
  check_stack_depth();
  ColumnOrigin origin;
  if (const auto value = values_.find(column); value != values_.end()) {
    origin = trace_value(*value->second);
  } else if (const auto source = sources_.find(column); source != sources_.end()) {
    origin = trace_node(*source->second, column);
  } else {
    has_outer_column_ = true;
  }
  origin.may_be_missing |= outer_join_columns_.contains(column);
  const auto& view_columns = context_.shared->view_columns;
  if (const auto declared = view_columns.find(column); declared != view_columns.end()) {
    origin.relation_oid = declared->second.relation_oid;
    origin.column_number = declared->second.column_number;
  }
  return origins_[column] = std::move(origin);
}

ColumnOrigin OriginTracer::trace_node(const LogicalNode& node, ColumnId column) {
  const TableColumns* table = find_table_columns(node);
  if (table != nullptr && table->contains(column)) {
    const std::uint32_t position = column - table->first_column;
    const Column& source = table->table->columns[position];
    return {
        get_object_oid(context_.catalog, {.kind = ObjectClass::table, .table = table->table.get()}),
        position + 1, source.type.modifier, source.domain_name, !source.is_not_null};
  }
  if (const auto* reference = node.get_if<logical::TableReference>()) {
    const auto owner = tables_.find(reference->table_index);
    if (owner == tables_.end()) {
      has_outer_column_ = true;
      return {};
    }
    const std::size_t index = find_index(reference->columns, column);
    if (const auto* recursion = owner->second->get_if<logical::Recursion>())
      return trace_append(*recursion, index, 1);
    return trace_column(owner->second->get_if<logical::With>()->columns.at(index));
  }
  if (!traces_types_) return {};
  if (const auto* call = node.get_if<logical::Call>()) return trace_result(*call, column);
  const logical::Append* append = node.get_if<logical::Append>();
  if (append == nullptr) append = node.get_if<logical::Recursion>();
  if (append != nullptr)
    return trace_append(*append, find_index(append->columns, column), node.inputs.size());
  std::vector<const Expression*> choices;
  if (const auto* values = node.get_if<logical::Values>()) {
    const std::size_t index = find_index(values->columns, column);
    for (const auto& row : values->rows) choices.push_back(&row.at(index));
    return trace_choices(choices);
  }
  if (const auto* window = node.get_if<logical::Window>()) {
    const auto function =
        std::ranges::find(window->functions, column, &logical::WindowFunction::result);
    if (function == window->functions.end() || function->kind < logical::WindowFunctionKind::lag)
      return {};
    choices.push_back(&function->arguments.front());
    if (function->arguments.size() == 3)  // The last is the default of lag() or lead().
      choices.push_back(&function->arguments.back());
    return {.domain_name = trace_choices(choices).domain_name, .may_be_missing = true};
  }
  return {};
}

ColumnOrigin OriginTracer::trace_append(const logical::Append& append, std::size_t index,
                                        std::size_t input_count) {
  std::optional<ColumnOrigin> common;
  for (const ColumnIds& columns : std::span(append.input_columns).first(input_count))
    merge_origin(common, trace_column(columns.at(index)));
  return common.value_or(ColumnOrigin());
}

ColumnOrigin OriginTracer::trace_result(const logical::Call& call, ColumnId column) {
  if (call.routine == nullptr) return {};
  // All results are stored, so that the definition is parsed once.
  const auto [entry, is_new] = results_.try_emplace(&call);
  std::vector<ColumnOrigin>& results = entry->second;
  if (is_new) {
    const ParsedStatement parsed = parse_query(call.routine->definition).front();
    const Signature signature =
        bind_routine_signature(context_, *call.routine, *parsed.node->create_function_stmt);
    for (const ResultColumn& result : signature.results) {
      ColumnOrigin origin{.modifier = result.type.modifier};
      if (signature.returns_row) {
        origin.domain_name = find_column_domain_name(context_, signature.row_relation, result.name);
        origin.may_be_missing = !call.returns_set;
      } else if (const auto& domain = signature.result_domains[results.size()]) {
        origin = {.modifier = domain->column.type.modifier, .domain_name = domain->name};
      }
      results.push_back(std::move(origin));
    }
  }
  // Several results may be one column.
  std::optional<ColumnOrigin> common;
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (call.result_columns.at(index) == column) merge_origin(common, results[index]);
  }
  return common.value_or(ColumnOrigin());
}

std::vector<ColumnOrigin> trace_column_origins(const BindContext& context, const BoundQuery& query,
                                               bool traces_types) {
  std::vector<ColumnOrigin> origins;
  if (query.outputs.empty()) return origins;
  OriginTracer tracer(context, query.node, traces_types);
  origins.reserve(query.outputs.size());
  for (const Expression& output : query.outputs) origins.push_back(tracer.trace_value(output));
  return origins;
}

std::string find_column_domain_name(const BindContext& context, const std::string& stored_name,
                                    std::string_view column_name) {
  if (const auto table = context.catalog.find_table(stored_name)) {
    const std::optional<std::uint32_t> position = table->find_column(column_name);
    return position ? table->columns[*position].domain_name : "";
  }
  const auto view = context.catalog.find_view(stored_name);
  const auto is_domain = [](const auto& entry) { return entry.second->is_domain; };
  if (view == nullptr || std::ranges::none_of(context.catalog.get_types(), is_domain)) return {};
  const std::vector<ColumnOrigin> origins = trace_view(context, *view);
  const std::size_t index =
      std::ranges::find(view->columns, column_name, &ViewColumn::name) - view->columns.begin();
  return index < origins.size() ? origins[index].domain_name : "";
}

std::uint32_t get_cast_mark(const BindContext& context, const PgQuery__TypeName& type_name) {
  const std::shared_ptr<const UserType> type = context.find_user_type(type_name);
  if (type == nullptr || !type->is_domain) return origin_mark::base_type_cast;
  std::vector<std::string>& names = context.shared->cast_domains;
  const std::size_t index = std::ranges::find(names, type->name) - names.begin();
  if (index == names.size()) names.push_back(type->name);
  return origin_mark::first_domain_cast + index;
}

bool have_same_marks(const Expression& left, const Expression& right) {
  return left.origin_mark == right.origin_mark &&
         std::ranges::equal(left.arguments, right.arguments, have_same_marks);
}

void restore_casts(const BindContext& context, BoundQuery& query) {
  const auto is_routine = [](std::string_view name) {
    return name.starts_with("routine ") || name == "DO block";
  };
  // Elsewhere, a cast would hide the relation of a statement's output.
  if (!context.shared->traces_types && std::ranges::none_of(context.enclosing_objects, is_routine))
    return;
  std::optional<OriginTracer> tracer;
  for (Expression& output : query.outputs) {
    if (output.kind != ExpressionKind::column || !is_cast_result(output)) continue;
    if (!tracer) tracer.emplace(context, query.node);
    const ColumnOrigin cast = tracer->trace_value(output);
    const ColumnOrigin operand = tracer->trace_value(make_column(output.index, output.type));
    if (cast.domain_name == operand.domain_name && cast.modifier == operand.modifier &&
        !tracer->has_outer_column()) {
      continue;
    }
    output = {.kind = ExpressionKind::cast,
              .type = output.type,
              .index = static_cast<std::uint32_t>(CastContext::explicit_cast),
              .arguments = {make_column(output.index, output.type)},
              .origin_mark = output.origin_mark};
  }
}

}  // namespace interlock::sql
