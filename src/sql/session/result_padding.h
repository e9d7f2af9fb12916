#pragma once

#include <span>

#include "sql/plan/statement.h"

// The padding of a char is not stored, nor are the leading zeros of a numeric or the label of an
// enum. So a small row with a char, or an array of one of these, can be too large to send. It is
// formatted only as the client reads, so the statement must find that out before it commits.
namespace interlock::sql {

// True if a row of `columns` can have more than a few megabytes of padding.
bool may_have_large_padding(std::span<const ResultColumn> columns);
// Throws Error (54000) if a row is too large to format.
void check_result_padding(std::span<const ResultColumn> columns, const RowPage& rows);

}  // namespace interlock::sql
