#pragma once

#include <cstdint>
#include <map>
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
  std::vector<std::uint64_t> unvalidated_key_ids;  // Foreign keys that the rows must satisfy.
  // Every row is copied to new key spaces, which also validates and indexes it.
  bool needs_rewrite = false;
  std::map<std::uint32_t, StoredExpression> conversions;  // By column: its new value.
  // Those of `conversions` that may change a stored value, cast to the new type.
  std::map<std::uint32_t, Expression> converted_values;
  // By position: each added column with the default that existing rows get, which a later action of
  // the statement may have replaced in `table`.
  std::map<std::uint32_t, Column> added_columns;
};

// It has no key space yet, and an empty name stands for a generated one.
using IndexDefinition = Index;

// Applies the clauses of CREATE TABLE, ALTER TABLE and CREATE INDEX to a descriptor. Its methods
// throw Error.
class TableEditor {
 public:
  // A table without indexes is one being created: its first PRIMARY KEY will hold the rows.
  TableEditor(SchemaContext& context, Table table)
      : context_(context), original_(table), edit_{std::move(table)} {}

  // Adds the column with its NOT NULL, DEFAULT and identity, but without its other constraints.
  std::uint32_t add_column(const PgQuery__ColumnDef& definition);
  std::uint32_t append_column(Column column);
  // Adds a CHECK constraint or any kind of key. `column` is set for a column constraint.
  void add_constraint(const PgQuery__Constraint& constraint, std::optional<std::uint32_t> column);
  // `check` is bound already, and existing rows are not validated.
  void insert_check(CheckConstraint check);
  void add_hidden_key();
  void add_index(IndexDefinition definition);
  // `constraint` is GENERATED AS IDENTITY.
  void add_identity(std::uint32_t column, const PgQuery__Constraint& constraint);
  // A null `expression` removes the default.
  void set_default(std::uint32_t column, const Node* expression);
  void set_not_null(std::uint32_t column, bool is_not_null);
  // For a column that is known to have a value in every existing row.
  void skip_not_null_validation(std::uint32_t column);

  // Existing rows get the default that `column` has at this call.
  void record_initial_default(std::uint32_t column) {
    edit_.added_columns[column] = edit_.table.columns[column];
  }
  void drop_column(std::uint32_t column);
  // Gives the column the type, the default and the constraints of `domain`.
  void assign_domain(std::uint32_t column, const UserType& domain);
  // In column_type_change.cc. `definition` has the new type and the USING expression.
  void change_type(std::uint32_t column, const PgQuery__ColumnDef& definition);
  // Adapts constraints and indexes to the new types. It follows the statement's last change_type(),
  // because an expression may be valid only once several of its columns have changed.
  void finish_type_changes();
  // An empty `name` puts all rows at the statement's home site.
  void set_site_column(std::string_view name);
  // Applies the option ttl_expression.
  void set_expiry(const PgQuery__DefElem& option);
  void set_expiry(const Node& time);
  void request_rewrite() { edit_.needs_rewrite = true; }
  // Binds an expression whose value depends only on the table's columns.
  StoredExpression bind_immutable(const Node& node, std::string_view construct);
  // Returns false if there is no such constraint.
  bool drop_constraint(std::string_view name);
  void drop_index(std::string_view name);
  void validate_constraint(std::string_view name);
  // Applies the DEFERRABLE and INITIALLY clauses of ALTER CONSTRAINT.
  void alter_constraint(const PgQuery__Constraint& constraint);

  Table& get_table() { return edit_.table; }
  // Returns the result, with a new version.
  TableEdit take_edit();

 private:
  void add_check(const PgQuery__Constraint& constraint);
  void add_foreign_key(const PgQuery__Constraint& constraint, std::optional<std::uint32_t> column);
  Expression bind_row_expression(const Table& table, const Node& node, std::string_view construct);
  // Gives the column the type, or the domain with its constraints.
  void assign_type(std::uint32_t column, const PgQuery__TypeName& type_name);
  void set_generated_value(std::uint32_t column, const Node& expression);
  // Returns a default or a generation expression as it was before its conversion to the column's
  // type.
  Expression find_unconverted_value(const Expression& stored, const std::string& text);
  void check_expiry() const;
  void check_key_types(const Index& index) const;
  void place_unique_key(Index& index);
  void check_constraint_exists(std::string_view name) const;
  void add_key(const PgQuery__Constraint& constraint, std::optional<std::uint32_t> column);
  void adopt_index(const PgQuery__Constraint& constraint);  // For USING INDEX.
  void prepare_primary_key(std::span<const std::uint32_t> columns);
  void apply_column_constraint(const PgQuery__Constraint& constraint, std::uint32_t column);
  bool is_relation_name_used(std::string_view name) const;
  // Returns a name such as bookings_price_check, with a number if that is in use.
  std::string generate_name(std::span<const std::uint32_t> columns, std::string_view suffix,
                            std::span<const StoredExpression> expressions = {}) const;

  SchemaContext& context_;
  const Table original_;
  TableEdit edit_;
};

// True if existing rows cannot share one value of `default_value`.
inline bool differs_for_each_row(const Expression& default_value) {
  return is_volatile(default_value) || reads_clock(default_value);
}

void check_new_constraint_name(const Table& table, std::string_view name);  // Throws Error.
RowValidation make_check_validation(const Table& table, const CheckConstraint& check);
RowValidation make_not_null_validation(const Table& table, std::uint32_t position);

// Returns the constraints that add_column() leaves to add_constraint(), each with the DEFERRABLE
// and INITIALLY clauses that follow it.
std::vector<PgQuery__Constraint> list_table_constraints(const PgQuery__ColumnDef& definition);

}  // namespace interlock::sql
