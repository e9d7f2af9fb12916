#include "sql/bind/routine_binder.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "sql/bind/expression_binder.h"
#include "sql/bind/statement_binder.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/parser.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_call_depth = 4;

// The header of a CREATE FUNCTION or CREATE PROCEDURE statement.
struct Signature {
  std::string name;
  std::vector<RoutineParameter> parameters;
  std::vector<ResultColumn> results;  // Empty for void.
  bool returns_set = false;
  bool allows_writes = true;
  const char* source_text = nullptr;  // The body in the form AS '...'.
};

void bind_options(NodeList options, Signature& signature) {
  for (const Node* node : options) {
    const std::string name = node->def_elem->defname;
    const Node& argument = *node->def_elem->arg;
    if (name == "language") {
      const std::string language = absl::AsciiStrToLower(argument.string->sval);
      refuse_if(language != "sql", "LANGUAGE " + language);
    } else if (name == "volatility") {
      signature.allows_writes = get_string(argument) == "volatile";
    } else if (name == "as") {
      signature.source_text = get_items(argument).front()->string->sval;
    } else {
      throw_unsupported("the routine option " + absl::AsciiStrToUpper(name));
    }
  }
}

Signature bind_signature(const PgQuery__CreateFunctionStmt& node) {
  Signature signature{.name = std::string(get_object_name({node.funcname, node.n_funcname}))};
  bind_options({node.options, node.n_options}, signature);
  for (const Node* item : NodeList(node.parameters, node.n_parameters)) {
    const PgQuery__FunctionParameter& parameter = *item->function_parameter;
    refuse_if(parameter.defexpr != nullptr, "a default value for a parameter");
    refuse_if(parameter.mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_VARIADIC, "VARIADIC");
    const bool is_output_only =
        parameter.mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_OUT ||
        parameter.mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_TABLE;
    refuse_if(is_output_only && node.is_procedure != 0, "an OUT parameter of a procedure");
    const Type type = bind_type(*parameter.arg_type).id;
    if (!is_output_only) {
      if (is_set(parameter.name) &&
          std::ranges::count(signature.parameters, parameter.name, &RoutineParameter::name) != 0) {
        throw_error(error_code::invalid_function_definition,
                    "parameter name \"{}\" used more than once", parameter.name);
      }
      signature.parameters.push_back({parameter.name, type});
    }
    if (is_output_only || parameter.mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_INOUT) {
      signature.results.push_back({is_set(parameter.name) ? parameter.name : signature.name, type});
    }
  }

  const PgQuery__TypeName* return_type = node.return_type;
  signature.returns_set = return_type != nullptr && return_type->setof != 0;
  if (node.is_procedure != 0 || !signature.results.empty()) return signature;
  if (return_type == nullptr) {
    throw_error(error_code::invalid_function_definition, "function result type must be specified");
  }
  if (get_object_name({return_type->names, return_type->n_names}) != "void") {
    signature.results.push_back({signature.name, bind_type(*return_type).id});
  }
  return signature;
}

BoundStatement bind_return(BindContext& context, const Node& value, std::span<const Type> types) {
  BoundStatement statement;
  const Scope scope;
  ExpressionBinder binder(
      context, scope,
      {.name = "RETURN", .subqueries = &statement.subqueries, .is_evaluated_once = true});
  Expression result = binder.bind_expression(value);
  if (result.type.id == TypeId::unknown) {
    result = make_cast(std::move(result), types.empty() ? TypeId::text : types.front(),
                       CastContext::implicit);
  }
  statement.columns.push_back({"", result.type});
  statement.body = BoundSelect{.outputs = {std::move(result)}};
  return statement;
}

