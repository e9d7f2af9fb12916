// The methods of ExpressionBinder for calls of functions and procedures.

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "sql/bind/binder_versions.h"
#include "sql/bind/catalog_overloads.h"
#include "sql/bind/expression_binder.h"
#include "sql/bind/plpgsql_variables.h"
#include "sql/bind/query_binder.h"
#include "sql/bind/routine_binder.h"
#include "sql/bind/routine_lookup.h"
#include "sql/bind/text_references.h"
#include "sql/bind/window.h"
#include "sql/catalog/extensions.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

std::string_view get_function_name(const PgQuery__FuncCall& call) {
  return get_qualified_name({call.funcname, call.n_funcname}).name;
}

// Refuses the syntax that only aggregates and window functions have.
void check_plain_call(const PgQuery__FuncCall& call) {
  refuse_if(call.func_variadic != 0, "VARIADIC");
  if (call.n_agg_order != 0 || call.agg_filter != nullptr || call.agg_star != 0 ||
      call.agg_distinct != 0) {
    throw_unsupported(fmt::format("{}() as an aggregate function", get_function_name(call)));
  }
}

// Only the binder may call these, because they do not validate their arguments.
bool is_internal_function(std::string_view name) {
  constexpr std::array names = {array_constructor_name, array_subscript_name,
                                array_slice_name,       array_assignment_name,
                                json_row_function_name, record_text_function_name,
                                collect_function_name,  moments_function_name};
  return name.starts_with("finish_") || std::ranges::count(names, name) != 0;
}

// Returns `call` without its parameters of the type void, which JDBC writes for the results of a
// function. `arguments` receives the others.
PgQuery__FuncCall omit_void_arguments(const BindContext& context, PgQuery__FuncCall call,
                                      std::vector<Node*>& arguments) {
  arguments.assign(call.args, call.args + call.n_args);
  std::erase_if(arguments, [&](const Node* node) {
    if (node->node_case != PG_QUERY__NODE__NODE_PARAM_REF) return false;
    const auto index = static_cast<std::size_t>(node->param_ref->number) - 1;
    return index < context.parameter_types.size() &&
           context.parameter_types[index].id == TypeId::void_type;
  });
  call.args = arguments.data();
  call.n_args = arguments.size();
  return call;
}

// True if an earlier release created `routine`, before a built-in function had its name.
bool is_older_than_builtin(const BindContext& context, const Routine& routine) {
  return !(routine.header && routine.header->is_catalog_overload) &&
         is_builtin_name(context, context.catalog.split_name(routine.name).name,
                         routine.parameters.size());
}

// For a call that may be meant for either `routine` or pg_catalog. It fails unless the owner of
// `routine` can act as the author of the text.
void require_trusted_owner(const BindContext& context, const Routine& routine) {
  RequiredPrivilege required{.object = identify_object(routine),
                             .privileges = privilege::execute,
                             .role = context.text_owner,
                             .needs_schema_usage = false,
                             .needs_trusted_owner = true};
  // A recorded call is not checked again. Otherwise each execution checks, as all roles share a
  // plan.
  if (context.recorded_bindings != nullptr && context.text_owner)
    RolePrivileges(context.catalog, *context.text_owner).check_privilege(required);
  context.shared->privileges.add_privilege(std::move(required));
}

// Returns `types` with name for each text argument in `values` that is not an explicit cast. Under
// BinderVersion::v0, any of them may be a copy of current_user, as through %TYPE or a column of
// CREATE TABLE AS.
std::vector<TypeId> substitute_name_types(std::span<const Node* const> values,
                                          std::vector<TypeId> types) {
  for (std::size_t index = 0; index < types.size(); ++index) {
    if (types[index] == TypeId::text && values[index]->node_case != PG_QUERY__NODE__NODE_TYPE_CAST)
      types[index] = TypeId::name;
  }
  return types;
}

std::vector<const Node*> list_argument_values(const PgQuery__FuncCall& call) {
  std::vector<const Node*> values(call.args, call.args + call.n_args);
  for (const Node*& value : values) {
    if (value->node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR) value = value->named_arg_expr->arg;
  }
  return values;
}

