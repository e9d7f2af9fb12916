#pragma once

#include <cstdint>

#include "sql/ddl/schema_context.h"

// The WHEN condition of a trigger. A reference to all of OLD or NEW is bound as the columns that
// the table has, so it must follow their changes, and does not depend on any one. The functions
// throw Error.
namespace interlock::sql {

// Binds `node` over the rows OLD and NEW of `table`.
Expression bind_trigger_expression(SchemaContext& context, const Table& table, const Node& node);

// As Trigger::uses_column(), without whole-row references. `trigger` is bound to `table`.
bool depends_on_column(SchemaContext& context, const Table& table, Trigger trigger,
                       std::uint32_t column);

// Gives the whole-row references of the triggers of `table`, which are bound to `original`, its
// columns.
void update_row_references(SchemaContext& context, const Table& original, Table& table);

}  // namespace interlock::sql
