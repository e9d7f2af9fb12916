#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "cli/common/sql_connection.h"

// Which rules of docs/import.md apply to the values of each type.
namespace interlock::cli {

enum class ScalarKind { integer, decimal, date, other };

// Returns the kind of `type`, of its elements or bounds, or of the amounts in an interval.
ScalarKind get_scalar_kind(Oid type);
bool is_array_type(Oid type);

// True if `text` is a value of `column` as it is: with its surrounding spaces, and even if empty.
bool is_verbatim_value(const ColumnDescription& column, std::string_view text);

using ScalarConverter = absl::FunctionRef<std::string(std::string_view)>;

// Returns `text`, which is a value of `type`, with the result of `convert` in place of each scalar.
// That is the value itself, or each element, bound or word. Malformed text is left to the server.
std::string convert_scalars(Oid type, std::string_view text, ScalarConverter convert);

}  // namespace interlock::cli
