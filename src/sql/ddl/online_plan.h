#pragma once

#include <map>
#include <optional>

#include "sql/catalog/pending_change.h"
#include "sql/ddl/table_editor.h"

// How a TableEdit is applied without blocking the table. The functions throw Error.
namespace interlock::sql {

struct OnlinePlan {
  Table pending_table;  // From the start to the switch.
  Table final_table;
  // The global keys that keep their entries, although their index gets a new key space.
  std::map<KeySpace, KeySpace> renamed_entry_tables;
};

// Removes the validations and foreign keys that use only added columns, and that their initial
// values satisfy.
void skip_constant_validations(SchemaContext& context, TableEdit& edit);

// True if applying `edit` visits the existing rows.
bool needs_existing_rows(const TableEdit& edit);

// Returns nullopt if only one transaction can apply `edit`. The result depends only on the
// arguments, the environment, and the ids that `context` draws.
std::optional<OnlinePlan> plan_online_change(SchemaContext& context, const TableEdit& edit,
                                             JobId job_id);

// These return changes that SchemaContext::complete_change() has yet to complete.
CatalogChange make_start_change(const OnlinePlan& plan);
CatalogChange make_switch_change(SchemaContext& context, const OnlinePlan& plan);
// Returns the whole change that ends the pending change of `table`, except for its version.
CatalogChange make_rollback_change(SchemaContext& context, const Table& table);

// Makes the change feed define the table's children again, with its new Table::feed_id.
void redefine_children(SchemaContext& context, std::uint64_t parent_id, CatalogChange& change);

}  // namespace interlock::sql
