#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/catalog/catalog.h"

namespace interlock::sql {

// Returns the SQL for the column with an index, or for the table or trigger row that has it.
using ColumnFormatter = absl::FunctionRef<std::string(std::uint32_t)>;

// Returns the SQL of a stored expression in the form that PostgreSQL prints, which frameworks parse
// and compare. With the search path of `catalog` it binds to an expression with the same results,
// whatever the time zone. `source_text` is what the user wrote, and only selects between equivalent
// spellings. `is_pretty` leaves out needless parentheses.
std::string format_expression(const Catalog& catalog, const Expression& expression,
                              std::string_view source_text, ColumnFormatter get_column_text,
                              ColumnFormatter get_range_text, bool is_pretty);

// For an expression over the columns of `table`.
std::string format_expression(const Catalog& catalog, const Expression& expression,
                              std::string_view source_text, const Table& table, bool is_pretty);

// Returns the value of a column without its implied conversion to the column's type.
const Expression& skip_assignment_cast(const Expression& value);

// Returns the default of a column or domain, or the expression of a generated column of `table`.
// `has_iso_intervals` applies to a constant, which frameworks parse as a value.
std::string format_default(const Catalog& catalog, const Table& table, const Column& column,
                           bool is_pretty, bool has_iso_intervals = false);

}  // namespace interlock::sql
