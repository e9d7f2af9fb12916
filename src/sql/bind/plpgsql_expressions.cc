#include "sql/bind/plpgsql_expressions.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/bind/query_binder.h"
#include "sql/bind/statement_binder.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

using procedure::Step;
using procedure::StepKind;

Expression make_text(std::string_view text) {
  return make_constant(Value(std::string(text)), TypeId::text);
}

const Node& get_only_target(const plpgsql::Sql& sql) {
  return *sql.value().node->select_stmt->target_list[0]->res_target->val;
}

}  // namespace

Step make_assignment(const Expression& variable, Expression value) {
  return {StepKind::assign, {variable.index}, make_list(std::move(value))};
}

Step make_branch(Expression condition, Steps body) {
  return {StepKind::branch, {}, make_list(std::move(condition)), std::move(body)};
}

Step make_failure(std::string_view code, std::string_view message) {
  Step step{StepKind::raise_error, {}, {make_text(code), make_text(message)}};
  step.values.resize(procedure::error_fields.size(), make_text(""));
  return step;
}

ProcedureBuilder::ProcedureBuilder(BindContext& context, LogicalNode& node)
    : procedure(node.get_if<logical::Call>()->procedure.emplace()), context_(context), node_(node) {
  context.variables = &scope;
}

Expression ProcedureBuilder::allocate_variable(Type type) {
  return make_parameter(procedure.variables.emplace_back(context_.get_plan().allocate_columns()),
                        type);
}

Variable& ProcedureBuilder::declare_variable(std::string name, Expression value,
                                             std::string label) {
  return scope.variables.emplace_front(
      Variable{.name = std::move(name), .value = std::move(value), .label = std::move(label)});
}

std::shared_ptr<const Table> ProcedureBuilder::get_table(std::span<const std::string> name) const {
  if (auto table = context_.catalog.find_table(name.back())) return table;
  throw_error(error_code::undefined_table, "relation \"{}\" does not exist", name.back());
}

Type ProcedureBuilder::resolve_declared_type(const plpgsql::Statement& statement) {
  if (statement.sql[0]) return bind_type(*get_only_target(statement.sql[0]).type_cast->type_name);
  const std::span<const std::string> name = statement.words;
  if (name.size() == 1 || scope.find_variable(name) != nullptr)
    return get_target(statement.words).value.type;
  const std::shared_ptr<const Table> table = get_table(name.first(name.size() - 1));
  if (const auto position = table->find_column(name.back())) return table->columns[*position].type;
  throw_error(error_code::undefined_column, "column \"{}\" of relation \"{}\" does not exist",
              name.back(), table->name);
}

void ProcedureBuilder::bind_declaration(const plpgsql::Statement& statement,
                                        const std::string& label, Steps& steps) {
  Variable variable{.is_not_null = statement.is_not_null};
  if (statement.word == "alias") {
    variable = get_target(statement.words);
  } else if (statement.word == "record" || statement.word == "rowtype") {
    refuse_if(statement.sql[1].has_value(), "a default value for a record");
    variable.kind = statement.word == "record" ? Variable::Kind::record : Variable::Kind::row;
    const auto table =
        statement.word == "rowtype" ? get_table(statement.words) : std::make_shared<Table>();
    for (const Column& column : table->columns) {
      if (column.is_hidden) continue;
      variable.fields.push_back({column.name, allocate_variable(column.type)});
      assign_value(variable.fields.back(), make_constant({}, column.type), steps);
    }
  } else {
    const Type type = resolve_declared_type(statement);
    variable.name = statement.targets[0][0];
    variable.value = allocate_variable(type);
    assign_value(
        variable,
        statement.sql[1] ? bind_value(statement.sql[1], type, steps) : make_constant({}, type),
        steps);
  }
  variable.name = statement.targets[0][0];
  variable.label = label;
  variable.is_constant |= statement.is_constant;
  scope.variables.push_front(std::move(variable));
}

Variable& ProcedureBuilder::get_target(const plpgsql::Name& name) {
  if (Variable* variable = scope.find_variable(name)) return *variable;
  throw_error(error_code::syntax_error, "\"{}\" is not a known variable", fmt::join(name, "."));
}

Expression ProcedureBuilder::convert_value(Expression value, Type type) {
  if (can_cast(value.type.id, type.id, CastContext::assignment)) {
    return make_cast(std::move(value), type, CastContext::assignment);
  }
  value = make_cast(std::move(value), TypeId::text, CastContext::explicit_cast);
  return make_cast(make_cast(std::move(value), type.id, CastContext::explicit_cast), type,
                   CastContext::assignment);
}

Expression ProcedureBuilder::bind_value(const plpgsql::Sql& sql, std::optional<Type> type,
                                        Steps& steps) {
  BoundQuery query = bind_query(context_, *sql.value().node->select_stmt);
  if (query.outputs.size() != 1) {
    throw_error(error_code::syntax_error, "query returned {} columns", query.outputs.size());
  }
  Expression& output = query.outputs.front();
  if (!type) type = output.type.id == TypeId::unknown ? TypeId::text : output.type;
  output = convert_value(std::move(output), *type);
  const bool is_expression = is_single_row(query.node) && !has_subquery(output);
  if (is_expression && !is_volatile(output)) return std::move(output);
  const Variable result{.value = allocate_variable(*type)};
  if (is_expression) {
    steps.push_back(make_assignment(result.value, std::move(output)));
  } else {
    const bool has_one_row = is_single_row(query.node);
    steps.push_back(add_query(std::move(query), {&result, 1}));
    steps.back().refuses_second_row = !has_one_row;
  }
  return result.value;
}

