#include "sql/bind/routine_binder.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>

#include "sql/bind/domain_checks.h"
#include "sql/bind/expression_binder.h"
#include "sql/bind/late_sql_body.h"
#include "sql/bind/object_literals.h"
#include "sql/bind/plpgsql_binder.h"
#include "sql/bind/query_binder.h"
#include "sql/bind/statement_binder.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/overloads.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/parser.h"
#include "sql/parse/plpgsql_parser.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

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

// A parameter or result has a type modifier only through its domain.
void apply_domain_modifiers(Signature& signature, std::vector<Expression>& arguments) {
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (signature.parameter_domains[index] == nullptr) continue;
    const Type type = signature.parameter_domains[index]->column.type;
    signature.parameters[index].type = type;
    arguments[index] = make_cast(std::move(arguments[index]), type, CastContext::assignment);
  }
  for (std::size_t index = 0; index < signature.results.size(); ++index) {
    if (signature.result_domains[index] != nullptr)
      signature.results[index].type = signature.result_domains[index]->column.type;
  }
}

void check_result_domains(const BindContext& context, const Signature& signature,
                          BoundQuery& statement) {
  for (std::size_t index = 0; index < signature.results.size(); ++index) {
    if (signature.result_domains[index] == nullptr) continue;
    context.project_values(statement.node, statement.outputs);
    statement.outputs[index] =
        make_checked_value(*signature.result_domains[index], statement.outputs[index]);
  }
}

// Gives the last statement of a SQL routine the outputs for Call::result_columns.
void convert_last_statement(BindContext& context, const Signature& signature,
                            BoundQuery& statement) {
  convert_results(context, signature, statement.outputs);
  check_result_domains(context, signature, statement);
  if (signature.has_row_flag())
    statement.outputs.push_back(make_constant(Value(true), TypeId::boolean));
}

// Adds a statement to the Call `call` that fails if an argument violates its domain.
void check_argument_domains(BindContext& context, const Signature& signature, LogicalNode& call) {
  BoundQuery checks{make_single_row()};
  for (std::size_t index = 0; index < signature.parameters.size(); ++index) {
    const std::shared_ptr<const UserType>& domain = signature.parameter_domains[index];
    if (domain == nullptr || !has_constraints(*domain)) continue;
    checks.outputs.push_back(make_checked_value(
        *domain,
        make_parameter(context.first_parameter + index, signature.parameters[index].type)));
  }
  if (!checks.outputs.empty()) add_routine_statement(context, std::move(checks), call);
}

// True if `source` is RETURN, or a SELECT without clauses, and has no subquery.
bool is_plain_expression(const Node& source) {
  if (source.node_case == PG_QUERY__NODE__NODE_SELECT_STMT) {
    const PgQuery__SelectStmt& select = *source.select_stmt;
    if (select.n_target_list != 1 || select.n_from_clause != 0 || select.n_distinct_clause != 0 ||
        select.n_group_clause != 0 || select.n_sort_clause != 0 || select.with_clause != nullptr ||
        select.where_clause != nullptr || select.having_clause != nullptr ||
        select.limit_count != nullptr || select.limit_offset != nullptr) {
      return false;
    }
  } else if (source.node_case != PG_QUERY__NODE__NODE_RETURN_STMT) {
    return false;
  }
  bool is_plain = true;
  visit_messages(source.base, [&](const ProtobufCMessage& message) {
    is_plain = is_plain && message.descriptor != &pg_query__sub_link__descriptor;
  });
  return is_plain;
}

// A SQL function that returns void has the value NULL, unless PostgreSQL inlines it. It then has
// that of its expression. `statement` is the bound form of `source`, its only statement.
bool has_inlined_void_result(const BindContext& context, const Signature& signature,
                             const Node& source, BoundQuery& statement) {
  if (!signature.results.empty() || signature.is_security_definer || signature.search_path ||
      signature.returns_set || statement.outputs.size() != 1 ||
      statement.outputs[0].type.id != TypeId::void_type || !is_plain_expression(source)) {
    return false;
  }
  const Expression& result = statement.outputs[0];
  if (!signature.is_volatile && is_declared_volatile(result)) return false;
  // A strict function needs a strict expression. The built-in functions that return void are.
  if (signature.is_strict &&
      (result.kind != ExpressionKind::subquery ||
       context.get_plan().subqueries[result.index].use != SubqueryUse::session_function)) {
    return false;
  }
  bool has_aggregate = false;
  visit_tree(statement.node, [&](const LogicalNode& node) {
    has_aggregate = has_aggregate || node.get_if<logical::Group>() != nullptr ||
                    node.get_if<logical::Window>() != nullptr;
  });
  return !has_aggregate;
}

