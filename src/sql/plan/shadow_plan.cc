#include "sql/plan/shadow_plan.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "sql/catalog/pending_change.h"
#include "sql/execute/row_codec.h"
#include "sql/plan/site_write.h"

namespace interlock::sql {

ShadowPlan::ShadowPlan(const Catalog& catalog, const ShadowTable& shadow)
    : definition_(shadow.table),
      table_(catalog.find_table_by_id(shadow.table.id)),
      insert_program_(table_, {.kind = ProgramKind::insert}),
      erase_program_(table_, {.kind = ProgramKind::erase}) {
  for (std::uint32_t position = 0; position < table_->indexes.size(); ++position) {
    if (table_->indexes[position].is_global())
      global_keys_.emplace_back(catalog, *table_, position);
  }
}

void ShadowPlan::add_change(ChangedRow change, SiteId home_site, const SiteReader& sites,
                            Changes& changes) const {
  const std::uint32_t site_column = table_->get_primary_key().columns.front();
  const bool is_partitioned = table_->fixed_site == 0;
  // A row with NULL in the new site column has no copy, and the site refuses to write one.
  for (Row* row : {&change.old_row, &change.new_row}) {
    if (is_partitioned && !row->empty() && (*row)[site_column].is_null()) row->clear();
  }
  changes.entries.resize(global_keys_.size());
  for (std::size_t index = 0; index < global_keys_.size(); ++index)
    global_keys_[index].add_change(change, changes.entries[index]);
  if (!change.old_row.empty()) {
    const SiteId site = is_partitioned ? sites.find_partition_site(
                                             definition_, change.old_row[site_column].get_integer())
                                       : table_->fixed_site;
    if (site != 0)
      encode_key(table_->get_primary_key(), change.old_row,
                 changes.erased_keys[site].emplace_back().begin);
  }
  if (change.new_row.empty()) return;
  const SiteId site = get_row_site(definition_, change.new_row[site_column], home_site, sites);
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

SiteOperations ShadowPlan::build_insertions(const Changes& changes, Environment& environment,
                                            const SiteReader& sites) const {
  SiteOperations operations = build_row_insertions(changes, environment);
  for (std::size_t index = 0; index < changes.entries.size(); ++index) {
    std::ranges::move(
        global_keys_[index].build_insertions(changes.entries[index], environment, sites),
        std::back_inserter(operations));
  }
  return operations;
}

void ShadowPlan::submit_changes(Execution& execution, const Changes& changes) const {
  Environment& environment = execution.get_context().environment;
  SiteOperations operations;
  for (auto [site, keys] : changes.erased_keys) {
    std::ranges::sort(keys);
    keys.erase(std::ranges::unique(keys).begin(), keys.end());
    operations.push_back({.site = site, .is_secondary = true});
    erase_program_.build_operation({.spans = keys}, environment, operations.back().operation);
  }
  std::ranges::move(build_row_insertions(changes, environment), std::back_inserter(operations));
  execution.submit_secondary(std::move(operations))->has_known_changes = true;
  for (std::size_t index = 0; index < changes.entries.size(); ++index)
    global_keys_[index].submit_changes(execution, changes.entries[index]);
  execution.forget_reads();
}

}  // namespace interlock::sql
