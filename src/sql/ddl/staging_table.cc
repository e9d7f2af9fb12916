#include "sql/ddl/staging_table.h"

#include <absl/strings/str_replace.h>

#include <utility>

#include "sql/catalog/pending_change.h"
#include "sql/ddl/global_keys.h"
#include "sql/ddl/job_chunks.h"
#include "sql/ddl/online_plan.h"

namespace interlock::sql {
namespace {

std::string encode_definition(Table table) {
  table.version = table.feed_id = 0;
  table.original_key_space = {};
  table.referencing_key_ids.clear();
  table.referenced_columns.clear();
  for (Index& index : table.indexes) index.key_space = {};
  return encode_table(table);
}

}  // namespace

Table define_staging_table(const Table& target, JobId job_id, Environment& environment) {
  Table staging{.id = environment.draw_random_bits(),
                .version = environment.draw_random_bits(),
                .columns = target.columns,
                .indexes = target.indexes,
                .checks = target.checks,
                .fixed_site = target.fixed_site,
                .is_replicated = target.is_replicated,
                .indexed_table_name = target.name,
                .database_id = target.database_id};
  staging.name = make_shadow_name(staging.id, /*is_internal=*/true);
  for (Column& column : staging.columns) remove_default(column);
  for (Index& index : staging.indexes)
    index.key_space = make_key_space(environment.draw_random_bits());
  staging.pending = std::make_shared<const PendingChange>(PendingChange{
      .job_id = job_id, .index_count = static_cast<std::uint32_t>(staging.indexes.size())});
  return staging;
}

kv::KeyRange get_chunk_marker_range(JobId job_id) {
  return get_backfill_marker_range(static_cast<KeySpace>(job_id));
}

void drop_staging_table(SchemaContext& context, const Table& staging, CatalogChange& change) {
  change.drop_table(staging);
  change.dropped_ranges.push_back(get_chunk_marker_range(staging.pending->job_id));
  update_entry_tables(context, change);
}

std::string make_chunk_marker_key(JobId job_id, std::uint64_t chunk_number) {
  return get_chunk_marker_range(job_id).begin + encode_version(chunk_number);
}

std::shared_ptr<const Catalog> reveal_staging_table(const Catalog& catalog, const Table& staging) {
  Table table = reveal_hidden_columns(staging);
  table.name = make_shadow_name(table.id, /*is_internal=*/false);
  table.indexed_table_name.clear();
  CatalogChange change{.version = catalog.get_version()};
  change.put_table(table);
  return std::make_shared<const Catalog>(
      catalog.select_database(staging.database_id).apply_change(change));
}

void restore_target_name(const Table& staging, Error& error) {
  for (std::string* text : {&error.message, &error.detail, &error.table_name}) {
    absl::StrReplaceAll({{staging.name, staging.indexed_table_name},
                         {make_shadow_name(staging.id, false), staging.indexed_table_name}},
                        text);
  }
}

bool has_same_definition(const Table& first, const Table& second) {
  return encode_definition(first) == encode_definition(second);
}

CatalogChange make_publication_change(SchemaContext& context, Table target, const Table& staging) {
  CatalogChange change;
  for (std::size_t position = 0; position < target.indexes.size(); ++position) {
    change.drop_key_space(
        std::exchange(target.indexes[position].key_space, staging.indexes.at(position).key_space));
  }
  target.version = context.draw_id();
  target.feed_id = staging.id;
  change.put_table(target);
  change.erase_descriptor(staging.id);
  change.dropped_ranges.push_back(get_chunk_marker_range(staging.pending->job_id));
  redefine_children(context, target.id, change);
  return change;
}

}  // namespace interlock::sql
