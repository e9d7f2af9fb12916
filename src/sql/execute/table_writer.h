#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "kv/write_batch.h"
#include "sql/execute/changed_rows.h"
#include "sql/execute/program_run.h"

namespace interlock::sql {

// Throws Error (54000) if `key` is too long for `index`.
void check_key_size(const Index& index, std::string_view key);

class ShadowWriter;

using ScratchRow = absl::InlinedVector<Value, 12>;

// Writes the rows of a run's table, and keeps its constraints and indexes. Methods throw Error.
class TableWriter {
 public:
  explicit TableWriter(ProgramRun& run);
  ~TableWriter();

  void compute_generated_columns(std::span<Value> row);
  // Checks the types of the values, NOT NULL and CHECK.
  void check_row(std::span<const Value> row);

  // The caller has checked `row`, and that `key` is absent.
  void insert_row(std::string_view key, std::span<const Value> row);
  // Applies the program's assignments to `row`, which is stored at `key` as `encoded_row`, and adds
  // the new row to the result. Returns its key, which is valid until the next call. The table's
  // columns are the first of `row`; the assignments may use the others. The row must have been read
  // with UpdatePlan::access.
  const std::string& update_row(std::string_view key, std::string_view encoded_row,
                                std::span<const Value> row);
  // As update_row(), for a row that was read with UpdatePlan::get_initial_access(). Returns null if
  // it does not pass the program's filter.
  const std::string* filter_and_update_row(std::string_view key, std::string_view encoded_row,
                                           std::span<Value> row);
  void erase_row(std::string_view key, std::span<const Value> row);

  // Follows the insertion or deletion of a row. The other argument is empty.
  void report_change(std::span<const Value> old_row, std::span<const Value> new_row);

  // Adds the entries that the row at `key` lacks. Throws Error if it conflicts with another row.
  // `is_backfill` selects the messages of an index build.
  void add_index_entries(const Index& index, std::string_view key, std::span<const Value> row,
                         bool is_backfill = false);
  // Returns the primary key of a row that conflicts with `row` under the exclusion constraint
  // `index`, other than `own_key`.
  std::optional<std::string> find_exclusion_conflict(const Index& index, std::span<const Value> row,
                                                     std::string_view own_key = {});

  [[noreturn]] void throw_unique_violation(const Index& index, std::span<const Value> row,
                                           bool is_backfill = false) const;

 private:
  std::span<const Index> get_secondary_indexes() const;
  // Reads seek a row only at the site that it names, so any other site would lose it.
  void check_site(std::span<const Value> row) const;
  [[noreturn]] void throw_null_violation(std::span<const Value> row, std::size_t position) const;
  void check_not_null(std::span<const Value> row, std::size_t position) const;
  // `position` is as in CheckedCondition.
  void check_condition(std::size_t position, const Expression& condition,
                       std::span<const Value> row);
  // Sets `new_row_`, and checks its constraints.
  void compute_new_row(std::span<const Value> row, std::span<const Assignment> assignments,
                       std::span<const CheckedCondition> checks);
  void write_columns(std::string_view key, std::string_view encoded_row,
                     std::span<const Assignment> assignments, kv::Access access);
  // Returns whether the row passes the filter, or nullopt if only its counters can tell.
  std::optional<bool> reserve_row(std::string_view key, std::string_view encoded_row,
                                  std::span<const Value> row);
  void put_row(std::string_view key, std::span<const Value> row);
  void remove_index_entries(const Index& index, std::string_view key, std::span<const Value> row);
  [[noreturn]] void throw_exclusion_violation(const Index& index, std::span<const Value> row,
                                              const std::string& other_key, bool is_backfill);
  // Returns, for example, "(site, id)=(1, 7)".
  std::string describe_key(const Index& index, std::span<const Value> row) const;
  void apply_write(const kv::Write& write);
  // Precedes the error of an update of the row at `key`, whose detail is describe_row().
  void lock_described_columns(std::string_view key);
  std::string describe_row(std::span<const Value> row) const;

  ProgramRun& run_;
  ChangeReporter reporter_;
  std::unique_ptr<ShadowWriter> shadow_writer_;  // Null unless the table is being rewritten.
  ScratchRow new_row_;
  std::string new_key_;
  std::string buffer_;
};

}  // namespace interlock::sql
