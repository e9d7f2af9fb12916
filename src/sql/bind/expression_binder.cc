#include "sql/bind/expression_binder.h"

#include <algorithm>
#include <charconv>
#include <limits>

#include "base/stack_guard.h"
#include "sql/bind/binder_versions.h"
#include "sql/bind/column_origins.h"
#include "sql/bind/object_literals.h"
#include "sql/bind/plpgsql_variables.h"
#include "sql/bind/text_references.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/expression_builder.h"
#include "sql/types/bit_string.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

// The grammar reports every number beyond 32 bits as a Float.
Expression bind_number(std::string_view text) {
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end()) {
    return make_constant(parse_text(text, TypeId::numeric, {}), TypeId::numeric);
  }
  return make_constant(Value(value),
                       std::in_range<std::int32_t>(value) ? TypeId::integer : TypeId::bigint);
}

Expression bind_constant(const PgQuery__AConst& constant) {
  if (constant.isnull != 0) return make_constant({}, TypeId::unknown);
  switch (constant.val_case) {
    case PG_QUERY__A__CONST__VAL_IVAL:
      return make_constant(Value(constant.ival->ival), TypeId::integer);
    case PG_QUERY__A__CONST__VAL_FVAL:
      return bind_number(constant.fval->fval);
    case PG_QUERY__A__CONST__VAL_BOOLVAL:
      return make_constant(Value(constant.boolval->boolval != 0), TypeId::boolean);
    case PG_QUERY__A__CONST__VAL_SVAL:
      return make_constant(Value(std::string(constant.sval->sval)), TypeId::unknown);
    default:
      return make_constant(parse_bit_string(constant.bsval->bsval), TypeId::bit);
  }
}

// As resolve_type(), and accepts void, which only a cast can name.
Type resolve_cast_type(const BindContext& context, const PgQuery__TypeName& type_name) {
  const auto [schema, name] = get_qualified_name({type_name.names, type_name.n_names});
  const bool is_void = name == "void" && (schema.empty() || schema == "pg_catalog") &&
                       type_name.n_array_bounds == 0 && type_name.n_typmods == 0 &&
                       context.binder_version != BinderVersion::v0 &&
                       context.find_user_type(type_name) == nullptr;
  return is_void ? Type(TypeId::void_type) : context.resolve_type(type_name);
}

void record_literals(const Expression& expression, Environment& environment,
                     TextReferences& references) {
  visit_nodes(expression, [&](const Expression& node) {
    if (node.kind != ExpressionKind::cast || node.arguments.front().type.id != TypeId::unknown)
      return;
    if (Expression value = convert_literals(node, environment);
        value.kind == ExpressionKind::constant)
      references.literals[static_cast<int>(node.arguments.front().index)] = std::move(value);
  });
}

}  // namespace

void check_target_count(std::size_t count) {
  constexpr std::size_t max_target_count = 1664;
  if (count <= max_target_count) return;
  throw_error(error_code::too_many_columns, "target lists can have at most {} entries",
              max_target_count);
}

void check_expression_depth(const Expression& expression) {
  if (compute_depth(expression) < max_expression_depth) return;
  throw_error(error_code::statement_too_complex, "expression exceeds max_expression_depth={}",
              max_expression_depth);
}

Expression convert_literals(Expression expression, Environment& environment) {
  rewrite_nodes(expression, [&](Expression& node) {
    if (node.kind == ExpressionKind::cast && node.arguments.front().type.id == TypeId::unknown &&
        node.arguments.front().kind == ExpressionKind::constant) {
      const std::uint32_t mark = node.origin_mark;
      fold_constants(node, {.environment = environment});
      node.origin_mark = mark;
    }
  });
  return expression;
}

SortKey bind_sort_direction(const PgQuery__SortBy& item, std::uint32_t column) {
  bool is_descending = item.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
  if (item.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_USING) {
    const std::string_view name = get_object_name({item.use_op, item.n_use_op});
    refuse_if(name != "<" && name != ">", "ORDER BY USING an operator other than < and >");
    is_descending = name == ">";
  }
  const bool is_nulls_first =
      item.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT
          ? is_descending
          : item.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST;
  return {column, is_descending, is_nulls_first};
}

Expression ExpressionBinder::bind_expression(const Node& node) {
  try {
    ++depth_;
    Expression expression = infer_parameters(bind_node(node));
    if (--depth_ == 0) check_expression_depth(expression);
    return expression;
  } catch (Error& error) {
    context_.set_position(error, get_location(node));
    throw;
  }
}

Expression ExpressionBinder::bind_condition(const Node& node) {
  return infer_parameters(make_condition(bind_expression(node), clause_.name));
}

