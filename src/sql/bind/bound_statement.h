#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/bind/system_objects.h"
#include "sql/catalog/descriptors.h"
#include "sql/execute/program_definition.h"
#include "sql/expression/aggregate.h"
#include "sql/expression/expression.h"

// The binder's output: statements with resolved names and typed expressions, before any choice of
// index, site or join method. Conditions are lists of conjuncts.
namespace interlock::sql {

struct BoundStatement;
struct FromItem;
using BoundStatementPointer = std::shared_ptr<const BoundStatement>;

struct BoundTable {
  std::shared_ptr<const Table> table;
  std::string alias;
  bool is_for_update = false;
};

// generate_series() over integers, or over timestamps with an interval as the step.
struct BoundSeries {
  Expression first;
  Expression last;
  Expression step;
};

struct BoundJoin {
  bool is_left_join = false;
  std::vector<FromItem> inputs;  // Left, right.
  std::vector<Expression> conditions;
};

// Expressions number the columns of all FROM items consecutively, from left to right.
struct FromItem {
  std::uint32_t first_column = 0;
  std::uint32_t column_count = 0;
  std::variant<BoundTable, BoundSeries, BoundJoin, const VirtualTable*, BoundStatementPointer>
      source;
};

enum class SubqueryUse {
  scalar,
  exists,
  // The slot stands for all the subquery's values, as the only item of an IN list.
  value_list,
};

// A subquery or function call that runs before its statement. Its value becomes a parameter.
struct Subquery {
  SubqueryUse use = SubqueryUse::scalar;
  std::uint32_t slot = 0;  // The index of that parameter, after those of the client.
  BoundStatementPointer query;
};

// A column of the enclosing query, which a subquery sees as the parameter `slot`.
struct OuterReference {
  std::uint32_t column = 0;
  std::uint32_t slot = 0;
};

// A subquery or function call that runs for each row. Its value becomes a column.
struct CorrelatedSubquery : Subquery {
  std::vector<OuterReference> outer_references;
  std::optional<Expression> test;  // For IN: compares the operand with one value, in `slot`.
};

// Subquery i is the column first_column + i, after the columns of FROM.
struct CorrelatedColumns {
  std::uint32_t first_column = 0;
  std::vector<CorrelatedSubquery> subqueries;
};

struct RowLimit {
  std::optional<Expression> count;
  std::optional<Expression> offset;
};

struct BoundSelect {
  std::optional<FromItem> from;
  CorrelatedColumns correlated;
  std::vector<Expression> conditions;
  // If set, `having` and `outputs` refer to the group keys, followed by the aggregates.
  bool is_aggregate = false;
  std::vector<Expression> group_keys;
  std::vector<Aggregate> aggregates;
  std::vector<Expression> having;
  // The result columns, then the expressions that only ORDER BY needs.
  std::vector<Expression> outputs;
  bool is_distinct = false;
  std::vector<SortKey> sort_keys;
  RowLimit limit;
};

struct BoundValues {
  std::vector<std::vector<Expression>> rows;
};

// One row for each element of `array`, or one NULL if it is NULL.
struct BoundArrayElements {
  Expression array;
};

// How INSERT computes one row of its table.
struct RowTemplate {
  std::vector<Expression> columns;
  std::vector<std::uint32_t> identity_columns;  // These take their next value instead.
};

struct BoundInsert {
  std::shared_ptr<const Table> table;
  // With a source there is one template, which applies to each of its rows.
  BoundStatementPointer source;
  std::vector<RowTemplate> templates;
  ProgramDefinition definition;  // ON CONFLICT and RETURNING.
};

// UPDATE or DELETE.
struct BoundModification {
  std::shared_ptr<const Table> table;
  CorrelatedColumns correlated;  // Only `conditions` use them.
  std::vector<Expression> conditions;
  ProgramDefinition definition;  // SET and RETURNING.
};

struct BoundSessionCall {
  const SessionFunction* function = nullptr;
  std::vector<Expression> arguments;
};

struct BoundRoutineCall {
  std::shared_ptr<const Routine> routine;
  std::vector<Expression> arguments;
  // The parameters of these statements are the arguments.
  std::vector<BoundStatementPointer> body;
  std::uint32_t slot_count = 0;
  // The result columns, over a row of the last statement. Empty if the routine returns nothing.
  std::vector<Expression> results;
  bool returns_set = false;
};

struct BoundStatement {
  std::vector<Subquery> subqueries;  // Independent of each other.
  std::variant<BoundSelect, BoundValues, BoundArrayElements, BoundInsert, BoundModification,
               BoundSessionCall, BoundRoutineCall>
      body;
  std::vector<ResultColumn> columns;
};

using ExpressionVisitor = absl::FunctionRef<void(Expression&)>;

// Visits the roots of the statement's own expressions, without those of nested statements.
void visit_expressions(BoundStatement& statement, ExpressionVisitor visitor);

// Appends the operands of nested ANDs to `conjuncts`.
void append_conjuncts(const Expression& condition, std::vector<Expression>& conjuncts);
// Replaces each column i of `expression` with `values[i]`.
Expression substitute_columns(Expression expression, std::span<const Expression> values);
// True if `expression` has one value for all the rows of a statement.
bool is_row_independent(const Expression& expression);

}  // namespace interlock::sql
