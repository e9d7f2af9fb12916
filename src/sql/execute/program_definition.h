#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "kv/access.h"
#include "sql/catalog/descriptors.h"
#include "sql/expression/aggregate.h"
#include "sql/expression/expression.h"
#include "sql/logical/logical_plan.h"

namespace interlock::proto {
class Program;
}

namespace interlock::sql {

enum class ProgramKind : std::uint8_t {
  select = 0,
  update = 1,
  erase = 2,
  // Inserts Arguments::rows.
  insert = 3,
  // Inserts `series_columns` for each number of Arguments::series.
  insert_series = 4,
  // Adds the first Arguments::limit rows of one span of the primary key to the index at
  // `index_position`. See get_backfill_remainders(). With position 0, it applies the table's
  // pending change to those rows instead.
  backfill = 5,
};

// What one statement does to one table at a site. A column expression is a position in
// Table::columns. In the `assignments` and `filter` of ON CONFLICT DO UPDATE, excluded.c is
// Table::columns.size() plus the position of c.
struct ProgramDefinition {
  ProgramKind kind = ProgramKind::select;
  // The position in Table::indexes of the index that Arguments::spans belong to.
  std::uint32_t index_position = 0;
  bool is_descending = false;  // Visit the keys in reverse order.
  bool is_for_update = false;
  bool is_for_share = false;
  LockWait lock_wait = LockWait::wait;  // Of a select.
  // Leave out the conjuncts that the spans imply: they would prevent a reservation.
  std::optional<Expression> filter;
  // The select list or the RETURNING list. If `is_aggregate`, the group keys.
  std::vector<Expression> outputs;

  // The result is partial rows (operators/grouping.h); the limit does not apply.
  bool is_aggregate = false;
  std::vector<Aggregate> aggregates;
  // Sorts the outputs before the limit applies. If empty, rows are in key order and the scan ends
  // at the limit.
  std::vector<SortKey> sort_keys;

  std::vector<Assignment> assignments;

  ConflictAction conflict_action = ConflictAction::fail;
  // The ascending positions of the unique indexes that ON CONFLICT names, which have equal keys.
  // The first with a conflict applies. Empty means all.
  std::vector<std::uint32_t> conflict_index_positions;
  // One for each table column, cast to its type. Column 0 is the number, and so it is in `filter`.
  // Not for ConflictAction::do_update.
  std::vector<Expression> series_columns;
  // ON CONFLICT DO UPDATE reports the rows whose site column it changes, even if no constraint
  // needs a report (changed_rows.h).
  bool moves_conflicting_rows = false;
  // ON CONFLICT DO UPDATE reports a change without rows for each row that `filter` rejects, so the
  // changes correspond to Arguments::rows.
  bool reports_rejected_rows = false;
  // ON CONFLICT DO UPDATE reports the primary key of each row that it changes
  // (plan/written_keys.h).
  bool reports_old_keys = false;
  // clock_timestamp() grows by a microsecond after each written row (plan/clock_wait.h).
  bool advances_clock = false;
  bool reports_whole_rows = false;  // It reports each change with all columns, for AFTER triggers.
};

// True if ON CONFLICT applies to the unique index at `position`. One that is being built may never
// exist, so no row is skipped for it.
inline bool is_arbiter(const Table& table, const ProgramDefinition& definition,
                       std::uint32_t position) {
  return definition.conflict_index_positions.empty()
             ? table.indexes[position].state != IndexState::building
             : std::ranges::binary_search(definition.conflict_index_positions, position);
}

// True if the program's scan ends once the result has `limit` rows.
inline bool ends_at_limit(const ProgramDefinition& definition, std::uint64_t limit) {
  return limit != no_row_limit && definition.kind == ProgramKind::select &&
         !definition.is_aggregate && definition.sort_keys.empty();
}

// Returns the access of a scan that reads `columns`.
inline kv::Access get_scan_access(kv::ColumnMask columns, bool is_for_update, bool is_for_share) {
  if (is_for_update) return kv::Access::for_update;
  return is_for_share ? kv::Access::shared : kv::Access::read_columns(columns);
}

// True if the program's result has its writes, for the table's other copies. Each site backfills an
// index of its own copy.
inline bool has_replicated_writes(const Table& table, const ProgramDefinition& definition) {
  return table.is_replicated && definition.kind != ProgramKind::select &&
         definition.kind != ProgramKind::backfill;
}

// False for a value that only stores the time, such as `clock_timestamp() + duration`.
bool compares_clock_with_column(const Expression& value);
// True if the filter or an assignment compares clock_timestamp() with the rows. The time at which
// the gateway built the operation could precede the commit of one of them.
bool must_sample_clock(const ProgramDefinition& definition);

// Calls `visitor` with the root of each expression.
void visit_expressions(ProgramDefinition& definition, absl::FunctionRef<void(Expression&)> visitor);

// Returns the indexes of the parameters that `definition` uses, in ascending order.
std::vector<std::uint32_t> find_used_parameters(ProgramDefinition& definition);

void encode_definition(const ProgramDefinition& definition, proto::Program& encoded);
// Throws Error.
ProgramDefinition decode_definition(const proto::Program& encoded);

}  // namespace interlock::sql
