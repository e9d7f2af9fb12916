#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "sql/ddl/schema_context.h"

namespace interlock::sql {

// Foreign keys in schema changes. Everything here throws Error.

// Returns the foreign key that `constraint` declares on `columns` of `child`, without its name.
ForeignKey bind_foreign_key(SchemaContext& context, const Table& child,
                            const PgQuery__Constraint& constraint,
                            std::vector<std::uint32_t> columns);

// Returns a query for the values of `key` in one row that meets `condition` and lacks its parent.
std::string format_orphan_search(const Catalog& catalog, const Table& child, const ForeignKey& key,
                                 std::string_view condition);
Error make_orphan_error(const Catalog& catalog, const Table& child, const ForeignKey& key,
                        const Row& values, const TimeZone& time_zone);
// Throws unless every row of `child`, which is in the catalog of `context`, satisfies `key`.
Task<> validate_foreign_key(SchemaContext& context, const Table& child, const ForeignKey& key);

// Completes `change`: refuses it, or cascades, if it drops a key that is referenced, and updates
// what each parent records about its children.
void update_foreign_keys(SchemaContext& context, CatalogChange& change);

// Appends to `tables`, which TRUNCATE empties, those that refer to them, or throws without
// `cascades`.
void add_referencing_tables(SchemaContext& context,
                            std::vector<std::shared_ptr<const Table>>& tables, bool cascades);

// Runs the deferred checks of the foreign keys that `after` lacks, which COMMIT would skip. Throws
// Error (55006) if one fails.
Task<> run_checks_of_removed_keys(SchemaContext& context, const Catalog& after);

}  // namespace interlock::sql