// Precedes each statement of a routine.
void begin_statement(BindContext& context) {
  *context.assumptions = {context.path_frame, context.shared->scopes.add_statement(),
                          context.definer_role};
  context.first_privilege = context.shared->privileges.get_count();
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
  check_argument_domains(context, signature, call);
  ColumnIds& result_columns = call.get_if<logical::Call>()->result_columns;
  std::size_t result_count = signature.results.size() + (signature.has_row_flag() ? 1 : 0);
  const std::size_t earlier_change_count = context.shared->schema_change_count;
  auto& routine_objects = context.shared->scopes.get_changes().routine_objects;
  const std::size_t earlier_object_count = routine_objects.size();
  const bool may_be_late = signature.is_volatile && signature.source_text != nullptr &&
                           context.path_frame == session_path_frame;
  for (const Node* source : body) {
    if (may_be_late && context.shared->schema_change_count != earlier_change_count) {
      routine_objects.resize(earlier_object_count);
      call.inputs.clear();
      call.get_if<logical::Call>()->statements.clear();
      return bind_late_sql_body(context, signature, storage, convert_last_statement, call);
    }
    BoundQuery statement =
        source != nullptr ? bind_body_statement(context, *source) : BoundQuery{make_single_row()};
    if (body.size() == 1 && source != nullptr && node.is_procedure == 0 &&
        has_inlined_void_result(context, signature, *source, statement)) {
      call.get_if<logical::Call>()->returns_rows = true;
      result_count = 1;
    } else if (source == body.back()) {
      convert_last_statement(context, signature, statement);
    }
    result_columns = add_routine_statement(context, std::move(statement), call);
    call.inputs.back() = make_gate(std::move(call.inputs.back()), null_tests);
  }
  result_columns.resize(result_count);
  // As in PostgreSQL, the names of all statements are resolved when the routine starts.
  std::vector<logical::RoutineStatement>& statements = call.get_if<logical::Call>()->statements;
  for (const logical::RoutineStatement& statement : std::span(statements).subspan(1)) {
    std::ranges::move(std::exchange(statement.assumptions->names, {}),
                      std::back_inserter(statements.front().assumptions->names));
  }
}

// As bind_body(), for a plan that never runs.
BoundQuery make_call_without_body(const BindContext& context, const Signature& signature) {
  logical::Call call{.returns_rows = !signature.results.empty(),
                     .returns_set = signature.returns_set,
                     .is_volatile = signature.is_volatile};
  BoundQuery query;
  for (const RoutineParameter& parameter : signature.parameters)
    call.arguments.push_back({context.allocate_column(parameter.type).index});
  for (const auto& [name, type] : signature.results) {
    query.outputs.push_back(make_constant({}, type));
    query.names.push_back(name);
  }
  LogicalNode row = make_single_row();
  call.result_columns = context.project_values(row, query.outputs);
  call.statements.emplace_back();
  query.node = make_logical_node(std::move(call), std::move(row));
  return query;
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

  bind_in_routine(context, signature, [&] {
    if (signature.is_plpgsql) return bind_procedure(context, signature, query.node);
    bind_sql_body(context, node, signature, query.node);
  });
  for (const ResultColumn& column : signature.results) {
    query.outputs.push_back(make_column(call.result_columns[query.outputs.size()], column.type));
    query.names.push_back(column.name);
  }
  return query;
}

// As in PostgreSQL, a dump can restore a body with a syntax error, which an earlier release may
// have accepted.
void check_program(const char* source_text, bool checks_syntax) {
  try {
    plpgsql::parse_program(source_text);
  } catch (const Error& error) {
    if (checks_syntax || error.code != error_code::syntax_error) throw;
  }
}

// Returns TextReferences::object_literals of the default arguments and of the bound body.
TextReferences collect_routine_literals(const BindContext& context, const Routine& routine,
                                        const PgQuery__CreateFunctionStmt& node) {
  TextReferences references =
      collect_references(context, routine.header.value().bindings, [&](BindContext& nested) {
        const Signature signature = bind_signature(nested, node, &routine);
        for (std::size_t index = 0; index < signature.defaults.size(); ++index) {
          if (signature.defaults[index] != nullptr) bind_default_argument(nested, signature, index);
        }
      });
  if (node.sql_body != nullptr)
    references.object_literals.merge(
        collect_body_references(context, routine, node).object_literals);
  return references;
}

