#pragma once

#include <vector>

#include "sql/execute/fragment.h"
#include "sql/execute/program.h"
#include "sql/operators/operator.h"
#include "sql/plan/write_completion.h"

// The writes whose rows or keys the gateway computes. Each does all of its reading in start(). It
// returns a row for each row that it wrote, with the outputs of its program in `columns`.
namespace interlock::sql {

// Returns the site of a row whose first key column is `value`. Throws Error if there is none.
SiteId get_row_site(const Table& table, const Value& value, SiteId home_site, SiteId site_count);

// `input` is null if each of `templates` is one row. `completion` is null if the rows need none.
OperatorPointer make_row_insert(OperatorPointer input, std::vector<logical::RowTemplate> templates,
                                Program program, ColumnIds columns,
                                const WriteCompletion::TablePlan* completion);

// Has `site`, which is not used for a table with a fixed site, generate the rows.
OperatorPointer make_series_insert(logical::Series series, Expression site, Program program,
                                   ColumnIds columns);

// Runs `program` on the rows whose primary keys `input` returns, from `first_column` on.
// `input_columns` are those of its other columns that the program or the consumer uses. If there
// are any, each row has its own operation.
OperatorPointer make_keyed_write(OperatorPointer input, ColumnId first_column,
                                 ColumnIds input_columns, Program program, ColumnIds columns);

// Runs `fragment`, which writes, if all of `sites` are one site, and otherwise `alternative`.
OperatorPointer make_fragment_write(const Fragment& fragment, std::vector<Expression> sites,
                                    ColumnIds columns, OperatorPointer alternative);

}  // namespace interlock::sql
