#include "sql/bind/routine_signature.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "sql/bind/domain_checks.h"
#include "sql/bind/expression_binder.h"
#include "sql/bind/object_literals.h"
#include "sql/parse/parser.h"
#include "sql/parse/quoting.h"
#include "sql/types/enum_type.h"

namespace interlock::sql {
namespace {

// Returns the stored name of the table or view whose row type `type` names, or an empty string.
std::string resolve_row_relation(const BindContext& context, const PgQuery__TypeName& type) {
  if (type.pct_type != 0 || type.n_array_bounds != 0) return {};
  const QualifiedName name = get_qualified_name({type.names, type.n_names});
  if (name.schema.empty() && (find_type_by_name(name.name) || name.name == "void")) return {};
  const Catalog& catalog = context.catalog;
  BindContext lookup = context;
  lookup.recorded_bindings = nullptr;
  const std::string relation = lookup.resolve_name(NameKind::relation, name);
  if (list_relation_columns(catalog, relation).empty()) return {};
  // Row types and other types share a namespace, so the earlier schema decides.
  const auto find_schema = [&](std::string_view stored_name) {
    return std::ranges::find(context.get_search_path(), catalog.split_name(stored_name).schema);
  };
  const auto user_type = lookup.find_user_type(type);
  if (user_type != nullptr && find_schema(user_type->name) < find_schema(relation)) return {};
  return context.resolve_name(NameKind::relation, name);
}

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
      std::vector<std::string> schemas;
      for (const Node* schema :
           NodeList(argument.variable_set_stmt->args, argument.variable_set_stmt->n_args)) {
        refuse_if(schema->a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL,
                  "a number in search_path");
        schemas.push_back(quote_identifier(schema->a_const->sval->sval));
      }
      signature.search_path = fmt::to_string(fmt::join(schemas, ", "));
    } else if (name == "strict") {
      signature.is_strict = argument.boolean->boolval != 0;
    } else if (name != "parallel" && name != "cost" && name != "rows") {
      throw_unsupported("the routine option " + absl::AsciiStrToUpper(name));
    }
  }
}

// Returns null unless `name` is a domain, or the %TYPE of one that restricts_values().
std::shared_ptr<const UserType> find_parameter_domain(const BindContext& context,
                                                      const PgQuery__TypeName& name) {
  if (name.pct_type == 0) {
    std::shared_ptr<const UserType> type = context.find_user_type(name);
    return type != nullptr && type->is_domain ? type : nullptr;
  }
  const std::vector<std::string_view> parts = get_strings({name.names, name.n_names});
  BindContext lookup = context;
  lookup.recorded_bindings = nullptr;
  return find_column_domain(lookup, {parts.begin(), parts.end() - 1}, parts.back());
}

// Sets the domains of a `stored` routine, and pads the lists of any other.
void complete_domains(const Catalog& catalog, const Routine* stored, Signature& signature) {
  const std::size_t input_count = signature.parameters.size();
  signature.parameter_domains.resize(input_count);
  signature.result_domains.resize(signature.results.size());
  if (stored == nullptr || !stored->header) return;
  for (std::size_t index = 0; const std::string& name : stored->header->domain_names) {
    (index < input_count ? signature.parameter_domains.at(index)
                         : signature.result_domains.at(index - input_count)) =
        name.empty() ? nullptr : catalog.find_type(name);
    ++index;
  }
}

void record_domains(const Signature& signature, RoutineHeader& header) {
  std::vector<std::shared_ptr<const UserType>> domains = signature.parameter_domains;
  if (!signature.returns_row)
    std::ranges::copy(signature.result_domains, std::back_inserter(domains));
  for (std::size_t index = 0; index < domains.size(); ++index) {
    if (domains[index] == nullptr) continue;
    header.domain_names.resize(domains.size());
    header.domain_names[index] = domains[index]->name;
    header.bindings.types.insert(domains[index]->name);
  }
}

bool is_input(const PgQuery__FunctionParameter& parameter) {
  return parameter.mode != PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_OUT &&
         parameter.mode != PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_TABLE;
}

bool is_output(const PgQuery__FunctionParameter& parameter) {
  return !is_input(parameter) ||
         parameter.mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_INOUT;
}

