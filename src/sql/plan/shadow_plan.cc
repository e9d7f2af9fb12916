#include "sql/plan/shadow_plan.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "sql/catalog/pending_change.h"
#include "sql/plan/site_write.h"

namespace interlock::sql {

ShadowPlan::ShadowPlan(const Catalog& catalog, const ShadowTable& shadow)
    : definition_(shadow.table),
      table_(catalog.find_table_by_id(shadow.table.id)),
      insert_program_(table_, {.kind = ProgramKind::insert}),
      erase_program_(table_, table_->get_primary_key().columns, {.kind = ProgramKind::erase}) {
  for (std::uint32_t position = 0; position < table_->indexes.size(); ++position) {
    if (table_->indexes[position].is_global())
      global_keys_.emplace_back(catalog, *table_, position);
  }
}

void ShadowPlan::add_change(ChangedRow change, SiteId home_site, const SiteReader& sites,
                            Changes& changes) const {
  const std::vector<std::uint32_t>& key_columns = table_->get_primary_key().columns;
  // A row with NULL in the new site column has no copy, and the site refuses to write one.
  for (Row* row : {&change.old_row, &change.new_row}) {
    if (!row->empty() && (*row)[key_columns.front()].is_null()) row->clear();
  }
  changes.entries.resize(global_keys_.size());
  for (std::size_t index = 0; index < global_keys_.size(); ++index)
    global_keys_[index].add_change(change, changes.entries[index]);
  if (!change.old_row.empty()) {
    Row key;
    for (const std::uint32_t column : key_columns) key.push_back(change.old_row[column]);
    add_key(changes.erased_keys, std::move(key));
  }
  if (change.new_row.empty()) return;
  const SiteId site =
      get_row_site(definition_, change.new_row[key_columns.front()], home_site, sites);
  changes.inserted_rows[site].push_back(std::move(change.new_row));
}

SiteOperations ShadowPlan::build_row_insertions(const Changes& changes,
                                                Environment& environment) const {
  SiteOperations operations;
  for (const auto& [site, rows] : changes.inserted_rows) {
    operations.push_back({.site = site, .is_secondary = true});
    insert_program_.build_operation({.rows = rows}, environment, operations.back().operation);
  }
  return operations;
}

SiteOperations ShadowPlan::build_insertions(const Changes& changes,
                                            Environment& environment) const {
  SiteOperations operations = build_row_insertions(changes, environment);
  for (std::size_t index = 0; index < changes.entries.size(); ++index) {
    std::ranges::move(global_keys_[index].build_insertions(changes.entries[index], environment),
                      std::back_inserter(operations));
  }
  return operations;
}

void ShadowPlan::submit_changes(Execution& execution, const Changes& changes) const {
  std::vector<RequestPointer> requests = erase_program_.submit(execution, changes.erased_keys);
  requests.push_back(execution.submit_secondary(
      build_row_insertions(changes, execution.get_context().environment)));
  for (const RequestPointer& request : requests) request->has_known_changes = true;
  for (std::size_t index = 0; index < changes.entries.size(); ++index)
    global_keys_[index].submit_changes(execution, changes.entries[index]);
  execution.forget_reads();
}

}  // namespace interlock::sql
