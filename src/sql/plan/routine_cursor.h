#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/operators/spool.h"
#include "sql/plan/execution.h"
#include "sql/plan/procedure_call.h"

namespace interlock::sql {

// The rows of an open cursor or of a query loop in a PL/pgSQL routine. The arguments of the
// constructor must outlive it.
class RoutineCursor {
 public:
  RoutineCursor(Execution& execution, const ProcedureStatement& statement, const ColumnIds& columns)
      : execution_(execution), statement_(statement), columns_(columns), rows_(execution) {}

  // Either function opens the cursor. This one runs the statement, which must have been started.
  void read_all_rows();
  // Requires ProcedureStatement::is_lazy. It fixes the statement's variables and the writes that
  // its scans see. fetch_row() then computes the rows on a coroutine.
  void defer_rows();

  // Returns false after the last row. `record` has the columns, and is valid until the next call.
  bool fetch_row(std::string_view& record);
  // Computes all deferred rows, so that later fetches need no transaction.
  void compute_remaining_rows();
  // Frees the coroutine. Otherwise it lasts until the next defer_rows() of the statement.
  void close();

 private:
  // These add up to `row_count` rows to `fetched_records_`.
  void fetch_unchanged_rows(std::size_t row_count);
  void compute_rows(std::size_t row_count);
  void run_lazily();
  void swap_parameters();

  Execution& execution_;
  const ProcedureStatement& statement_;
  const ColumnIds& columns_;
  Spool rows_;
  std::optional<Spool::Reader> reader_;       // Absent if the rows are deferred.
  std::vector<std::string> fetched_records_;  // The next is last.
  bool has_fetched_ = false;
  Row parameters_;
  std::string record_;
  std::uint64_t write_count_ = 0;  // Execution::get_write_count() at the last fetch.
  bool has_ended_ = false;
};

}  // namespace interlock::sql
