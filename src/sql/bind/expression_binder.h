#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/bind/scope.h"
#include "sql/expression/compound_aggregate.h"
#include "sql/parse/nodes.h"
#include "sql/types/cast.h"

namespace interlock::sql {

// Bounds each list of result columns, sort keys, group keys and aggregates. Throws Error.
void check_target_count(std::size_t count);

// Bounds the recursions over an expression, which do not check the stack. Throws Error.
void check_expression_depth(const Expression& expression);

// Converts literals now, so that a stored expression does not depend on a later session's time
// zone.
Expression convert_literals(Expression expression, Environment& environment);

// Resolves the names in scalar expressions and infers parameter types. Every method throws Error.
class ExpressionBinder {
 public:
  // `context` and `scope` must outlive the binder.
  ExpressionBinder(BindContext& context, const Scope& scope, Clause clause)
      : context_(context), scope_(scope), clause_(clause) {}

  Expression bind_expression(const Node& node);
  Expression bind_condition(const Node& node);
  std::vector<Expression> bind_list(NodeList nodes);
  // As bind_expression(), with the type text for a literal or parameter of unknown type.
  Expression bind_value(const Node& node);
  // Binds an expression that must have the same value for all rows of the query.
  Expression bind_invariant(const Node& node);
  // Binds the argument of LIMIT or OFFSET, or the offset of a window frame.
  Expression bind_row_count(const Node& node);
  // Returns the columns that `node` expands to if it is "*" or "table.*", otherwise nullptr.
  const std::vector<ScopeColumn>* find_star_columns(const Node& node) const;

  // As make_cast(), and infers the type of a parameter.
  Expression cast_expression(Expression operand, Type type, CastContext cast_context);
  // Converts `value` for storage in `column`.
  Expression cast_for_column(Expression value, const Column& column);
  // Gives `value` the type text if its type is unknown.
  Expression resolve_unknown(Expression value);

  // In operator_binding.cc. Returns the fields of a row constructor or record, with nested rows
  // flattened, or the one value of any other expression.
  // Unless null, `nested_fields` receives the indexes of the fields of nested rows.
  std::vector<Expression> bind_fields(const Node& node, ColumnSet* nested_fields = nullptr);

  // In call_binding.cc. Binds a function in FROM, which may return any number of rows and columns.
  BoundQuery bind_table_function(const Node& node);
  BoundQuery bind_procedure_call(const PgQuery__FuncCall& call);

  // In subquery_binding.cc. Binds a query that sees this binder's scope.
  BoundQuery bind_nested_query(const Node& node);
  // Returns the value of `result` in the only row of `query`.
  Expression make_scalar_subquery(LogicalNode query, Expression result);

  // In array_binding.cc. Returns `array` with `value` as the element at `subscripts`.
  Expression bind_element_assignment(Expression array, NodeList subscripts, Expression value);

 private:
  // Returns the scopes in which a name is looked up, the innermost first.
  std::vector<const Scope*> list_scopes() const;
  Expression bind_node(const Node& node);
  Expression bind_column(const PgQuery__ColumnRef& reference);
  // Returns nullopt unless `fields` stand for a variable of PL/pgSQL.
  std::optional<Expression> bind_variable(NodeList fields) const;
  // Returns nullptr unless `node` is the name of a PL/pgSQL record, with or without ".*".
  const std::vector<ScopeColumn>* find_record_columns(const Node& node) const;
  // Returns nullptr unless `node` refers to the whole row of a FROM item, with or without ".*".
  const ScopeRange* find_whole_row(const Node& node) const;
  Expression bind_parameter(std::int64_t index) const;
  Expression bind_cast(const PgQuery__TypeCast& cast);
  Expression bind_boolean(const PgQuery__BoolExpr& expression);
  Expression bind_boolean_test(const PgQuery__BooleanTest& test);
  Expression bind_null_test(const PgQuery__NullTest& test);
  Expression bind_case(const PgQuery__CaseExpr& expression);
  Expression infer_parameters(Expression expression);

  // In operator_binding.cc.
  Expression bind_operator(const PgQuery__AExpr& expression);
  Expression bind_comparison(std::string_view name, const Node& left, const Node& right);
  Expression bind_distinctness(const Node& left, const Node& right);
  Expression bind_in_list(const Node& operand, NodeList items);
  Expression bind_between(const PgQuery__AExpr& expression, bool is_symmetric);
  Expression compare_rows(std::string_view name, std::vector<Expression> left,
                          std::vector<Expression> right, const ColumnSet& nested_fields = {});

  // In array_binding.cc.
  // `operand` op ANY (`array`), or ALL.
  Expression bind_quantified_array(std::string_view name, bool is_all, const Node& operand,
                                   const Node& array);
  // `array_type` is that of an enclosing cast, or unknown.
  Expression bind_array_constructor(const Node& node, Type array_type);
  Expression bind_subscripts(const PgQuery__AIndirection& indirection);
  Expression bind_subscript(const Node& node);
  Expression make_array_subquery(BoundQuery query);
  // Returns the rows of a call for which is_set_returning() holds.
  BoundQuery make_set_query(Expression call);

