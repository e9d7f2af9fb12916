#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "sql/execute/program.h"
#include "sql/plan/execution.h"

// As in PostgreSQL, a query with FOR UPDATE or FOR SHARE omits a row that its transaction has
// updated or deleted since the query began.
namespace interlock::sql {

// Returns the scans with a locking clause whose columns `node` passes on, one row at a time.
std::vector<const logical::Scan*> list_locked_scans(const LogicalNode& node, bool enters_limits);

// Returns the node below the outputs and limits of `query`, if that has locked scans. Otherwise
// null.
const LogicalNode* find_locked_rows(const LogicalNode& query);

// Tells whether the rows of some scans that are in the frame have changed. It compares each row's
// current state with that at the statement's start, but only if Execution::write_footprint has its
// key. Immutable. Methods throw Error.
class LockedRowCheck {
 public:
  using Reads = absl::InlinedVector<RequestPointer, 1>;

  // `statement_index` is that of a numbered statement which began before the scans.
  LockedRowCheck(std::span<const logical::Scan* const> scans, std::uint32_t statement_index);

  const ColumnIds& get_key_columns() const { return key_columns_; }  // The frame must have these.
  std::uint32_t get_statement_index() const { return statement_index_; }
  Reads submit_reads(Execution& execution) const;
  static bool are_rows_unchanged(Execution& execution, const Reads& reads);

 private:
  struct LockedTable {
    ColumnId first_column;
    Program read_row;
  };

  RequestPointer submit_read(Execution& execution, const LockedTable& locked,
                             const KeySpan& span) const;

  std::vector<LockedTable> tables_;
  ColumnIds key_columns_;
  std::uint32_t statement_index_;
};

// Omits the rows of `input` for which `is_unchanged` returns false.
OperatorPointer add_unchanged_row_filter(OperatorPointer input,
                                         std::function<bool(Frame&)> is_unchanged);

// Reads the rows of `input` when it starts, at most as many as `bound_column` allows, and passes
// their `columns` through the operators of `add_check`. If these omit rows, it raises the bound and
// reads again for the missing ones. So a limit counts no omitted row, and locks few extra ones.
// `input` must have the same rows in each run.
OperatorPointer make_limited_locked_rows(
    OperatorPointer input, ColumnIds columns, ColumnId bound_column,
    absl::FunctionRef<OperatorPointer(OperatorPointer)> add_check);

}  // namespace interlock::sql