// The domains of the result are incomplete.
Signature bind_types(const BindContext& context, const PgQuery__CreateFunctionStmt& node,
                     const Routine* stored) {
  Signature signature{.name =
                          std::string(get_qualified_name({node.funcname, node.n_funcname}).name)};
  bind_options({node.options, node.n_options}, signature);
  const bool has_result_types =
      stored != nullptr && stored->header && !stored->header->result_types.empty();
  const auto bind_result_type = [&](const PgQuery__TypeName& name) {
    return has_result_types ? stored->header->result_types.at(signature.results.size())
                            : bind_parameter_type(context, name);
  };
  const auto find_new_domain = [&](const PgQuery__TypeName& name) {
    return stored == nullptr ? find_parameter_domain(context, name) : nullptr;
  };
  for (std::size_t number = 1; number <= node.n_parameters; ++number) {
    const PgQuery__FunctionParameter& parameter = *node.parameters[number - 1]->function_parameter;
    refuse_if(parameter.mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_VARIADIC, "VARIADIC");
    // A stored type does not tell the domain that it was declared as.
    if (context.recorded_bindings != nullptr) context.find_user_type(*parameter.arg_type);
    const Type type = !is_input(parameter) ? bind_result_type(*parameter.arg_type)
                      : stored != nullptr  ? stored->parameters.at(signature.parameters.size()).type
                                           : bind_parameter_type(context, *parameter.arg_type);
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
      signature.parameter_domains.push_back(find_new_domain(*parameter.arg_type));
    }
    if (is_output(parameter)) {
      signature.output_parameters.push_back(
          is_input(parameter) ? std::optional(signature.parameters.size() - 1) : std::nullopt);
      signature.output_numbers.push_back(number);
      signature.results.push_back({parameter.name, type});
      signature.result_domains.push_back(find_new_domain(*parameter.arg_type));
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
  if (!has_result_types) signature.row_relation = resolve_row_relation(context, *return_type);
  signature.returns_row = !signature.row_relation.empty();
  if (signature.returns_row) {
    signature.results = list_relation_columns(context.catalog, signature.row_relation);
  } else if (type_name != "void") {
    signature.results.push_back({signature.name, bind_result_type(*return_type)});
    signature.result_domains.push_back(find_new_domain(*return_type));
  }
  return signature;
}

}  // namespace

Type bind_parameter_type(const BindContext& context, const PgQuery__TypeName& name) {
  if (name.pct_type == 0) {
    const std::shared_ptr<const UserType> domain = find_parameter_domain(context, name);
    return domain != nullptr ? domain->column.type.id : context.resolve_type(name).id;
  }
  const std::vector<std::string_view> parts = get_strings({name.names, name.n_names});
  // The type is copied, so the routine does not depend on the relation.
  BindContext lookup = context;
  lookup.recorded_bindings = nullptr;
  for (const ResultColumn& column : find_row_type(lookup, {parts.begin(), parts.end() - 1})) {
    if (column.name == parts.back()) return column.type.id;
  }
  throw_error(error_code::undefined_column, "column {} does not exist", fmt::join(parts, "."));
}

Signature bind_signature(const BindContext& context, const PgQuery__CreateFunctionStmt& node,
                         const Routine* stored) {
  Signature signature = bind_types(context, node, stored);
  complete_domains(context.catalog, stored, signature);
  return signature;
}

Expression bind_default_argument(BindContext& context, const Signature& signature,
                                 std::size_t index) {
  const Scope scope;
  ExpressionBinder binder(context, scope, {"DEFAULT", true});
  return binder.cast_expression(binder.bind_expression(*signature.defaults[index]),
                                signature.parameters[index].type, CastContext::assignment);
}

NameBindings get_header_bindings(const Catalog& catalog, const Routine& routine,
                                 const SearchPath& caller_path) {
  if (routine.header) return routine.header->bindings;
  NameBindings bindings = routine.bindings.value_or(NameBindings{.search_path = {}});
  SearchPath candidates = caller_path;
  Signature options;
  const ParsedStatement parsed = parse_query(routine.definition).front();
  const PgQuery__CreateFunctionStmt& node = *parsed.node->create_function_stmt;
  bind_options({node.options, node.n_options}, options);
  std::ranges::move(catalog.resolve_search_path(options.search_path.value_or(""), ""),
                    std::back_inserter(candidates));
  candidates.emplace_back(public_schema);
  candidates.emplace_back(catalog.split_name(routine.name).schema);
  for (std::string& schema : candidates) {
    if (std::ranges::count(bindings.search_path, schema) == 0)
      bindings.search_path.push_back(std::move(schema));
  }
  return bindings;
}

