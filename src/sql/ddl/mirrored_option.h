#pragma once

#include <optional>
#include <string_view>

#include "sql/ddl/schema_context.h"
#include "sql/ddl/table_editor.h"

// The table options `mirrored` and `replicated`. These functions throw Error.
namespace interlock::sql {

inline constexpr std::string_view mirrored_option_name = "mirrored";
inline constexpr std::string_view replicated_option_name = "replicated";

inline constexpr std::string_view expiry_option_name = "ttl_expression";

// Returns the option's value, if `options` has it.
std::optional<bool> read_mirrored_option(NodeList options);

// For a new `table`, whose other placement options are set.
void apply_replicated_option(NodeList options, Table& table);

// Applies ALTER TABLE ... SET (...) or RESET (...).
void alter_table_options(TableEditor& editor, const PgQuery__AlterTableCmd& command);

// Returns the value of the option site_column.
std::string read_site_column(const PgQuery__DefElem& option);

}  // namespace interlock::sql
