#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "kv/access.h"
#include "sql/catalog/descriptors.h"
#include "sql/execute/program_definition.h"
#include "sql/execute/reservation_rule.h"

namespace interlock::sql {

// An UPDATE that visits more rows than this at one site locks them as FOR UPDATE does. That lets
// the site log whole rows, which costs less.
inline constexpr std::size_t max_column_locked_row_count = 1024;

// One conjunct of the CHECK constraint at `check_position` in Table::checks. The checks of a
// pending change follow those.
struct CheckedCondition {
  std::size_t check_position;
  Expression condition;
};

// The way to update a row without reading its counters: `rule` covers them, and the other members
// are what remains of the statement.
struct ReservingUpdate {
  ReservationRule rule;
  kv::Access access;
  std::vector<Expression> conditions;
  std::vector<Assignment> assignments;
  std::vector<CheckedCondition> checks;
};

// The columns that an UPDATE, or an ON CONFLICT DO UPDATE, reads and assigns in each row. Isolation
// depends on it: the statement's result and writes must not depend on any other column.
struct UpdatePlan {
  UpdatePlan(const Table& table, const ProgramDefinition& definition);

  // Returns the access with which the statement first reads a row.
  kv::Access get_initial_access() const { return reserving ? reserving->access : access; }
  kv::Access get_bulk_access() const { return access | kv::Access::for_update; }
  // Returns the access to the entries of the secondary index that finds rows for `row_access`.
  kv::Access get_index_access(const kv::Access& row_access) const;
  // True if the reservation is the whole statement, and needs no column of the row.
  bool is_pure_reservation() const { return is_pure_reservation_; }

  kv::Access access;  // Without a reservation. It is exclusive if the primary key may change.
  // The conditions whose outcome the statement can change. The others stay true.
  std::vector<CheckedCondition> checks;
  // Whether entries of the secondary index at each position of Table::indexes may change.
  std::vector<bool> changes_index;
  // Those that the statement can change, with their values over the new row.
  std::vector<Assignment> generated_columns;
  std::optional<ReservingUpdate> reserving;

 private:
  bool is_pure_reservation_ = false;
};

// Returns the initial access of `modify` without its input's conditions and RETURNING.
kv::Access estimate_update_access(const logical::Modify& modify);

}  // namespace interlock::sql
