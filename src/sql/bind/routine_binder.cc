#include "sql/bind/routine_binder.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "sql/bind/expression_binder.h"
#include "sql/bind/plpgsql_binder.h"
#include "sql/bind/query_binder.h"
#include "sql/bind/statement_binder.h"
#include "sql/catalog/keys.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/parser.h"
#include "sql/parse/plpgsql_parser.h"

namespace interlock::sql {
namespace {

void bind_options(NodeList options, Signature& signature) {
  for (const Node* node : options) {
    const std::string name = node->def_elem->defname;
    const Node& argument = *node->def_elem->arg;
    if (name == "language") {
      const std::string language = absl::AsciiStrToLower(argument.string->sval);
      signature.is_plpgsql = language == "plpgsql";
      refuse_if(language != "sql" && !signature.is_plpgsql, "LANGUAGE " + language);
    } else if (name == "volatility") {
      signature.is_volatile = get_string(argument) == "volatile";
    } else if (name == "as") {
      signature.source_text = get_items(argument).front()->string->sval;
    } else if (name == "security") {
      signature.is_security_definer = argument.boolean->boolval != 0;
    } else if (name == "set" &&
               std::string_view(argument.variable_set_stmt->name) == "search_path" &&
               argument.variable_set_stmt->kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE) {
      signature.search_path.emplace();
      for (const Node* schema :
           NodeList(argument.variable_set_stmt->args, argument.variable_set_stmt->n_args)) {
        refuse_if(schema->a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL,
                  "a number in search_path");
        if (is_set(schema->a_const->sval->sval))
          signature.search_path->emplace_back(schema->a_const->sval->sval);
      }
    } else if (name == "strict") {
      signature.is_strict = argument.boolean->boolval != 0;
    } else if (name != "parallel" && name != "cost" && name != "rows") {
      throw_unsupported("the routine option " + absl::AsciiStrToUpper(name));
    }
  }
}

// A parameter or result has no type modifier.
Type bind_parameter_type(const BindContext& context, const PgQuery__TypeName& name) {
  if (name.pct_type == 0) return context.resolve_type(name).id;
  const std::vector<std::string_view> parts = get_strings({name.names, name.n_names});
  for (const ResultColumn& column : find_row_type(context, {parts.begin(), parts.end() - 1})) {
    if (column.name == parts.back()) return column.type.id;
  }
  throw_error(error_code::undefined_column, "column {} does not exist", fmt::join(parts, "."));
}

bool is_input(const PgQuery__FunctionParameter& parameter) {
  return parameter.mode != PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_OUT &&
         parameter.mode != PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_TABLE;
}

bool is_output(const PgQuery__FunctionParameter& parameter) {
  return !is_input(parameter) ||
         parameter.mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_INOUT;
}

Signature bind_signature(const BindContext& context, const PgQuery__CreateFunctionStmt& node) {
  Signature signature{.name =
                          std::string(get_qualified_name({node.funcname, node.n_funcname}).name)};
  bind_options({node.options, node.n_options}, signature);
  for (std::size_t number = 1; number <= node.n_parameters; ++number) {
    const PgQuery__FunctionParameter& parameter = *node.parameters[number - 1]->function_parameter;
    refuse_if(parameter.mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_VARIADIC, "VARIADIC");
    const Type type = bind_parameter_type(context, *parameter.arg_type);
    if (is_input(parameter)) {
      if (parameter.defexpr == nullptr && !signature.defaults.empty() &&
          signature.defaults.back() != nullptr) {
        throw_error(error_code::invalid_function_definition,
                    "input parameters after one with a default value must also have defaults");
      }
      signature.defaults.push_back(parameter.defexpr);
      signature.input_numbers.push_back(number);
      if (is_set(parameter.name) &&
          std::ranges::count(signature.parameters, parameter.name, &RoutineParameter::name) != 0) {
        throw_error(error_code::invalid_function_definition,
                    "parameter name \"{}\" used more than once", parameter.name);
      }
      signature.parameters.push_back({parameter.name, type});
    }
    if (is_output(parameter)) {
      signature.output_parameters.push_back(
          is_input(parameter) ? std::optional(signature.parameters.size() - 1) : std::nullopt);
      signature.output_numbers.push_back(number);
      signature.results.push_back({parameter.name, type});
    }
  }
  for (std::size_t index = 0; index < signature.results.size(); ++index) {
    std::string& name = signature.results[index].name;
    if (name.empty())
      name = signature.results.size() == 1 ? signature.name : fmt::format("column{}", index + 1);
  }
  if ((node.sql_body == nullptr) == (signature.source_text == nullptr) ||
      (signature.is_plpgsql && node.sql_body != nullptr)) {
    throw_error(error_code::invalid_function_definition,
                "routine \"{}\" must have exactly one body, in its language", signature.name);
  }
  const PgQuery__TypeName* return_type = node.return_type;
  signature.returns_set = return_type != nullptr && return_type->setof != 0;
  if (node.is_procedure != 0 || !signature.results.empty()) return signature;
  if (return_type == nullptr) {
    throw_error(error_code::invalid_function_definition, "function result type must be specified");
  }
  const std::string_view type_name = get_string(*return_type->names[return_type->n_names - 1]);
  if (type_name == "trigger") {
    if (!signature.is_plpgsql || node.n_parameters != 0) {
      throw_error(error_code::invalid_function_definition,
                  "a trigger function must be in PL/pgSQL, and have no declared arguments");
    }
    signature.returns_trigger = true;
    return signature;
  }
  if (return_type->pct_type == 0 && return_type->n_array_bounds == 0 &&
      !find_type_by_name(type_name)) {
    signature.results =
        find_row_type(context, get_strings({return_type->names, return_type->n_names}));
    signature.returns_row = !signature.results.empty();
  }
  if (!signature.returns_row && type_name != "void") {
    signature.results.push_back({signature.name, bind_parameter_type(context, *return_type)});
  }
  return signature;
}

Expression bind_default_argument(BindContext& context, const Signature& signature,
                                 std::size_t index) {
  const Scope scope;
  ExpressionBinder binder(context, scope, {"DEFAULT", true});
  return binder.cast_expression(binder.bind_expression(*signature.defaults[index]),
                                signature.parameters[index].type, CastContext::assignment);
}

BoundQuery bind_body_statement(BindContext& context, const Node& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_RETURN_STMT) return bind_statement(context, node);
  PgQuery__ResTarget target = PG_QUERY__RES_TARGET__INIT;
  target.val = node.return_stmt->returnval;
  Node target_node = PG_QUERY__NODE__INIT;
  target_node.res_target = &target;
  Node* targets = &target_node;
  PgQuery__SelectStmt select = PG_QUERY__SELECT_STMT__INIT;
  select.op = PG_QUERY__SET_OPERATION__SETOP_NONE;
  select.n_target_list = 1;
  select.target_list = &targets;
  return bind_query(context, select);
}

// Returns the statements of the body. `storage` keeps alive those that it has to parse.
std::vector<const Node*> get_body(const PgQuery__CreateFunctionStmt& node,
                                  const Signature& signature,
                                  std::vector<ParsedStatement>& storage) {
  std::vector<const Node*> body;
  if (signature.source_text != nullptr) {
    storage = parse_query(signature.source_text);
    for (const ParsedStatement& statement : storage) body.push_back(statement.node);
  } else if (node.sql_body->node_case == PG_QUERY__NODE__NODE_RETURN_STMT) {
    body.push_back(node.sql_body);
  } else if (const Node& list = *get_items(*node.sql_body).front();
             list.node_case == PG_QUERY__NODE__NODE_LIST) {
    std::ranges::copy(get_items(list), std::back_inserter(body));
  }
  return body;
}

void convert_results(BindContext& context, const Signature& signature,
                     std::vector<Expression>& outputs) {
  const Scope scope;
  ExpressionBinder binder(context, scope, {"RETURN"});
  for (std::size_t index = 0; index < signature.results.size(); ++index) {
    const Type type = signature.results[index].type;
    if (outputs.size() != signature.results.size() ||
        !can_cast(outputs[index].type.id, type.id, CastContext::assignment)) {
      throw_error(error_code::invalid_function_definition,
                  "return type mismatch in routine \"{}\": its last statement must return {} "
                  "column(s), with column {} of type {}",
                  signature.name, signature.results.size(), index + 1, format_type(type));
    }
    outputs[index] =
        binder.cast_expression(std::move(outputs[index]), type, CastContext::assignment);
  }
}

// Sets the inputs and the result columns of the Call `call`.
void bind_sql_body(BindContext& context, const PgQuery__CreateFunctionStmt& node,
                   const Signature& signature, LogicalNode& call) {
  Conditions null_tests;
  for (const Type type : context.parameter_types) {
    if (!signature.is_strict) break;
    null_tests.push_back(
        make_not(make_is_null(make_parameter(context.first_parameter + null_tests.size(), type))));
  }
  std::vector<ParsedStatement> storage;
  std::vector<const Node*> body = get_body(node, signature, storage);
  if (body.empty()) body.push_back(nullptr);
  ColumnIds& result_columns = call.get_if<logical::Call>()->result_columns;
  for (const Node* source : body) {
    BoundQuery statement =
        source != nullptr ? bind_body_statement(context, *source) : BoundQuery{make_single_row()};
    if (source == body.back()) convert_results(context, signature, statement.outputs);
    result_columns = add_routine_statement(context, std::move(statement), call);
    call.inputs.back() = make_gate(std::move(call.inputs.back()), null_tests);
  }
  result_columns.resize(signature.results.size());
}

// Returns a Call that lacks its routine and the values of its arguments.
BoundQuery bind_body(BindContext& context, const PgQuery__CreateFunctionStmt& node,
                     const Signature& signature) {
  BoundQuery query{{logical::Call{.returns_rows = !signature.results.empty(),
                                  .returns_set = signature.returns_set,
                                  .is_volatile = signature.is_volatile}}};
  auto& call = *query.node.get_if<logical::Call>();
  context.routine_name = signature.name;
  context.first_parameter = context.get_plan().allocate_columns(signature.parameters.size());
  for (const RoutineParameter& parameter : signature.parameters) {
    call.arguments.push_back(
        {static_cast<ColumnId>(context.first_parameter + call.arguments.size())});
    context.parameter_types.push_back(parameter.type);
    context.parameter_names.push_back(parameter.name);
  }

  const bool was_write = std::exchange(context.shared->is_write, false);
  const bool had_routine_write = std::exchange(context.shared->has_routine_write, false);
  if (signature.is_plpgsql) {
    bind_procedure(context, signature, query.node);
  } else {
    bind_sql_body(context, node, signature, query.node);
  }
  refuse_if(context.shared->has_routine_write && !signature.is_volatile,
            "writing in a non-volatile function");
  context.shared->is_write = was_write;
  context.shared->has_routine_write |= had_routine_write;
  for (const ResultColumn& column : signature.results) {
    query.outputs.push_back(make_column(call.result_columns[query.outputs.size()], column.type));
    query.names.push_back(column.name);
  }
  return query;
}

}  // namespace

