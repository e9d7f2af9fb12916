#include "sql/catalog/pending_change.h"

#include <fmt/format.h>

#include <utility>

#include "proto/catalog.pb.h"
#include "sql/types/zone_database.h"

namespace interlock::sql {

FixedEnvironment FixedEnvironment::copy_from(const Environment& environment) {
  return {environment.time_zone, environment.output_style, environment.transaction_timestamp,
          environment.statement_timestamp};
}

void FixedEnvironment::apply_to(Environment& environment) const {
  environment.time_zone = time_zone;
  environment.output_style = output_style;
  environment.transaction_timestamp = transaction_timestamp;
  environment.elapsed_microseconds += environment.statement_timestamp - statement_timestamp;
  environment.statement_timestamp = statement_timestamp;
}

void encode_environment(const FixedEnvironment& environment, proto::FixedEnvironment& encoded) {
  if (environment.time_zone != TimeZone())
    encoded.set_time_zone(get_zone_name(environment.time_zone));
  encoded.set_has_iso_intervals(environment.output_style.has_iso_intervals);
  if (environment.output_style.zone_abbreviation)
    encoded.set_zone_abbreviation(*environment.output_style.zone_abbreviation);
  encoded.set_transaction_timestamp(environment.transaction_timestamp);
  encoded.set_statement_timestamp(environment.statement_timestamp);
}

FixedEnvironment decode_environment(const proto::FixedEnvironment& encoded) {
  FixedEnvironment environment{.output_style = {encoded.has_iso_intervals()},
                               .transaction_timestamp = encoded.transaction_timestamp(),
                               .statement_timestamp = encoded.statement_timestamp()};
  if (encoded.has_zone_abbreviation())
    environment.output_style.zone_abbreviation = encoded.zone_abbreviation();
  if (encoded.time_zone().empty()) return environment;
  const std::optional<TimeZone> zone = find_time_zone(encoded.time_zone());
  if (!zone) {
    throw_error(error_code::invalid_parameter_value,
                "time zone \"{}\" of an online schema change is not installed",
                encoded.time_zone());
  }
  environment.time_zone = *zone;
  return environment;
}

std::string make_shadow_name(std::uint64_t shadow_id, bool is_internal) {
  // No statement can write an identifier of the first length.
  return fmt::format("pg_rewrite_{:0{}x}", shadow_id, is_internal ? 54 : 16);
}

bool is_shadow_table(const Table& table) {
  return table.is_internal() && table.name == make_shadow_name(table.id, true);
}

std::vector<KeySpace> list_key_spaces(const Table& table) {
  std::vector<KeySpace> key_spaces;
  if (table.pending && table.pending->shadow) {
    const ShadowTable& shadow = *table.pending->shadow;
    key_spaces = list_key_spaces(shadow.table);
    if (shadow.key_map != KeySpace{}) key_spaces.push_back(shadow.key_map);
  }
  for (const Index& index : table.indexes) key_spaces.push_back(index.key_space);
  return key_spaces;
}

Table remove_pending_change(Table table) {
  if (const std::shared_ptr<const PendingChange> pending = std::exchange(table.pending, nullptr)) {
    table.indexes.resize(pending->index_count);
    table.foreign_keys.resize(pending->foreign_key_count);
  }
  return table;
}

std::shared_ptr<const Catalog> hide_pending_changes(std::shared_ptr<const Catalog> catalog) {
  CatalogChange change{.version = catalog->get_version()};
  for (const auto& [name, table] : catalog->get_tables()) {
    if (table->pending) change.put_table(remove_pending_change(*table));
  }
  if (change.writes.empty()) return catalog;
  return std::make_shared<const Catalog>(catalog->apply_change(change));
}

std::shared_ptr<const Table> find_busy_table(const Catalog& catalog, const CatalogChange& change,
                                             std::optional<JobId> job_id) {
  for (const std::shared_ptr<const Table>& table : catalog.list_cluster_tables()) {
    if (!table->pending || table->pending->job_id == job_id) continue;
    const auto write = change.writes.find(make_table_key(table->id));
    if (write == change.writes.end() || !write->second) continue;
    Table changed = decode_table(*write->second);
    changed.version = table->version;
    changed.referencing_key_ids = table->referencing_key_ids;
    changed.referenced_columns = table->referenced_columns;
    if (encode_table(changed) != encode_table(*table)) return table;
  }
  return nullptr;
}

Error make_busy_table_error(const Table& table) {
  Error error(error_code::serialization_failure,
              fmt::format("table \"{}\" is still being changed by job {}",
                          table.is_internal() ? table.indexed_table_name : table.name,
                          static_cast<std::uint64_t>(table.pending->job_id)));
  error.hint = "Wait for that job, or cancel it with interlock_cancel_job().";
  return error;
}

}  // namespace interlock::sql
