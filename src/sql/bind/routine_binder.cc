#include "sql/bind/routine_binder.h"

#include <absl/strings/ascii.h>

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
    } else if (name == "strict") {
      signature.is_strict = argument.boolean->boolval != 0;
    } else if (name != "parallel" && name != "cost" && name != "rows") {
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
      signature.output_parameters.push_back(
          is_output_only ? std::nullopt : std::optional(signature.parameters.size() - 1));
      signature.results.push_back({is_set(parameter.name) ? parameter.name : signature.name, type});
    }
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
  if (get_object_name({return_type->names, return_type->n_names}) != "void") {
    signature.results.push_back({signature.name, bind_type(*return_type).id});
  }
  return signature;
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
  std::vector<ParsedStatement> storage;
  std::vector<BoundQuery> statements;
  for (const Node* statement : get_body(node, signature, storage)) {
    statements.push_back(bind_body_statement(context, *statement));
  }
  if (statements.empty()) statements.push_back({make_single_row()});
  convert_results(context, signature, statements.back().outputs);

  Conditions null_tests;
  for (const Type type : context.parameter_types) {
    if (!signature.is_strict) break;
    null_tests.push_back(
        make_not(make_is_null(make_parameter(context.first_parameter + null_tests.size(), type))));
  }
  ColumnIds& result_columns = call.get_if<logical::Call>()->result_columns;
  for (BoundQuery& statement : statements) {
    result_columns = compute_outputs(context, statement);
    call.inputs.push_back(make_gate(std::move(statement.node), null_tests));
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
  if (signature.is_plpgsql) {
    bind_procedure(context, signature, query.node);
  } else {
    bind_sql_body(context, node, signature, query.node);
  }
  refuse_if(context.shared->is_write && !signature.is_volatile,
            "writing in a non-volatile function");
  context.shared->is_write |= was_write;
  for (const ResultColumn& column : signature.results) {
    query.outputs.push_back(make_column(call.result_columns[query.outputs.size()], column.type));
    query.names.push_back(column.name);
  }
  return query;
}

}  // namespace

BoundQuery bind_routine_body(BindContext& context, const std::shared_ptr<const Routine>& routine,
                             std::vector<Expression> arguments) {
  context.require_definition(make_routine_key(routine->name), encode_routine(*routine));
  if (context.recorded_bindings != nullptr)
    context.recorded_bindings->routines.insert(routine->name);
  const ParsedStatement parsed = parse_query(routine->definition).front();
  const PgQuery__CreateFunctionStmt& node = *parsed.node->create_function_stmt;
  BindContext nested = context.make_nested("routine " + routine->name,
                                           routine->bindings ? &*routine->bindings : nullptr);
  BoundQuery query = bind_body(nested, node, bind_signature(node));
  auto& call = *query.node.get_if<logical::Call>();
  call.routine = routine;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    call.arguments[index].value = std::move(arguments[index]);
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
  Signature signature = bind_signature(node);
  const std::string& name = signature.name;
  if (is_builtin_function(name) || is_aggregate_function(name) || name == "generate_series" ||
      context.system_objects.find_function(name, signature.parameters.size()) != nullptr) {
    throw_error(error_code::duplicate_function, "\"{}\" is the name of a built-in function", name);
  }
  std::optional<NameBindings> bindings;
  if (node.sql_body != nullptr) bindings.emplace();
  BindContext nested = context.make_nested("routine " + name, nullptr);
  nested.recorded_bindings = bindings ? &*bindings : nullptr;
  // As in PostgreSQL, the names in a PL/pgSQL body need not exist yet.
  if (signature.is_plpgsql) {
    plpgsql::parse_program(signature.source_text);
  } else {
    bind_body(nested, node, signature);
  }
  return {name, node.is_procedure != 0, std::move(signature.parameters), std::string(text),
          std::move(bindings)};
}

}  // namespace interlock::sql
