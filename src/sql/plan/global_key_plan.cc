#include "sql/plan/global_key_plan.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "sql/catalog/global_keys.h"
#include "sql/catalog/pending_change.h"
#include "sql/execute/row_codec.h"
#include "sql/expression/expression_builder.h"
#include "sql/expression/key_site.h"

namespace interlock::sql {
namespace {

ProgramDefinition define_locking_read(const Table& entries) {
  ProgramDefinition definition{.is_for_update = true};
  for (const Column& column : entries.columns)
    definition.outputs.push_back(make_column(definition.outputs.size(), column.type));
  return definition;
}

// With `has_row_site`, that column comes first, so that entries can share an operation.
std::vector<std::uint32_t> list_erasure_columns(const Table& entries, bool has_row_site) {
  std::vector<std::uint32_t> columns = entries.get_primary_key().columns;
  if (has_row_site) columns.insert(columns.begin(), entries.columns.size() - 1);
  return columns;
}

}  // namespace

GlobalKeyPlan::GlobalKeyPlan(const Catalog& catalog, const Table& table,
                             std::uint32_t index_position)
    : table_(table),
      index_position_(index_position),
      may_lack_entries_(table.indexes[index_position].state == IndexState::building ||
                        is_shadow_table(table)),
      entries_(get_entry_table(catalog, table.indexes[index_position])),
      insert_program_(entries_, {.kind = ProgramKind::insert}),
      erase_program_(entries_, list_erasure_columns(*entries_, may_lack_entries_),
                     {.kind = ProgramKind::erase}),
      lock_program_(entries_, entries_->get_primary_key().columns, define_locking_read(*entries_)) {
}

std::optional<Row> GlobalKeyPlan::find_entry_key(std::span<const Value> row) const {
  const Index& index = table_.indexes[index_position_];
  if (row.empty() || !has_index_entry(index, row)) return std::nullopt;
  Row key = compute_index_values(index, row);
  if (std::ranges::any_of(key, &Value::is_null)) return std::nullopt;
  return add_key_site(std::move(key), index);
}

void GlobalKeyPlan::add_change(const ChangedRow& change, EntryChanges& changes) const {
  for (const Row* row : {&change.old_row, &change.new_row}) {
    std::optional<Row> entry = find_entry_key(*row);
    if (!entry) continue;
    entry->push_back((*row)[table_.get_primary_key().columns.front()]);
    EntryChange& net_change = changes[encode_key_values(*entry)];
    net_change.entry = std::move(*entry);
    if (may_lack_entries_ && row == &change.old_row) {
      net_change.is_replaced = true;
    } else {
      net_change.count += row == &change.new_row ? 1 : -1;
    }
  }
}

SiteOperations GlobalKeyPlan::build_insertions(const EntryChanges& changes,
                                               Environment& environment,
                                               const SiteReader& sites) const {
  absl::btree_map<std::int64_t, std::vector<Row>> entries_by_site;
  for (const auto& [encoded, change] : changes) {
    for (int count = change.count; count > 0; --count)
      entries_by_site[change.entry.front().get_integer()].push_back(change.entry);
  }
  if (!entries_by_site.empty()) check_valid();
  SiteOperations operations;
  for (const auto& [number, entries] : entries_by_site) {
    operations.push_back(
        {.site = sites.find_partition_site(*entries_, number), .is_secondary = true});
    insert_program_.build_operation({.rows = entries}, environment, operations.back().operation);
  }
  add_entry_copies(sites, operations);
  return operations;
}

void GlobalKeyPlan::submit_changes(Execution& execution, const EntryChanges& changes) const {
  KeySet erased_keys;
  for (const auto& [encoded, change] : changes) {
    if (change.count < 0) add_key(erased_keys, {change.entry.begin(), change.entry.end() - 1});
    if (!change.is_replaced) continue;
    Row key = change.entry;
    std::ranges::rotate(key, key.end() - 1);
    add_key(erased_keys, std::move(key));
  }
  erase_program_.submit(execution, erased_keys);
  SiteOperations insertions =
      build_insertions(changes, execution.get_context().environment, execution.sites);
  std::optional<PlanTrace::Step> step;
  if (execution.trace && !insertions.empty()) {
    step = describe_program(insert_program_);
    step->owner = this;
    step->key_count =
        std::ranges::count_if(changes, [](const auto& change) { return change.second.count >= 0; });
    for (const SiteOperation& insertion : insertions) step->sites.insert(insertion.site);
  }
  execution.submit_secondary(std::move(insertions), std::move(step));
  execution.forget_reads();
}

absl::btree_map<std::string, std::int64_t> GlobalKeyPlan::lock_entries(Execution& execution,
                                                                       const KeySet& keys) const {
  if (!keys.empty()) check_valid();
  const std::vector<RequestPointer> requests = lock_program_.submit(execution, keys);
  execution.wait_for_queue();
  absl::btree_map<std::string, std::int64_t> sites;
  for (const auto& [encoded, entry] : get_found_keys(requests)) {
    sites[encode_key_values(std::span(entry).first(entry.size() - 1))] = entry.back().get_integer();
  }
  return sites;
}

void GlobalKeyPlan::check_valid() const {
  const Index& index = table_.indexes[index_position_];
  if (index.state != IndexState::invalid) return;
  Error error(error_code::object_not_in_prerequisite_state,
              fmt::format(R"(cannot store a value of the invalid key "{}")", index.name));
  error.detail = "A recovery could not rebuild it. See interlock_recovery_report.";
  error.hint = "Delete the duplicate rows, then run REINDEX INDEX.";
  error.table_name = table_.name;
  error.constraint_name = index.name;
  throw std::move(error);
}

Row add_key_site(Row key, const Index& index) {
  key.emplace(key.begin(), compute_key_site(key, Value(index.global_site_count).get_integer()));
  return key;
}

}  // namespace interlock::sql