std::vector<Expression> ExpressionBinder::bind_list(NodeList nodes) {
  std::vector<Expression> expressions;
  expressions.reserve(nodes.size());
  for (const Node* node : nodes) expressions.push_back(bind_expression(*node));
  return expressions;
}

Expression ExpressionBinder::bind_value(const Node& node) {
  return resolve_unknown(bind_expression(node));
}

Expression ExpressionBinder::bind_invariant(const Node& node) {
  Expression value = bind_expression(node);
  const ColumnSet columns = find_columns(value);
  const std::vector<OuterScope>& outer = context_.outer_scopes;
  if (columns.empty() || (!outer.empty() && *columns.rbegin() < outer.back().end_column)) {
    return value;
  }
  throw_error(error_code::invalid_column_reference, "argument of {} must not contain variables",
              clause_.name);
}

Expression ExpressionBinder::bind_row_count(const Node& node) {
  Expression count = bind_invariant(node);
  if (!can_cast(count.type.id, TypeId::bigint, CastContext::assignment)) {
    throw_error(error_code::datatype_mismatch, "argument of {} must be type bigint, not type {}",
                clause_.name, format_type(count.type));
  }
  return cast_expression(std::move(count), TypeId::bigint, CastContext::assignment);
}

const std::vector<ScopeColumn>* ExpressionBinder::find_star_columns(const Node& node) const {
  if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF) return nullptr;
  const NodeList fields(node.column_ref->fields, node.column_ref->n_fields);
  if (fields.back()->node_case != PG_QUERY__NODE__NODE_A_STAR) return nullptr;
  TextReferences* references = context_.text_references;
  if (fields.size() == 1) {
    if (references != nullptr) references->add_star(node.column_ref->location, scope_, nullptr);
    if (!scope_.ranges.empty()) return &scope_.columns;
    throw_error(error_code::syntax_error, "SELECT * with no tables specified is not valid");
  }
  const std::string_view name = get_qualified_name(fields.first(fields.size() - 1)).name;
  for (const Scope* scope : list_scopes()) {
    const ScopeRange* range = scope->find_range(name);
    if (range == nullptr) continue;
    if (references != nullptr) references->add_star(node.column_ref->location, *scope, range);
    return &range->columns;
  }
  if (const std::vector<ScopeColumn>* columns = find_record_columns(node)) return columns;
  throw_error(error_code::undefined_table, "missing FROM-clause entry for table \"{}\"", name);
}

const ScopeRange* ExpressionBinder::find_whole_row(const Node& node) const {
  if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF) return nullptr;
  const NodeList fields(node.column_ref->fields, node.column_ref->n_fields);
  const bool has_star = fields.back()->node_case == PG_QUERY__NODE__NODE_A_STAR;
  if (fields.size() != (has_star ? 2 : 1)) return nullptr;
  const ScopeRange* range = nullptr;
  for (const Scope* scope : list_scopes()) {
    if (!has_star && scope->find_column("", get_string(*fields[0])) != nullptr) return nullptr;
    if (range == nullptr) range = scope->find_range(get_string(*fields[0]));
  }
  const bool is_variable =
      context_.variables != nullptr
          ? context_.variables->find_reference(*node.column_ref) != nullptr
          : std::ranges::count(context_.parameter_names, get_string(*fields[0])) != 0;
  return range == nullptr || range->is_scalar || (is_variable && !has_star) ? nullptr : range;
}

const std::vector<ScopeColumn>* ExpressionBinder::find_record_columns(const Node& node) const {
  if (context_.variables == nullptr || node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF)
    return nullptr;
  Variable* record = context_.variables->find_reference(*node.column_ref);
  if (record == nullptr || record->kind == Variable::Kind::scalar) return nullptr;
  const auto hides_record = [&](const Scope* scope) {
    return scope->find_range(record->name) != nullptr ||
           scope->find_column("", record->name) != nullptr;
  };
  return std::ranges::any_of(list_scopes(), hides_record)
             ? nullptr
             : &context_.variables->list_columns(*record);
}

std::vector<const Scope*> ExpressionBinder::list_scopes() const {
  std::vector<const Scope*> scopes = {&scope_};
  for (auto outer = context_.outer_scopes.rbegin(); outer != context_.outer_scopes.rend();
       ++outer) {
    scopes.push_back(outer->scope);
  }
  return scopes;
}

Expression ExpressionBinder::resolve_unknown(Expression value) {
  if (value.type.id != TypeId::unknown) return value;
  return cast_expression(std::move(value), TypeId::text, CastContext::implicit);
}