  // In call_binding.cc.
  Expression bind_call(const PgQuery__FuncCall& original_call);
  // False if `call` is of a built-in function, or of an unqualified name that does not exist.
  bool is_routine_call(const PgQuery__FuncCall& call);
  // Decides between `routine`, which has the name in `call`, and pg_catalog.
  bool takes_call(const Routine& routine, const PgQuery__FuncCall& call);
  // Returns the routine that matches best. If none matches, it returns any, or null.
  std::shared_ptr<const Routine> find_called_routine(const PgQuery__FuncCall& call);
  // Returns nullopt if an argument is a row, which no routine accepts.
  std::optional<std::vector<TypeId>> find_argument_types(std::span<const Node* const> arguments);
  // Binds (call).name.
  Expression bind_result_field(const PgQuery__FuncCall& call, std::string_view name);
  // Returns the only output of a result of bind_row_source().
  Expression use_row_source(BoundQuery source);
  // As use_row_source(), for a source that may have several outputs.
  Expression use_only_column(BoundQuery source);
  // Binds the arguments of the built-in function or aggregate `name`.
  std::vector<Expression> bind_call_arguments(std::string_view name, const PgQuery__FuncCall& call);
  std::vector<Expression> bind_session_arguments(const SessionFunction& function,
                                                 const PgQuery__FuncCall& call);
  std::vector<Expression> bind_interval_fields(NodeList arguments);
  // Returns nullopt unless `node` is ROW(...) or refers to a whole row.
  std::optional<Expression> bind_row_as_json(const Node& node);
  Expression bind_value_function(const PgQuery__SQLValueFunction& function);
  // Returns nullopt unless `call` is of a SQL routine, or of a built-in function that returns rows.
  std::optional<BoundQuery> bind_row_source(const PgQuery__FuncCall& call);
  std::optional<BoundQuery> bind_builtin_row_source(const PgQuery__FuncCall& call);
  BoundQuery bind_series(const PgQuery__FuncCall& call);
  BoundQuery bind_routine_call(const PgQuery__FuncCall& call, bool is_procedure);
  // Binds `nodes`, the arguments of `call`. `types` is nullptr if there is no such routine. `kind`
  // is "function" or "procedure".
  std::vector<Expression> bind_arguments(const PgQuery__FuncCall& call,
                                         std::span<const Node* const> nodes, std::string_view kind,
                                         const std::vector<Type>* types);

  // In aggregate_binding.cc.
  Expression bind_aggregate(std::string_view name, const PgQuery__FuncCall& call);
  Expression bind_grouping_function(const PgQuery__GroupingFunc& function);
  // Binds the arguments and the FILTER clause.
  AggregatePlan bind_aggregate_call(std::string_view name, const PgQuery__FuncCall& call);
  // Returns the aggregation of the innermost query whose columns `arguments` use.
  Aggregation& find_aggregation(std::span<const Expression> arguments, std::string_view construct);

  // In window_binding.cc.
  Expression bind_window_call(std::string_view name, const PgQuery__FuncCall& call);
  void bind_window_definition(const PgQuery__WindowDef& definition, WindowCall& call);
  Expression bind_frame_offset(const Node& node, const WindowCall& call);

  // In subquery_binding.cc.
  Expression bind_sublink(const PgQuery__SubLink& link);
  Expression bind_quantified_subquery(const PgQuery__SubLink& link, BoundQuery query);
  Expression compare_with_subquery(std::string_view name, const Node& row, const Node& link);
  // Returns whether the comparison `name`, or its negation, holds for `operands` and any row.
  Expression add_any_subquery(std::string_view name, bool is_negated,
                              std::vector<Expression> operands, BoundQuery query);
  // Computes the outputs of `query`, which must be `column_count` in number.
  void finish_subquery(BoundQuery& query, std::size_t column_count);
  // Registers `subquery`, whose `inputs` are those for `operands`, and adds an input for each
  // column of an enclosing query that it uses.
  Expression add_subquery(Subquery subquery, Type type, std::vector<Expression> operands = {});
  Expression add_call(BoundQuery call);
  Expression add_session_call(const SessionFunction& function, std::vector<Expression> arguments);
  // Returns build(values). If one of them is volatile, it is evaluated only once, however often
  // `build` uses it.
  Expression share_values(std::vector<Expression> values,
                          absl::FunctionRef<Expression(std::vector<Expression>)> build);

  BindContext& context_;
  const Scope& scope_;
  Clause clause_;
  int depth_ = 0;
};

// Returns the name of the result column that `node` computes.
std::string get_column_name(const Node& node);

// Returns the direction of `item`, for `column`. Throws Error.
SortKey bind_sort_direction(const PgQuery__SortBy& item, std::uint32_t column);

// Throws Error unless the collation compares bytes.
void check_collation(NodeList qualified_name);

}  // namespace interlock::sql
