#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "sql/catalog/descriptors.h"
#include "sql/execute/program_definition.h"
#include "sql/types/environment.h"

namespace interlock::sql {

// A site cannot enforce a constraint that involves other sites. So a write reports the rows that
// such constraints concern, and the gateway completes the statement (sql/plan/write_completion.h).
//
// OperationResult.changed_rows is a sequence of a table id, an old row and a new row.

struct ChangedRow {
  std::uint64_t table_id = 0;
  // Each is empty if the row is absent, and both for a row that DO UPDATE rejects. A column that no
  // such constraint uses is NULL, unless the row moves to another site.
  Row old_row;
  Row new_row;
};

// Immutable. The table must outlive it.
class ChangeReporter {
 public:
  ChangeReporter(const Table& table, const ProgramDefinition& definition);

  // False if no constraint across sites concerns the write.
  bool is_needed() const { return !is_reported_.empty(); }
  // False also for an insert whose rows the gateway knows, and so reports itself, without a round.
  bool runs_at_site() const { return runs_at_site_; }
  bool reports_column(std::uint32_t column) const { return is_needed() && is_reported_[column]; }

  void append_change(std::span<const Value> old_row, std::span<const Value> new_row,
                     std::string& output) const;

 private:
  void report_columns(std::span<const std::uint32_t> columns);

  const Table& table_;
  std::vector<bool> is_reported_;  // By column.
  bool runs_at_site_ = false;
};

// True if an update has changed the site column. The old site then only erases the row.
bool is_moved(const Table& table, std::span<const Value> old_row, std::span<const Value> new_row);

// False if `change` updates a row without changing its key. The table must have a pending change.
bool has_other_row_key(const Table& table, const ChangedRow& change);

// Removes the first change from `input`. Throws Error.
void consume_changed_row(std::string_view& input, ChangedRow& change);

// Returns text such as "Key (site, id)=(1, 7)".
std::string describe_key_values(const Table& table, std::span<const std::uint32_t> columns,
                                const Row& key, const TimeZone& time_zone);

// Returns error 23505, for a violation of `index` that the gateway finds in the changed rows.
Error make_duplicate_key_error(const Table& table, const Index& index, std::string detail);

}  // namespace interlock::sql