// Gives `context` the search path with which the routine `stored_name` runs, if it has its own.
void apply_search_path(BindContext& context, std::string_view stored_name,
                       const Signature& signature) {
  if (signature.search_path) return context.set_search_path(*signature.search_path, true);
  if (!signature.is_security_definer) return;
  // With the session's path, a caller could run its own functions with the owner's privileges.
  const std::string_view schema = context.catalog.split_name(stored_name).schema;
  context.set_search_path(schema == public_schema
                              ? std::string(schema)
                              : fmt::format("{}, {}", quote_identifier(schema), public_schema));
}

}  // namespace

void bind_in_routine(BindContext& context, const Signature& signature,
                     absl::FunctionRef<void()> bind) {
  ScopeAssumptions assumptions;
  context.assumptions = &assumptions;
  context.shared->has_routine = true;
  context.is_in_volatile_routine |= signature.is_volatile;
  begin_statement(context);
  context.update_search_path();
  const bool was_write = std::exchange(context.shared->is_write, false);
  const bool had_routine_write = std::exchange(context.shared->has_routine_write, false);
  bind();
  refuse_if(context.shared->has_routine_write && !signature.is_volatile,
            "writing in a non-volatile function");
  context.assumptions = nullptr;
  context.shared->is_write = was_write;
  context.shared->has_routine_write |= had_routine_write;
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
  context.assumptions->privileges =
      context.shared->privileges.claim_privileges(context.catalog, context.first_privilege);
  call.get_if<logical::Call>()->statements.push_back(
      {{computed.begin(), computed.end()},
       is_write,
       std::make_shared<ScopeAssumptions>(std::move(*context.assumptions))});
  begin_statement(context);
  if (context.variables != nullptr) context.update_search_path();
  call.inputs.push_back(std::move(statement.node));
  return outputs;
}