void ProcedureBuilder::assign_value(const Variable& target, Expression value, Steps& steps) {
  refuse_if(target.kind != Variable::Kind::scalar, "assigning an expression to a record");
  if (target.is_constant) {
    throw_error(error_code::error_in_assignment, "variable \"{}\" is declared CONSTANT",
                target.name);
  }
  steps.push_back(
      make_assignment(target.value, convert_value(std::move(value), target.value.type)));
  check_not_null(target, steps);
}

void ProcedureBuilder::check_not_null(const Variable& target, Steps& steps) {
  if (!target.is_not_null) return;
  steps.push_back(make_branch(
      make_is_null(target.value),
      {make_failure(
          error_code::null_value_not_allowed,
          fmt::format("null value cannot be assigned to variable \"{}\" declared NOT NULL",
                      target.name))}));
}

std::vector<Variable> ProcedureBuilder::resolve_targets(std::span<const plpgsql::Name> names,
                                                        BoundQuery& query) {
  std::vector<Variable> targets;
  for (const plpgsql::Name& name : names) {
    Variable& variable = get_target(name);
    if (variable.is_constant) {
      throw_error(error_code::error_in_assignment, "variable \"{}\" is declared CONSTANT",
                  variable.name);
    }
    if (variable.kind != Variable::Kind::scalar && names.size() > 1) {
      throw_error(error_code::syntax_error,
                  "record variable cannot be part of multiple-item INTO list");
    }
    if (variable.kind == Variable::Kind::row) return variable.fields;
    if (variable.kind == Variable::Kind::scalar) {
      targets.push_back(variable);
      continue;
    }
    compute_outputs(context_, query);
    for (const auto& [column_name, type] : describe_outputs(query)) {
      auto field = std::ranges::find(variable.fields, column_name, &Variable::name);
      // A reference finds the first of several columns of one name.
      if (field == variable.fields.end() ||
          std::ranges::count(targets, column_name, &Variable::name) != 0) {
        field = variable.fields.insert(variable.fields.end(),
                                       {column_name, allocate_variable(type.id)});
      }
      refuse_if(field->value.type.id != type.id,
                "a record whose field has different types in two queries");
      targets.push_back(*field);
    }
  }
  return targets;
}

Step ProcedureBuilder::add_query(BoundQuery query, std::span<const Variable> targets) {
  Step step{.kind = StepKind::query, .index = node_.inputs.size()};
  for (const Variable& target : targets) {
    if (step.targets.size() == query.outputs.size()) query.outputs.emplace_back();
    Expression& output = query.outputs[step.targets.size()];
    output = convert_value(std::move(output), target.value.type);
    step.targets.push_back(target.value.index);
  }
  step.columns = compute_outputs(context_, query);
  step.columns.resize(targets.size());
  node_.inputs.push_back(std::move(query.node));
  return step;
}

// Each % of the format takes one argument, and %% stands for itself.
Expression ProcedureBuilder::format_message(const plpgsql::Statement& statement, Steps& steps) {
  const Expression literal = bind_value(statement.sql[0], TypeId::text, steps);
  if (literal.kind != ExpressionKind::constant) {
    throw_error(error_code::syntax_error, "the format of RAISE must be a string literal");
  }
  const auto argument_count = static_cast<std::size_t>(std::ranges::count(statement.words, ""));
  std::vector<Expression> parts;
  std::size_t used_count = 0;
  std::string text;
  for (std::string_view format = literal.value.get_string(); !format.empty();
       format.remove_prefix(1)) {
    if (format.front() != '%' || format.starts_with("%%")) {
      text += format.front();
      if (format.front() == '%') format.remove_prefix(1);
    } else if (++used_count <= argument_count) {
      const Expression argument = bind_value(statement.sql[used_count], {}, steps);
      parts.push_back(make_text(std::exchange(text, {})));
      parts.push_back(make_case(
          {make_is_null(argument), make_text("<NULL>"), make_call("concat", {argument})}));
    }
  }
  if (used_count != argument_count) {
    throw_error(error_code::syntax_error, "too {} parameters specified for RAISE",
                used_count > argument_count ? "few" : "many");
  }
  parts.push_back(make_text(text));
  return make_call("concat", std::move(parts));
}

void ProcedureBuilder::bind_raise(const plpgsql::Statement& statement, Steps& steps) {
  const std::string condition = statement.label.empty() ? "P0001" : statement.label;
  const std::optional<std::string> code = procedure::find_sqlstate(condition);
  if (!code)
    throw_error(error_code::undefined_object, "unrecognized exception condition \"{}\"", condition);
  Step step = make_failure(*code, condition);
  bool has_message = false;
  for (std::size_t index = 0; index < statement.words.size(); ++index) {
    const std::string& option = statement.words[index];
    if (option.empty() || option == "schema" || option == "datatype") continue;
    const auto* field =
        std::ranges::find(procedure::error_fields, option == "format" ? "message" : option);
    if (field == procedure::error_fields.end()) {
      throw_error(error_code::syntax_error, "unrecognized RAISE statement option \"{}\"", option);
    }
    step.values[field - procedure::error_fields.begin()] =
        option == "format" ? format_message(statement, steps)
                           : bind_value(statement.sql[index], TypeId::text, steps);
    has_message |= *field == "message";
    if (!has_message && option == "errcode") step.values[1] = step.values[0];
  }
  if (statement.word == "debug" || statement.word == "log") return;
  if (statement.word != "exception") {
    step.kind = statement.word == "warning" ? StepKind::send_warning : StepKind::send_notice;
  }
  steps.push_back(std::move(step));
}

}  // namespace interlock::sql