Expression ExpressionBinder::cast_expression(Expression operand, Type type,
                                             CastContext cast_context) {
  if (type.is_object_reference() && operand.type != type) {
    if (operand.kind == ExpressionKind::constant && operand.type.id == TypeId::unknown &&
        !operand.value.is_null())
      use_object_literal(context_, type, operand);
    // The function that has the type's name takes an object's name, or the digits of its OID.
    if (operand.type.id != TypeId::unknown &&
        get_type_info(operand.type.id).category != TypeCategory::string) {
      operand = make_cast(std::move(operand), TypeId::oid, cast_context);
    }
    const SessionFunction* lookup = context_.system_objects.find_function(format_type(type), 1);
    refuse_if(lookup == nullptr, format_type(type));
    return add_session_call(*lookup, make_list(cast_expression(std::move(operand), TypeId::text,
                                                               CastContext::assignment)));
  }
  return infer_parameters(make_cast(std::move(operand), type, cast_context));
}

Expression ExpressionBinder::cast_for_column(Expression value, const Column& column) {
  if (!can_cast(value.type.id, column.type.id, CastContext::assignment)) {
    throw_error(error_code::datatype_mismatch,
                "column \"{}\" is of type {} but expression is of type {}", column.name,
                format_type(column.type.id), format_type(value.type.id));
  }
  return cast_expression(std::move(value), column.type, CastContext::assignment);
}

Expression ExpressionBinder::bind_node(const Node& node) {
  check_stack_depth();
  kv::QueryMeter::count_value();
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_A_CONST: {
      if (node.a_const->val_case == PG_QUERY__A__CONST__VAL_BSVAL)
        require_version_5(context_, "a bit string");
      Expression constant = bind_constant(*node.a_const);
      // For record_literals(). A constant has no other use for its index.
      if (context_.text_references != nullptr && constant.type.id == TypeId::unknown)
        constant.index = node.a_const->location;
      return constant;
    }
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return bind_column(*node.column_ref);
    case PG_QUERY__NODE__NODE_PARAM_REF:
      if (context_.variables != nullptr) {
        const std::string name = fmt::format("${}", node.param_ref->number);
        if (const Variable* variable = context_.variables->find_variable({&name, 1}))
          return variable->value;
      }
      return bind_parameter(std::int64_t{node.param_ref->number} - 1);
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return bind_array_constructor(node, TypeId::unknown);
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      return bind_subscripts(*node.a_indirection);
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE: {
      check_collation({node.collate_clause->collname, node.collate_clause->n_collname});
      return bind_expression(*node.collate_clause->arg);
    }
    case PG_QUERY__NODE__NODE_A_EXPR:
      return bind_operator(*node.a_expr);
    case PG_QUERY__NODE__NODE_BOOL_EXPR:
      return bind_boolean(*node.bool_expr);
    case PG_QUERY__NODE__NODE_BOOLEAN_TEST:
      return bind_boolean_test(*node.boolean_test);
    case PG_QUERY__NODE__NODE_NULL_TEST:
      return bind_null_test(*node.null_test);
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return bind_cast(*node.type_cast);
    case PG_QUERY__NODE__NODE_CASE_EXPR:
      return bind_case(*node.case_expr);
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return make_coalesce(bind_list({node.coalesce_expr->args, node.coalesce_expr->n_args}));
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return bind_grouping_function(*node.grouping_func);
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR: {
      const PgQuery__MinMaxExpr& call = *node.min_max_expr;
      return make_call(call.op == PG_QUERY__MIN_MAX_OP__IS_GREATEST ? "greatest" : "least",
                       bind_list({call.args, call.n_args}));
    }
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return bind_call(*node.func_call);
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return bind_value_function(*node.sqlvalue_function);
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return bind_sublink(*node.sub_link);
    case PG_QUERY__NODE__NODE_SET_TO_DEFAULT:
      throw_error(error_code::syntax_error, "DEFAULT is not allowed in this context");
    default:
      throw_unsupported(describe_node(node));
  }
}

Expression ExpressionBinder::bind_cast(const PgQuery__TypeCast& cast) {
  const Type type = resolve_cast_type(context_, *cast.type_name);
  Expression operand = cast.arg->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR
                           ? bind_array_constructor(*cast.arg, type)
                           : bind_expression(*cast.arg);
  if (type.is_object_reference())
    return cast_expression(std::move(operand), type, CastContext::explicit_cast);
  if (type.is_array() && type.get_element().is_object_reference() && operand.type != type) {
    const SessionFunction* lookup = context_.system_objects.find_function(format_type(type), 1);
    refuse_if(lookup == nullptr, format_type(type));
    return add_session_call(*lookup,
                            make_list(cast_expression(std::move(operand), TypeId::text_array,
                                                      CastContext::explicit_cast)));
  }
  Expression result = make_cast(std::move(operand), type, CastContext::explicit_cast);
  result.origin_mark = get_cast_mark(context_, *cast.type_name);
  return result;
}