std::vector<ResultColumn> find_row_type(const BindContext& context,
                                        const std::vector<std::string_view>& names) {
  std::vector<ResultColumn> columns;
  const std::string name = context.catalog.resolve_name(
      NameKind::relation, {names.size() > 1 ? names.front() : "", names.back()},
      context.get_search_path());
  if (const auto table = context.catalog.find_table(name)) {
    for (const Column& column : table->columns) {
      if (!column.is_hidden) columns.push_back({column.name, column.type});
    }
  } else if (const auto view = context.catalog.find_view(name)) {
    for (const ViewColumn& column : view->columns) columns.push_back({column.name, column.type});
  }
  return columns;
}

ColumnIds add_routine_statement(BindContext& context, BoundQuery statement, LogicalNode& call) {
  const ColumnIds outputs = compute_outputs(context, statement);
  ColumnSet computed(outputs.begin(), outputs.end());
  visit_tree(statement.node, [&](LogicalNode& node) {
    if (node.get_if<logical::Scan>() != nullptr || node.get_if<logical::Insert>() != nullptr) {
      visit_defined_columns(node, [&](ColumnId id) { computed.erase(id); });
    } else if (const auto* project = node.get_if<logical::Project>()) {
      for (const auto& [id, value] : project->columns) {
        if (value.kind == ExpressionKind::constant) computed.erase(id);
      }
    }
  });
  const bool is_write = std::exchange(context.shared->is_write, false);
  context.shared->has_routine_write |= is_write;
  call.get_if<logical::Call>()->statements.push_back(
      {{computed.begin(), computed.end()}, is_write});
  call.inputs.push_back(std::move(statement.node));
  return outputs;
}