BoundQuery bind_routine_body(BindContext& context, const std::shared_ptr<const Routine>& routine,
                             std::vector<std::optional<Expression>> arguments,
                             const Signature* trigger) {
  context.budget.count_definition(routine->definition);
  context.require_definition(make_routine_key(routine->name), encode_routine(*routine));
  context.shared->scopes.get_changes().routine_objects.emplace_back(NameKind::routine,
                                                                    get_shared_name(routine->name));
  if (context.recorded_bindings != nullptr)
    context.recorded_bindings->routines.insert(routine->name);
  const NameBindings header_bindings =
      get_header_bindings(context.catalog, *routine, context.get_unfiltered_search_path());
  const ParsedStatement parsed =
      parse_bound_text(routine->definition, context.catalog, header_bindings);
  BindContext header = context.make_nested("routine " + routine->name, &header_bindings);
  const OwnedObject object = identify_object(*routine);
  header.text_owner = context.shared->privileges.read_owner(context.catalog, object);
  Signature signature = bind_signature(header, *parsed.node->create_function_stmt, routine.get());
  if (signature.returns_trigger != (trigger != nullptr)) {
    throw_error(error_code::feature_not_supported,
                "trigger functions can only be called as triggers");
  }
  if (trigger != nullptr) {
    signature.parameters = trigger->parameters;
    signature.parameter_domains = trigger->parameter_domains;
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
                              : bind_default_argument(header, signature, values.size()));
  }
  if (trigger == nullptr) apply_domain_modifiers(signature, values);
  if (!context.is_trigger)
    context.shared->privileges.add_privilege(
        {object, privilege::execute, {}, context.definer_role, context.stored_bindings == nullptr});
  BindContext nested = context.make_nested("routine " + routine->name,
                                           routine->bindings ? &*routine->bindings : nullptr);
  nested.text_owner = header.text_owner;
  nested.binder_version = header_bindings.binder_version;
  if (signature.is_security_definer) nested.definer_role = nested.relation_role = nested.text_owner;
  apply_search_path(nested, routine->name, signature);
  const ParsedStatement body =
      routine->bindings ? parse_bound_text(routine->definition, context.catalog, *routine->bindings)
                        : parsed;
  // A definition depends only on the signature. The body may need another search path, or tables
  // that a dump creates later.
  BoundQuery query = context.is_definition_only()
                         ? make_call_without_body(nested, signature)
                         : bind_body(nested, *body.node->create_function_stmt, signature);
  query.row_relation = signature.row_relation;
  auto& call = *query.node.get_if<logical::Call>();
  call.routine = routine;
  if (nested.path_frame != context.path_frame) call.own_path_frame = nested.path_frame;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    call.arguments[index].value = std::move(values[index]);
  }
  if (!routine->is_procedure && query.outputs.empty()) {
    // The value of void is an empty string in PL/pgSQL. See has_inlined_void_result() for SQL.
    query.outputs.push_back(
        call.returns_rows
            ? make_column(call.result_columns[0], TypeId::void_type)
            : make_constant(signature.is_plpgsql && call.procedure ? Value(std::string()) : Value(),
                            TypeId::void_type));
    query.names.emplace_back(get_shared_name(routine->name));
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

bool is_builtin_name(const BindContext& context, std::string_view name,
                     std::size_t argument_count) {
  return is_builtin_function(name) || is_aggregate_function(name) || name == "generate_series" ||
         name == "row_to_json" ||
         context.system_objects.find_function(name, argument_count) != nullptr;
}

Routine bind_routine_definition(BindContext& context, const PgQuery__CreateFunctionStmt& node,
                                std::string_view text, bool checks_body) {
  Signature signature;
  RoutineHeader header = bind_header(context, node, nullptr, signature);
  std::string stored_name =
      context.catalog.make_new_name(get_qualified_name({node.funcname, node.n_funcname}));
  for (const Node* value : signature.defaults) {
    if (value == nullptr) continue;
    visit_messages(value->base, [](const ProtobufCMessage& message) {
      refuse_if(message.descriptor == &pg_query__sub_link__descriptor, "a subquery in DEFAULT");
    });
  }
  std::optional<NameBindings> bindings;
  const std::string overload_name = make_overload_name(
      context.catalog, {.name = stored_name, .parameters = signature.parameters});
  BindContext nested = context.make_nested("routine " + overload_name, nullptr);
  if (node.sql_body != nullptr) {
    // As in PostgreSQL, such a body has the session's path, whatever the routine sets.
    bindings.emplace().search_path = context.get_search_path();
    nested.recorded_bindings = &*bindings;
    nested.text_owner = context.text_owner;
    record_object_literals(*node.sql_body, context.catalog, *bindings, true,
                           context.definer_role.has_value());
  } else {
    apply_search_path(nested, stored_name, signature);
  }
  // As in PostgreSQL, the names in a PL/pgSQL body need not exist yet.
  if (signature.is_plpgsql) {
    check_program(signature.source_text, checks_body);
  } else if (checks_body || node.sql_body != nullptr) {
    bind_body(nested, node, signature);
  }
  Routine routine{std::move(stored_name), node.is_procedure != 0, std::move(signature.parameters),
                  std::string(text),      std::move(bindings),    std::move(header)};
  if (routine.bindings) routine.bindings->binder_version = context.binder_version;
  routine.header->bindings.binder_version = context.binder_version;
  const std::string cast_text = add_object_casts(
      context, context.text_owner.value(), routine.definition,
      [&](const BindContext& probe, const Node& root) {
        return collect_routine_literals(probe, routine, *root.create_function_stmt);
      });
  if (cast_text == text) return routine;
  const ParsedStatement cast = parse_query(cast_text).front();
  BindContext cast_context = context;
  cast_context.query = {};
  return bind_routine_definition(cast_context, *cast.node->create_function_stmt, cast_text,
                                 checks_body);
}

TextReferences collect_body_references(const BindContext& context, const Routine& routine,
                                       const PgQuery__CreateFunctionStmt& node) {
  return collect_references(
      context, routine.bindings.value_or(NameBindings()), [&](BindContext& nested) {
        bind_body(nested, node, bind_routine_signature(context, routine, node));
      });
}

NameBindings complete_body_bindings(BindContext& context, const Routine& routine,
                                    const PgQuery__CreateFunctionStmt& node,
                                    const Signature& signature) {
  NameBindings bindings = routine.bindings.value_or(NameBindings());
  BindContext nested = context.make_nested("routine " + routine.name,
                                           routine.bindings ? &*routine.bindings : nullptr);
  nested.recorded_bindings = &bindings;
  nested.binder_version = bindings.binder_version;
  nested.text_owner = get_access(context.catalog, identify_object(routine)).owner;
  apply_search_path(nested, routine.name, signature);
  bind_body(nested, node, signature);
  record_object_literals(*node.sql_body, context.catalog, bindings, false);
  return bindings;
}

}  // namespace interlock::sql
