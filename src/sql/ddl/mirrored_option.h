#pragma once

#include <optional>
#include <string_view>

#include "sql/ddl/schema_context.h"

// The table option `mirrored`. These functions throw Error.
namespace interlock::sql {

inline constexpr std::string_view mirrored_option_name = "mirrored";

// Returns the option's value, if `options` has it.
std::optional<bool> read_mirrored_option(NodeList options);

// Applies ALTER TABLE ... SET (...) or RESET (...).
void alter_table_options(SchemaContext& context, Table& table,
                         const PgQuery__AlterTableCmd& command);

}  // namespace interlock::sql