// Throws 0A000 if `name` is a function that the installed pgcrypto has only in PostgreSQL.
void refuse_missing_extension_function(const Catalog& catalog, std::string_view name) {
  constexpr auto names = std::to_array<std::string_view>(
      {"armor", "crypt", "dearmor", "decrypt", "decrypt_iv", "encrypt", "encrypt_iv", "gen_salt",
       "pgp_armor_headers", "pgp_key_id", "pgp_pub_decrypt", "pgp_pub_decrypt_bytea",
       "pgp_pub_encrypt", "pgp_pub_encrypt_bytea", "pgp_sym_decrypt", "pgp_sym_decrypt_bytea",
       "pgp_sym_encrypt", "pgp_sym_encrypt_bytea"});
  if (std::ranges::count(names, name) != 0 && catalog.get_extensions().contains("pgcrypto"))
    throw_unimplemented_function(name);
}

// As make_call(), but a function that only PostgreSQL has gets 0A000.
Expression make_builtin_call(const Catalog& catalog, std::string_view name,
                             const PgQuery__FuncCall& call, std::vector<Expression> arguments) {
  if (!get_overloads(name).empty()) return make_call(name, std::move(arguments));
  std::vector<TypeId> types;
  types.reserve(arguments.size());
  for (const Expression& argument : arguments) types.push_back(argument.type.id);
  try {
    return make_call(name, std::move(arguments));
  } catch (const Error& error) {
    if (error.code != error_code::undefined_function) throw;
    refuse_missing_extension_function(catalog, name);
    if (types.size() == call.n_args && is_catalog_call(name, call, types, {}))
      throw_unimplemented_function(name);
    throw;
  }
}

}  // namespace

Expression ExpressionBinder::bind_call(const PgQuery__FuncCall& original_call) {
  // Without these, each level of nested calls would double the work of find_argument_types().
  absl::flat_hash_map<const Node*, TypeId> argument_types;
  const absl::Cleanup restore_types = [this, outer = context_.argument_types] {
    context_.argument_types = outer;
  };
  if (context_.argument_types == nullptr) context_.argument_types = &argument_types;
  std::vector<Node*> argument_nodes;
  const PgQuery__FuncCall call = omit_void_arguments(context_, original_call, argument_nodes);
  const std::string_view name = get_function_name(call);
  if (is_routine_call(call)) {
    check_plain_call(call);
    return use_only_column(bind_routine_call(call, false));
  }
  if (call.over != nullptr) return bind_window_call(name, call);
  if (is_aggregate_function(name)) return bind_aggregate(name, call);
  refuse_if(call.agg_within_group != 0, "WITHIN GROUP");
  if (is_window_function(name)) {
    throw_error(error_code::wrong_object_type, "window function {} requires an OVER clause", name);
  }
  check_plain_call(call);
  if (const SessionFunction* function = context_.system_objects.find_function(name, call.n_args)) {
    return use_call_result(context_,
                           add_session_call(*function, bind_session_arguments(*function, call)),
                           call.location);
  }
  if (std::optional<BoundQuery> source = bind_builtin_row_source(call))
    return use_only_column(std::move(*source));
  std::vector<Expression> arguments = bind_call_arguments(name, call);
  if (is_internal_function(name) && context_.stored_bindings == nullptr)
    throw_error(error_code::undefined_function, "function {} does not exist", name);
  const bool is_row_conversion = name == "row_to_json" && arguments.size() == 1;
  if (is_row_conversion) return make_call("to_json", std::move(arguments));
  if (name == "xid" && arguments.size() == 1) {
    const Type type = use_named_type(context_, TypeId::xid, call.location);
    return make_call(get_type_info(type.id).catalog_name, std::move(arguments));
  }
  if (!find_function_extension(name).empty() && !find_extension_schema(context_.catalog, name)) {
    throw_error(error_code::undefined_function, "function {} needs the extension \"{}\"", name,
                find_function_extension(name));
  }
  Expression result = make_builtin_call(context_.catalog, name, call, std::move(arguments));
  if (result.kind == ExpressionKind::call && result.function->needs_version_5)
    require_version_5(context_, result.function->name);
  if (!find_version_5_feature(result.type).empty() && find_type_by_name(name))
    use_named_type(context_, result.type, call.location);
  return result;
}