// Returns the statements of the body. `storage` keeps alive those that it has to parse.
std::vector<const Node*> get_body(const PgQuery__CreateFunctionStmt& node,
                                  const Signature& signature,
                                  std::vector<ParsedStatement>& storage) {
  if ((node.sql_body == nullptr) == (signature.source_text == nullptr)) {
    throw_error(error_code::invalid_function_definition,
                "routine \"{}\" must have exactly one body", signature.name);
  }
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

std::vector<Expression> bind_results(const Signature& signature,
                                     std::span<const BoundStatementPointer> body) {
  std::vector<Expression> results;
  for (std::uint32_t index = 0; index < signature.results.size(); ++index) {
    const Type type = signature.results[index].type;
    if (body.empty() || body.back()->columns.size() != signature.results.size() ||
        !can_cast(body.back()->columns[index].type.id, type.id, CastContext::assignment)) {
      throw_error(error_code::invalid_function_definition,
                  "return type mismatch in routine \"{}\": its last statement must return {} "
                  "column(s), with column {} of type {}",
                  signature.name, signature.results.size(), index + 1, format_type(type));
    }
    results.push_back(make_cast(make_column(index, body.back()->columns[index].type), type,
                                CastContext::assignment));
  }
  return results;
}

// Returns a call with everything but its routine and arguments.
BoundRoutineCall bind_body(BindContext& caller, const PgQuery__CreateFunctionStmt& node,
                           const Signature& signature, const NameBindings* stored_bindings,
                           NameBindings* recorded_bindings = nullptr) {
  refuse_if(std::ranges::count(caller.routine_names, signature.name) != 0, "a recursive routine");
  if (caller.routine_names.size() == max_call_depth) {
    throw_error(error_code::statement_too_complex, "routine calls exceed max_call_depth={}",
                max_call_depth);
  }
  BindContext context{caller.catalog, caller.system_objects, caller.budget};
  context.stored_bindings = stored_bindings;
  context.recorded_bindings = recorded_bindings;
  if (stored_bindings != nullptr && !stored_bindings->time_zone.empty()) {
    context.literal_environment = {find_time_zone(stored_bindings->time_zone).value(),
                                   stored_bindings->timestamp};
  }
  context.routine_names = caller.routine_names;
  context.routine_names.push_back(signature.name);
  for (const RoutineParameter& parameter : signature.parameters) {
    context.parameter_types.push_back(parameter.type);
    context.parameter_names.push_back(parameter.name);
  }

  BoundRoutineCall call{.returns_set = signature.returns_set};
  std::vector<ParsedStatement> storage;
  const std::vector<const Node*> body = get_body(node, signature, storage);
  for (const Node* statement : body) {
    std::vector<Type> types;
    if (statement == body.back()) {
      for (const ResultColumn& column : signature.results) types.push_back(column.type);
    }
    call.body.push_back(std::make_shared<BoundStatement>(
        statement->node_case == PG_QUERY__NODE__NODE_RETURN_STMT
            ? bind_return(context, *statement->return_stmt->returnval, types)
            : bind_statement(context, *statement, types)));
  }
  refuse_if(context.is_write && !signature.allows_writes, "writing in a non-volatile function");
  caller.is_write |= context.is_write;
  caller.has_volatile_call |= context.has_volatile_call;
  call.slot_count = context.get_slot_count();
  call.results = bind_results(signature, call.body);
  return call;
}

// `types` is nullptr if there is no routine named `name`.
std::vector<Expression> bind_arguments(BindContext& context, const PgQuery__FuncCall& call,
                                       std::string_view kind, const std::vector<Type>* types,
                                       std::vector<Subquery>& subqueries) {
  const Scope scope;
  ExpressionBinder binder(context, scope, {"a function's argument", &subqueries});
  std::vector<Expression> arguments = binder.bind_list({call.args, call.n_args});
  const auto is_convertible = [](const Expression& argument, Type type) {
    return can_cast(argument.type.id, type.id, CastContext::implicit);
  };
  if (types == nullptr || !std::ranges::equal(arguments, *types, is_convertible)) {
    std::vector<std::string> names;
    names.reserve(arguments.size());
    for (const Expression& argument : arguments) names.push_back(format_type(argument.type.id));
    throw_error(error_code::undefined_function, "{} {}({}) does not exist", kind,
                get_object_name({call.funcname, call.n_funcname}), fmt::join(names, ", "));
  }
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] =
        binder.cast_expression(std::move(arguments[index]), (*types)[index], CastContext::implicit);
  }
  return arguments;
}