Expression ExpressionBinder::bind_null_test(const PgQuery__NullTest& test) {
  ColumnSet nested_fields;
  std::vector<Expression> tests = bind_fields(*test.arg, &nested_fields);
  // A nested row is not NULL, even if its fields are.
  for (const ColumnId index : nested_fields)
    tests[index] = make_constant(Value(true), TypeId::boolean);
  for (Expression& field : tests) {
    field = make_is_null(std::move(field));
    if (test.nulltesttype != PG_QUERY__NULL_TEST_TYPE__IS_NULL) field = make_not(std::move(field));
  }
  return tests.size() != 1 ? make_and(std::move(tests)) : std::move(tests.front());
}

Expression ExpressionBinder::bind_column(const PgQuery__ColumnRef& reference) {
  NodeList fields(reference.fields, reference.n_fields);
  refuse_if(fields.back()->node_case == PG_QUERY__NODE__NODE_A_STAR, "\"*\" inside an expression");
  if (std::optional<Expression> variable = bind_variable(fields)) return std::move(*variable);
  const std::string_view name = get_string(*fields.back());
  const std::string_view range_name =
      fields.size() == 1 ? "" : get_qualified_name(fields.first(fields.size() - 1)).name;
  for (const Scope* scope : list_scopes()) {
    if (const ScopeColumn* column = scope->find_column(range_name, name)) {
      if (TextReferences* references = context_.text_references)
        references->columns[reference.location] = references->describe_column(*scope, *column);
      return use_column(*column);
    }
    for (const ScopeRange& range : scope->ranges) {
      if (name == "tableoid" && range.system_table_oid != 0 &&
          (range_name.empty() || range_name == range.name)) {
        return make_constant(Value(range.system_table_oid), TypeId::oid);
      }
    }
    if (!range_name.empty() && scope->find_range(range_name) != nullptr &&
        range_name != context_.routine_name) {
      throw_error(error_code::undefined_column, "column {}.{} does not exist", range_name, name);
    }
  }
  const auto parameter = std::ranges::find(context_.parameter_names, name);
  if (parameter != context_.parameter_names.end() &&
      (range_name.empty() || range_name == context_.routine_name)) {
    if (context_.text_references != nullptr)
      context_.text_references->parameters[reference.location] = context_.routine_name;
    return bind_parameter(parameter - context_.parameter_names.begin());
  }
  if (range_name.empty()) {
    for (const Scope* scope : list_scopes()) {
      const ScopeRange* range = scope->find_range(name);
      if (range == nullptr) continue;
      refuse_if(!range->is_scalar, "a whole-row reference");
      return use_column(range->columns.front());
    }
    throw_error(error_code::undefined_column, "column \"{}\" does not exist", name);
  }
  if (scope_.find_range(range_name) == nullptr) {
    throw_error(error_code::undefined_table, "missing FROM-clause entry for table \"{}\"",
                range_name);
  }
  throw_error(error_code::undefined_column, "column {}.{} does not exist", range_name, name);
}

std::optional<Expression> ExpressionBinder::bind_variable(NodeList fields) const {
  if (context_.variables == nullptr) return std::nullopt;
  const std::vector<std::string_view> parts = get_strings(fields);
  const Variable* variable =
      context_.variables->find_variable(std::vector<std::string>(parts.begin(), parts.end()));
  if (variable == nullptr) {
    const std::string name(parts.front());
    const Variable* record = context_.variables->find_variable({&name, 1});
    const auto has_range = [&](const Scope* scope) { return scope->find_range(name) != nullptr; };
    if (record == nullptr || record->kind == Variable::Kind::scalar ||
        std::ranges::any_of(list_scopes(), has_range)) {
      return std::nullopt;
    }
    record->throw_missing_field(parts.back());
  }
  const std::string& rule = context_.variables->conflict_rule;
  const auto has_column = [&](const Scope* scope) {
    return scope->find_column(parts.size() == 2 ? parts.front() : "", parts.back()) != nullptr;
  };
  if (rule != "use_variable" && parts.size() <= 2 &&
      std::ranges::any_of(list_scopes(), has_column)) {
    if (rule == "use_column") return std::nullopt;
    Error error(error_code::ambiguous_column,
                fmt::format("column reference \"{}\" is ambiguous", parts.back()));
    error.detail = "It could refer to either a PL/pgSQL variable or a table column.";
    throw std::move(error);
  }
  refuse_if(variable->kind != Variable::Kind::scalar, "a whole record in this expression");
  return variable->value;
}