bool ExpressionBinder::is_routine_call(const PgQuery__FuncCall& call) {
  const auto [schema, name] = get_qualified_name({call.funcname, call.n_funcname});
  if (is_system_schema(schema)) return false;
  if (!schema.empty() && !context_.catalog.has_schema(schema)) throw_undefined_schema(schema);
  const std::shared_ptr<const Routine> routine =
      call.over == nullptr ? find_called_routine(call) : nullptr;
  if (!schema.empty() && call.over == nullptr) {
    // The extension pgcrypto has this function too, so dumps name it with the extension's schema.
    // Stored text of an earlier release may qualify any built-in function in that way.
    const NameBindings* bindings = context_.stored_bindings;
    if (routine == nullptr) {
      return name != "gen_random_uuid" && bindings == nullptr &&
             find_extension_schema(context_.catalog, name) != schema;
    }
    if (bindings == nullptr || bindings->routines.contains(routine->name) ||
        is_older_than_builtin(context_, *routine)) {
      return true;
    }
  }
  if (routine != nullptr && takes_call(*routine, call)) return true;
  if (context_.text_references != nullptr)
    context_.text_references->builtin_calls.insert(call.location);
  return false;
}

std::shared_ptr<const Routine> ExpressionBinder::find_called_routine(
    const PgQuery__FuncCall& call) {
  const Overloads overloads = context_.list_routines({call.funcname, call.n_funcname});
  if (overloads.empty()) return nullptr;
  const std::vector<const Node*> values = list_argument_values(call);
  const auto types = overloads.size() > 1 ? find_argument_types(values) : std::nullopt;
  const auto best = types ? select_routine(overloads, call, values, *types) : nullptr;
  return best ? best : overloads.front();
}

bool ExpressionBinder::takes_call(const Routine& routine, const PgQuery__FuncCall& call) {
  const std::string_view name = get_function_name(call);
  const bool is_later_name =
      context_.binder_version == BinderVersion::v0 && is_version_5_name(name);
  const bool is_builtin = !is_later_name && is_builtin_name(context_, name, call.n_args);
  if (!is_builtin && !may_be_catalog_call(name, call)) return true;
  const NameBindings* bindings = context_.stored_bindings;
  const bool is_recorded = bindings != nullptr && bindings->routines.contains(routine.name);
  // Stored text keeps its meaning when a routine is created.
  const bool may_take = bindings == nullptr || is_recorded;
  const bool is_older = is_older_than_builtin(context_, routine);
  const bool is_overload = routine.header && routine.header->is_catalog_overload;
  // Anyone can create any other routine, so its default arguments must not let it take the call.
  if (is_builtin && !(may_take && is_builtin_name(context_, name, routine.parameters.size())))
    return false;
  if (call.agg_star != 0 || call.agg_distinct != 0 || call.n_agg_order != 0 ||
      call.agg_filter != nullptr) {
    return false;
  }
  // A superuser may supply a function of pg_catalog that does not exist here.
  const bool is_supported =
      is_builtin || is_window_function(name) || (!is_later_name && find_type_by_name(name));
  if (!is_supported &&
      (is_recorded || RolePrivileges(context_.catalog,
                                     get_access(context_.catalog, identify_object(routine)).owner)
                          .is_superuser())) {
    return true;
  }
  const std::optional<MatchedArguments> matched = match_arguments(routine, call);
  if (routine.is_procedure || !matched) return false;
  const std::vector<const Node*> values = list_argument_values(call);
  std::optional<std::vector<TypeId>> argument_types = find_argument_types(values);
  if (!argument_types) return false;
  std::vector<TypeId> parameter_types;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const auto input = std::ranges::find(matched->inputs, values[index]);
    parameter_types.push_back(routine.parameters[input - matched->inputs.begin()].type.id);
    if (!can_cast((*argument_types)[index], parameter_types.back(), CastContext::implicit))
      return false;
    // PostgreSQL has no implicit cast from name to another string type than text.
    if (is_overload && (*argument_types)[index] == TypeId::name &&
        (parameter_types.back() == TypeId::varchar ||
         parameter_types.back() == TypeId::character)) {
      return false;
    }
  }
  // An upgrade changes neither the calls of such a routine nor the meaning of stored text.
  if (is_older || (is_recorded && !is_overload)) return true;
  // Earlier releases did not record the routines that a default argument calls.
  const bool is_default_argument = context_.text_owner && context_.routine_name.empty();
  const bool is_candidate = may_take || (is_default_argument && !is_overload);
  if (!is_candidate) parameter_types.clear();
  // A cast gives its type to an untyped parameter, which must not make the routine an exact match
  // when the call is bound again.
  if (values.size() == 1 && values[0]->node_case == PG_QUERY__NODE__NODE_PARAM_REF) {
    if (argument_types->front() == TypeId::unknown)
      context_.untyped_call_locations.insert(call.location);
    if (context_.untyped_call_locations.contains(call.location) &&
        find_type_by_name(name) == argument_types->front())
      argument_types->front() = TypeId::unknown;
  }
  if (!is_catalog_call(name, call, *argument_types, parameter_types)) {
    // An untrusted routine never wins a call merely because its arguments are text and not name.
    if (context_.binder_version == BinderVersion::v0 && !is_recorded &&
        is_catalog_call(name, call, substitute_name_types(values, *argument_types),
                        parameter_types)) {
      require_trusted_owner(context_, routine);
    }
    return true;
  }
  if (is_overload || !is_candidate) return false;
  // An earlier release gave `routine` the calls that PostgreSQL gives to pg_catalog.
  require_trusted_owner(context_, routine);
  return true;
}