std::optional<MatchedArguments> match_arguments(const Routine& routine,
                                                const PgQuery__FuncCall& call) {
  const ParsedStatement parsed = parse_query(routine.definition).front();
  const PgQuery__CreateFunctionStmt& node = *parsed.node->create_function_stmt;
  const auto is_named = [](const Node* argument) {
    return argument->node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR;
  };
  std::vector<const Node*> unmatched(call.args, call.args + call.n_args);
  if (!std::ranges::is_sorted(unmatched, {}, is_named)) {
    throw_error(error_code::syntax_error, "positional argument cannot follow named argument");
  }
  MatchedArguments matched;
  for (const Node* item : NodeList(node.parameters, node.n_parameters)) {
    const PgQuery__FunctionParameter& parameter = *item->function_parameter;
    if (!is_input(parameter) && !routine.is_procedure) continue;
    const auto argument = std::ranges::find_if(unmatched, [&](const Node* candidate) {
      return !is_named(candidate) ||
             std::string_view(candidate->named_arg_expr->name) == parameter.name;
    });
    const Node* value = nullptr;
    if (argument != unmatched.end()) {
      value = is_named(*argument) ? (*argument)->named_arg_expr->arg : *argument;
      unmatched.erase(argument);
    } else if (parameter.defexpr == nullptr) {
      return std::nullopt;
    }
    if (is_input(parameter)) matched.inputs.push_back(value);
    if (is_output(parameter)) matched.outputs.push_back(value);
  }
  return unmatched.empty() ? std::optional(std::move(matched)) : std::nullopt;
}

