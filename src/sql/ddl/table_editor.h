#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sql/ddl/schema_context.h"

namespace interlock::sql {

// A condition that no existing row may meet.
struct RowValidation {
  Expression violation;
  Error error;
};

// A new version of a table, with the work that it needs on existing rows.
struct TableEdit {
  Table table;
  std::vector<RowValidation> validations;
  std::vector<KeySpace> added_indexes;
  std::vector<KeySpace> dropped_indexes;
};

struct IndexDefinition {
  std::string name;  // Empty to generate one.
  std::vector<std::uint32_t> columns;
  bool is_unique = false;
  bool is_constraint = false;
  bool is_primary = false;
  IndexOrder order;
};

// Applies the clauses of CREATE TABLE, ALTER TABLE and CREATE INDEX to a descriptor. Its methods
// throw Error.
class TableEditor {
 public:
  // A table without indexes is one being created: its first PRIMARY KEY will hold the rows.
  TableEditor(SchemaContext& context, Table table) : context_(context), edit_{std::move(table)} {}

  // Adds the column with its NOT NULL, DEFAULT and identity, but without its other constraints.
  std::uint32_t add_column(const PgQuery__ColumnDef& definition);
  // Adds a CHECK, PRIMARY KEY or UNIQUE constraint. `column` is set for a column constraint.
  void add_constraint(const PgQuery__Constraint& constraint, std::optional<std::uint32_t> column);
  void add_hidden_key();
  void add_index(IndexDefinition definition);
  // `constraint` is GENERATED AS IDENTITY.
  void add_identity(std::uint32_t column, const PgQuery__Constraint& constraint);
  // A null `expression` removes the default.
  void set_default(std::uint32_t column, const Node* expression);
  void set_not_null(std::uint32_t column, bool is_not_null);
  // For a column that is known to have a value in every existing row.
  void skip_not_null_validation(std::uint32_t column);

  void drop_column(std::uint32_t column);
  // Returns false if there is no such constraint.
  bool drop_constraint(std::string_view name);
  void drop_index(std::string_view name);

  Table& get_table() { return edit_.table; }
  // Returns the result, with a new version.
  TableEdit take_edit();

 private:
  void add_check(const PgQuery__Constraint& constraint);
  void add_key(const PgQuery__Constraint& constraint, std::optional<std::uint32_t> column);
  void apply_column_constraint(const PgQuery__Constraint& constraint, std::uint32_t column);
  bool is_name_used(std::string_view name) const;
  // Returns a name such as bookings_price_check, with a number if that is in use.
  std::string generate_name(std::span<const std::uint32_t> columns, std::string_view suffix) const;

  SchemaContext& context_;
  TableEdit edit_;
};

RowValidation make_not_null_validation(const Table& table, std::uint32_t position);

// True for the constraints that add_column() leaves to add_constraint().
bool is_table_constraint(const PgQuery__Constraint& constraint);

}  // namespace interlock::sql