std::optional<std::vector<TypeId>> ExpressionBinder::find_argument_types(
    std::span<const Node* const> arguments) {
  // The arguments are bound only for their types, so the clause must not collect their calls.
  std::vector<WindowCall> window_calls;
  std::vector<LogicalNode> set_returning_calls;
  Clause clause = clause_;
  if (clause.window_calls != nullptr) clause.window_calls = &window_calls;
  if (clause.set_returning_calls != nullptr) clause.set_returning_calls = &set_returning_calls;
  ExpressionBinder binder(context_, scope_, clause);
  std::vector<TypeId> types;
  auto* const known_types = context_.argument_types;
  for (const Node* argument : arguments) {
    if (known_types != nullptr && known_types->contains(argument)) {
      types.push_back(known_types->at(argument));
      continue;
    }
    if (argument->node_case == PG_QUERY__NODE__NODE_ROW_EXPR ||
        find_whole_row(*argument) != nullptr || find_record_columns(*argument) != nullptr) {
      return std::nullopt;
    }
    const Expression value = binder.bind_expression(*argument);
    context_.budget.count_copy(value);
    // Like the other types that opaque_text stands for, name has a cast to every string type.
    types.push_back(value.type.id == TypeId::opaque_text ? TypeId::name : value.type.id);
    if (known_types != nullptr) known_types->emplace(argument, types.back());
  }
  return types;
}

Expression ExpressionBinder::use_only_column(BoundQuery source) {
  refuse_if(source.outputs.size() > 1,
            "calling a function that returns several columns outside FROM");
  std::ranges::for_each(context_.list_result_columns(source), name_column);
  return use_row_source(std::move(source));
}

Expression ExpressionBinder::bind_result_field(const PgQuery__FuncCall& call,
                                               std::string_view name) {
  std::optional<BoundQuery> source = call.over == nullptr ? bind_row_source(call) : std::nullopt;
  if (!source || source->outputs.size() == 1) throw_unsupported("a field of a composite value");
  check_plain_call(call);
  const std::vector<ScopeColumn> columns = context_.list_result_columns(*source);
  const auto field = std::ranges::find(columns, name, &ScopeColumn::name);
  if (field == columns.end())
    throw_error(error_code::undefined_column,
                "could not identify column \"{}\" in record data type", name);
  source->outputs = {name_column(*field)};
  return use_row_source(std::move(*source));
}

