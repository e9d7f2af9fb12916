#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/ddl/schema_context.h"

// Sequences in schema changes. Everything here throws Error.
namespace interlock::sql {

// Each executes the statement of `context`, which must be of its kind.
Task<> create_sequence(SchemaContext& context);
Task<> alter_sequence(SchemaContext& context);
Task<> rename_sequence(SchemaContext& context);
Task<> drop_sequences(SchemaContext& context);

// Gives the sequence `id` the stored name `name`.
Task<> set_sequence_name(SchemaContext& context, std::uint64_t id, std::string name);

void add_sequence_drop(SchemaContext& context, const Sequence& sequence, CatalogChange& change);

// The next three change `table`, and record their sequences in SchemaContext::put_sequence().

// Gives a serial or identity column a new sequence.
void add_owned_sequence(SchemaContext& context, Table& table, std::uint32_t column,
                        std::string name, NodeList options, bool is_identity);
// Returns false unless `expression` is nextval() of a constant name.
bool set_sequence_default(SchemaContext& context, Column& column, const Node& expression);
// Stores the table's implicit sequences, so that they keep their names. With `should_restart`, all
// of its sequences return to their start.
void store_owned_sequences(SchemaContext& context, Table& table, bool should_restart);

// Follows ALTER COLUMN TYPE: the sequence of an identity column has its type.
Task<> change_identity_type(SchemaContext& context, Table& table,
                            const PgQuery__AlterTableCmd& command);

// Executes the ALTER COLUMN actions that change or drop an identity.
Task<> alter_identity(SchemaContext& context, Table& table, const PgQuery__AlterTableCmd& command);

// Completes `change`: drops the sequences of the columns that it drops, and refuses it, or
// cascades, if another column's default uses a dropped sequence.
void update_sequences(SchemaContext& context, CatalogChange& change);

// An implicit sequence takes its layout from its table's placement. If `table` has a new placement,
// this stores its sequences with the old layout.
void store_implicit_sequences(SchemaContext& context, Table& table);
// Makes `table` name its implicit sequences, and returns them as `catalog` has them. The change
// that stores `table` must store them too.
std::vector<Sequence> detach_implicit_sequences(const Catalog& catalog, const SiteMap& sites,
                                                Table& table);

}  // namespace interlock::sql