BoundStatement bind_routine_call(BindContext& context, const PgQuery__FuncCall& call,
                                 bool is_procedure) {
  const std::string_view kind = is_procedure ? "procedure" : "function";
  const std::shared_ptr<const Routine> routine =
      context.catalog.find_routine(get_object_name({call.funcname, call.n_funcname}));
  std::vector<Type> types;
  if (routine != nullptr) {
    if (routine->is_procedure != is_procedure) {
      throw_error(error_code::wrong_object_type, "{} is not a {}", routine->name, kind);
    }
    for (const RoutineParameter& parameter : routine->parameters) types.push_back(parameter.type);
  }
  BoundStatement statement;
  std::vector<Expression> arguments =
      bind_arguments(context, call, kind, routine ? &types : nullptr, statement.subqueries);

  const std::vector<ParsedStatement> definition = parse_query(routine->definition);
  const PgQuery__CreateFunctionStmt& node = *definition.front().node->create_function_stmt;
  const Signature signature = bind_signature(node);
  BoundRoutineCall bound_call =
      bind_body(context, node, signature, routine->bindings ? &*routine->bindings : nullptr);
  if (context.recorded_bindings != nullptr)
    context.recorded_bindings->routines.insert(routine->name);
  bound_call.routine = routine;
  bound_call.arguments = std::move(arguments);
  statement.columns = signature.results;
  // There is no type void. Its value is NULL.
  if (!is_procedure && statement.columns.empty())
    statement.columns = {{routine->name, TypeId::text}};
  statement.body = std::move(bound_call);
  return statement;
}

}  // namespace

void check_plain_call(const PgQuery__FuncCall& call) {
  refuse_if(call.over != nullptr, "a window function");
  refuse_if(call.func_variadic != 0, "VARIADIC");
  if (call.n_agg_order != 0 || call.agg_filter != nullptr || call.agg_star != 0 ||
      call.agg_distinct != 0) {
    throw_unsupported(fmt::format("{}() as an aggregate function",
                                  get_object_name({call.funcname, call.n_funcname})));
  }
}

bool is_statement_level_function(const BindContext& context, std::string_view name,
                                 std::size_t argument_count) {
  return context.system_objects.find_function(name, argument_count) != nullptr ||
         (!is_builtin_function(name) && context.catalog.find_routine(name) != nullptr);
}

BoundStatement bind_function_call(BindContext& context, const PgQuery__FuncCall& call) {
  const std::string_view name = get_object_name({call.funcname, call.n_funcname});
  const SessionFunction* function = context.system_objects.find_function(name, call.n_args);
  if (function == nullptr) return bind_routine_call(context, call, false);
  BoundStatement statement{.columns = {{std::string(name), function->result_type}}};
  statement.body = BoundSessionCall{
      function,
      bind_arguments(context, call, "function", &function->argument_types, statement.subqueries)};
  return statement;
}

BoundStatement bind_procedure_call(BindContext& context, const PgQuery__FuncCall& call) {
  check_plain_call(call);
  return bind_routine_call(context, call, true);
}

Routine bind_routine_definition(BindContext& context, const PgQuery__CreateFunctionStmt& node,
                                std::string_view text) {
  Signature signature = bind_signature(node);
  const std::string& name = signature.name;
  if (is_builtin_function(name) || is_aggregate_function(name) || name == "generate_series" ||
      context.system_objects.find_function(name, signature.parameters.size()) != nullptr) {
    throw_error(error_code::duplicate_function, "\"{}\" is the name of a built-in function", name);
  }
  std::optional<NameBindings> bindings;
  if (node.sql_body != nullptr) bindings.emplace();
  bind_body(context, node, signature, nullptr, bindings ? &*bindings : nullptr);
  return {name, node.is_procedure != 0, std::move(signature.parameters), std::string(text),
          std::move(bindings)};
}

}  // namespace interlock::sql