Expression ExpressionBinder::use_row_source(BoundQuery source) {
  const auto* routine_call = source.node.get_if<logical::Call>();
  if (routine_call != nullptr && !routine_call->returns_set) return add_call(std::move(source));
  if (clause_.set_returning_calls == nullptr) {
    throw_error(error_code::feature_not_supported, "set-returning functions are not allowed in {}",
                clause_.name);
  }
  context_.budget.count_statement();
  compute_outputs(context_, source);
  clause_.set_returning_calls->push_back(std::move(source.node));
  return source.outputs.front();
}

std::vector<Expression> ExpressionBinder::bind_session_arguments(const SessionFunction& function,
                                                                 const PgQuery__FuncCall& call) {
  std::vector<Expression> arguments;
  std::vector<TypeId> types;
  for (const Node* node : NodeList(call.args, call.n_args)) {
    // The functions for sequences take names, so nextval('name'::regclass) needs no look-up.
    if (function.argument_types[arguments.size()].id == TypeId::text &&
        node->node_case == PG_QUERY__NODE__NODE_TYPE_CAST &&
        context_.resolve_type(*node->type_cast->type_name).id == TypeId::regclass &&
        (node->type_cast->arg->node_case == PG_QUERY__NODE__NODE_A_CONST ||
         node->type_cast->arg->node_case == PG_QUERY__NODE__NODE_PARAM_REF)) {
      node = node->type_cast->arg;
    }
    types.push_back(arguments.emplace_back(bind_expression(*node)).type.id);
  }
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    Expression& argument = arguments[index];
    const Type type = function.argument_types[index];
    if (type.id == TypeId::any) {
      argument = argument.type.is_object_reference()
                     ? make_cast(std::move(argument), TypeId::oid, CastContext::implicit)
                     : resolve_unknown(std::move(argument));
      continue;
    }
    const bool is_name = type.is_object_reference() ||
                         (argument.type.is_object_reference() && type.id == TypeId::text);
    if (!is_name && !can_cast(types[index], type.id, CastContext::implicit))
      throw_undefined_function(function.name, types);
    argument = cast_expression(std::move(argument), type, CastContext::assignment);
  }
  return arguments;
}

std::vector<Expression> ExpressionBinder::bind_call_arguments(std::string_view name,
                                                              const PgQuery__FuncCall& call) {
  const NodeList nodes(call.args, call.n_args);
  if (name == "make_interval") return bind_interval_fields(nodes);
  // There are no composite values, but these functions need only their JSON.
  const bool accepts_rows =
      name.starts_with("to_json") || name == "row_to_json" ||
      (name.starts_with("json") && (name.ends_with("_agg") || name.find("_build_") != name.npos));
  std::vector<Expression> arguments;
  for (const Node* node : nodes) {
    std::optional<Expression> row = accepts_rows ? bind_row_as_json(*node) : std::nullopt;
    arguments.push_back(row ? std::move(*row) : bind_expression(*node));
  }
  return arguments;
}

std::vector<Expression> ExpressionBinder::bind_interval_fields(NodeList arguments) {
  constexpr auto names = std::to_array<std::string_view>(
      {"years", "months", "weeks", "days", "hours", "mins", "secs"});
  std::vector<Expression> fields(std::max(names.size(), arguments.size()),
                                 make_constant(Value(0), TypeId::integer));
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (arguments[index]->node_case != PG_QUERY__NODE__NODE_NAMED_ARG_EXPR) {
      fields[index] = bind_expression(*arguments[index]);
      continue;
    }
    const PgQuery__NamedArgExpr& argument = *arguments[index]->named_arg_expr;
    const auto* name = std::ranges::find(names, argument.name);
    if (name == names.end())
      throw_error(error_code::undefined_function, "make_interval() has no parameter \"{}\"",
                  argument.name);
    fields[name - names.begin()] = bind_expression(*argument.arg);
  }
  return fields;
}

