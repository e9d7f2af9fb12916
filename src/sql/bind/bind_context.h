#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/bind/bound_statement.h"
#include "sql/bind/scope.h"
#include "sql/bind/system_objects.h"
#include "sql/catalog/catalog.h"
#include "sql/parse/nodes.h"
#include "sql/types/environment.h"

namespace interlock::sql {

// Bounds the work of binding one statement, with the routines that it calls. Each method throws
// Error past its limit.
class BindBudget {
 public:
  static constexpr std::size_t max_statement_count = 1000;
  static constexpr std::size_t max_copied_node_count = 1'000'000;

  // Counts a subquery, a FROM item, a call, or a statement of a routine.
  void count_statement();
  // Counts an expression that is duplicated, such as the operand of BETWEEN.
  void count_copy(const Expression& expression);

 private:
  std::size_t statement_count_ = 0;
  std::size_t copied_node_count_ = 0;
};

// A query that encloses the one being bound, with those of its columns that have been used.
struct OuterScope {
  const Scope* scope = nullptr;
  std::vector<OuterReference> references;
};

// The state that the binders of one statement, or of one routine's body, share.
struct BindContext {
  // Sets the position of `error` to the byte offset `location`, unless it has one.
  void set_position(Error& error, int location) const;
  // Throws Error if there is no such table.
  std::shared_ptr<const Table> get_table(const PgQuery__RangeVar& relation) const;
  // Returns the columns of `table`, which `relation` names, that the text can see.
  ScopeRange make_range(const PgQuery__RangeVar& relation, const Table& table,
                        std::uint32_t first_column = 0) const;
  // Returns nullptr unless `relation` names a virtual table.
  const VirtualTable* find_virtual_table(const PgQuery__RangeVar& relation) const;
  // Calls `bind_nested` with `scope` as an outer scope, and returns the columns of it that were
  // used.
  std::vector<OuterReference> bind_inside(const Scope& scope,
                                          absl::FunctionRef<void()> bind_nested);
  // Returns the parameter for a column of an enclosing query, if one has that name.
  std::optional<Expression> bind_outer_column(std::string_view range_name, std::string_view name);
  std::uint32_t allocate_slot() { return parameter_types.size() + allocated_slot_count++; }
  std::uint32_t get_slot_count() const { return parameter_types.size() + allocated_slot_count; }

  const Catalog& catalog;
  const SystemObjects& system_objects;
  BindBudget& budget;
  std::string_view query;  // Empty if positions would not refer to the client's text.

  std::vector<Type> parameter_types;         // An unknown type is inferred at its first use.
  std::vector<std::string> parameter_names;  // In a routine's body.
  std::vector<std::string> routine_names;    // The routines being bound, the innermost last.
  std::uint32_t allocated_slot_count = 0;
  std::vector<OuterScope> outer_scopes;  // The innermost last.
  std::size_t outer_reference_count = 0;
  bool is_write = false;
  bool has_volatile_call = false;

  // For the body of a routine: the bindings to apply, or those to record while it is defined.
  const NameBindings* stored_bindings = nullptr;
  NameBindings* recorded_bindings = nullptr;
  std::optional<Environment> literal_environment;
};

// Throws Error for an unknown or unsupported type.
Type bind_type(const PgQuery__TypeName& type_name);
// `type_name` has array bounds.
TypeId bind_array_type(const PgQuery__TypeName& type_name);

}  // namespace interlock::sql
