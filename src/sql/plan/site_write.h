#pragma once

#include <vector>

#include "sql/execute/fragment.h"
#include "sql/execute/program.h"
#include "sql/operators/operator.h"
#include "sql/plan/write_completion.h"

// The writes whose rows or keys the gateway computes. Each does all of its reading and writing in
// start() or, in WriteMode::streaming, in run(). In any mode but WriteMode::batch it calls
// complete_write() after each row. It returns a row for each row that it wrote, with the outputs of
// its program in `columns`.
namespace interlock::sql {

// Returns the site of a row whose first key column is `value`. Throws Error if there is none.
SiteId get_row_site(const Table& table, const Value& value, SiteId home_site,
                    const SiteReader& site_reader);

// `input` is null if each of `templates` is one row. `completion` is null if the rows need none.
// `row_parameters` are computed for each row, and must be empty in WriteMode::batch.
// `has_other_write` is true if the statement has another write of the table.
OperatorPointer make_row_insert(OperatorPointer input, std::vector<logical::RowTemplate> templates,
                                Program program, ColumnIds columns,
                                const WriteCompletion::TablePlan* completion,
                                logical::WriteMode mode, std::vector<ComputedColumn> row_parameters,
                                bool has_other_write);

// Has `site`, which is not used for a table with a fixed site, generate the rows.
OperatorPointer make_series_insert(logical::Series series, Expression site, Program program,
                                   ColumnIds columns);

// Runs `program` on the rows whose primary keys `input` returns, in the columns of `modify`.
// `input_columns` are those of its other columns that the program or the consumer uses. If there
// are any, each row has its own operation. With Modify::verifies_rows, it is an error if a row is
// absent or fails the program's filter.
OperatorPointer make_keyed_write(OperatorPointer input, const logical::Modify& modify,
                                 ColumnIds input_columns, Program program, ColumnIds columns);

// Runs `fragment`, which writes, if all of `sites` are one site, and otherwise `alternative`.
OperatorPointer make_fragment_write(const Fragment& fragment, std::vector<Expression> sites,
                                    ColumnIds columns, OperatorPointer alternative);

}  // namespace interlock::sql
