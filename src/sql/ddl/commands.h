#pragma once

#include "sql/ddl/schema_context.h"

// Each function executes the statement of `context`, which must be of its kind. The tasks throw
// Error.
namespace interlock::sql {

// In create_commands.cc.
Task<> create_table(SchemaContext& context);
Task<> create_table_as(SchemaContext& context);
// The two halves of create_table_as(). The first returns nullopt if the statement is skipped.
std::optional<Table> define_table_as(SchemaContext& context);
struct TableQuery {
  std::string text;        // An INSERT.
  std::string table_name;  // That of the new table in `catalog`.
  std::shared_ptr<const Catalog> catalog;
};
TableQuery make_table_query(const SchemaContext& context, Table table);
Task<> create_index(SchemaContext& context);
Task<> create_view(SchemaContext& context);
Task<> create_routine(SchemaContext& context);

// In alter_commands.cc.
Task<> alter_table(SchemaContext& context);

// In rename_commands.cc.
Task<> rename_relation(SchemaContext& context);
Task<> set_table_schema(SchemaContext& context);
Task<> rename_column(SchemaContext& context);
Task<> rename_constraint(SchemaContext& context);

// In reindex_command.cc.
Task<> reindex_global_key(SchemaContext& context);

// In schema_commands.cc.
Task<> create_schema(SchemaContext& context);
Task<> drop_schemas(SchemaContext& context);

// In extension_commands.cc.
Task<> create_extension(SchemaContext& context);
Task<> drop_extensions(SchemaContext& context);
Task<> drop_extension(SchemaContext& context, std::string name);

// In trigger_commands.cc.
Task<> create_trigger(SchemaContext& context);
Task<> drop_trigger(SchemaContext& context);
// An empty `name` stands for all triggers.
void set_triggers_disabled(SchemaContext& context, Table& table, const char* name,
                           bool is_disabled);
// Completes `change`: refuses it, or cascades, if it drops the function of a trigger.
void update_triggers(SchemaContext& context, CatalogChange& change);

// In expiry_policy.cc.
Task<> create_expiry_policy(SchemaContext& context);
Task<> drop_expiry_policy(SchemaContext& context);

// In comment_command.cc.
Task<> set_comment(SchemaContext& context);

// In drop_commands.cc.
Task<> drop_tables(SchemaContext& context);
Task<> drop_indexes(SchemaContext& context);
Task<> drop_views(SchemaContext& context);
Task<> drop_routines(SchemaContext& context);
Task<> truncate_tables(SchemaContext& context);

// Reports an object that DROP did not find: a notice with IF EXISTS, otherwise an error.
void report_missing(SchemaContext& context, std::string_view code, std::string_view kind,
                    std::string_view name);

NodeList get_dropped_objects(const SchemaContext& context);

// Returns null, after a notice, if there is no such table and `allows_missing`.
std::shared_ptr<const Table> find_altered_table(SchemaContext& context,
                                                const PgQuery__RangeVar& relation,
                                                bool allows_missing);

// Makes the routines that name a key in ON CONFLICT follow its renaming by `change`.
void update_arbiter_names(SchemaContext& context, CatalogChange& change);

}  // namespace interlock::sql