std::optional<Expression> ExpressionBinder::bind_row_as_json(const Node& node) {
  std::vector<Expression> arguments;
  const auto add_field = [&](std::string name, Expression value) {
    arguments.push_back(make_constant(Value(std::move(name)), TypeId::text));
    arguments.push_back(std::move(value));
  };
  const std::vector<ScopeColumn>* columns = find_record_columns(node);
  const ScopeRange* range = find_whole_row(node);
  if (range != nullptr || columns != nullptr) {
    for (const ScopeColumn& column : range != nullptr ? list_row_fields(*range) : *columns)
      add_field(column.name, use_column(column));
  } else if (node.node_case == PG_QUERY__NODE__NODE_ROW_EXPR) {
    for (const Node* field : NodeList(node.row_expr->args, node.row_expr->n_args))
      add_field(fmt::format("f{}", arguments.size() / 2 + 1), bind_expression(*field));
  }
  if (arguments.empty()) return std::nullopt;
  Expression row = make_call(json_row_function_name, std::move(arguments));
  if (range == nullptr && columns != nullptr) {
    return context_.variables->find_reference(*node.column_ref)->guard_null(std::move(row));
  }
  if (range == nullptr || !range->row_marker) return row;
  return make_case({make_is_null(*range->row_marker), make_constant({}, row.type), row});
}

BoundQuery ExpressionBinder::bind_table_function(const Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && node.func_call->over == nullptr) {
    std::vector<Node*> argument_nodes;
    const PgQuery__FuncCall call = omit_void_arguments(context_, *node.func_call, argument_nodes);
    if (std::optional<BoundQuery> source = bind_row_source(call)) {
      check_plain_call(call);
      return std::move(*source);
    }
  }
  return {make_single_row(), make_list(bind_value(node)), {get_column_name(node)}};
}

BoundQuery ExpressionBinder::bind_procedure_call(const PgQuery__FuncCall& call) {
  check_plain_call(call);
  return bind_routine_call(call, true);
}

std::optional<BoundQuery> ExpressionBinder::bind_row_source(const PgQuery__FuncCall& call) {
  return is_routine_call(call) ? bind_routine_call(call, false) : bind_builtin_row_source(call);
}

std::optional<BoundQuery> ExpressionBinder::bind_builtin_row_source(const PgQuery__FuncCall& call) {
  const std::string_view name = get_function_name(call);
  if (name == "generate_series") return bind_series(call);
  if (const auto overloads = get_overloads(name);
      !overloads.empty() && !overloads.front().set_columns.empty()) {
    return make_set_query(make_call(name, bind_list({call.args, call.n_args})));
  }
  return std::nullopt;
}

BoundQuery ExpressionBinder::bind_series(const PgQuery__FuncCall& call) {
  if (call.n_args != 2 && call.n_args != 3) {
    throw_error(error_code::undefined_function, "generate_series() takes 2 or 3 arguments");
  }
  std::vector<Expression> arguments = bind_list({call.args, call.n_args});
  std::vector<Type> types = {arguments[0].type, arguments[1].type};
  if (call.n_args == 3 && arguments[2].type.is_integer()) types.push_back(arguments[2].type);
  Type type = find_common_type(types, "generate_series").id;
  if (type.id == TypeId::smallint) type = TypeId::integer;
  if (type.id == TypeId::date) type = TypeId::timestamptz;
  const bool is_temporal = get_type_info(type.id).category == TypeCategory::datetime;
  if (!type.is_integer() && !(is_temporal && call.n_args == 3)) {
    throw_unsupported(fmt::format("generate_series() over {}", format_type(type)));
  }
  if (call.n_args == 2) arguments.push_back(make_constant(Value(1), type));
  const auto cast_argument = [&](std::size_t index, Type argument_type) {
    return cast_expression(std::move(arguments[index]), argument_type, CastContext::implicit);
  };
  const Expression column = context_.allocate_column(type);
  logical::Series series{column.index, cast_argument(0, type), cast_argument(1, type),
                         cast_argument(2, is_temporal ? TypeId::interval : type)};
  return {make_logical_node(std::move(series)), {column}, {"generate_series"}};
}

