#pragma once

#include <string>

#include "sql/ddl/schema_context.h"

namespace interlock::sql {

// Enums and domains in schema changes. The tasks throw Error.

// Each executes the statement of `context`, which must be of its kind.
Task<> create_enum(SchemaContext& context);
Task<> alter_enum(SchemaContext& context);
Task<> create_domain(SchemaContext& context);
Task<> rename_type(SchemaContext& context);
Task<> drop_types(SchemaContext& context);

// Drops the type `name`, if it still exists. With CASCADE, it also drops the columns of that type.
Task<> drop_type(SchemaContext& context, std::string name);

}  // namespace interlock::sql