RoutineHeader bind_header(const BindContext& context, const PgQuery__CreateFunctionStmt& node,
                          const Routine* stored, Signature& signature) {
  const NameBindings known =
      stored != nullptr
          ? get_header_bindings(context.catalog, *stored, context.get_unfiltered_search_path())
          : NameBindings{.search_path = context.get_search_path()};
  RoutineHeader header{{.search_path = known.search_path,
                        .time_zone = known.time_zone,
                        .timestamp = known.timestamp}};
  BindContext nested = context.make_nested("routine header", stored != nullptr ? &known : nullptr);
  nested.recorded_bindings = &header.bindings;
  nested.text_owner = stored != nullptr
                          ? get_access(context.catalog, identify_object(*stored)).owner
                          : context.text_owner;
  signature = bind_signature(nested, node, stored);
  for (std::size_t index = 0; index < signature.defaults.size(); ++index) {
    if (signature.defaults[index] == nullptr) continue;
    bind_default_argument(nested, signature, index);
    record_object_literals(*signature.defaults[index], context.catalog, header.bindings,
                           stored == nullptr, context.definer_role.has_value());
  }
  const auto record_enum = [&](Type type) {
    if (type.is_user_defined()) header.bindings.types.insert(get_enum_name(type.id));
  };
  std::ranges::for_each(signature.parameters, record_enum, &RoutineParameter::type);
  record_domains(signature, header);
  if (signature.returns_row) return header;
  std::ranges::transform(signature.results, std::back_inserter(header.result_types),
                         &ResultColumn::type);
  std::ranges::for_each(header.result_types, record_enum);
  return header;
}

Signature bind_routine_signature(const BindContext& context, const Routine& routine,
                                 const PgQuery__CreateFunctionStmt& node) {
  const NameBindings bindings =
      get_header_bindings(context.catalog, routine, context.get_unfiltered_search_path());
  return bind_signature(context.make_nested("header of " + routine.name, &bindings), node,
                        &routine);
}

void check_replacement(const BindContext& context, const Routine& existing,
                       const PgQuery__CreateFunctionStmt& node) {
  const ParsedStatement parsed = parse_query(existing.definition).front();
  Signature previous;
  try {
    previous = bind_routine_signature(context, existing, *parsed.node->create_function_stmt);
  } catch (const Error& error) {
    if (!error.code.starts_with("42")) throw;
    return;  // An earlier release has dropped its result type, and a replacement repairs it.
  }
  const Signature next = bind_signature(context, node, nullptr);
  const bool has_same_results =
      previous.returns_row || previous.results.size() != 1 || existing.is_procedure
          ? previous.results == next.results
          : next.results.size() == 1 && next.results[0].type == previous.results[0].type;
  if (!has_same_results || previous.row_relation != next.row_relation ||
      previous.returns_set != next.returns_set ||
      previous.returns_trigger != next.returns_trigger) {
    throw_error(error_code::invalid_function_definition,
                "cannot change return type of existing function \"{}\"", existing.name);
  }
  for (std::size_t index = 0; index < previous.parameters.size(); ++index) {
    const std::string& name = previous.parameters[index].name;
    if (!name.empty() && name != next.parameters[index].name) {
      throw_error(error_code::invalid_function_definition,
                  "cannot change name of input parameter \"{}\"", name);
    }
    if (previous.defaults[index] != nullptr && next.defaults[index] == nullptr) {
      throw_error(error_code::invalid_function_definition,
                  "cannot remove parameter defaults from existing function \"{}\"", existing.name);
    }
  }
}

std::vector<ResultColumn> list_relation_columns(const Catalog& catalog,
                                                std::string_view stored_name) {
  std::vector<ResultColumn> columns;
  if (const auto table = catalog.find_table(stored_name)) {
    for (const Column& column : table->columns) {
      if (!column.is_hidden) columns.push_back({column.name, column.type});
    }
  } else if (const auto view = catalog.find_view(stored_name)) {
    for (const ViewColumn& column : view->columns) columns.push_back({column.name, column.type});
  }
  return columns;
}

std::vector<ResultColumn> find_row_type(const BindContext& context,
                                        const std::vector<std::string_view>& names) {
  return list_relation_columns(
      context.catalog,
      context.resolve_name(NameKind::relation,
                           {names.size() > 1 ? names[names.size() - 2] : "", names.back()}));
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

}  // namespace interlock::sql