Expression ExpressionBinder::bind_parameter(std::int64_t index) const {
  if (index < 0 || index >= std::ssize(context_.parameter_types)) {
    throw_error(error_code::undefined_parameter, "there is no parameter ${}", index + 1);
  }
  // This is an OUT argument of a procedure. A function's call has lost its void arguments.
  if (context_.parameter_types[index].id == TypeId::void_type) {
    refuse_if(clause_.name != "CALL arguments", "a void parameter outside the arguments of a call");
    return make_constant({}, TypeId::unknown);
  }
  use_parameter_type(context_, context_.parameter_types[index]);
  return make_parameter(context_.first_parameter + index, context_.parameter_types[index]);
}

Expression ExpressionBinder::bind_boolean(const PgQuery__BoolExpr& expression) {
  if (expression.boolop == PG_QUERY__BOOL_EXPR_TYPE__NOT_EXPR) {
    return make_not(make_condition(bind_expression(*expression.args[0]), "NOT"));
  }
  const bool is_and = expression.boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR;
  std::vector<Expression> operands;
  for (const Node* operand : NodeList(expression.args, expression.n_args)) {
    operands.push_back(
        infer_parameters(make_condition(bind_expression(*operand), is_and ? "AND" : "OR")));
  }
  return is_and ? make_and(std::move(operands)) : make_or(std::move(operands));
}

Expression ExpressionBinder::bind_boolean_test(const PgQuery__BooleanTest& test) {
  Expression operand = make_condition(bind_expression(*test.arg), "IS");
  // The enumerators are IS TRUE, IS NOT TRUE, IS FALSE, IS NOT FALSE, IS UNKNOWN, IS NOT UNKNOWN.
  const int ordinal = test.booltesttype - PG_QUERY__BOOL_TEST_TYPE__IS_TRUE;
  const Value expected = ordinal / 2 == 2 ? Value() : Value(ordinal / 2 == 0);
  Expression differs =
      make_is_distinct(std::move(operand), make_constant(expected, TypeId::boolean));
  return ordinal % 2 == 1 ? std::move(differs) : make_not(std::move(differs));
}

Expression ExpressionBinder::bind_case(const PgQuery__CaseExpr& expression) {
  std::vector<Expression> operands;
  if (expression.arg != nullptr) operands.push_back(bind_value(*expression.arg));
  return share_values(std::move(operands), [&](const std::vector<Expression>& shared) {
    std::vector<Expression> arguments;
    for (const Node* branch : NodeList(expression.args, expression.n_args)) {
      Expression test = bind_expression(*branch->case_when->expr);
      if (!shared.empty()) {
        context_.budget.count_copy(shared.front());
        test = make_call("=", shared.front(), std::move(test));
      }
      arguments.push_back(infer_parameters(make_condition(std::move(test), "CASE/WHEN")));
      arguments.push_back(bind_expression(*branch->case_when->result));
    }
    arguments.push_back(expression.defresult != nullptr ? bind_expression(*expression.defresult)
                                                        : make_constant({}, TypeId::unknown));
    return infer_parameters(make_case(std::move(arguments)));
  });
}

Expression ExpressionBinder::infer_parameters(Expression expression) {
  if (context_.literal_environment) {
    if (context_.text_references != nullptr)
      record_literals(expression, *context_.literal_environment, *context_.text_references);
    expression = convert_literals(std::move(expression), *context_.literal_environment);
  }
  if (context_.parameter_types.empty()) return expression;
  visit_nodes(expression, [&](const Expression& node) {
    if (node.kind != ExpressionKind::parameter || node.type.id == TypeId::unknown ||
        node.index - context_.first_parameter >= context_.parameter_types.size()) {
      return;
    }
    Type& type = context_.parameter_types[node.index - context_.first_parameter];
    if (type.id == TypeId::unknown) type = node.type.id;
    if (type.id != node.type.id) {
      throw_error(error_code::ambiguous_parameter,
                  "inconsistent types deduced for parameter ${}: {} versus {}", node.index + 1,
                  format_type(type), format_type(node.type));
    }
  });
  return expression;
}

void check_collation(NodeList qualified_name) {
  const std::string_view name = get_object_name(qualified_name);
  refuse_if(name != "C" && name != "POSIX" && name != "default" && name != "ucs_basic",
            fmt::format("collation \"{}\"", name));
}

}  // namespace interlock::sql