BoundQuery ExpressionBinder::bind_routine_call(const PgQuery__FuncCall& call, bool is_procedure) {
  const std::string_view kind = is_procedure ? "procedure" : "function";
  const std::shared_ptr<const Routine> routine = find_called_routine(call);
  if (routine != nullptr && routine->is_procedure != is_procedure) {
    throw_error(error_code::wrong_object_type, "{} is not a {}", routine->name, kind);
  }
  const auto matched = routine != nullptr ? match_arguments(*routine, call) : std::nullopt;
  if (!matched) {
    if (routine == nullptr && !is_procedure)
      refuse_missing_extension_function(context_.catalog, get_function_name(call));
    bind_arguments(call, {call.args, call.n_args}, kind, nullptr);
    return {};
  }
  std::vector<const Node*> nodes;
  std::vector<Type> types;
  for (std::size_t index = 0; index < matched->inputs.size(); ++index) {
    if (matched->inputs[index] == nullptr) continue;
    nodes.push_back(matched->inputs[index]);
    types.push_back(routine->parameters[index].type);
  }
  std::vector<Expression> values = bind_arguments(call, nodes, kind, &types);
  std::vector<std::optional<Expression>> arguments(matched->inputs.size());
  for (std::size_t index = 0, value_index = 0; index < arguments.size(); ++index) {
    if (matched->inputs[index] != nullptr) arguments[index] = std::move(values[value_index++]);
  }
  BoundQuery result = bind_routine_body(context_, routine, std::move(arguments));
  if (result.outputs.size() == 1 && result.outputs[0].type.id == TypeId::void_type)
    result.outputs[0] = use_call_result(context_, std::move(result.outputs[0]), call.location);
  return result;
}

std::vector<Expression> ExpressionBinder::bind_arguments(const PgQuery__FuncCall& call,
                                                         std::span<const Node* const> nodes,
                                                         std::string_view kind,
                                                         const std::vector<Type>* types) {
  std::vector<Expression> arguments;
  for (const Node* node : nodes) {
    const bool is_named = node->node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR;
    arguments.push_back(
        bind_expression(is_named && types == nullptr ? *node->named_arg_expr->arg : *node));
  }
  const auto is_convertible = [](const Expression& argument, Type type) {
    return type.id == TypeId::any || can_cast(argument.type.id, type.id, CastContext::implicit);
  };
  if (types == nullptr || !std::ranges::equal(arguments, *types, is_convertible)) {
    std::vector<std::string> names;
    names.reserve(arguments.size());
    for (const Expression& argument : arguments) names.push_back(format_type(argument.type.id));
    throw_error(error_code::undefined_function, "{} {}({}) does not exist", kind,
                get_function_name(call), fmt::join(names, ", "));
  }
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] =
        (*types)[index].id == TypeId::any
            ? resolve_unknown(std::move(arguments[index]))
            : cast_expression(std::move(arguments[index]), (*types)[index], CastContext::implicit);
  }
  return arguments;
}

Expression ExpressionBinder::bind_value_function(const PgQuery__SQLValueFunction& function) {
  const auto call_with_precision = [&](std::string_view function_name) {
    Expression call = make_call(function_name, {});
    const Type type =
        function.typmod < 0 ? call.type : make_type(call.type.id, std::array{function.typmod});
    return make_cast(std::move(call), type, CastContext::assignment);
  };
  std::string_view name;
  switch (function.op) {
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_DATE:
      return make_call("current_date", {});
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP_N:
      return call_with_precision("now");
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP_N:
      return call_with_precision("localtimestamp");
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME_N:
      return call_with_precision("localtime");
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_ROLE:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_USER:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_USER:
      name = "current_user";
      break;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_SESSION_USER:
      name = "session_user";
      break;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_CATALOG:
      name = "current_database";
      break;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_SCHEMA:
      name = "current_schema";
      break;
    default:
      throw_unsupported("CURRENT_TIME");
  }
  const SessionFunction* session_function = context_.system_objects.find_function(name, 0);
  refuse_if(session_function == nullptr, name);
  return use_call_result(context_, add_session_call(*session_function, {}), function.location);
}

}  // namespace interlock::sql
