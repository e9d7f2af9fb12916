#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/system/catalog_snapshot.h"

namespace interlock::sql {

// Returns the SQL of a stored expression in the form that PostgreSQL prints, which frameworks parse
// and compare. `source_text` is what the user wrote. It is the result if the binder has replaced a
// construct with internal functions. `is_pretty` leaves out needless parentheses.
std::string format_expression(const CatalogSnapshot& snapshot, const Expression& expression,
                              std::string_view source_text,
                              absl::FunctionRef<std::string(std::uint32_t)> get_column_text,
                              bool is_pretty);

// For an expression over the columns of `table`.
std::string format_expression(const CatalogSnapshot& snapshot, const Expression& expression,
                              std::string_view source_text, const Table& table, bool is_pretty);

// Returns the default of a column or domain, or the expression of a generated column of `table`.
std::string format_default(const CatalogSnapshot& snapshot, const Table& table,
                           const Column& column, bool is_pretty);

}  // namespace interlock::sql
