#pragma once

#include "sql/ddl/schema_context.h"

// Each function executes the statement of `context`, which must be of its kind. The tasks throw
// Error.
namespace interlock::sql {

// In create_commands.cc.
Task<> create_table(SchemaContext& context);
Task<> create_index(SchemaContext& context);
Task<> create_view(SchemaContext& context);
Task<> create_routine(SchemaContext& context);

// In alter_commands.cc.
Task<> alter_table(SchemaContext& context);
Task<> rename_table(SchemaContext& context);

// In drop_commands.cc.
Task<> drop_tables(SchemaContext& context);
Task<> drop_indexes(SchemaContext& context);
Task<> drop_views(SchemaContext& context);
Task<> drop_routines(SchemaContext& context);
Task<> truncate_tables(SchemaContext& context);
// True if `routine` has the argument types of `object`, if it gives any.
bool matches_routine(const PgQuery__ObjectWithArgs& object, PgQuery__ObjectType kind,
                     const Routine& routine);

}  // namespace interlock::sql
