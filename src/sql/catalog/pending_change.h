#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/keys.h"
#include "sql/types/environment.h"

// An online schema change between its start and its switch (docs/online_changes.md). Clients see
// the old definition, and every write also satisfies the new one. Cluster version 5.
namespace interlock::proto {
class FixedEnvironment;
}

namespace interlock::sql {

// The part of the statement's environment on which a converted value may depend.
struct FixedEnvironment {
  static FixedEnvironment copy_from(const Environment& environment);
  // Leaves the value of clock_timestamp() unchanged.
  void apply_to(Environment& environment) const;

  TimeZone time_zone;
  OutputStyle output_style;
  std::int64_t transaction_timestamp = 0;
  std::int64_t statement_timestamp = 0;
};

void encode_environment(const FixedEnvironment& environment, proto::FixedEnvironment& encoded);
// Throws Error.
FixedEnvironment decode_environment(const proto::FixedEnvironment& encoded);

// A new CHECK or NOT NULL, over the columns of the old definition.
struct PendingCheck {
  CheckConstraint check;
  std::string column_name;        // Only for NOT NULL.
  std::string violation_message;  // For an existing row.
};

// The table that a rewrite fills. Its columns have the positions of the old ones. It has only the
// indexes that are rebuilt, and only the checks and generation expressions whose results may be
// new. A row of the old table has either no copy, or a current one with all its index entries.
struct ShadowTable {
  Table table;
  // Rows change their site, so gateways write the copies (plan/shadow_plan.h). The catalog then has
  // `table` as an internal table, and no value changes.
  bool moves_rows = false;
  std::vector<Expression> values;  // For each column of `table`, over the old row.
  // Maps the key of each copied row to that of its copy. 0 if they differ only in the key space.
  KeySpace key_map{};
  // An update of these columns replaces the copy. Any other is applied to it column by column.
  std::vector<std::uint32_t> input_columns;
  FixedEnvironment environment;
};

struct PendingChange {
  JobId job_id{};
  // The later elements of Table::indexes are being built, and those of Table::foreign_keys are NOT
  // VALID and have no actions.
  std::uint32_t index_count = 0;
  std::uint32_t foreign_key_count = 0;
  std::vector<PendingCheck> checks;
  std::vector<std::uint64_t> validated_key_ids;  // Of Table::foreign_keys.
  std::optional<ShadowTable> shadow;
};

// Returns null unless `table` is being rewritten, with that value of ShadowTable::moves_rows.
inline const ShadowTable* find_shadow_table(const Table& table, bool moves_rows) {
  if (!table.pending || !table.pending->shadow) return nullptr;
  return table.pending->shadow->moves_rows == moves_rows ? &*table.pending->shadow : nullptr;
}

// Returns the name of a shadow table, in the catalog and in the change feed.
std::string make_shadow_name(std::uint64_t shadow_id, bool is_internal);
bool is_shadow_table(const Table& table);
// True for the shadow table of a staged load (ddl/staging_table.h), which no other table names.
inline bool is_staging_table(const Table& table) { return table.is_internal() && table.pending; }

// Includes those of a pending change.
std::vector<KeySpace> list_key_spaces(const Table& table);

// These return the definitions that clients see.
Table remove_pending_change(Table table);
std::shared_ptr<const Catalog> hide_pending_changes(std::shared_ptr<const Catalog> catalog);

// Returns a table of `catalog` with a pending change that `change` alters, or null. Dropping it
// does not count, and neither does a change of the foreign keys that refer to it, or one by its
// own job `job_id`.
std::shared_ptr<const Table> find_busy_table(const Catalog& catalog, const CatalogChange& change,
                                             std::optional<JobId> job_id = std::nullopt);
// Returns error 40001, for a statement that cannot wait for the pending change of `table`.
Error make_busy_table_error(const Table& table);

}  // namespace interlock::sql