BoundQuery bind_routine_body(BindContext& context, const std::shared_ptr<const Routine>& routine,
                             std::vector<std::optional<Expression>> arguments,
                             const Signature* trigger) {
  context.require_definition(make_routine_key(routine->name), encode_routine(*routine));
  if (context.recorded_bindings != nullptr)
    context.recorded_bindings->routines.insert(routine->name);
  const ParsedStatement parsed = parse_query(routine->definition).front();
  const PgQuery__CreateFunctionStmt& node = *parsed.node->create_function_stmt;
  BindContext nested = context.make_nested("routine " + routine->name,
                                           routine->bindings ? &*routine->bindings : nullptr);
  Signature signature = bind_signature(nested, node);
  if (signature.returns_trigger != (trigger != nullptr)) {
    throw_error(error_code::feature_not_supported,
                "trigger functions can only be called as triggers");
  }
  if (trigger != nullptr) {
    signature.parameters = trigger->parameters;
    signature.results = trigger->results;
    signature.trigger_column_count = trigger->results.size();
    signature.null_record = trigger->null_record;
    signature.returns_set = true;
    signature.is_strict = false;
  }
  std::vector<Expression> values;
  values.reserve(arguments.size());
  for (std::optional<Expression>& argument : arguments) {
    values.push_back(argument ? std::move(*argument)
                              : bind_default_argument(nested, signature, values.size()));
  }
  const OwnedObject object = identify_object(*routine);
  if (!context.is_trigger)
    context.shared->privileges.add_privilege(
        {object, privilege::execute, {}, context.definer_role});
  if (signature.is_security_definer) {
    nested.definer_role = nested.relation_role = get_access(context.catalog, object).owner;
    // With the session's path, a caller could run its own functions with the owner's privileges.
    nested.routine_search_path = SearchPath{
        std::string(context.catalog.split_name(routine->name).schema), std::string(public_schema)};
  }
  if (signature.search_path) nested.routine_search_path = signature.search_path;
  BoundQuery query = bind_body(nested, node, signature);
  auto& call = *query.node.get_if<logical::Call>();
  call.routine = routine;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    call.arguments[index].value = std::move(values[index]);
  }
  if (!routine->is_procedure && query.outputs.empty()) {
    // There is no type void. Its value is NULL in SQL, and an empty string in PL/pgSQL.
    query.outputs.push_back(
        make_constant(call.procedure ? Value(std::string()) : Value(), TypeId::text));
    query.names.push_back(routine->name);
  }
  return query;
}

BoundQuery bind_anonymous_block(BindContext& context, const PgQuery__DoStmt& node) {
  Signature signature{.name = "inline_code_block", .is_plpgsql = true};
  for (const Node* option : NodeList(node.args, node.n_args)) {
    const char* text = option->def_elem->arg->string->sval;
    if (std::string_view(option->def_elem->defname) == "as") {
      signature.source_text = text;
    } else {
      refuse_if(absl::AsciiStrToLower(text) != "plpgsql", fmt::format("DO in LANGUAGE {}", text));
    }
  }
  if (signature.source_text == nullptr)
    throw_error(error_code::syntax_error, "no inline code specified");
  BindContext nested = context.make_nested("DO block", nullptr);
  return bind_body(nested, PG_QUERY__CREATE_FUNCTION_STMT__INIT, signature);
}

Routine bind_routine_definition(BindContext& context, const PgQuery__CreateFunctionStmt& node,
                                std::string_view text) {
  Signature signature = bind_signature(context, node);
  const std::string& name = signature.name;
  if (is_builtin_function(name) || is_aggregate_function(name) || name == "generate_series" ||
      context.system_objects.find_function(name, signature.parameters.size()) != nullptr) {
    throw_error(error_code::duplicate_function, "\"{}\" is the name of a built-in function", name);
  }
  std::optional<NameBindings> bindings;
  if (node.sql_body != nullptr)
    bindings.emplace().search_path = signature.search_path.value_or(context.get_search_path());
  BindContext nested = context.make_nested("routine " + name, nullptr);
  nested.routine_search_path = signature.search_path;
  nested.recorded_bindings = bindings ? &*bindings : nullptr;
  for (std::size_t index = 0; index < signature.defaults.size(); ++index) {
    if (signature.defaults[index] != nullptr) bind_default_argument(nested, signature, index);
  }
  // As in PostgreSQL, the names in a PL/pgSQL body need not exist yet.
  if (signature.is_plpgsql) {
    plpgsql::parse_program(signature.source_text);
  } else {
    bind_body(nested, node, signature);
  }
  return {context.catalog.make_new_name(get_qualified_name({node.funcname, node.n_funcname})),
          node.is_procedure != 0, std::move(signature.parameters), std::string(text),
          std::move(bindings)};
}

}  // namespace interlock::sql
